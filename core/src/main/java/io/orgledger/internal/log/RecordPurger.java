package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import io.orgledger.internal.stream.SegmentCollector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Deletes the records of erased writes from this replica's log: it has the batches and runs with
 * such records rewritten, commits a root without them, and deletes every run that no later root can
 * reference. Requests that arrive during one pass share the next.
 */
final class RecordPurger {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);

  /**
   * No erasure waits for a retired log, so the first collection follows its close at once. The last
   * lets the puts end that were in flight then.
   */
  private static final List<Long> CLOSED_LOG_DELAYS_MILLIS = List.of(100L, 1000L, 10_000L);

  /**
   * Without a listing, this many run ids are deleted in each interval; a store counts each name.
   */
  private static final int DELETION_BATCH_SIZE = 1000;

  private static final long DELETION_INTERVAL_NANOS = MILLISECONDS.toNanos(1000);

  private final long logId;
  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final StoreClient store;
  private final StoreClient storeAfterClose;
  private final RunSet runSet;
  private final Consumer<Runnable> commitRoot;
  private Map<String, Long> queuedVersions = new HashMap<>();
  private List<Runnable> queuedCallbacks = new ArrayList<>();
  private boolean running;

  RecordPurger(
      long logId,
      Scheduler scheduler,
      StoreScheduler stores,
      Lifetime lifetime,
      RunSet runSet,
      Consumer<Runnable> commitRoot) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.runSet = runSet;
    this.commitRoot = commitRoot;
    store = stores.createClient(Priority.BACKGROUND, lifetime);
    storeAfterClose = stores.createClient(Priority.BACKGROUND, new Lifetime());
  }

  void purgeRecords(Map<String, Long> versionsByKey, Runnable onPurged) {
    versionsByKey.forEach((key, version) -> queuedVersions.merge(key, version, Math::max));
    queuedCallbacks.add(onPurged);
    startPass();
  }

  private void startPass() {
    if (running || queuedCallbacks.isEmpty()) {
      return;
    }
    running = true;
    ErasedWrites erased = new ErasedWrites(queuedVersions);
    List<Runnable> callbacks = queuedCallbacks;
    queuedVersions = new HashMap<>();
    queuedCallbacks = new ArrayList<>();
    rewriteRecords(
        erased,
        lifetime.bindTask(
            () -> {
              running = false;
              callbacks.forEach(Runnable::run);
              startPass();
            }));
  }

  private void rewriteRecords(ErasedWrites erased, Runnable onPurged) {
    if (runSet.rewriteErasedRecords(erased)) {
      scheduler.schedule(POLL_NANOS, lifetime.bindTask(() -> rewriteRecords(erased, onPurged)));
    } else {
      Predicate<String> isObsolete = runSet.matchObsoleteRuns();
      long endRunId = runSet.getNextRunId();
      commitRoot.accept(() -> deleteRuns(isObsolete, 1, endRunId, onPurged));
    }
  }

  /** While the listing is denied, deletes by the ids in {@code [firstRunId, endRunId)} instead. */
  private void deleteRuns(
      Predicate<String> filter, long firstRunId, long endRunId, Runnable onDeleted) {
    long batchEndId = Math.min(firstRunId + DELETION_BATCH_SIZE, endRunId);
    Runnable deleteRemainder =
        lifetime.bindTask(() -> deleteRuns(filter, batchEndId, endRunId, onDeleted));
    store.listAllUnlessDenied(
        ObjectNames.getRunPrefix(logId),
        names -> store.deleteAll(names.stream().filter(filter).toList(), onDeleted),
        () ->
            store.deleteAll(
                LongStream.range(firstRunId, batchEndId)
                    .mapToObj(runId -> ObjectNames.getRunName(logId, runId))
                    .filter(filter)
                    .toList(),
                batchEndId == endRunId
                    ? onDeleted
                    : () -> scheduler.schedule(DELETION_INTERVAL_NANOS, deleteRemainder)));
  }

  /**
   * Deletes the runs and segments that this replica stored after its log was retired, as it can
   * after a pause. Nobody else looks for them, and they may have writes that have since been
   * erased.
   */
  void collectAfterClose() {
    // Capturing this object would retain all keys of the closed log.
    StoreClient client = storeAfterClose;
    long closedLogId = logId;
    for (long delayMillis : CLOSED_LOG_DELAYS_MILLIS) {
      scheduler.schedule(
          MILLISECONDS.toNanos(delayMillis), () -> deleteRunsIfRetired(client, closedLogId));
    }
  }

  private static void deleteRunsIfRetired(StoreClient storeAfterClose, long logId) {
    storeAfterClose.get(
        GetRequest.of(ObjectNames.getRootName(logId)),
        result -> {
          if (isRetired(logId, result)) {
            new SegmentCollector(storeAfterClose)
                .deleteRetiredObjects(logId, runId -> true, () -> {}, () -> {});
          }
        });
  }

  private static boolean isRetired(long logId, GetResult result) {
    try {
      return result instanceof Found found
          && ObjectFormat.decodeRoot(logId, found.body()).getState() == LogState.LOG_STATE_RETIRED;
    } catch (CorruptObjectException e) {
      return false;
    }
  }
}
