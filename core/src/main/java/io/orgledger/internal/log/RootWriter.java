package io.orgledger.internal.log;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.DurationHistogram;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.HedgePolicy;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.StoreClient;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts and reads the root of the open log, one put at a time (safety rule 1). Roots name the
 * attachment, show that the replica runs, and save the batches that no stream has saved. The {@link
 * CommitPipeline} decides when a put starts.
 */
final class RootWriter {
  private final long logId;
  private final String rootName;
  private final Scheduler scheduler;
  private final StoreClient store;
  private final RootRegister register;
  private final HedgePolicy hedging;
  private final Listener listener;
  private final Metrics.Counter commitCount;
  private final DurationHistogram commitDurations;
  private Reachability reachability = Reachability.getDefaultInstance();
  private StoredRoot savedRoot;
  private StoreClient.@Nullable PendingSwap rootSwap;

  /** Receives a stored root that this writer has not put, which ends the log. */
  interface Listener {
    void onRootSealed();

    void onRootCorrupt(String reason);
  }

  RootWriter(
      long logId,
      Scheduler scheduler,
      StoreClient store,
      HedgePolicy hedging,
      Metrics metrics,
      Listener listener) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.store = store;
    this.hedging = hedging;
    this.listener = listener;
    rootName = ObjectNames.getRootName(logId);
    savedRoot = StoredRoot.ofAbsent(logId);
    register = new RootRegister(store);
    commitCount = metrics.getCounter("log_commits_total");
    commitDurations = new DurationHistogram(metrics, "log_commit_duration");
  }

  void setReachability(Reachability reachability) {
    this.reachability = reachability;
  }

  boolean hasSavedRoot() {
    return savedRoot.etag() != null;
  }

  /** Returns the time that a throttling store needs between the starts of two puts. */
  long getMinPutIntervalNanos() {
    return store.getMinPutIntervalNanos(rootName);
  }

  /** Returns the successor of the saved root, still without records and attachment. */
  Root.Builder createNextRoot() {
    return Root.newBuilder()
        .setLogId(logId)
        .setSequence(savedRoot.root().getSequence() + 1)
        .setReachability(reachability);
  }

  /**
   * Replaces the saved root by {@code root}, and passes the put's latency in nanoseconds to {@code
   * onSaved}.
   */
  void putRoot(Root root, long startNanos, long minHedgeDelayNanos, LongConsumer onSaved) {
    checkInvariant(
        rootSwap == null, "rule 1: root %d starts while another is in flight", root.getSequence());
    rootSwap =
        register.commitRoot(
            savedRoot,
            root,
            Math.max(hedging.startPut(), minHedgeDelayNanos),
            result -> {
              rootSwap = null;
              if (result instanceof StoreClient.Superseded superseded) {
                handleForeignRoot(superseded.current());
                return;
              }
              savedRoot = new StoredRoot(root, ((StoreClient.Swapped) result).etag());
              long latencyNanos = scheduler.getNanos() - startNanos;
              commitCount.increment();
              commitDurations.recordNanos(latencyNanos);
              onSaved.accept(latencyNanos);
            });
  }

  /** Omits the delayed hedges of the running put while {@code mayHedge} is false. */
  void restrictHedges(BooleanSupplier mayHedge) {
    requireNonNull(rootSwap).restrictHedges(mayHedge);
  }

  /** Sends the running put again, if the budget for immediate hedges allows it. */
  void hedgeWithinBudget() {
    if (rootSwap != null && hedging.tryHedgeImmediately(scheduler.getNanos())) {
      rootSwap.sendAttempt();
    }
  }

  /** Sends the running put again, unless the link is congested. */
  void hedgeUnlessCongested() {
    if (rootSwap != null && !hedging.isCongested()) {
      rootSwap.sendAttempt();
    }
  }

  /** Runs {@code onOpen} if the stored root is open, and ends the log otherwise. */
  void readRoot(Runnable onOpen) {
    store.get(
        new GetRequest(rootName, 0, 0, savedRoot.etag()),
        result -> {
          Found found = result instanceof Found current ? current : null;
          // A changed root that is still open is a later commit of this writer.
          if (result instanceof NotModified || (found != null && isOpenRoot(found))) {
            onOpen.run();
          } else {
            handleForeignRoot(found);
          }
        });
  }

  private boolean isOpenRoot(Found found) {
    try {
      return decodeRoot(found).getState() == LogState.LOG_STATE_OPEN;
    } catch (CorruptObjectException e) {
      return false;
    }
  }

  private Root decodeRoot(Found found) throws CorruptObjectException {
    return ObjectFormat.ROOT.decode(rootName, found.body(), Root.parser());
  }

  private void handleForeignRoot(@Nullable Found found) {
    try {
      if (found == null) {
        throw new CorruptObjectException(rootName, "deleted while its log was open");
      }
      Root root = decodeRoot(found);
      if (root.getState() == LogState.LOG_STATE_OPEN) {
        throw new CorruptObjectException(
            rootName,
            "open at sequence " + root.getSequence() + ", saved " + savedRoot.root().getSequence());
      }
      listener.onRootSealed();
    } catch (CorruptObjectException e) {
      listener.onRootCorrupt(String.valueOf(e.getMessage()));
    }
  }
}
