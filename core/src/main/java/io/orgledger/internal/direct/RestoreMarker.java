package io.orgledger.internal.direct;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.tcp.PeerKeys;

/**
 * Marks a cluster as restored, by making its new keys start above every round that another cluster
 * has. A restore that finds all of its keys present leaves no mark. Its methods block.
 */
final class RestoreMarker {
  private static final long PROPAGATION_NANOS = PeerKeys.POLL_INTERVAL_NANOS + SECONDS.toNanos(1);

  private final Bucket bucket;
  private final long lossyRestoreMillis;
  private volatile boolean hasKeys;
  private boolean isMarked;
  private long propagatedNanos = System.nanoTime();

  /** {@code lossyRestoreMillis} is 0 if neither this restore nor one of its source loses writes. */
  RestoreMarker(Bucket bucket, long lossyRestoreMillis) {
    this.bucket = bucket;
    this.lossyRestoreMillis = lossyRestoreMillis;
  }

  long getLossyRestoreMillis() {
    return lossyRestoreMillis;
  }

  /** Records that the restore has a key, whether or not it creates it. */
  void recordKey() {
    hasKeys = true;
  }

  /** Must precede the first write of each key. */
  synchronized void markCluster() {
    if (isMarked) {
      return;
    }
    boolean wasRestored = bucket.getRecord().getFirstRound() != 0;
    long nowMillis = System.currentTimeMillis();
    // Keys that are added to a cluster in use say nothing about its other keys.
    long clusterMillis = lossyRestoreMillis == 0 || bucket.hasHeads() ? 0 : lossyRestoreMillis;
    bucket.updateRecord(
        record ->
            record
                .setFirstRound(Math.max(record.getFirstRound(), nowMillis))
                .setLossyRestoreMillis(Math.max(record.getLossyRestoreMillis(), clusterMillis))
                .setLastLossyImportMillis(
                    Math.max(record.getLastLossyImportMillis(), lossyRestoreMillis)));
    isMarked = true;
    if (!wasRestored && hasHadReplicas()) {
      propagatedNanos = System.nanoTime() + PROPAGATION_NANOS;
    }
  }

  /** Returns once running replicas have read the mark, which they need for keys not restored. */
  synchronized void finishRestore() {
    // The source may have created keys after an empty export.
    if (!hasKeys && !hasHadReplicas()) {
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
