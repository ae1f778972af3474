package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The pace of timers. All times are simulated. */
@Tag("slow")
class TimerScenarioTest {
  private static final int HOUR_MILLIS = 3_600_000;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedReplica replica = scenario.startReplica("a");

  @Test
  void spreadsTimersThatAreDueAtOnceAndFiresLaterOnesOnTime() {
    List<String> keys = setTimers(2_000, 0);
    scenario.world.advanceWallClocks(Duration.ofHours(1));
    scenario.world.runFor(Duration.ofSeconds(2));
    assertThat(countPending(keys)).isBetween(1_000L, 1_500L);

    scenario.saveWrite(
        replica, scenario.cluster.createWrite("late", Action.Kind.SET_TIMER, 0, 500, false));
    scenario.world.runFor(Duration.ofSeconds(1));
    assertThat(countPending(List.of("late"))).isZero();
    assertThat(replica.getMetric("timer_backlog_keys")).isPositive();

    scenario.world.waitUntil(() -> replica.getMetric("keys_with_timers") == 0, Scenario.TIMEOUT);
    scenario.waitUntil(() -> countPending(keys) == 0);
  }

  @Test
  void drainsLargeBacklogWithinHalfOfAllowedLateness() {
    List<String> keys = setTimers(12_000, 0);
    scenario.world.advanceWallClocks(Duration.ofHours(1));
    scenario.world.runFor(Duration.ofSeconds(32));
    assertThat(countPending(keys)).isZero();
  }

  @Test
  void keepsUpWithThousandTimersPerSecond() {
    List<String> keys = setTimers(3_000, 1);
    scenario.world.advanceWallClocks(
        Duration.ofMillis(
            scenario.audit.getSavedDueMillis(keys.get(0))
                - scenario.world.getWallMillis()
                - 1_000));
    scenario.world.runFor(Duration.ofMillis(4_500));
    assertThat(countPending(keys)).isZero();
  }

  @Test
  void firesTimerThatWasQueuedAsOverdueBeforeClockMovedBack() {
    scenario.saveWrite(replica, scenario.cluster.createWrite("key", Action.Kind.PUT, 0, 1, false));
    scenario.world.advanceWallClocks(Duration.ofHours(4));
    // The write sets an overdue timer. The clock is corrected before the next turn.
    Call call =
        scenario.cluster.submitWrite(
            replica,
            scenario.cluster.createWrite("key", Action.Kind.SET_TIMER, 1, -4 * HOUR_MILLIS, false),
            Scenario.TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(1));
    scenario.world.advanceWallClocks(Duration.ofHours(-4));
    assertThat(scenario.waitForResponse(call)).matches(Call::isAcknowledged);
    scenario.waitUntil(() -> countPending(List.of("key")) == 0);
  }

  /** Sets a timer on each key, about an hour ahead and {@code gapMillis} after the previous one. */
  private List<String> setTimers(int keyCount, int gapMillis) {
    List<String> keys = IntStream.range(0, keyCount).mapToObj(index -> "key-" + index).toList();
    // The first write takes the keys over, so that the second runs at one instant on all of them.
    for (Action.Kind kind : List.of(Action.Kind.DELETE, Action.Kind.SET_TIMER)) {
      IntStream.range(0, keyCount)
          .mapToObj(
              index ->
                  scenario.cluster.submitWrite(
                      replica,
                      scenario.cluster.createWrite(
                          keys.get(index), kind, 0, HOUR_MILLIS + index * gapMillis, false),
                      Scenario.TIMEOUT))
          .toList()
          .forEach(
              call -> assertThat(scenario.waitForResponse(call)).matches(Call::isAcknowledged));
    }
    return keys;
  }

  private long countPending(List<String> keys) {
    return keys.stream().filter(key -> scenario.audit.getSavedDueMillis(key) != 0).count();
  }
}
