package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import java.util.Map;
import java.util.TreeMap;

/**
 * The Unix time in milliseconds of the latest procedure that may have dropped saved writes (safety
 * rule 63). Each such procedure raises it in the {@code cluster} object before a key continues, and
 * every counter that leaves a key derives its unused range from it.
 */
public final class LossEpoch {
  /**
   * For how long after the start of its read a replica of a cluster with zonal buckets trusts the
   * epoch. Only an accepted zonal loss raises it under running replicas, and drops nothing within
   * this time.
   */
  public static final long LEASE_NANOS = SECONDS.toNanos(20);

  private LossEpoch() {}

  /** Returns an epoch above all those of {@code record}, whatever {@code nowMillis} is. */
  public static long computeNextEpoch(ClusterRecord record, long nowMillis) {
    return Math.max(nowMillis, record.getLastLossyImportMillis() + 1);
  }

  /**
   * Records that all keys continue without their last writes, and run their jobs unpaused.
   *
   * @param mayHaveDelivered whether a dropped write may have delivered an outbox message that it
   *     enqueued, which the cut of a standby excludes
   */
  public static void raiseEpoch(
      ClusterRecord.Builder record, long epochMillis, boolean mayHaveDelivered) {
    record
        .setLossyRestoreMillis(Math.max(record.getLossyRestoreMillis(), epochMillis))
        .setLastLossyImportMillis(Math.max(record.getLastLossyImportMillis(), epochMillis))
        .setLostAttemptsMillis(Math.max(record.getLostAttemptsMillis(), epochMillis));
    if (mayHaveDelivered) {
      record.setFirstRound(Math.max(record.getFirstRound(), epochMillis));
    }
  }

  /** Gives {@code standby} the losses and the predecessors of {@code primary}. */
  public static ClusterRecord.Builder copyEpochs(
      ClusterRecord primary, ClusterRecord.Builder standby) {
    StandbyOrigin origin = primary.getOrigin();
    if (origin.getIsLossy()) {
      standby.putEarlierLossyOrigins(origin.getPrimary().getClusterId(), origin);
    }
    return standby
        .putAllEarlierLossyOrigins(primary.getEarlierLossyOriginsMap())
        .setFirstRound(Math.max(standby.getFirstRound(), primary.getFirstRound()))
        .setLossyRestoreMillis(
            Math.max(standby.getLossyRestoreMillis(), primary.getLossyRestoreMillis()))
        .setLastLossyImportMillis(
            Math.max(standby.getLastLossyImportMillis(), primary.getLastLossyImportMillis()))
        .setIncompleteImportMillis(
            Math.max(standby.getIncompleteImportMillis(), primary.getIncompleteImportMillis()))
        .setIncompleteExportId(primary.getIncompleteExportId())
        .setLostAttemptsMillis(
            Math.max(standby.getLostAttemptsMillis(), getLostAttemptsMillis(primary)))
        .putAllPredecessorCutTimes(primary.getPredecessorCutTimesMap());
  }

  /**
   * Records that {@code standby} has the history of its predecessors at most up to {@code time}.
   */
  public static void endSharedHistory(ClusterRecord.Builder standby, long time) {
    long primaryId = standby.getOrigin().getPrimary().getClusterId();
    long endTime = Math.min(time, standby.getPredecessorCutTimesOrDefault(primaryId, time));
    Map<Long, Long> cutTimes = new TreeMap<>(standby.getPredecessorCutTimesMap());
    cutTimes.put(primaryId, endTime);
    cutTimes.replaceAll((clusterId, cutTime) -> Math.min(cutTime, endTime));
    standby.putAllPredecessorCutTimes(cutTimes);
  }

  /** Returns the epoch time up to which outbox attempts may be unrecorded, or 0. */
  public static long getLostAttemptsMillis(ClusterRecord record) {
    // A promotion by release 0.3.0 has set only the origin.
    return Math.max(
        record.getLostAttemptsMillis(),
        record.getOrigin().getIsLossy() ? record.getOrigin().getPromotionMillis() : 0);
  }
}
