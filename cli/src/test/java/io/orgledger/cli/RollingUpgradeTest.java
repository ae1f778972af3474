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

/** Replaces the processes of an earlier release by those of this release, under load. */
@Tag("slow")
@Timeout(300)
abstract class RollingUpgradeTest {
  private static final String NO_RISE_DELAY = "--feature-level-rise-delay=0";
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

  private final String previous;
  private final int previousLevel;
  private final Path directory;
  @AutoClose private final ReleaseFixture fixture;
  @AutoClose private final UpgradeLoad load = new UpgradeLoad();
  private final List<ServerProcess> replicas = new ArrayList<>();
  private int nextNameIndex;

  RollingUpgradeTest(Path directory, String previous, int previousLevel) throws Exception {
    this.previous = previous;
    this.previousLevel = previousLevel;
    this.directory = directory;
    fixture = new ReleaseFixture(directory);
  }

  @Test
  void failsNoWriteInTheUpgradeAndTheRise() throws Exception {
    startLoadOnPreviousRelease();

    replaceOldestReplica(CURRENT, NO_RISE_DELAY);
    waitUntil(
        () ->
            listReleases(replicas.get(2))
                .equals(Set.of("0." + previousLevel + ".0", Release.VERSION)));
    replaceOldestReplica(CURRENT, NO_RISE_DELAY);
    assertThat(getLevel(replicas.get(2))).isEqualTo(previousLevel);
    replaceOldestReplica(CURRENT, NO_RISE_DELAY);
    waitForLatestLevel();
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
    waitForLatestLevel();
    paused.resume();

    waitUntil(() -> !paused.isAlive());
    load.waitForWrites();
    load.verifyTotals(fixture.receiver);
    assertThat(
            fixture
                .runCommand(
                    previous, "replica", "--name=late", "--http=127.0.0.1:0", "--warm-up=false")
                .out())
        .contains("unknown format version 4, expected 1 to " + previousLevel);
    fixture.expectSuccess(CURRENT, "fsck");
  }

  @Test
  void failsNoWriteInARollbackBeforeTheRise() throws Exception {
    startLoadOnPreviousRelease();
    for (int count = 0; count < 3; count++) {
      replaceOldestReplica(CURRENT);
    }
    waitUntil(() -> readRiseSince() != 0);

    replaceOldestReplica(previous);
    waitUntil(() -> readRiseSince() == 0);
    replaceOldestReplica(previous);
    replaceOldestReplica(previous);

    load.verifyTotals(fixture.receiver);
    assertThat(load.failures).isEmpty();
    fixture.expectSuccess(previous, "fsck");
  }

  @Test
  void previousReleaseReadsEverythingOfItsLevel() throws Exception {
    fixture.expectSuccess(previous, "init");
    FleetRecording recording = new FleetWorkload(fixture.receiver).run(fixture.getFleet(CURRENT));
    fixture.getFleet(CURRENT).killReplicas();

    URI url = fixture.startReplica(previous, "rolled-back").getUrl();

    recording.verifyReads(url);
    recording.verifyRetries(url);
    fixture.expectSuccess(previous, "fsck");
  }

  @Test
  void restartsTheRiseDelayAfterARollbackWithAStop() throws Exception {
    fixture.expectSuccess(previous, "init");
    ServerProcess first = fixture.startReplica(CURRENT, "first");
    waitUntil(() -> readRiseSince() != 0);
    long firstSinceMillis = readRiseSince();
    first.terminate();
    ServerProcess rolledBack = fixture.startReplica(previous, "rolled-back");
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
    fixture.expectSuccess(previous, "init");
    addReplica(CURRENT, "--hold-feature-level", NO_RISE_DELAY);
    assertThat(fixture.runCommand(CURRENT, "migrate").out()).contains("hold the level");
    assertThat(getLevel(replicas.get(0))).isEqualTo(previousLevel);

    addReplica(CURRENT);
    removeReplica(0).terminate();
    fixture.expectSuccess(CURRENT, "migrate");

    waitForLatestLevel();
  }

  private void startLoadOnPreviousRelease() throws Exception {
    fixture.receiver.acceptAll();
    // The commit stream was an option of release 0.2.0.
    String[] streamFlags = previousLevel == 2 ? new String[] {"--commit-stream"} : new String[0];
    addReplica(previous, streamFlags);
    addReplica(previous);
    addReplica(previous, streamFlags);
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

  private void waitForLatestLevel() throws Exception {
    for (ServerProcess replica : replicas) {
      // One poll finds the members, and another may be needed to read the level.
      long deadlineNanos = System.nanoTime() + SECONDS.toNanos(40);
      while (getLevel(replica) != 4) {
        assertThat(deadlineNanos - System.nanoTime()).as("time left for level 4").isPositive();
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
                ReleaseFixture.getDistribution(previous) + "/lib/*",
                source.toString(),
                seed))
        .out();
  }
}
