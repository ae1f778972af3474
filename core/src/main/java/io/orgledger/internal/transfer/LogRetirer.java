package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.key.CorruptionReporter;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.RootRegister;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SegmentCollector;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a sealed root by a tombstone, and deletes the runs and segments of its log (safety rules
 * 12 and 18).
 */
final class LogRetirer {
  /** The holders of an ended stream detach within about this time. */
  private static final long PINNED_RETRY_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final Membership membership;
  private final CorruptionReporter corruption;
  private final Metrics.Counter retiredCount;

  LogRetirer(
      Scheduler scheduler,
      StoreClient store,
      Membership membership,
      CorruptionReporter corruption,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.store = store;
    this.membership = membership;
    this.corruption = corruption;
    retiredCount = metrics.getCounter("retired_logs_total");
  }

  /** Retires a sealed log of which other logs list every key, or finishes retiring it. */
  void retireLog(LogImage ended) {
    long logId = ended.getRoot().getLogId();
    if (ended.getRoot().getState() == LogState.LOG_STATE_RETIRED) {
      deleteObjects(logId);
      return;
    }
    new RootRegister(store)
        .retireRoot(
            new StoredRoot(ended.getRoot(), ended.getEtag()),
            result -> {
              if (!(result instanceof StoreClient.Superseded other)
                  || isRetired(logId, other.current())) {
                deleteObjects(logId);
              } else {
                corruption.reportCorruption(
                    "object " + ObjectNames.getRootName(logId) + ": changed after its seal");
              }
            });
  }

  /** A late tombstone from a replica of an earlier format has other bytes than this one's. */
  private static boolean isRetired(long logId, @Nullable Found root) {
    try {
      return root != null
          && ObjectFormat.decodeRoot(logId, root.body()).getState() == LogState.LOG_STATE_RETIRED;
    } catch (CorruptObjectException e) {
      return false;
    }
  }

  private void deleteObjects(long logId) {
    new SegmentCollector(store)
        .deleteRetiredObjects(
            logId,
            () -> {
              retiredCount.increment();
              membership.reportRetired(logId);
            },
            () -> scheduler.schedule(PINNED_RETRY_NANOS, () -> deleteObjects(logId)));
  }
}
