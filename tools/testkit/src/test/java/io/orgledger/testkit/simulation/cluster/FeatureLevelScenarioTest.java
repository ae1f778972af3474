package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.SimulatedRelease.HOLDING;
import static io.orgledger.testkit.simulation.cluster.SimulatedRelease.PREVIOUS;
import static io.orgledger.testkit.simulation.cluster.SimulatedRelease.RISING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.upgrade.FeatureLevelRise;
import io.orgledger.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rise from level 2, beside replicas of the previous release. */
class FeatureLevelScenarioTest {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(25);

  final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  FeatureLevelScenarioTest() {
    scenario.world.getFeatureLevels().setLevel(getInitialLevel());
    scenario.store.addObserver(new FeatureLevelAudit(scenario.store.getObjects(), scenario.audit));
  }

  FeatureLevel getInitialLevel() {
    return FeatureLevel.LEVEL_2;
  }

  @ParameterizedTest
  @ValueSource(strings = {"PREVIOUS", "HOLDING"})
  void risesOnlyAfterTheLastObstacleHasLeft(SimulatedRelease release) {
    SimulatedReplica obstacle = startReplica("a", release);
    SimulatedReplica b = startReplica("b", RISING);
    scenario.saveWrites(b, 3);

    scenario.world.runFor(Duration.ofMinutes(1));
    assertThat(scenario.world.getFeatureLevels().getLevel()).isEqualTo(getInitialLevel());

    obstacle.drain(Duration.ofSeconds(5));
    waitForLatestLevel(b);
    scenario.saveWrites(b, 3);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(6);
  }

  @Test
  void stopsPreviousReleaseThatWasPausedDuringTheRise() {
    SimulatedReplica paused = startReplica("a", PREVIOUS);
    SimulatedReplica b = startReplica("b", RISING);
    scenario.saveWrites(paused, 3);
    paused.getProcess().pause();

    waitForLatestLevel(b);
    scenario.saveWrites(b, 3);
    long logId = b.getLogId();
    paused.getProcess().resume();

    scenario.world.waitUntil(() -> !paused.getProcess().isAlive(), Duration.ofMinutes(1));
    scenario.saveWrites(b, 1);
    assertThat(b.getLogId()).isEqualTo(logId);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(7);
  }

  @Test
  void fencesPreviousReleaseThatJoinsAfterTheRise() {
    SimulatedReplica b = startReplica("b", RISING);
    waitForLatestLevel(b);
    scenario.saveWrites(b, 3);
    long logId = b.getLogId();

    scenario.cluster.setReleaseSampler(() -> PREVIOUS);
    SimulatedReplica late = scenario.cluster.startReplica("a", "a");

    scenario.world.waitUntil(() -> !late.getProcess().isAlive(), Duration.ofMinutes(2));
    scenario.saveWrites(b, 1);
    assertThat(b.getLogId()).isEqualTo(logId);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(4);
  }

  /** A simulated previous release does not read the cluster object before it joins. */
  @Test
  @ExpectedFailure(message = "error code at the late replica")
  void reportsNoCorruptionAtPreviousReleaseThatJoinsAfterTheRise() {
    SimulatedReplica b = startReplica("b", RISING);
    waitForLatestLevel(b);
    scenario.saveWrites(b, 3);
    b.drain(Scenario.TIMEOUT);
    scenario.waitUntil(() -> !b.getProcess().isAlive());

    scenario.cluster.setReleaseSampler(() -> PREVIOUS);
    SimulatedReplica late = scenario.cluster.startReplica("a", "a");
    scenario.waitUntil(() -> late.isReady() || !late.getProcess().isAlive());

    if (late.isReady()) {
      assertThat(scenario.waitForResponse(scenario.submitWrite(late)).getResponse().getErrorCode())
          .as("error code at the late replica")
          .isNotEqualTo(ErrorCodes.CORRUPT_STATE);
    }
  }

  @Test
  void finishesTheFenceOfARiseWhoseProcessCrashed() {
    SimulatedReplica previous = startReplica("a", PREVIOUS);
    SimulatedReplica b = startReplica("b", HOLDING);
    SimulatedProcess migrate = scenario.world.startProcess("migrate");
    new FeatureLevelRise(new StoreClient(migrate.getStore(), migrate, () -> true))
        .updateRecord(FeatureLevelRise::raiseLevel, () -> {});
    scenario.waitUntil(this::isRisePending);
    migrate.crash();

    scenario.world.waitUntil(
        () -> !isRisePending() && !previous.getProcess().isAlive(), POLL_TIMEOUT);

    scenario.saveWrites(b, 1);
    assertThat(b.getMetric("feature_level") - b.getMetric("feature_level_")).isEqualTo(4);
  }

  @Test
  void keepsTheFrameVersionAfterACrash() {
    moveKeyToLateReplica(/* isPlanned= */ false);
  }

  @Test
  void keepsTheFrameVersionInAPlannedHandoff() {
    moveKeyToLateReplica(/* isPlanned= */ true);
  }

  /** The key moves before the successor's next poll. */
  private void moveKeyToLateReplica(boolean isPlanned) {
    SimulatedReplica a = startReplica("a", HOLDING);
    SimulatedReplica b = startReplica("b", HOLDING);
    scenario.saveWrites(a, 1);
    scenario.world.getFeatureLevels().raiseLevel(Duration.ofDays(365));
    if (!isPlanned) {
      scenario
          .world
          .getNetwork()
          .setDropFilter((source, target, message) -> message.getFeatureLevel() == 4);
    }
    a.getProcess().getStore().reportFeatureLevel(FeatureLevel.LATEST);
    scenario.saveWrites(a, 1);

    if (isPlanned) {
      a.drain(Duration.ofSeconds(2));
      scenario.waitUntil(() -> !a.getProcess().isAlive());
    } else {
      a.getProcess().crash();
    }
    scenario.saveWrites(b, 1);

    assertThat(ObjectFormat.getVersion(scenario.store.getObjects().get(Scenario.HEAD_NAME).body()))
        .isEqualTo(4);
  }

  @Test
  void sendsPreviousReleaseNoOwnershipMessageOfLatestLevel() {
    SimulatedReplica previous = startReplica("a", PREVIOUS);
    SimulatedReplica b = startReplica("b", HOLDING);
    scenario.saveWrites(b, 1);
    scenario.world.getFeatureLevels().raiseLevel(Duration.ZERO);

    scenario.waitForResponse(scenario.submitWrite(b));

    scenario.world.waitUntil(
        () -> !previous.getProcess().isAlive() && b.isReady(), Duration.ofMinutes(1));
    scenario.saveWrites(b, 1);
    assertThat(scenario.getHead().getLogId()).isEqualTo(b.getLogId());
  }

  SimulatedReplica startReplica(String name, SimulatedRelease release) {
    scenario.cluster.setReleaseSampler(() -> release);
    return scenario.startReplica(name);
  }

  private void waitForLatestLevel(SimulatedReplica replica) {
    scenario.world.waitUntil(
        () ->
            replica.getProcess().getStore().getFeatureLevel() == FeatureLevel.LATEST
                && !isRisePending(),
        POLL_TIMEOUT);
  }

  boolean isRisePending() {
    try {
      ByteString frame = scenario.store.getObjects().get(ObjectNames.CLUSTER).body();
      return ObjectFormat.CLUSTER
          .decode("cluster", frame, ClusterRecord.parser())
          .getUpgradePending();
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }
}
