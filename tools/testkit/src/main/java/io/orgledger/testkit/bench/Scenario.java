package io.orgledger.testkit.bench;

import java.time.Duration;
import java.util.Locale;

/** What happens during the measured period. */
public enum Scenario {
  STEADY(0),
  /** Drains and restarts one replica after another under its name, until the period ends. */
  ROLLING_RESTART(4),
  /** Starts a replica under a new name and then drains the oldest, until the period ends. */
  ROLLING_REPLACE(4),
  KILL(0),
  KILL_THIRD(0),
  /** Kills each side of a drain and of a join, while their keys move. */
  KILL_IN_MOVES(0),
  /** Drains a quarter of the replicas at once, while as many start. */
  REPLACE_QUARTER(0),
  /** Kills all replicas, and starts as many under new names. */
  COLD_START(0),
  PAUSE(30),
  /** Stops one replica for good. Its connections stay silent, unreset, for the fault duration. */
  POWER_LOSS(10),
  /** Cuts one replica off from its peers and the store. Clients still reach it. */
  PARTITION(10),
  PARTITION_PEERS(10),
  PARTITION_STORE(10),
  /** Cuts the peer links between the largest possible minority and the other replicas. */
  PARTITION_SPLIT(10),
  /** Kills one replica, and after the fault duration pauses another for as long. */
  KILL_AND_PAUSE(5),
  /** Kills the emulators, and restarts them after the fault duration. */
  KILL_STORE(1),
  /** One zonal bucket stops answering. */
  ZONAL_OUTAGE(15),
  /** One zonal bucket answers 200 ms late. */
  ZONAL_SLOW(15),
  /** A zonal bucket stops answering for good, and the replicas of its zone lose their power. */
  ZONE_LOSS(10),
  /** Busy processes take most of one replica's cores for the fault duration. */
  STARVE(20),
  /** Raises the rate for the fault duration. Refused writes are retried. */
  BURST(20),
  /** Raises the rate for the fault duration. Refused writes are not retried. */
  OVERLOAD(10);

  private final int defaultFaultSeconds;

  Scenario(int defaultFaultSeconds) {
    this.defaultFaultSeconds = defaultFaultSeconds;
  }

  public Duration getDefaultFaultDuration() {
    return Duration.ofSeconds(defaultFaultSeconds);
  }

  public boolean isDeploy() {
    return this == ROLLING_RESTART || this == ROLLING_REPLACE;
  }

  /** Returns whether the report needs the moves of keys, from the store's audit trail. */
  public boolean needsAuditTrail() {
    return isDeploy() || this == KILL || this == KILL_THIRD || this == PAUSE || this == POWER_LOSS;
  }

  public boolean isZonal() {
    return this == ZONAL_OUTAGE || this == ZONAL_SLOW || this == ZONE_LOSS;
  }

  /** Returns whether the replicas' connections must pass through proxies. */
  public boolean isPartition() {
    return name().startsWith(PARTITION.name());
  }

  /** Returns the number of replicas that fail, unless a plan gives another. */
  public int getDefaultFaultyCount(int replicaCount) {
    return switch (this) {
      case KILL_THIRD -> Math.max(1, replicaCount / 3);
      case PARTITION_SPLIT -> (replicaCount - 1) / 2;
      default -> 1;
    };
  }

  /** Returns the number of local replicas that the scenario needs. */
  public int getMinimumReplicaCount() {
    return switch (this) {
      case STEADY, BURST, OVERLOAD, KILL_STORE -> 0;
      case ROLLING_REPLACE, COLD_START, ZONAL_OUTAGE, ZONAL_SLOW -> 1;
      case ROLLING_RESTART, KILL, KILL_THIRD, PAUSE, POWER_LOSS, STARVE -> 2;
      case KILL_AND_PAUSE,
          ZONE_LOSS,
          PARTITION,
          PARTITION_PEERS,
          PARTITION_STORE,
          PARTITION_SPLIT ->
          3;
      case REPLACE_QUARTER -> 4;
      case KILL_IN_MOVES -> 5;
    };
  }

  /** Returns the flag value. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
