package io.orgledger.internal.key;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.CreationMarkers;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.key.HeldKeyState.Event;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient.PendingSwap;
import io.orgledger.internal.time.ClusterClock;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Folds saved writes into heads (safety rule 6): by age, by size, for an erasure, and to drop
 * expired request ids or publish their merges.
 *
 * <p>Once the backlog is half full, a key whose pages fail frees its share: its logged writes go to
 * its head, and its state is unloaded.
 */
final class Checkpointer {
  private static final int MAX_CONCURRENCY = 48;

  /**
   * The pause between two scans for each held key while the log is over its limit and no checkpoint
   * is queued, or the states are over theirs.
   */
  private static final long URGENT_SCAN_PAUSE_NANOS_PER_KEY = MICROSECONDS.toNanos(10);

  /** On a zonal stream, the checkpoints of this period share a root (safety rule 64). */
  private static final long ROOT_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private static final long FAILURE_PAUSE_NANOS = SECONDS.toNanos(5);

  /**
   * A checkpoint gets this long, since the failing object of its key may be one that it does not
   * need.
   */
  private static final long MIN_ATTEMPT_NANOS = SECONDS.toNanos(1);

  /**
   * The delay of the next checkpoint of a failing key that was unloaded, unless a call loads it.
   */
  private static final long UNLOADED_RETRY_NANOS = SECONDS.toNanos(30);

  /** Most checkpoints end within this time, so they are never partial. */
  private static final long MIN_REWRITE_NANOS = SECONDS.toNanos(3);

  /** A state cannot be unloaded before a checkpoint has published its merges. */
  private static final long MERGE_CHECKPOINT_DELAY_NANOS = SECONDS.toNanos(30);

  /**
   * Each key's buffer is examined once in this interval, which bounds the checkpoints of a hot key.
   * See journal/decisions/store/cost.md.
   */
  private static final long BUFFER_CHECK_INTERVAL_NANOS = MINUTES.toNanos(30);

  /** Lets the ordinary checkpoints of a key that is written daily drop its expired ids. */
  private static final long ID_EXPIRY_SLACK_MILLIS = Duration.ofHours(25).toMillis();

  /**
   * A partition of the due index is checkpointed once its logged writes are this part of it. Even
   * if they change every leaf, that costs one put for about 40 entries.
   */
  private static final int INDEX_LOG_DIVISOR = 16;

  private static final long MIN_INDEX_LOG_BYTES = 16 << 10;

  private final Scheduler scheduler;
  private final ClusterClock clock;
  private final LogWriter log;
  private final HeadStore heads;
  private final Collection<HeldKey> keys;
  private final StateEvictor evictor;
  private final StateLoader loader;
  private final CorruptionReporter corruption;
  private final OwnershipSettings settings;

  private final Metrics.Counter checkpointCount;
  private final ConcurrencyLimiter<HeldKey> limiter;
  private final CheckpointPermits permits;
  private final LogBacklog backlog;
  private final Set<HeldKey> keysAwaitingIdFlush = new LinkedHashSet<>();
  private final Map<HeldKey, Long> pageWriteStartNanosByKey = new LinkedHashMap<>();

  /** The keys whose checkpoints have stored their pages, until their head puts end or fail. */
  private final Set<HeldKey> keysPuttingHeads = new LinkedHashSet<>();

  /** The keys whose checkpoints have been saved since the latest stall, while a key is stalled. */
  private final Set<HeldKey> keysWithTestedHeads = new HashSet<>();

  private long lastStallNanos;
  private long lastScanNanos;
  private long lastLogScanNanos;

  Checkpointer(
      Scheduler scheduler,
      ClusterClock clock,
      LogWriter log,
      HeadStore heads,
      Collection<HeldKey> keys,
      StateEvictor evictor,
      StateLoader loader,
      LogBacklog backlog,
      CorruptionReporter corruption,
      OwnershipSettings settings,
      MemoryBudget memory,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.log = log;
    this.heads = heads;
    this.keys = keys;
    this.evictor = evictor;
    this.loader = loader;
    this.backlog = backlog;
    this.corruption = corruption;
    this.settings = settings;
    limiter = new ConcurrencyLimiter<>(scheduler, MAX_CONCURRENCY, this::loadAndStartCheckpoint);
    permits = new CheckpointPermits(limiter, loader.getStoreHealth(), memory, log.getLifetime());
    metrics.setGauge("checkpoint_slots_used", limiter::getRunningCount);

    checkpointCount = metrics.getCounter("checkpoints_total");
    lastScanNanos = scheduler.getNanos();
    lastLogScanNanos = lastScanNanos;
    metrics.setGauge("log_bytes", backlog::getLogBytes);
  }

