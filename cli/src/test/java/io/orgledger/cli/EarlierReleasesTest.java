package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.ReleaseFixture.CURRENT;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.cluster.ServerProcess;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what processes of c3e1efa, 0ae465f and 04821e5a have stored and exported. */
@Tag("slow")
@Timeout(180)
@EnabledIfSystemProperty(named = "format1.distribution", matches = ".+")
@EnabledIfSystemProperty(named = "format2.distribution", matches = ".+")
@EnabledIfSystemProperty(named = "previous.distribution", matches = ".+")
@EnabledIfSystemProperty(named = "format3.distribution", matches = ".+")
class EarlierReleasesTest {
  private final Path directory;
  @AutoClose private final ReleaseFixture fixture;

  EarlierReleasesTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    fixture = new ReleaseFixture(directory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"format1", "format2", "previous", "format3"})
  void opensBucketAndExportWhole(String release) throws Exception {
    FleetRecording recording = new FleetWorkload(fixture.receiver).run(fixture.getFleet(release));
    fixture.getFleet(release).killReplicas();
    String exportFile = directory.resolve("export.jsonl").toString();
    fixture.expectSuccess(release, "export", exportFile);

    URI url = fixture.startReplica(CURRENT, "upgraded").getUrl();
    recording.verifyReads(url);
    fixture.expectSuccess(CURRENT, "migrate");
    recording.verifyRetries(url);
    recording.verifyReads(url);
    fixture.expectSuccess(CURRENT, "fsck");
    CommandResult refused =
        fixture.runCommand(
            release, "replica", "--name=late", "--http=127.0.0.1:0", "--warm-up=false");
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.out()).contains("object cluster: unknown format version 4");

    try (var restored = new ReleaseFixture(directory.resolve("restored"))) {
      restored.expectSuccess(
          CURRENT, "import", "--allow-unverified=" + release.equals("format1"), exportFile);
      URI restoredUrl = restored.startReplica(CURRENT, "restored").getUrl();
      for (Exchange read : recording.reads()) {
        // A restore pauses the organizations, which their other resources show.
        if (read.path().matches(".*/(usage|invoices|entries)")) {
          FleetRecording.assertContains(
              read.path(), getJson(restoredUrl, read.path()), read.answer());
        }
      }
      recording.verifyRetries(restoredUrl);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"previous", "format3"})
  void importsExportInEarlierReleaseOnlyBeforeRise(String release) throws Exception {
    Path migration = Files.writeString(directory.resolve("orgs.jsonl"), "{\"org\":\"acme\"}");
    String beforeRise = directory.resolve("before.jsonl").toString();
    String afterRise = directory.resolve("after.jsonl").toString();
    fixture.expectSuccess(release, "import", migration.toString());
    fixture.expectSuccess(CURRENT, "export", beforeRise);
    fixture.expectSuccess(CURRENT, "migrate");
    fixture.expectSuccess(CURRENT, "export", afterRise);

    try (var restored = new ReleaseFixture(directory.resolve("restored"))) {
      assertThat(restored.runCommand(release, "import", afterRise).out())
          .contains("manifest.format must be from 1 to 2", "nothing was imported");
      restored.expectSuccess(release, "import", beforeRise);
    }
  }

  @Test
  void refusesToStartBeside0ae465fAndUpgradesItsStoppedCluster() throws Exception {
    ServerProcess old = fixture.startReplica("format2", "old");

    CommandResult refused =
        fixture.runCommand(
            CURRENT, "replica", "--name=late", "--http=127.0.0.1:0", "--warm-up=false");
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.out()).contains("a release before 0.2.0 are running, such as old at");

    old.pause();
    URI url = fixture.startReplica(CURRENT, "upgraded").getUrl();
    assertThat(getJson(url, "/v1/status").path("feature_level").asInt()).isEqualTo(4);
    old.resume();
    waitUntil(() -> !old.isAlive());
    assertThat(Files.readString(old.getLogFile())).contains("unknown format version 4");
  }

  @Test
  void fences0ae465fThatJoinsAtLevel2() throws Exception {
    fixture.expectSuccess("previous", "init");
    ServerProcess current = fixture.startReplica(CURRENT, "current");

    ServerProcess old = fixture.getFleet("format2").startReplica("old");

    waitUntil(() -> Files.readString(current.getLogFile()).contains("its release is before 0.2.0"));
    // It cannot reach a peer, and so does not try to rejoin, which would end it.
    waitUntil(
        () ->
            getJson(current.getUrl(), "/v1/members")
                .path("members")
                .valueStream()
                .filter(member -> member.path("name").asText().equals(old.getName()))
                .allMatch(member -> member.path("state").asText().matches("sealed|retired")));
    waitUntil(
        () ->
            Exchange.send(current.getUrl(), "POST", "/v1/orgs/a/pause", "pause", "").status()
                == 200);
    assertThat(getJson(current.getUrl(), "/v1/status").path("feature_level").asInt()).isEqualTo(2);
  }

  @Test
  void discardsTheClockThatARollbackTo0ae465fLeftBehind() throws Exception {
    ServerProcess previous = fixture.startReplica("previous", "replica");
    waitUntil(() -> fixture.readBucket().containsKey(ObjectNames.CLOCK));
    previous.terminate();
    ServerProcess old = fixture.startReplica("format2", "replica");
    waitUntil(
        () ->
            fixture.readBucket().keySet().stream()
                    .filter(name -> name.startsWith(ObjectNames.MEMBER_PREFIX))
                    .count()
                == 1);
    old.terminate();

    fixture.expectSuccess(CURRENT, "migrate");

    assertThat(fixture.readBucket()).doesNotContainKey(ObjectNames.CLOCK);
  }
}
