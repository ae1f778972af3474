package io.orgledger.testkit.bench;

import java.time.Duration;

/**
 * A scenario with its timing.
 *
 * @param delay from the start of the measured period to the first fault
 * @param duration see {@link Scenario}; in a deploy, the interval at which replacements begin
 * @param faultyCount the number of replicas that are killed or cut off
 */
public record FaultPlan(
    Scenario scenario, Duration delay, Duration duration, int faultyCount, FaultTarget target) {
  /** Returns the time from the start of the measured period to the end of the last planned step. */
  public Duration getEndOffset() {
    return switch (scenario) {
      case STEADY -> Duration.ZERO;
      case ROLLING_RESTART,
          ROLLING_REPLACE,
          KILL,
          KILL_THIRD,
          KILL_IN_MOVES,
          REPLACE_QUARTER,
          COLD_START ->
          delay;
      case PAUSE,
          POWER_LOSS,
          PARTITION,
          PARTITION_PEERS,
          PARTITION_STORE,
          PARTITION_SPLIT,
          KILL_STORE,
          ZONAL_OUTAGE,
          ZONAL_SLOW,
          ZONE_LOSS,
          STARVE,
          BURST,
          OVERLOAD ->
          delay.plus(duration);
      case KILL_AND_PAUSE -> delay.plus(duration.multipliedBy(2));
    };
  }
}