  /**
   * Returns whether timers must wait for checkpoints and unloads, as they do before small writes.
   */
  boolean isBackpressured(HeldKey held) {
    // After a failed checkpoint only small writes are admitted; admitsFiring checks the exact size.
    long writeBytes = held.checkpointFailed ? 0 : settings.checkpointBytes() / 16;
    return evictor.isMemoryFull()
        || !log.getChanges().admitsWrite(held.getListing(), writeBytes)
        || !backlog.admitsWrite(held, writeBytes, /* overheadBytes= */ 0);
  }

  /** The writes of keys that are not due count as states, so their limit applies too. */
  boolean admitsWrite(HeldKey held, long writeBytes, long overheadBytes) {
    return (LogBacklog.isSmallWrite(writeBytes, overheadBytes) || !evictor.isMemoryFull())
        && log.getChanges().admitsWrite(held.getListing(), writeBytes)
        && backlog.admitsWrite(held, writeBytes, overheadBytes)
        && (!backlog.needsWritableHead(held, writeBytes, overheadBytes) || testHead(held));
  }

  /** Returns whether a put of the key's head has followed the latest stall, or else starts one. */
  private boolean testHead(HeldKey held) {
    if (held.roundStartNanos - lastStallNanos > 0 || keysWithTestedHeads.contains(held)) {
      return true;
    }
    if (!held.isCheckpointing()) {
      // The caller is in the middle of a command's run.
      scheduler.execute(log.getLifetime().bindTask(() -> forceCheckpoint(held)));
    }
    return false;
  }

  boolean admitsFiring(HeldKey held, long writeBytes, long overheadBytes) {
    return backlog.hasFiringHeadroom(writeBytes, overheadBytes)
        && admitsWrite(held, writeBytes, overheadBytes);
  }

  /** Returns the admission of one run of a request or, if {@code isFiring}, of a timer. */
  PagePins.WriteAdmission createAdmission(HeldKey held, boolean isFiring) {
    return new PagePins.WriteAdmission() {
      @Override
      public boolean admitsWrite(long writeBytes, long overheadBytes) {
        return isFiring
            ? admitsFiring(held, writeBytes, overheadBytes)
            : Checkpointer.this.admitsWrite(held, writeBytes, overheadBytes);
      }

      @Override
      public boolean admitsLargeRecord() {
        return log.getChanges().admitsLargeRecord(held.getListing());
      }
    };
  }

  void measureFiring(HeldKey held, Runnable commit) {
    backlog.measureFiring(held, commit);
  }

  /** Counts the writes that the head of a new round carries, and flushes them if they are due. */
  void addKey(HeldKey held) {
    measureKey(held);
    if (backlog.isDue(held)) {
      forceCheckpoint(held);
    } else if (!held.getListing().isCheckpointed()) {
      // A reserved round starts with logged writes.
      onWrite(held, scheduler.getNanos());
    }
  }

  void removeKey(HeldKey held) {
    evictor.addStateBytes(backlog.removeKey(held));
    keysPuttingHeads.remove(held);
    keysWithTestedHeads.remove(held);
    limiter.cancelTask(held);
  }

  private void measureKey(HeldKey held) {
    evictor.addStateBytes(backlog.updateKey(held));
  }

  void onWrite(HeldKey held, long nowNanos) {
    measureKey(held);
    if (held.checkpointDueNanos == null) {
      // Keys that were taken over together must not all checkpoint together.
      long period = settings.checkpointPeriodNanos();
      held.checkpointDueNanos = nowNanos + period / 2 + scheduler.getRandom().nextLong(period);
    }
    if (!held.isCheckpointing() && (backlog.isDue(held) || hasDueIndexBuffer(held))) {
      startUrgentCheckpoint(held);
    }
  }

  /** The heap of the due index must not follow the number of idle keys. */
  private static boolean hasDueIndexBuffer(HeldKey held) {
    KeyState state = held.isIndexKey ? held.getListing().getState() : null;
    return state != null
        && held.logBytes
            >= Math.max(MIN_INDEX_LOG_BYTES, state.getStateBytes() / INDEX_LOG_DIVISOR);
  }

