package io.orgledger.internal.ownership;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Bounds the log and the heap: folds saved writes into heads by age and by size (safety rule 6),
 * and unloads the states that have been idle for longest.
 */
final class Checkpointer {
  private static final int MAX_CONCURRENCY = 48;

  /** The pause between two scans for each held key, which keeps scanning below 1% of a core. */
  private static final long SCAN_PAUSE_NANOS_PER_KEY = MICROSECONDS.toNanos(100);

  /** The same while the log is over its limit and no checkpoint is queued, or states load fast. */
  private static final long URGENT_SCAN_PAUSE_NANOS_PER_KEY = MICROSECONDS.toNanos(10);

  private static final long FAILURE_PAUSE_NANOS = SECONDS.toNanos(5);

  /** A scan that finds a limit exceeded frees this fraction more than the excess. */
  private static final double HEADROOM_FRACTION = 0.03;

  /** Writes are refused while one key's logged writes exceed this, so that handoffs stay small. */
  private static final long MAX_KEY_LOG_BYTES = 24 << 20;

  /** The least excess of the states' memory at which further states are refused. */
  private static final long MIN_MEMORY_EXCESS_BYTES = 16 << 20;

  private static final long RECENTLY_FULL_NANOS = SECONDS.toNanos(5);

  private final Owner owner;
  private final OwnershipSettings settings;
  private final Set<HeldKey> queue = new LinkedHashSet<>();
  private int runningCount;
  private long logBytes;
  private long memoryBytes;
  private long loadedBytesSinceScan;

  /** A state that has been idle since this time is unloaded as soon as its checkpoint ends. */
  private long evictionNanos;

  private long lastScanNanos;
  private long lastLogScanNanos;
  private long lastMemoryFullNanos;

  private record Candidate(HeldKey key, long rank) implements Comparable<Candidate> {
    @Override
    public int compareTo(Candidate other) {
      return Long.compare(rank, other.rank);
    }
  }

  Checkpointer(Owner owner) {
    this.owner = owner;
    settings = owner.context.settings();
    lastScanNanos = owner.getNanos();
    lastLogScanNanos = lastScanNanos;
    evictionNanos = lastScanNanos;
    lastMemoryFullNanos = lastScanNanos - RECENTLY_FULL_NANOS;
    owner.context.metrics().setGauge("log_bytes", () -> logBytes);
    owner.context.metrics().setGauge("state_memory_bytes", () -> memoryBytes);
  }

  /** Returns whether a write must be refused because checkpoints have fallen behind. */
  boolean isLogFull(KeyState state) {
    return logBytes > settings.maxLogBytes() + Math.max(settings.maxLogBytes(), MAX_KEY_LOG_BYTES)
        || state.getLogBytes() > MAX_KEY_LOG_BYTES;
  }

  /** Returns whether a request may not load a state, because unloading has fallen behind. */
  boolean isMemoryFull() {
    long limit = getMemoryLimit();
    return memoryBytes - limit > Math.max(limit / 3, MIN_MEMORY_EXCESS_BYTES);
  }

  /**
   * Returns whether {@link #isMemoryFull}, which changes with each unload, held in the last 5 s.
   */
  boolean wasMemoryRecentlyFull() {
    return owner.getNanos() - lastMemoryFullNanos < RECENTLY_FULL_NANOS;
  }

  /** A held key needs 0.6 KB besides its state, so the most keys leave the states half. */
  private long getMemoryLimit() {
    double keyFraction = Math.min(1, (double) owner.getHeldKeys().size() / settings.maxHeldKeys());
    long maxBytes = (long) (settings.maxMemoryBytes() * owner.context.memoryScale().getAsDouble());
    return maxBytes - (long) (maxBytes * keyFraction / 2);
  }

  void onStateLoaded(HeldKey held) {
    long stateBytes = getMemoryBytes(held);
    memoryBytes += stateBytes;
    loadedBytesSinceScan += stateBytes;
    recordIfMemoryFull();
  }

