package io.orgledger.internal.direct;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.tcp.PeerKeys;

/**
 * Marks a cluster as restored, by making its new keys start above every round that another cluster
 * has. A restore that finds all of its keys present leaves no mark. Its methods block.
 */
final class RestoreMarker {
  private static final long PROPAGATION_NANOS = PeerKeys.POLL_INTERVAL_NANOS + SECONDS.toNanos(1);

  private final Bucket bucket;
  private final RestoreSource source;
  private volatile boolean hasKeys;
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

  /** Records that the restore has a key, whether or not it creates it. */
  void recordKey() {
    hasKeys = true;
  }

  /** Must precede the first write of each key. */
  synchronized void markCluster(boolean hasMessages) {
    if (hasMessages && source.isIncomplete()) {
      bucket.updateRecord(record -> record.setIncompleteExportId(source.exportId()));
    }
    if (isMarked) {
      return;
    }
    boolean wasRestored = bucket.getRecord().getFirstRound() != 0;
    long nowMillis = System.currentTimeMillis();
    long keyMillis = source.lossyRestoreMillis();
    // Keys that are added to a cluster in use say nothing about its other keys.
    long clusterMillis = keyMillis == 0 || bucket.hasHeads() ? 0 : keyMillis;
    // Without replicas, the heads may be those of another partition of this restore.
    boolean omitsKeys = source.isIncomplete() && !(hasHadReplicas() && bucket.hasHeads());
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
    if (!hasKeys && !hasHadReplicas()) {
      markCluster(/* hasMessages= */ false);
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