  /** Schedules the checkpoint that drops the next expired ids, should the key get no write. */
  void scheduleIdExpiry(HeldKey held, KeyState state) {
    held.idExpiryDueMillis = computeIdExpiryMillis(held, state);
  }

  /**
   * Returns the time of that checkpoint by {@link ClusterClock#getExpiryMillis}, or the largest
   * value.
   */
  long computeIdExpiryMillis(HeldKey held, KeyState state) {
    OptionalLong delayMillis = state.findIdExpiryDelayMillis();
    long spreadNanos =
        Math.floorMod(
            held.keyHash, Math.min(BUFFER_CHECK_INTERVAL_NANOS, settings.checkpointPeriodNanos()));
    return delayMillis.isEmpty()
        ? Long.MAX_VALUE
        : clock.getExpiryMillis()
            + Math.max(0, delayMillis.getAsLong() + ID_EXPIRY_SLACK_MILLIS)
            + NANOSECONDS.toMillis(spreadNanos);
  }

  /** Checkpoints {@code held} even if its head has the current version. */
  void forceCheckpoint(HeldKey held) {
    held.checkpointForced = true;
    startUrgentCheckpoint(held);
  }

  Supplier<List<String>> flushIds() {
    keysAwaitingIdFlush.addAll(keys);
    return () -> {
      keysAwaitingIdFlush.removeIf(HeldKey::isReleaseRequested);
      List.copyOf(keysAwaitingIdFlush).forEach(this::forceCheckpoint);
      return keys.stream()
          .filter(held -> held.isCheckpointing() || keysAwaitingIdFlush.contains(held))
          .map(HeldKey::getKey)
          .toList();
    };
  }

  /** A large or erased key does not queue behind the many small ones. */
  private void startUrgentCheckpoint(HeldKey held) {
    limiter.submitUrgentTask(held, 2 * MAX_CONCURRENCY);
  }

  void runTick() {
    long nowNanos = scheduler.getNanos();
    long keyCount = keys.size();
    permits.releasePermitsOfFailingKeys();
    keysPuttingHeads.removeIf(this::tryMarkStalled);
    pageWriteStartNanosByKey.keySet().removeIf(Checkpointer::tryStopClearedRewrite);
    pageWriteStartNanosByKey.forEach(
        (held, startNanos) -> {
          if (shouldSaveProgress(held, startNanos, nowNanos)) {
            requireNonNull(held.getListing().getState()).requestPartialCheckpoint();
          }
        });
    if (backlog.isHalfFull()) {
      pageWriteStartNanosByKey
          .entrySet()
          .removeIf(entry -> tryAbandonPages(entry.getKey(), nowNanos - entry.getValue()));
    }
    evictor.publishStateBytes();

    long pauseNanos =
        evictor.needsScan() ? URGENT_SCAN_PAUSE_NANOS_PER_KEY : settings.scanPauseNanosPerKey();
    if (nowNanos - lastScanNanos >= pauseNanos * keyCount) {
      scanKeys(nowNanos).forEach(limiter::submitTask);
      lastScanNanos = nowNanos;
      evictor.unloadExcess(nowNanos);
    } else if (backlog.getLogBytes() > settings.maxLogBytes()
        && !limiter.hasWaitingTasks()
        && nowNanos - lastLogScanNanos >= URGENT_SCAN_PAUSE_NANOS_PER_KEY * keyCount) {
      // Reads no state, each of which would cost several cache misses.
      selectLargestKeys(nowNanos).forEach(limiter::submitTask);
    }
  }

  private boolean tryMarkStalled(HeldKey held) {
    boolean isFailing = loader.getStoreHealth().isKeyFailing(held.getKey());
    if (isFailing) {
      backlog.markStalled(held);
      lastStallNanos = scheduler.getNanos();
      keysWithTestedHeads.clear();
    }
    return isFailing;
  }

  /**
   * A rewrite of many leaves can outlast its holder. So it is saved when a release waits for it. If
   * an earlier holder has left its writes, it is also saved each time that the round's age doubles.
   */
  private static boolean shouldSaveProgress(HeldKey held, long startNanos, long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    return elapsedNanos >= MIN_REWRITE_NANOS
        && (held.isReleaseRequested()
            || (held.unflushedHeadBytes > 0 && elapsedNanos >= startNanos - held.roundStartNanos));
  }

  /** An erasure would otherwise wait for new copies of the erased pages. */
  private static boolean tryStopClearedRewrite(HeldKey held) {
    KeyState state = held.getListing().getState();
    return state != null && state.tryStopClearedRewrite();
  }

