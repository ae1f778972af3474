package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The clocks of all replicas agree, and the store's is beyond the maximum skew. */
class WrongStoreClockScenarioTest {
  private static final String DUE_TIME = "due time of the timer that has not fired";

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  @Test
  @ExpectedFailure(message = DUE_TIME)
  void firesTimerWhileOnlyStoreClockIsBehind() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.startReplica("b");
    scenario.startReplica("c");
    scenario.saveWrite(
        holder,
        scenario.cluster.createWrite(
            KEY, Action.Kind.SET_TIMER, 0, 60_000, /* timestamped= */ false));

    scenario.store.jumpClock(Duration.ofHours(-1));
    scenario.world.runFor(Duration.ofMinutes(5));

    assertThat(scenario.audit.getSavedDueMillis(KEY)).as(DUE_TIME).isZero();
  }
}
