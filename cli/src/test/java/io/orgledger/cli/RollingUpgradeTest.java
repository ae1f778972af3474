package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.ReleaseFixture.CURRENT;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.Release;
import io.orgledger.testkit.cluster.ServerProcess;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the processes of release 0.2.0 by those of this release, under load. */
@Tag("slow")
@Timeout(300)
@EnabledIfSystemProperty(
    named = "previous.distribution",
    matches = ".+",
    disabledReason = "needs -Dprevious.distribution=DIRECTORY, the distribution of commit 04821e5a")
class RollingUpgradeTest {
  private static final String PREVIOUS = "previous";
  private static final String NO_RISE_DELAY = "--feature-level-rise-delay=0";
  private static final String FORMAT_ERROR = "unknown format version 3, expected 1 to 2";
  private static final String CLIENT_SOURCE =
      """
      import io.orgledger.client.OrgledgerClient;
      import io.orgledger.ledger.usage.*;
      import java.time.*;

      class Client {
        public static void main(String[] arguments) {
          try (var client = OrgledgerClient.newBuilder().addSeed(arguments[0]).build()) {
            var write = Usage.newWrite("client", "old", UsageEvent.of("m", 1, Instant.now()));
            System.out.println(client.submit(write, Duration.ofSeconds(10)).join().status());
            System.out.println(client.submit(write, Duration.ofSeconds(10)).join().status());
          }
        }
      }
      """;

  private final Path directory;
  @AutoClose private final ReleaseFixture fixture;
  @AutoClose private final UpgradeLoad load = new UpgradeLoad();
  private final List<ServerProcess> replicas = new ArrayList<>();
  private int nextNameIndex;

  RollingUpgradeTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    fixture = new ReleaseFixture(directory);
  }

  @Test
  void failsNoWriteInTheUpgradeAndTheRise() throws Exception {
    startLoadOnPreviousRelease();

    replaceOldestReplica(CURRENT, NO_RISE_DELAY);
    waitUntil(() -> listReleases(replicas.get(2)).equals(Set.of("0.2.0", Release.VERSION)));
    replaceOldestReplica(CURRENT, NO_RISE_DELAY);
    assertThat(getLevel(replicas.get(2))).isEqualTo(2);
    replaceOldestReplica(CURRENT, NO_RISE_DELAY);
    waitForLevel3();
    load.waitForWrites();
    assertThat(load.failures).isEmpty();

    killAndPauseReplicas();
    load.verifyTotals(fixture.receiver);
    assertThat(runPreviousClient()).containsSubsequence("SAVED", "DUPLICATE");
    fixture.expectSuccess(CURRENT, "fsck");
  }

  @Test
  void keepsTotalsAcrossFaultsAndStopsAReplicaThatWasPausedDuringTheRise() throws Exception {
    startLoadOnPreviousRelease();
    replaceOldestReplica(CURRENT, NO_RISE_DELAY);
    removeReplica(0).kill();
    addReplica(CURRENT, NO_RISE_DELAY);
    killAndPauseReplicas();
    assertThat(fixture.runCommand(CURRENT, "migrate").out()).contains("replace all of them first");

    ServerProcess paused = removeReplica(0);
    paused.pause();
    waitForLevel3();
    paused.resume();

    waitUntil(() -> !paused.isAlive());
    load.waitForWrites();
    load.verifyTotals(fixture.receiver);
    assertThat(
            fixture
                .runCommand(
                    PREVIOUS, "replica", "--name=late", "--http=127.0.0.1:0", "--warm-up=false")
                .out())
        .contains(FORMAT_ERROR);
    fixture.expectSuccess(CURRENT, "fsck");
  }

  @Test
  void failsNoWriteInARollbackBeforeTheRise() throws Exception {
    startLoadOnPreviousRelease();
    for (int count = 0; count < 3; count++) {
      replaceOldestReplica(CURRENT);
    }
    waitUntil(() -> readRiseSince() != 0);

    replaceOldestReplica(PREVIOUS);
    waitUntil(() -> readRiseSince() == 0);
    replaceOldestReplica(PREVIOUS);
    replaceOldestReplica(PREVIOUS);

    load.verifyTotals(fixture.receiver);
    assertThat(load.failures).isEmpty();
    fixture.expectSuccess(PREVIOUS, "fsck");
  }

  @Test
  void previousReleaseReadsEverythingOfLevel2() throws Exception {
    fixture.expectSuccess(PREVIOUS, "init");
    FleetRecording recording = new FleetWorkload(fixture.receiver).run(fixture.getFleet(CURRENT));
    fixture.getFleet(CURRENT).killReplicas();

    URI url = fixture.startReplica(PREVIOUS, "rolled-back").getUrl();

    recording.verifyReads(url);
    recording.verifyRetries(url);
    fixture.expectSuccess(PREVIOUS, "fsck");
  }

  @Test
  void restartsTheRiseDelayAfterARollbackWithAStop() throws Exception {
    fixture.expectSuccess(PREVIOUS, "init");
    ServerProcess first = fixture.startReplica(CURRENT, "first");
    waitUntil(() -> readRiseSince() != 0);
    long firstSinceMillis = readRiseSince();
    first.terminate();
    ServerProcess rolledBack = fixture.startReplica(PREVIOUS, "rolled-back");
    waitUntil(
        () ->
            fixture.readBucket().keySet().stream()
                    .filter(name -> name.startsWith(ObjectNames.MEMBER_PREFIX))
                    .count()
                == 1);
    rolledBack.terminate();

    fixture.startReplica(CURRENT, "second");

    waitUntil(() -> readRiseSince() > firstSinceMillis);
  }

  @Test
  void migratesOnlyAfterTheHoldHasEnded() throws Exception {
    fixture.expectSuccess(PREVIOUS, "init");
    addReplica(CURRENT, "--hold-feature-level", NO_RISE_DELAY);
    assertThat(fixture.runCommand(CURRENT, "migrate").out()).contains("hold the level");
    assertThat(getLevel(replicas.get(0))).isEqualTo(2);

    addReplica(CURRENT);
    removeReplica(0).terminate();
    fixture.expectSuccess(CURRENT, "migrate");

    waitForLevel3();
  }

  private void startLoadOnPreviousRelease() throws Exception {
    fixture.receiver.acceptAll();
    // The commit stream was an option of that release.
    addReplica(PREVIOUS, "--commit-stream");
    addReplica(PREVIOUS);
    addReplica(PREVIOUS, "--commit-stream");
    load.start();
    load.waitForWrites();
  }

  private void addReplica(String release, String... flags) throws Exception {
    ServerProcess replica = fixture.startReplica(release, "r" + nextNameIndex++, flags);
    replicas.add(replica);
    load.urls.add(replica.getUrl());
  }

  private ServerProcess removeReplica(int index) {
    load.urls.remove(index);
    return replicas.remove(index);
  }

  private void replaceOldestReplica(String release, String... flags) throws Exception {
    addReplica(release, flags);
    ServerProcess oldest = removeReplica(0);
    load.waitForWrites();
    oldest.terminate();
    load.waitForWrites();
  }

  /** Kills the newest replica, and pauses the one before it until its log is sealed. */
  private void killAndPauseReplicas() throws Exception {
    removeReplica(2).kill();
    addReplica(CURRENT, NO_RISE_DELAY);
    replicas.get(1).pause();
    Thread.sleep(4000);
    replicas.get(1).resume();
    load.waitForWrites();
  }

  private void waitForLevel3() throws Exception {
    for (ServerProcess replica : replicas) {
      // One poll finds the members, and another may be needed to read the level.
      long deadlineNanos = System.nanoTime() + SECONDS.toNanos(40);
      while (getLevel(replica) != 3) {
        assertThat(deadlineNanos - System.nanoTime()).as("time left for level 3").isPositive();
        Thread.sleep(100);
      }
    }
  }

  private static int getLevel(ServerProcess replica) throws Exception {
    return getJson(replica.getUrl(), "/v1/status").path("feature_level").asInt();
  }

  private static Set<String> listReleases(ServerProcess replica) throws Exception {
    return Set.copyOf(getJson(replica.getUrl(), "/v1/members").findValuesAsText("release"));
  }

  private long readRiseSince() throws Exception {
    ByteString frame = fixture.readBucket().get(ObjectNames.CLUSTER);
    return ObjectFormat.CLUSTER
        .decode(ObjectNames.CLUSTER, frame, ClusterRecord.parser())
        .getRiseAllowedSinceMillis();
  }

  private String runPreviousClient() throws Exception {
    String seed =
        getJson(replicas.get(0).getUrl(), "/v1/members")
            .path("members")
            .valueStream()
            .filter(member -> member.path("state").asText().equals("joined"))
            .findFirst()
            .orElseThrow()
            .path("address")
            .asText();
    Path source = Files.writeString(directory.resolve("Client.java"), CLIENT_SOURCE);
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return fixture
        .runProcess(
            List.of(
                java,
                "-cp",
                ReleaseFixture.getDistribution(PREVIOUS) + "/lib/*",
                source.toString(),
                seed))
        .out();
  }
}
