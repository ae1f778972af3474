package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.Delays;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.proto.IdleMark;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.time.ClusterClock;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which held keys are idle, and when each needs a holder again. A key with work that has no
 * stored due time, such as an erasure or a merge, stays held until that work is done.
 */
public final class IdleKeySelector {
  /** The timeout of a key that only its due time has woken, and of the keys above the limit. */
  private static final long SHORT_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** The part of the key limit above which the least recently used keys count as idle. */
  private static final double MAX_KEY_FRACTION = 0.75;

  /** Keeps scanning below 1% of a core. */
  private static final long SCAN_PAUSE_NANOS_PER_KEY = MICROSECONDS.toNanos(20);

  private final Scheduler scheduler;
  private final ClusterClock clock;
  private final Collection<HeldKey> keys;
  private final TimerQueue timers;
  private final StateEvictor evictor;
  private final StateLoader loader;
  private final Checkpointer checkpointer;
  private final Eraser eraser;
  private final long timeoutNanos;
  private final long shortTimeoutNanos;
  private final long maxKeyCount;

  /** Creates a selector for {@code keys}, which is a live view of the held keys. */
  IdleKeySelector(
      Scheduler scheduler,
      ClusterClock clock,
      Collection<HeldKey> keys,
      TimerQueue timers,
      StateEvictor evictor,
      StateLoader loader,
      Checkpointer checkpointer,
      Eraser eraser,
      OwnershipSettings settings) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.keys = keys;
    this.timers = timers;
    this.evictor = evictor;
    this.loader = loader;
    this.checkpointer = checkpointer;
    this.eraser = eraser;
    timeoutNanos = settings.idleTimeoutNanos();
    shortTimeoutNanos = Math.min(timeoutNanos, SHORT_TIMEOUT_NANOS);
    maxKeyCount = (long) Math.ceil(settings.maxHeldKeys() * MAX_KEY_FRACTION);
  }

  /** Returns the time to leave between two calls of {@link #selectKeys}. */
  public long getScanPauseNanos() {
    return Math.max(shortTimeoutNanos / 2, SCAN_PAUSE_NANOS_PER_KEY * keys.size());
  }

  public boolean exceedsKeyLimit() {
    return evictor.getApplicationKeyCount() > maxKeyCount;
  }

  /** Returns the keys that are idle, as far as that is known without their states. */
  public Set<HeldKey> selectKeys() {
    long nowNanos = scheduler.getNanos();
    long nowMillis = timers.getLatestMillis();
    Set<HeldKey> selected =
        new LinkedHashSet<>(
            EvictionSelector.selectKeys(
                keys,
                evictor.getApplicationKeyCount(),
                maxKeyCount,
                held -> isIdle(held, shortTimeoutNanos, nowNanos, nowMillis) ? 1 : 0,
                held -> held.getLastUseNanos() - nowNanos));
    for (HeldKey held : keys) {
      boolean isOnlyWoken = held.findIdleMark() != null && held.getRequestCount() == 0;
      if (isIdle(held, isOnlyWoken ? shortTimeoutNanos : timeoutNanos, nowNanos, nowMillis)) {
        selected.add(held);
      }
    }
    return selected;
  }

  private boolean isIdle(HeldKey held, long keyTimeoutNanos, long nowNanos, long nowMillis) {
    return nowNanos - held.getLastUseNanos() >= keyTimeoutNanos && !hasWork(held, nowMillis);
  }

  private boolean hasWork(HeldKey held, long nowMillis) {
    LogKeyEntry listing = held.getListing();
    long dueMillis = listing.getNextDueMillis();

    return held.isIndexKey
        || held.isReleaseRequested()
        || held.isCheckpointing()
        || held.checkpointForced
        || held.isAwaitingMarker()
        || !listing.isAcquireSaved()
        // Its holder reports the pause to the operator.
        || PausedKeys.isPaused(held)
        || (dueMillis != 0 && isNear(dueMillis, nowMillis))
        || Delays.isInFuture(listing.getDelayStartMillis(), nowMillis)
        || eraser.hasWork(held);
  }

  private boolean isNear(long wakeMillis, long nowMillis) {
    return wakeMillis - nowMillis < NANOSECONDS.toMillis(timeoutNanos);
  }

  /**
   * Loads the state of a selected key, and passes on the mark for its current version. That is null
   * if the key must stay held for now.
   */
  public void prepareRelease(HeldKey held, Consumer<@Nullable IdleMark> callback) {
    if (scheduler.getNanos() - held.getLastUseNanos() < shortTimeoutNanos
        || hasWork(held, timers.getLatestMillis())
        || loader.getStoreHealth().isKeyShardFailing(held.getKey())) {
      callback.accept(null);
    } else if (held.getListing().getState() == null) {
      loader.loadState(held, () -> callback.accept(createMark(held)));
    } else {
      callback.accept(createMark(held));
    }
  }

  private @Nullable IdleMark createMark(HeldKey held) {
    KeyState state = held.getListing().getState();
    long nowMillis = timers.getLatestMillis();
    if (state != null && !eraser.hasWork(held)) {
      // A sweep that has ended while the state was unloaded is not recorded, and must be repeated.
      eraser.addKey(held, state);
      held.setStatePinned(eraser.hasWork(held));
    }
    if (state == null
        || hasWork(held, nowMillis)
        || state.hasMerges()
        || state.needsFormat1ErasureSearch()
        || state.hasExpiredResults()
        || held.unflushedHeadBytes > 0) {
      return null;
    }
    if (state.isBufferFull()
        && (held.idleCheckpointVersion != state.getVersion() || held.checkpointFailed)) {
      // The key's next write reads and puts the whole buffer.
      held.idleCheckpointVersion = state.getVersion();
      checkpointer.forceCheckpoint(held);
      return null;
    }
    IdleMark.Builder mark =
        IdleMark.newBuilder()
            .setEntryRound(held.getRound())
            .setWakeMillis(state.getNextDueMillis())
            .setDelayStartMillis(state.getDelayStartMillis());
    long expiryMillis =
        Math.min(held.idExpiryDueMillis, checkpointer.computeIdExpiryMillis(held, state));
    if (expiryMillis != Long.MAX_VALUE) {
      // The cluster's clock can be behind the one by which the index wakes keys.
      long wakeMillis = nowMillis + (expiryMillis - clock.getExpiryMillis());
      if (isNear(wakeMillis, nowMillis)) {
        return null;
      }
      mark.setIdExpiryMillis(expiryMillis);
      if (mark.getWakeMillis() == 0 || wakeMillis < mark.getWakeMillis()) {
        mark.setWakeMillis(wakeMillis);
      }
    }
    return mark.build();
  }
}
