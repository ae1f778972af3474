package io.orgledger.backup;

import io.orgledger.api.OutboxEntry;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.LossEpoch;

/**
 * The losses of saved writes that an export passes on, so that a planned move continues each
 * organization's numbers in their range. Times are in epoch milliseconds, and 0 without a loss.
 *
 * @param clusterMillis applies to every organization; one with a later loss states its own
 * @param omittedOrgMillis applies to the organizations that no restore has created
 * @param lostAttemptsMillis an outbox entry up to this time may have had an unrecorded attempt
 * @param hasUndoneVersions whether the export may have the writes that restores have undone
 */
public record LossEpochs(
    long clusterMillis, long omittedOrgMillis, long lostAttemptsMillis, boolean hasUndoneVersions) {
  static final LossEpochs NONE = new LossEpochs(0, 0, 0, /* hasUndoneVersions= */ false);

  /** Returns the losses of {@code cluster}. */
  public static LossEpochs ofCluster(ClusterRecord cluster) {
    // Release 0.3.0 cannot import an organization that states its own loss, or undone writes.
    return FeatureLevelStore.getLevel(cluster).isAtLeast(FeatureLevel.LEVEL_4)
        ? new LossEpochs(
            cluster.getLossyRestoreMillis(),
            cluster.getIncompleteImportMillis(),
            LossEpoch.getLostAttemptsMillis(cluster),
            /* hasUndoneVersions= */ true)
        : new LossEpochs(
            cluster.getLastLossyImportMillis(),
            cluster.getIncompleteImportMillis(),
            LossEpoch.getLostAttemptsMillis(cluster),
            /* hasUndoneVersions= */ false);
  }

  /**
   * Returns {@code entry} with the start of its maximum age that this cluster would use. The
   * importing cluster does not know of the loss, and would send it after the receiver has forgotten
   * its id.
   */
  OutboxEntry includeLostAttempt(OutboxEntry entry) {
    return lostAttemptsMillis == 0
            || entry.attemptCount() > 0
            || entry.firstAttemptTime() != null
            || entry.enqueueTime().toEpochMilli() > lostAttemptsMillis
        ? entry
        : new OutboxEntry(
            entry.id(),
            entry.outboxName(),
            entry.messageVersion(),
            entry.message(),
            entry.enqueueTime(),
            entry.attemptCount(),
            /* firstAttemptTime= */ entry.enqueueTime(),
            entry.nextAttemptTime(),
            entry.lastError());
  }
}
