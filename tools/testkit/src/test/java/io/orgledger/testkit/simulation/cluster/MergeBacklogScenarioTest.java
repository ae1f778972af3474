package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.page.StateSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One key's merges of request ids after a burst, against the cleanup timeout of random seeds. */
class MergeBacklogScenarioTest {
  @Test
  void finishesMergesInTimeWithDefaultPages() {
    checkMergeTime(StateSettings.DEFAULT.idPageCount());
  }

  @Test
  @ExpectedFailure(message = "id runs 2 minutes after the last write")
  void finishesMergesInTimeWithTwoIdsPerPage() {
    checkMergeTime(2);
  }

  private static void checkMergeTime(int idPageCount) {
    EngineSettings tiny = ClusterSettings.TINY.engine();
    var state = new StateSettings(1 << 20, 76, 359, 1, idPageCount, 256L << 20, 1);
    var scenario =
        new Scenario(
            new ClusterSettings(
                new EngineSettings(tiny.log(), tiny.ownership(), state),
                ClusterSettings.TINY.listInterval(),
                Duration.ZERO));
    scenario.store.setLatency(LatencyModel.S3_STANDARD);
    SimulatedReplica replica = scenario.startReplica("a");
    for (int index = 0; index < 2000; index++) {
      scenario.submitWrite(replica);
      scenario.world.runFor(Duration.ofMillis(10));
    }
    scenario.world.runFor(Duration.ofMinutes(2));

    int runCount = scenario.getHead().getSnapshot().getIdRunsCount();
    scenario.world.runFor(Duration.ofMinutes(10));
    assertThat(runCount)
        .as("id runs 2 minutes after the last write")
        .isEqualTo(scenario.getHead().getSnapshot().getIdRunsCount());
  }
}
