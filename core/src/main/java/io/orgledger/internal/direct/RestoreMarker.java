package io.orgledger.internal.direct;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.api.OrgledgerException;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.execution.ImportedState;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.tcp.PeerKeys;
import java.util.function.BooleanSupplier;

/**
 * Marks a cluster as restored, by making its new keys start above every round that another cluster
 * has. A restore that finds all of its keys present leaves no mark. Its methods block.
 */
final class RestoreMarker {
  private static final long PROPAGATION_NANOS = PeerKeys.POLL_INTERVAL_NANOS + SECONDS.toNanos(1);

  private final Bucket bucket;
  private final RestoreSource source;
  private volatile boolean hasKeys;
  private boolean isInUse;
  private boolean isMarked;
  private long propagatedNanos = System.nanoTime();

  /** Throws if the cluster has taken the keys of another export that {@code source} cannot join. */
  RestoreMarker(Bucket bucket, RestoreSource source) {
    this.bucket = bucket;
    this.source = source;
    long incompleteExportId = bucket.getRecord().getIncompleteExportId();
    if (incompleteExportId != 0 && incompleteExportId != source.exportId()) {
      throw Futures.newFailure(
          "the cluster was restored from another, incomplete export whose keys have exchanged"
              + " messages, such as transfers. A key of this export would lose or repeat its side"
              + " of them: import one complete export into an empty location");
    }
  }

  long getLossyRestoreMillis() {
    return source.lossyRestoreMillis();
  }

  /** Must precede the first import, whose key would count as written. */
  synchronized void inspectKeys(BooleanSupplier hasWrittenKey) {
    isInUse =
        (source.lossyRestoreMillis() != 0 || source.isIncomplete()) && hasWrittenKey.getAsBoolean();
  }

  /** Throws if the keys that the export lacks would repeat the source's numbers. */
  private void checkEpochOfNewKeys(long sourceMillis) {
    // Another partition of this restore raises the epoch before it writes a key.
    ClusterRecord record = bucket.reloadRecord();
    if (Math.max(record.getLossyRestoreMillis(), record.getIncompleteImportMillis())
        <= sourceMillis) {
      throw new OrgledgerException(
          OrgledgerException.Reason.STOPPED,
          "the cluster already has saved writes, so organizations that the export lacks would repeat"
              + " their invoice numbers, and nothing was imported: restore into an empty location."
              + " To add these organizations to this cluster, import a final export of their source"
              + " or of that location, with --final-export",
          null);
    }
  }

  /** Records that the restore has a key, whether or not it creates it. */
  void recordKey() {
    hasKeys = true;
  }

  /** Must precede the first write of each key. */
  synchronized void markCluster(ImportedState.Content content) {
    markCluster();
    bucket.updateRecord(
        record -> {
          record.setLastLossyImportMillis(
              Math.max(record.getLastLossyImportMillis(), content.lossyRestoreMillis()));
          if (content.hasMessages() && source.isIncomplete()) {
            record.setIncompleteExportId(source.exportId());
          }
        });
  }

  private void markCluster() {
    if (isMarked) {
      return;
    }
    if (isInUse) {
      source.continuedEpochMillis().ifPresent(this::checkEpochOfNewKeys);
    }
    boolean wasRestored = bucket.getRecord().getFirstRound() != 0;
    long nowMillis = System.currentTimeMillis();
    long keyMillis = source.lossyRestoreMillis();
    // Keys that are added to a cluster in use say nothing about its other keys.
    long clusterMillis = isInUse ? 0 : keyMillis;
    // Without replicas, the keys may be those of another partition of this restore.
    boolean omitsKeys = source.isIncomplete() && !(hasHadReplicas() && isInUse);
    long omittedKeyMillis = omitsKeys ? Math.max(nowMillis, keyMillis + 1) : 0;
    bucket.updateRecord(
        record ->
            record
                .setFirstRound(Math.max(record.getFirstRound(), nowMillis))
                .setLossyRestoreMillis(Math.max(record.getLossyRestoreMillis(), clusterMillis))
                .setIncompleteImportMillis(
                    Math.max(record.getIncompleteImportMillis(), omittedKeyMillis))
                .setLastLossyImportMillis(
                    Math.max(
                        record.getLastLossyImportMillis(), Math.max(keyMillis, omittedKeyMillis))));
    isMarked = true;
    if (!wasRestored && hasHadReplicas()) {
      propagatedNanos = System.nanoTime() + PROPAGATION_NANOS;
    }
  }

  /** Returns once running replicas have read the mark, which they need for keys not restored. */
  synchronized void finishRestore() {
    // The source may have created keys after an empty export.
    if (!hasKeys && (!hasHadReplicas() || source.continuedEpochMillis().isPresent())) {
      markCluster();
    }
    try {
      NANOSECONDS.sleep(propagatedNanos - System.nanoTime());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasHadReplicas() {
    return bucket.getRecord().getCommandNamesCount() > 0;
  }
}