  private void recordIfMemoryFull() {
    if (isMemoryFull()) {
      lastMemoryFullNanos = owner.getNanos();
    }
  }

  void removeKey(HeldKey held) {
    setLogBytes(held, 0);
    queue.remove(held);
  }

  private void setLogBytes(HeldKey held, long keyLogBytes) {
    logBytes += keyLogBytes - held.logBytes;
    held.logBytes = keyLogBytes;
  }

  void onWrite(HeldKey held, long nowNanos) {
    setLogBytes(held, getLogBytes(held));
    if (held.checkpointDueNanos == null) {
      // Keys that were taken over together must not all checkpoint together.
      long period = settings.checkpointPeriodNanos();
      held.checkpointDueNanos =
          nowNanos + period / 2 + owner.context.scheduler().getRandom().nextLong(period);
    }
    // A large key does not queue behind the many small ones, and erased pages are deleted at once.
    KeyState state = held.getListing().getState();
    if (!held.checkpointing
        && (held.logBytes >= settings.checkpointBytes()
            || (state != null && state.hasClearedPages()))) {
      if (runningCount < 2 * MAX_CONCURRENCY) {
        startCheckpoint(held);
      } else {
        queue.add(held);
      }
    }
  }

  void runTick() {
    long nowNanos = owner.getNanos();
    long keyCount = owner.getHeldKeys().size();
    boolean isLoadingFast =
        memoryBytes > getMemoryLimit()
            && loadedBytesSinceScan > settings.maxMemoryBytes() * HEADROOM_FRACTION;
    long pauseNanos = isLoadingFast ? URGENT_SCAN_PAUSE_NANOS_PER_KEY : SCAN_PAUSE_NANOS_PER_KEY;
    if (nowNanos - lastScanNanos >= pauseNanos * keyCount) {
      lastScanNanos = nowNanos;
      scanKeys(nowNanos);
    } else if (logBytes > settings.maxLogBytes()
        && queue.isEmpty()
        && nowNanos - lastLogScanNanos >= URGENT_SCAN_PAUSE_NANOS_PER_KEY * keyCount) {
      // Reads no state, each of which would cost several cache misses.
      queueLargestKeys(nowNanos);
    } else {
      return;
    }
    startQueuedCheckpoints();
  }

  private void queueLargestKeys(long nowNanos) {
    lastLogScanNanos = nowNanos;
    queue.addAll(
        selectExcess(logBytes, settings.maxLogBytes(), key -> key.logBytes, key -> -key.logBytes));
  }

  private void scanKeys(long nowNanos) {
    memoryBytes = 0;
    loadedBytesSinceScan = 0;
    for (HeldKey held : owner.getHeldKeys()) {
      memoryBytes += getMemoryBytes(held);
      if (held.checkpointDueNanos != null && nowNanos - held.checkpointDueNanos >= 0) {
        queue.add(held);
      }
    }
    recordIfMemoryFull();
    queueLargestKeys(nowNanos);
    for (HeldKey held :
        selectExcess(
            memoryBytes,
            getMemoryLimit(),
            Checkpointer::getMemoryBytes,
            key -> key.getLastUseNanos() - nowNanos)) {
      evictionNanos = held.getLastUseNanos();
      if (!tryUnloadState(held)) {
        queue.add(held);
      }
    }
  }

  private boolean tryUnloadState(HeldKey held) {
    long stateBytes = getMemoryBytes(held);
    boolean isUnloaded = held.tryUnloadState();
    memoryBytes -= isUnloaded ? stateBytes : 0;
    return isUnloaded;
  }

