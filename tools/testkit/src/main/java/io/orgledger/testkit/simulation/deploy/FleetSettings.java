package io.orgledger.testkit.simulation.deploy;

import io.orgledger.internal.history.HistorySettings;
import java.time.Duration;

/**
 * The size and load of a simulated fleet.
 *
 * @param maxViewDelay bound of the random time by which a replica learns of each change late
 * @param commitStreamEnabled false to compare with a fleet in which no log attaches
 * @param engineCount of each replica, whose engines share its one core
 */
public record FleetSettings(
    int replicaCount,
    int keysPerReplica,
    int writesPerReplicaSecond,
    Duration maxViewDelay,
    boolean commitStreamEnabled,
    HistorySettings history,
    int engineCount) {
  public static final int REFERENCE_KEYS_PER_REPLICA = 5000;
  public static final int REFERENCE_WRITES_PER_REPLICA_SECOND = 375;

  private static final int MAX_KEY_COUNT = 100_000_000;
  private static final int REPLICAS_PER_CLIENT = 10;
  private static final int MAX_CLIENT_COUNT = 30;

  public FleetSettings {
    if (replicaCount < 2
        || keysPerReplica <= 0
        || writesPerReplicaSecond <= 0
        || (long) replicaCount * keysPerReplica > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "expected at least 2 replicas, 1 to %d keys in total and a positive write rate, got %d replicas with %d keys and %d writes/s each"
              .formatted(MAX_KEY_COUNT, replicaCount, keysPerReplica, writesPerReplicaSecond));
    }
  }

  /** Creates the settings of a fleet with one engine in each replica. */
  public FleetSettings(
      int replicaCount,
      int keysPerReplica,
      int writesPerReplicaSecond,
      Duration maxViewDelay,
      boolean commitStreamEnabled,
      HistorySettings history) {
    this(
        replicaCount,
        keysPerReplica,
        writesPerReplicaSecond,
        maxViewDelay,
        commitStreamEnabled,
        history,
        1);
  }

  /** Creates the settings of a fleet without a change history. */
  public FleetSettings(
      int replicaCount,
      int keysPerReplica,
      int writesPerReplicaSecond,
      Duration maxViewDelay,
      boolean commitStreamEnabled) {
    this(
        replicaCount,
        keysPerReplica,
        writesPerReplicaSecond,
        maxViewDelay,
        commitStreamEnabled,
        HistorySettings.DISABLED);
  }

  /** Creates the settings of a fleet with the commit stream, as in production. */
  public FleetSettings(
      int replicaCount, int keysPerReplica, int writesPerReplicaSecond, Duration maxViewDelay) {
    this(
        replicaCount,
        keysPerReplica,
        writesPerReplicaSecond,
        maxViewDelay,
        /* commitStreamEnabled= */ true);
  }

  int getKeyCount() {
    return replicaCount * keysPerReplica;
  }

  /** The measured fleets of 100 and 400 replicas had 10 and 30 clients. */
  int getClientCount() {
    return Math.min(MAX_CLIENT_COUNT, 1 + (replicaCount - 1) / REPLICAS_PER_CLIENT);
  }
}
