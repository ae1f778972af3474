package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.history.SealedLogArchiver;
import io.orgledger.internal.key.CorruptionReporter;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.log.RootRegister;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.log.SealedLogContents;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SegmentCollector;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Replaces a sealed root by a tombstone, and deletes the runs and segments of its log (safety rules
 * 12 and 18).
 */
final class LogRetirer {
  /** The holders of an ended stream detach within about this time. */
  private static final long PINNED_RETRY_NANOS = SECONDS.toNanos(1);

  private static final long DEFERRED_POLL_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final Membership membership;
  private final SealedLogArchiver archiver;
  private final CorruptionReporter corruption;
  private final RetiredLogSweeper sweeper;
  private final Metrics.Counter retiredCount;
  private final Set<Long> deferredLogIds = new LinkedHashSet<>();

  LogRetirer(
      Scheduler scheduler,
      StoreClient store,
      long ownLogId,
      Membership membership,
      SealedLogArchiver archiver,
      CorruptionReporter corruption,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.store = store;
    this.membership = membership;
    this.archiver = archiver;
    this.corruption = corruption;
    sweeper =
        new RetiredLogSweeper(scheduler, store, new LocalPlacement(ownLogId, membership::getView));
    retiredCount = metrics.getCounter("retired_logs_total");
  }

  boolean isArchiveActive() {
    return archiver.isActive();
  }

  /** Archives the change records of {@code ended}, unless a trim or retirement has (rule 50). */
  void archiveChanges(LogImage ended, Runnable onArchived) {
    if (LogTrim.needsArchival(ended.getRoot())) {
      archiver.archiveLog(ended.getRoot(), ended.getEtag(), ended::hasSavedWrite, onArchived);
    } else {
      onArchived.run();
    }
  }

  /**
   * Like {@link #archiveChanges}, for a log whose image no recovery counts. While other logs wait
   * for memory, it drops the image, and reads the log again later.
   */
  void archiveWaitingLog(LogImage sealed) {
    long logId = sealed.getRoot().getLogId();
    if (!archiver.hasBacklog()) {
      archiveChanges(sealed, () -> {});
    } else if (deferredLogIds.add(logId) && deferredLogIds.size() == 1) {
      scheduler.schedule(DEFERRED_POLL_NANOS, this::archiveDeferredLog);
    }
  }

  /** Reads one log in each poll. The recovery of an unreadable one reports it. */
  private void archiveDeferredLog() {
    if (!archiver.hasBacklog()) {
      long logId = deferredLogIds.iterator().next();
      deferredLogIds.remove(logId);
      new LogReader(logId, store)
          .readRecords(
              List.of(),
              result -> {
                if (result instanceof LogReader.Records records) {
                  archiveWaitingLog(records.image());
                }
              });
    }
    if (!deferredLogIds.isEmpty()) {
      scheduler.schedule(DEFERRED_POLL_NANOS, this::archiveDeferredLog);
    }
  }

  /** Like {@link #archiveChanges}, for a log with damaged runs. The closed time waits for it. */
  void archiveDamagedLog(long logId) {
    SealedLogContents.readLog(
        store,
        logId,
        contents -> {
          if (contents != null
              && LogTrim.needsArchival(contents.getRoot())
              && contents.areAllChangesSaved()) {
            archiver.archiveLog(contents.getRoot(), contents.getEtag(), change -> true, () -> {});
          }
        });
  }

  /**
   * Retires a sealed log of which other logs list every key, or finishes retiring it. Runs {@code
   * onTrimmed} instead if the root has been trimmed since {@code ended}.
   */
  void retireLog(LogImage ended, Runnable onTrimmed) {
    archiveChanges(ended, () -> retireArchivedLog(ended, onTrimmed));
  }

  private void retireArchivedLog(LogImage ended, Runnable onTrimmed) {
    long logId = ended.getRoot().getLogId();
    archiver.onLogRetired(logId);
    if (ended.getRoot().getState() == LogState.LOG_STATE_RETIRED) {
      deleteObjects(logId);
      return;
    }
    new RootRegister(store)
        .retireRoot(
            new StoredRoot(ended.getRoot(), ended.getEtag()),
            result -> {
              // A late tombstone from a replica of an earlier format has other bytes than this
              // one's.
              if (!(result instanceof StoreClient.Superseded other)
                  || RootRegister.hasState(logId, other.current(), LogState.LOG_STATE_RETIRED)) {
                deleteObjects(logId);
              } else if (RootRegister.hasState(logId, other.current(), LogState.LOG_STATE_SEALED)) {
                onTrimmed.run();
              } else {
                corruption.reportCorruption(
                    "object " + ObjectNames.getRootName(logId) + ": changed after its seal");
              }
            });
  }

  /**
   * Leaves only the records of {@code keys}, which are sorted by hash, in a sealed log, and reports
   * whether it has.
   */
  void trimLog(
      LogImage sealed,
      List<ByteString> keys,
      MemoryBudget.Account memory,
      BooleanSupplier isAllowed,
      Consumer<Boolean> callback) {
    archiveChanges(
        sealed,
        () ->
            new LogTrim(scheduler, store, memory, sealed, isAllowed, callback)
                .startInHashOrder(keys));
  }

  private void deleteObjects(long logId) {
    new SegmentCollector(store)
        .deleteOrDeferObjects(
            logId,
            () -> sweeper.addLog(logId, () -> reportRetired(logId)),
            () -> scheduler.schedule(PINNED_RETRY_NANOS, () -> deleteObjects(logId)));
  }

  private void reportRetired(long logId) {
    retiredCount.increment();
    membership.reportRetired(logId);
  }
}
