package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.orgledger.api.Replica;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.bucket.StandbyReplication;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.Registrar;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A primary whose store has no record of a promotion, or a standby with none of its detachment. */
@Tag("slow")
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class ReplacedPrimaryTest {
  private static final String START_FAILURE = "failure of the start in the replaced primary";
  private static final String JOIN_FAILURE = "failure of the join of a running fleet";
  private static final String WRITE_STATUS = "status of a write in the replaced primary";
  private static final FaultRule OUTAGE = FaultRule.of(FaultRule.Action.ERROR);

  private final Path directory;
  @AutoClose private final TestDeployment primary;
  @AutoClose private final TestDeployment standby;

  ReplacedPrimaryTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    primary = new TestDeployment(directory.resolve("primary"));
    standby = new TestDeployment(directory.resolve("standby"));
  }

  @Test
  void refusesToStartWhileStandbyIsUnreachable() throws Exception {
    primary.startReplica();
    seedStandby();
    primary.stopReplica();
    // This promotion sends the primary no request, as if its store were down.
    expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));
    standby.emulator.createAdminClient().addFault(OUTAGE);

    assertThat(catchThrowable(primary::startReplica))
        .as(START_FAILURE)
        .hasMessageContaining("may have replaced this cluster");
  }

  @Test
  void joinsRunningFleetWhileStandbyIsUnreachable() throws Exception {
    primary.startReplica();
    seedStandby();
    standby.emulator.createAdminClient().addFault(OUTAGE);

    try (Replica joiner =
        Replica.newBuilder()
            .setName("b")
            .setStore(primary.getLocation())
            .addApplication(Ledger.newApplication(WebhookHandler.UNCONFIGURED))
            .build()) {
      joiner.start();

      assertThat(primary.postEvent("acme", "event", 1, Instant.now())).isEqualTo("saved");
    }
  }

  @Test
  @ExpectedFailure(message = JOIN_FAILURE)
  void joinsRunningFleetWhoseIntervalPutsTimeOut() throws Exception {
    primary.startReplica();
    seedStandby();
    standby.emulator.createAdminClient().addFault(OUTAGE);
    primary
        .emulator
        .createAdminClient()
        .addFault(
            FaultRule.ofDelay(Duration.ofSeconds(5))
                .withMethod(RequestType.PUT)
                .withNamePattern("changes/"));

    try (Replica joiner =
        Replica.newBuilder()
            .setName("b")
            .setStore(primary.getLocation())
            .addApplication(Ledger.newApplication(WebhookHandler.UNCONFIGURED))
            .build()) {
      assertThat(catchThrowable(joiner::start)).as(JOIN_FAILURE).isNull();
    }
  }

  @Test
  @ExpectedFailure(message = WRITE_STATUS)
  void stopsRunningReplicaThatCannotReachStandby() throws Exception {
    seedStandby();
    try (var route = new TestDeployment(directory.resolve("route"))) {
      // Only the primary's replica uses this address of the standby.
      updatePrimary(
          record ->
              record
                  .getStandbysBuilder(0)
                  .getStandbyBuilder()
                  .setEndpoints(0, route.emulator.getEndpoint().toString()));
      primary.startReplica();
      route.emulator.createAdminClient().addFault(OUTAGE);

      expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));

      assertThat(primary.postEvent("acme", "event", 1, Instant.now()))
          .as(WRITE_STATUS)
          .isNotEqualTo("saved");
    }
  }

  /** Release 0.3.0 detaches a standby by removing its registration, and marks nothing in it. */
  @Test
  void refusesStandbyThatRelease030HasDetachedWhilePrimaryAnswers() throws Exception {
    seedStandbyAtLevel3();
    long standbyId = Bucket.readRecord(standby.getLocation()).getClusterId();
    updatePrimary(record -> Registrar.removeRegistration(record, standbyId));

    assertThat(standby.runCommand("promote", "--primary-lost").err()).contains("was detached");
  }

  @Test
  void promotesStandbyOfLevel3WhosePrimaryNeverAnswers() throws Exception {
    seedStandbyAtLevel3();
    primary.emulator.createAdminClient().addFault(FaultRule.of(FaultRule.Action.TIMEOUT));

    expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));
  }

  @Test
  void promotesRegisteredStandbyOfLevel3WhosePrimaryAnswers() throws Exception {
    seedStandbyAtLevel3();

    expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));
  }

  private void seedStandbyAtLevel3() throws Exception {
    try (var loop = new EventLoop(error -> {})) {
      Bucket.initialize(loop, primary.getLocation(), FeatureLevel.LEVEL_3);
    }
    seedStandby();
    assertThat(Bucket.readRecord(standby.getLocation()).getFeatureLevel()).isEqualTo(3);
  }

  private void seedStandby() throws Exception {
    expectJson(0, primary.importText("{'org':'acme'}"));
    try (var replication =
        new StandbyReplication(
            primary.getLocation(),
            standby.getLocation(),
            ReplicationSettings.ofShare(1, 1, Duration.ofHours(1).toNanos(), 256 << 20))) {
      waitUntil(() -> Progress.isSeeded(replication.readStatus().join().progress()));
    }
  }

  private void updatePrimary(Consumer<ClusterRecord.Builder> change) {
    try (var loop = new EventLoop(error -> {})) {
      Bucket.openReadOnly(loop, primary.getLocation(), new Metrics()).updateRecord(change);
    }
  }
}
