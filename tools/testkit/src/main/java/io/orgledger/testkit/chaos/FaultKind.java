package io.orgledger.testkit.chaos;

import java.util.Locale;

/** The faults of a chaos run. A replica fault can overlap a store or network fault. */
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
  PARTITION_STORE;

  boolean isReplicaFault() {
    return compareTo(DELAYED_VIEWS) <= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
