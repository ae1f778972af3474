package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A timer of three seconds, set by a holder whose clock is a day ahead, on a key with no traffic.
 */
class ClockStepScenarioTest {
  private static final String KEY = "key";

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedReplica holder = scenario.startReplica("a");

  @Test
  void firesTimerAfterItsDelayWhenClockReturns() {
    setTimerWithClockAhead();
    holder.getProcess().jumpClock(Duration.ofDays(-1));

    scenario.world.runFor(Duration.ofMillis(2_900));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isPositive();
    scenario.world.runFor(Duration.ofSeconds(1));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isZero();
  }

  @Test
  void firesTimerAtSuccessorWhoseClockIsRight() {
    setTimerWithClockAhead();
    holder.getProcess().crash();
    scenario.startReplica("b");

    scenario.waitUntil(() -> scenario.audit.getSavedDueMillis(KEY) == 0);
  }

  private void setTimerWithClockAhead() {
    holder.getProcess().jumpClock(Duration.ofDays(1));
    scenario.saveWrite(
        holder, scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, 3_000, false));
  }
}
