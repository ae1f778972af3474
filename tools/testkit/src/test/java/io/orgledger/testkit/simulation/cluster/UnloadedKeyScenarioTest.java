package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replicas have memory for the logged writes, but not for one state with a large buffer. */
class UnloadedKeyScenarioTest {
  private static final Duration CHECKPOINT_PERIOD = Duration.ofMinutes(4);
  private static final int STATE_BYTES = 20_000;
  private static final int WRITES_PER_KEY = 10;
  private static final List<String> KEYS = Scenario.findKeys("a", "b", "c", "d").limit(5).toList();

  private final Scenario scenario = new Scenario(createSettings());
  private final SimulatedReplica a = scenario.startReplica("a");
  private final SimulatedReplica b = scenario.startReplica("b");

  UnloadedKeyScenarioTest() {
    for (String key : KEYS) {
      scenario.saveWrite(
          a,
          scenario.cluster.createWrite(
              key, Action.Kind.PUT, 9, STATE_BYTES, /* timestamped= */ true));
    }
    scenario.world.runFor(TIMEOUT);
    assertThat(countLaterCheckpoints()).isZero();
  }

  @Test
  void checkpointsEachKeyOnceInItsPeriod() {
    saveWritesInTurn();
    assertThat(countLaterCheckpoints()).isZero();
    assertThat(a.getMetric("state_loads_total")).isEqualTo((long) KEYS.size() * WRITES_PER_KEY);

    scenario.world.runFor(CHECKPOINT_PERIOD.multipliedBy(2));

    assertThat(countLaterCheckpoints()).isEqualTo(KEYS.size());
    assertThat(a.getMetric("state_memory_bytes")).isZero();
    KEYS.forEach(key -> assertThat(scenario.readStoredVersion(key)).isEqualTo(1 + WRITES_PER_KEY));
  }

  @Test
  void handsOffTheLoggedWritesOfUnloadedKeys() {
    checkWritesSurvive(() -> a.drain(TIMEOUT));
  }

  @Test
  void keepsTheLoggedWritesOfUnloadedKeysInMergedRuns() {
    checkWritesSurvive(a.getProcess()::crash);
  }

  private void checkWritesSurvive(Runnable stopHolder) {
    List<ClientWrite> writes = saveWritesInTurn();

    stopHolder.run();
    scenario.waitUntil(() -> !a.getProcess().isAlive());

    assertThat(writes)
        .map(write -> scenario.sendWrite(b, write).getStatus())
        .containsOnly(Status.STATUS_DUPLICATE);
  }

  @Test
  void dropsTheIdsOfKeyThatGetsNoFurtherRequest() {
    ClientWrite write = scenario.createWrite(KEY);
    scenario.saveWrite(a, write);

    advanceDays(3);
    advanceDays(3);
    advanceDays(28);
    assertThat(scenario.sendWrite(a, write).getStatus()).isEqualTo(Status.STATUS_DUPLICATE);
    advanceDays(3);

    assertThat(scenario.getHead().getSnapshot().getBuffer().hasIds()).isFalse();
    assertThat(scenario.getHead().getSnapshot().getIdRunsList()).isEmpty();
    assertThat(scenario.store.getObjects().keySet())
        .noneMatch(name -> name.startsWith(ObjectNames.PAGE_PREFIX));
    assertThat(countLaterCheckpoints()).isEqualTo(2L * KEYS.size());
  }

  private long countLaterCheckpoints() {
    return a.getMetric("checkpoints_total") - KEYS.size();
  }

  private void advanceDays(int dayCount) {
    scenario.skipTime(a, Duration.ofDays(dayCount));
    scenario.world.runFor(CHECKPOINT_PERIOD.multipliedBy(2));
  }

  private List<ClientWrite> saveWritesInTurn() {
    List<ClientWrite> writes = new ArrayList<>();
    for (int count = 0; count < WRITES_PER_KEY; count++) {
      for (String key : KEYS) {
        ClientWrite write = scenario.createWrite(key);
        scenario.saveWrite(a, write);
        writes.add(write);
      }
      scenario.world.runFor(Duration.ofSeconds(1));
    }
    return writes;
  }

  private static ClusterSettings createSettings() {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    OwnershipSettings ownership =
        defaults
            .ownership()
            .withCheckpointPeriodNanos(CHECKPOINT_PERIOD.toNanos())
            .withIdleTimeoutNanos(Duration.ofDays(1).toNanos())
            .withMaxMemoryBytes(STATE_BYTES);
    return new ClusterSettings(
        new EngineSettings(
            ClusterSettings.TINY.engine().log(),
            ownership,
            defaults.state().withHeadBufferBytes(2 * STATE_BYTES)),
        ClusterSettings.DEFAULT.listInterval(),
        Duration.ZERO);
  }
}