  private boolean tryAbandonPages(HeldKey held, long elapsedNanos) {
    KeyState state = requireNonNull(held.getListing().getState());
    boolean shouldAbandon =
        elapsedNanos >= MIN_ATTEMPT_NANOS
            && backlog.isDue(held)
            && !state.isErasurePending()
            && loader.getStoreHealth().hasKeyFailedWithin(held.getKey(), elapsedNanos);
    if (shouldAbandon) {
      state.abandonCheckpointPages();
    }
    return shouldAbandon;
  }

  private List<HeldKey> selectLargestKeys(long nowNanos) {
    lastLogScanNanos = nowNanos;
    return EvictionSelector.selectKeys(
        keys,
        backlog.getLogBytes(),
        evictor.getLogLimitBytes(),
        key -> key.logBytes,
        key -> -key.logBytes);
  }

  /** Returns the keys that need a checkpoint: for their age, ids or buffer, or the log's size. */
  private Set<HeldKey> scanKeys(long nowNanos) {
    Set<HeldKey> dueKeys = new LinkedHashSet<>();
    long nowMillis = clock.getExpiryMillis();
    for (HeldKey held : keys) {
      if (nowMillis >= held.idExpiryDueMillis
          || (held.checkpointDueNanos != null
              && (nowNanos - held.checkpointDueNanos >= 0 || hasDueBuffer(held, nowNanos)))) {
        held.checkpointForced |= !held.isCheckpointing();
        dueKeys.add(held);
      }
    }
    dueKeys.addAll(selectLargestKeys(nowNanos));
    return dueKeys;
  }

  /** The hash spreads the checks of keys that fill their buffers together. */
  private boolean hasDueBuffer(HeldKey held, long nowNanos) {
    long nanosSinceCheck = Math.floorMod(nowNanos - held.keyHash, BUFFER_CHECK_INTERVAL_NANOS);
    if (nanosSinceCheck >= nowNanos - lastScanNanos) {
      return false;
    }
    KeyState state = held.getListing().getState();
    return state != null && state.isBufferFull();
  }

  private void loadAndStartCheckpoint(HeldKey held) {
    if (held.getListing().getState() != null || held.isReleaseRequested()) {
      startCheckpoint(held);
      return;
    }
    // Takes effect if the load fails.
    held.checkpointDueNanos = scheduler.getNanos() + FAILURE_PAUSE_NANOS;
    held.idExpiryDueMillis = Long.MAX_VALUE;
    loader.loadState(held, () -> startCheckpoint(held));
  }

  private void startCheckpoint(HeldKey held) {
    KeyState state = held.getListing().getState();
    if (state == null
        || !log.getLifetime().isActive()
        || !held.allowsEvent(Event.START_CHECKPOINT)
        || (held.getListing().isCheckpointed() && !held.checkpointForced)) {
      limiter.finishTask();
      return;
    }
    if (loader.getStoreHealth().isKeyShardFailing(held.getKey())) {
      // A running checkpoint would keep the state loaded, and delay the key's release.
      held.checkpointDueNanos = scheduler.getNanos();
      limiter.finishTask();
      return;
    }
    permits.addCheckpoint(held, state);
    held.checkpointForced = false;
    if (keysAwaitingIdFlush.remove(held)) {
      state.requestIdFlush();
    }
    held.applyEvent(Event.START_CHECKPOINT);
    held.checkpointDueNanos = null;
    held.idExpiryDueMillis = Long.MAX_VALUE;
    pageWriteStartNanosByKey.put(held, scheduler.getNanos());
    state.prepareCheckpoint(
        held.getRound(),
        result -> {
          if (!log.getLifetime().isActive()) {
            return;
          }
          boolean isAbandoned = pageWriteStartNanosByKey.remove(held) == null;
          if (result instanceof Checkpoint checkpoint) {
            saveCheckpoint(held, checkpoint, /* hasPages= */ true);
          } else {
            failCheckpoint(held, state, isAbandoned ? null : ((PageFailure) result).reason());
          }
        });
  }

  private void saveCheckpoint(HeldKey held, Checkpoint checkpoint, boolean hasPages) {
    long version = checkpoint.snapshot().getBuffer().getLastVersion();
    // The head's change records are in no log before the acquire (safety rule 49), and an accepted
    // loss must drop neither those, nor the custody of a key whose head it keeps (rule 64).
    log.runAfterRegionalSave(
        held.getListing(),
        version,
        ROOT_DELAY_NANOS,
        () -> writeHead(held, checkpoint, version, hasPages));
  }

