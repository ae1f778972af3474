package io.orgledger.testkit.chaos;

import java.util.Locale;

/** The faults of a chaos run. Faults of different {@link Group}s overlap. */
public enum FaultKind {
  KILL,
  KILL_MANY,
  PAUSE,
  REPEATED_PAUSES,
  DEPLOY,
  DEPLOY_CRASH,
  DELAYED_VIEWS,
  STORE_ERRORS,
  STORE_LOST_RESPONSES,
  STORE_LATE_PUTS,
  STORE_THROTTLE,
  STORE_OUTAGE,
  SHARD_CUT,
  SLOW_SHARD,
  THROTTLED_ROOT,
  KILL_STORE,
  PARTITION,
  PARTITION_ONE_WAY,
  PARTITION_BRIDGE,
  PARTITION_PEERS,
  PARTITION_STORE,
  ZONAL_SLOW,
  ZONAL_OUTAGE,
  ZONAL_ERRORS,
  ZONAL_EMPTY,
  ZONAL_ROLLBACK,
  ZONE_LOSS;

  /** The faults of one group run one after another. */
  enum Group {
    INFRASTRUCTURE,
    REPLICA,
    ZONAL
  }

  public boolean isZonal() {
    return compareTo(ZONAL_SLOW) >= 0;
  }

  Group getGroup() {
    if (isZonal()) {
      return Group.ZONAL;
    }
    return compareTo(DELAYED_VIEWS) <= 0 ? Group.REPLICA : Group.INFRASTRUCTURE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