  /** Returns the keys of lowest {@code rank} whose sizes bring {@code total} below the limit. */
  private List<HeldKey> selectExcess(
      long total, long limit, ToLongFunction<HeldKey> size, ToLongFunction<HeldKey> rank) {
    if (total <= limit) {
      return List.of();
    }
    List<Candidate> candidates = new ArrayList<>();
    for (HeldKey held : owner.getHeldKeys()) {
      if (size.applyAsLong(held) > 0) {
        candidates.add(new Candidate(held, rank.applyAsLong(held)));
      }
    }
    // Few keys are selected, so sorting all of them would be wasted.
    PriorityQueue<Candidate> heap = new PriorityQueue<>(candidates);
    List<HeldKey> selected = new ArrayList<>();
    long excess = total - (long) (limit * (1 - HEADROOM_FRACTION));
    while (excess > 0 && !heap.isEmpty()) {
      HeldKey held = heap.remove().key();
      selected.add(held);
      excess -= size.applyAsLong(held);
    }
    return selected;
  }

  private static long getLogBytes(HeldKey held) {
    KeyState state = held.getListing().getState();
    return state == null ? 0 : state.getLogBytes();
  }

  private static long getMemoryBytes(HeldKey held) {
    KeyState state = held.getListing().getState();
    return state == null ? 0 : state.getMemoryBytes();
  }

  private void startQueuedCheckpoints() {
    while (runningCount < MAX_CONCURRENCY && !queue.isEmpty()) {
      startCheckpoint(queue.iterator().next());
    }
  }

  private void startCheckpoint(HeldKey held) {
    queue.remove(held);
    KeyState state = held.getListing().getState();
    if (state == null
        || held.checkpointing
        || held.successorLogId != 0
        || held.getListing().isCheckpointed()) {
      return;
    }
    held.checkpointing = true;
    held.checkpointDueNanos = null;
    runningCount++;
    state.prepareCheckpoint(
        held.getRound(),
        result -> {
          if (!owner.isActive()) {
            return;
          }
          if (result instanceof KeyState.Checkpoint checkpoint) {
            long version = checkpoint.snapshot().getBuffer().getLastVersion();
            held.getListing().whenSaved(version, () -> writeHead(held, checkpoint, version));
          } else {
            failCheckpoint(held, ((KeyState.PageFailure) result).reason());
          }
        });
  }

  private void writeHead(HeldKey held, KeyState.Checkpoint checkpoint, long version) {
    Head.Builder builder = held.createHead(checkpoint.snapshot());
    Head head = builder.setPutCount(builder.getPutCount() + 1).build();
    String headName = ObjectNames.getHeadName(held.getKey());
    owner.backgroundStore.compareAndSwap(
        headName,
        ObjectFormat.HEAD.encode(head),
        held.getHeadEtag(),
        0,
        result -> {
          runningCount--;
          if (result instanceof StoreClient.Swapped swapped) {
            held.onHeadReplaced(head, swapped.etag());
            held.getListing().advanceBaseVersion(version);
            checkpoint.onSaved().run();
            setLogBytes(held, getLogBytes(held));
            owner.context.metrics().getCounter("checkpoints_total").increment();
            finishCheckpoint(held);
          } else {
            // Only a takeover replaces the head, so the log is sealed. The key keeps its
            // checkpointing mark: if the log is open after all, its records must stay there.
            owner.log.confirmOpen(
                () -> owner.reportCorruption("object " + headName + ": changed during its round"));
          }
          startQueuedCheckpoints();
        });
  }

  private void failCheckpoint(HeldKey held, String reason) {
    runningCount--;
    owner.log.confirmOpen(
        () -> {
          owner.reportCorruption(reason);
          owner.schedule(FAILURE_PAUSE_NANOS, () -> finishCheckpoint(held));
        });
  }

  private void finishCheckpoint(HeldKey held) {
    held.checkpointing = false;
    if (held.successorLogId != 0) {
      owner.handoffs.releaseKey(held);
    } else if (!held.getListing().isCheckpointed()) {
      onWrite(held, owner.getNanos());
    } else {
      held.checkpointDueNanos = null;
      if (held.getLastUseNanos() - evictionNanos <= 0) {
        tryUnloadState(held);
      }
    }
  }
}
