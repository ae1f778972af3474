package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Refusals;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Bounds the heap of the keys' states, by unloading those that have been idle for longest. */
final class StateEvictor {
  /** The least excess of the states' memory at which further states are refused. */
  private static final long MIN_MEMORY_EXCESS_BYTES = 16 << 20;

  private static final long RECENTLY_FULL_NANOS = SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final Collection<HeldKey> keys;
  private final OwnershipSettings settings;
  private final DoubleSupplier memoryScale;
  private long memoryBytes;
  private long loadedBytesSinceScan;

  /** A state that has been idle since this time is unloaded as soon as its checkpoint ends. */
  private long evictionNanos;

  private long lastMemoryFullNanos;

  /** Creates an evictor for {@code keys}, which is a live view of the held keys. */
  StateEvictor(
      Scheduler scheduler,
      Collection<HeldKey> keys,
      OwnershipSettings settings,
      DoubleSupplier memoryScale,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.keys = keys;
    this.settings = settings;
    this.memoryScale = memoryScale;
    evictionNanos = scheduler.getNanos();
    lastMemoryFullNanos = evictionNanos - RECENTLY_FULL_NANOS;
    metrics.setGauge("state_memory_bytes", () -> memoryBytes);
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
    return scheduler.getNanos() - lastMemoryFullNanos < RECENTLY_FULL_NANOS;
  }

  /**
   * Returns whether the states loaded since the last scan have used up the headroom that it left.
   */
  boolean isLoadingFast() {
    return memoryBytes > getMemoryLimit()
        && loadedBytesSinceScan > settings.maxMemoryBytes() * ExcessSelector.HEADROOM_FRACTION;
  }

  /** Returns why a request may not start a round here, or null if it may. */
  @Nullable Response findRoundRefusal(boolean hadHolder) {
    if (!hadHolder && keys.size() >= settings.maxHeldKeys()) {
      return Refusals.TOO_MANY_KEYS;
    }
    return isMemoryFull() ? Refusals.MEMORY_FULL : null;
  }

  void onStateLoaded(HeldKey held) {
    long stateBytes = getMemoryBytes(held);
    memoryBytes += stateBytes;
    loadedBytesSinceScan += stateBytes;
    recordIfMemoryFull();
  }

  /** Measures all states and unloads the excess. Returns the keys that need a checkpoint first. */
  List<HeldKey> unloadExcess(long nowNanos) {
    memoryBytes = 0;
    loadedBytesSinceScan = 0;
    for (HeldKey held : keys) {
      memoryBytes += getMemoryBytes(held);
    }
    recordIfMemoryFull();
    List<HeldKey> remainingKeys = new ArrayList<>();
    for (HeldKey held :
        ExcessSelector.selectKeys(
            keys,
            memoryBytes,
            getMemoryLimit(),
            StateEvictor::getMemoryBytes,
            key -> key.getLastUseNanos() - nowNanos)) {
      evictionNanos = held.getLastUseNanos();
      if (!tryUnloadState(held)) {
        remainingKeys.add(held);
      }
    }
    return remainingKeys;
  }

  void onCheckpointed(HeldKey held) {
    if (held.getLastUseNanos() - evictionNanos <= 0) {
      tryUnloadState(held);
    }
  }

  /** A held key needs 0.6 KB besides its state, so the most keys leave the states half. */
  private long getMemoryLimit() {
    double keyFraction = Math.min(1, (double) keys.size() / settings.maxHeldKeys());
    long maxBytes = (long) (settings.maxMemoryBytes() * memoryScale.getAsDouble());
    return maxBytes - (long) (maxBytes * keyFraction / 2);
  }

  private void recordIfMemoryFull() {
    if (isMemoryFull()) {
      lastMemoryFullNanos = scheduler.getNanos();
    }
  }

  private boolean tryUnloadState(HeldKey held) {
    long stateBytes = getMemoryBytes(held);
    boolean isUnloaded = held.tryUnloadState();
    memoryBytes -= isUnloaded ? stateBytes : 0;
    return isUnloaded;
  }

  private static long getMemoryBytes(HeldKey held) {
    KeyState state = held.getListing().getState();
    return state == null ? 0 : state.getMemoryBytes();
  }
}