  private void writeHead(HeldKey held, Checkpoint checkpoint, long version, boolean hasPages) {
    if (hasPages && backlog.hasDueLogWrites(held)) {
      keysPuttingHeads.add(held);
    }
    held.headPut =
        heads.saveCheckpoint(
            held.getHead(),
            checkpoint.snapshot(),
            stored -> {
              held.headPut = null;
              permits.removeCheckpoint(held);
              keysPuttingHeads.remove(held);
              backlog.unmarkStalled(held);
              if (stored != null) {
                if (backlog.hasStalledKeys()) {
                  keysWithTestedHeads.add(held);
                }
                held.replaceHead(stored);
                held.getListing().advanceBaseVersion(version);
                checkpoint.onSaved().run();
                scheduleIdExpiry(held, requireNonNull(held.getListing().getState()));
                measureKey(held);
                held.checkpointFailed = !hasPages;
                checkpointCount.increment();
                finishCheckpoint(held);
              } else {
                handleReplacedHead(held);
              }
            },
            retry -> waitForRestoredHead(held, retry));
  }

  /**
   * Only a takeover replaces the head, so the log is sealed. The key stays in its checkpoint: if
   * the log is open after all, its records must stay there.
   */
  void handleReplacedHead(HeldKey held) {
    String headName = ObjectNames.getHeadName(held.getKey());
    log.confirmOpen(
        () -> corruption.reportCorruption("object " + headName + ": changed during its round"));
  }

  /** The key stays in its checkpoint, and its log keeps the records, until the head is restored. */
  void waitForRestoredHead(HeldKey held, Supplier<PendingSwap> retry) {
    held.headPut = null;
    permits.removeCheckpoint(held);
    corruption.reportCorruption(CreationMarkers.describeDeletedHead(held.getKey()));
    scheduler.schedule(
        FAILURE_PAUSE_NANOS, log.getLifetime().bindTask(() -> held.headPut = retry.get()));
  }

  /** {@code corruptionReason} is null if the pages were abandoned. */
  private void failCheckpoint(HeldKey held, KeyState state, @Nullable String corruptionReason) {
    held.checkpointFailed = true;
    if (corruptionReason != null) {
      log.confirmOpen(() -> corruption.reportCorruption(corruptionReason));
    }
    Checkpoint checkpoint =
        backlog.isHalfFull() && backlog.hasDueLogWrites(held) && !held.isReleaseRequested()
            ? state.prepareCheckpointWithoutPages(held.getRound())
            : null;
    if (checkpoint != null) {
      saveCheckpoint(held, checkpoint, /* hasPages= */ false);
      return;
    }
    permits.removeCheckpoint(held);
    long pauseNanos = corruptionReason == null ? 0 : FAILURE_PAUSE_NANOS;
    log.confirmOpen(
        () ->
            scheduler.schedule(
                pauseNanos, log.getLifetime().bindTask(() -> finishCheckpoint(held))));
  }

  /** Due logged writes stay loaded, since a load applies them in one event. */
  private boolean tryUnloadCarriedWrites(HeldKey held) {
    if (held.unflushedHeadBytes == 0
        || !backlog.isHalfFull()
        || backlog.hasDueLogWrites(held)
        || !held.tryUnloadState()) {
      return false;
    }
    held.unloadedUnflushedHeadBytes = held.unflushedHeadBytes;
    measureKey(held);
    held.checkpointDueNanos = scheduler.getNanos() + UNLOADED_RETRY_NANOS;
    return true;
  }

  private void finishCheckpoint(HeldKey held) {
    held.finishCheckpoint();
    if (held.isReleaseRequested()) {
      return;
    }
    held.checkpointForced |= held.unflushedHeadBytes > 0;
    if (held.checkpointFailed && tryUnloadCarriedWrites(held)) {
      return;
    }
    if (held.getListing().isCheckpointed() && held.unflushedHeadBytes == 0) {
      held.checkpointDueNanos = null;
    } else {
      onWrite(held, scheduler.getNanos());
    }
    if (requireNonNull(held.getListing().getState()).hasMerges()) {
      held.checkpointDueNanos =
          scheduler.getNanos()
              + Math.min(MERGE_CHECKPOINT_DELAY_NANOS, settings.checkpointPeriodNanos());
    }
  }
}
