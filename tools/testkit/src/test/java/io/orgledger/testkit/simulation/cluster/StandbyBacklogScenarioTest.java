package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A replicator with 64 MB of heap, behind a primary with large writes. */
@Tag("slow")
class StandbyBacklogScenarioTest {
  private static final String STANDBY_VERSION = "version of the standby 20 s after the last write";

  @Test
  @ExpectedFailure(message = STANDBY_VERSION)
  void followsLargeWritesWithSmallHeap() {
    var scenario = new StandbyScenario();
    Scenario primary = scenario.primary;
    scenario.startReplicator(Duration.ofSeconds(2));
    scenario.standby.addRule(request -> true, StoreFault.NONE, Duration.ofMillis(100));

    for (int count = 0; count < 100; count++) {
      primary.saveWrite(
          scenario.holder,
          primary.cluster.createWrite(KEY, Action.Kind.PUT, 0, 500_000, /* timestamped= */ true));
    }
    scenario.world.runFor(Duration.ofSeconds(20));

    assertThat(scenario.readStandbyVersion(KEY))
        .as(STANDBY_VERSION)
        .isEqualTo(primary.audit.getSavedVersion(KEY));
  }
}
