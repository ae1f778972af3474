package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.base.Scheduler;
import java.time.Instant;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of commands, timers and outbox attempts. It is the wall clock while the store's agrees.
 * Otherwise it is the store's, unless only that one has stepped against the monotonic clock. See
 * journal/bugs/fixed/time/wrong-holder-clock.md.
 */
public final class ExecutionClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExecutionClock.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** Above the error of a {@code Date} header. A correction ends at half of it. */
  private static final long TOLERANCE_MILLIS = 5_000;

  /** For how long the store's clock is requested after a step or a gap. */
  private static final long REFRESH_MILLIS = 10_000;

  private static final long RECENT_JUMP_MILLIS = MINUTES.toMillis(1);

  /** Above the lag of the store's time from its slowest usable response. */
  private static final long MAX_STORE_LAG_MILLIS = MINUTES.toMillis(1);

  /** Above the drift of an unsynchronized host, which must not stop its commands. */
  private static final long MAX_UNCERTAINTY_MILLIS = MINUTES.toMillis(1);

  private final Scheduler scheduler;
  private final LongSupplier storeClock;
  private LongSupplier clusterClock = () -> 0;
  private LongPredicate peerClock = millis -> false;

  // Epoch times, each with the monotonic time of its reading.
  private long lastMillis;
  private long lastMonotonicMillis;
  private long lastStoreMillis;
  private long lastStoreMonotonicMillis;
  private long beforeJumpMillis;
  private long jumpMonotonicMillis;

  private long refreshUntilMillis = Long.MIN_VALUE;
  private boolean storeStepped;
  private boolean corrected;

  /** Whether two of the wall clock, the store's and a peer's have agreed since the start. */
  private boolean haveClocksAgreed;

  private boolean hasUnconfirmedGap;
  private volatile long correctionMillis;

  /** {@code storeClock} returns the store's time in epoch milliseconds, or 0 if it is unknown. */
  public ExecutionClock(Scheduler scheduler, LongSupplier storeClock) {
    this.scheduler = scheduler;
    this.storeClock = storeClock;
  }

  /**
   * Watches for steps while the replica is idle.
   *
   * @param clusterClock returns the cluster's time in epoch milliseconds, or 0 until it is read
   * @param refreshStoreClock sends any request to the store
   */
  public void startPolling(LongSupplier clusterClock, Runnable refreshStoreClock) {
    this.clusterClock = clusterClock;
    getMillis();
    if ((corrected || hasUnconfirmedGap) && lastMonotonicMillis < refreshUntilMillis) {
      refreshStoreClock.run();
    }
    scheduler.schedule(POLL_INTERVAL_NANOS, () -> startPolling(clusterClock, refreshStoreClock));
  }

  /** {@code peerClock} returns whether a peer confirms an epoch time as the current one. */
  public void setPeerClock(LongPredicate peerClock) {
    this.peerClock = peerClock;
  }

  /** Returns epoch milliseconds. They jump only if the wall clock and the store's both do. */
  public long getMillis() {
    long wallMillis = scheduler.getWallMillis();
    long storeMillis = storeClock.getAsLong();
    if ((storeMillis == 0 && lastStoreMillis == 0) || scheduler.hasSimulatedWallClock()) {
      return wallMillis;
    }
    long monotonicMillis = NANOSECONDS.toMillis(scheduler.getNanos());
    long elapsedMillis = monotonicMillis - lastMonotonicMillis;
    long referenceMillis = lastMillis + elapsedMillis;
    if (storeMillis != 0) {
      haveClocksAgreed |= Math.abs(storeMillis - wallMillis) <= TOLERANCE_MILLIS;
      if (!haveClocksAgreed && peerClock.test(wallMillis) != peerClock.test(storeMillis)) {
        haveClocksAgreed = true;
        storeStepped = peerClock.test(wallMillis);
        referenceMillis = wallMillis;
      } else if (isStoreContradicted(storeMillis, wallMillis)) {
        storeStepped = true;
        referenceMillis = wallMillis;
      }
      storeStepped =
          (storeStepped || isStoreStep(storeMillis, monotonicMillis))
              && Math.abs(storeMillis - wallMillis) > TOLERANCE_MILLIS
              && Math.abs(wallMillis - referenceMillis) <= TOLERANCE_MILLIS;
      referenceMillis = storeStepped ? referenceMillis : storeMillis;
      lastStoreMillis = storeMillis;
      lastStoreMonotonicMillis = monotonicMillis;
      hasUnconfirmedGap = false;
    } else if (elapsedMillis > REFRESH_MILLIS) {
      hasUnconfirmedGap = true;
      refreshUntilMillis = monotonicMillis + REFRESH_MILLIS;
    }
    boolean wasCorrected = corrected;
    corrected = Math.abs(wallMillis - referenceMillis) > TOLERANCE_MILLIS / (corrected ? 2 : 1);
    if (corrected && !wasCorrected) {
      refreshUntilMillis = monotonicMillis + REFRESH_MILLIS;
      LOGGER.warn(
          "the wall clock shows {}, but the time is {}; ignoring it until they agree",
          Instant.ofEpochMilli(wallMillis),
          Instant.ofEpochMilli(referenceMillis));
    }
    long expectedMillis = lastMillis == 0 ? referenceMillis : lastMillis + elapsedMillis;
    lastMillis = corrected ? referenceMillis : wallMillis;
    if (corrected || wasCorrected) {
      correctionMillis = lastMillis - wallMillis;
    }
    if (Math.abs(lastMillis - expectedMillis) > TOLERANCE_MILLIS) {
      beforeJumpMillis = expectedMillis;
      jumpMonotonicMillis = monotonicMillis;
    }
    lastMonotonicMillis = monotonicMillis;
    return lastMillis;
  }

  /** Returns the latest reading minus the wall clock's at that time. Thread-safe. */
  public long getCorrectionMillis() {
    return correctionMillis;
  }

  /** The cluster's time has passed, so a clock that is behind it is wrong. */
  private boolean isStoreContradicted(long storeMillis, long wallMillis) {
    if (haveClocksAgreed) {
      return false;
    }
    long clusterMillis = clusterClock.getAsLong();
    return storeMillis < clusterMillis - MAX_STORE_LAG_MILLIS
        && wallMillis >= clusterMillis - TOLERANCE_MILLIS;
  }

  /**
   * Returns the latest due time of a timer that may fire. If the clocks have disagreed since the
   * start and neither is behind the cluster's, either may be right, so timers wait for both.
   */
  long getTimerLimitMillis() {
    if (haveClocksAgreed || !corrected) {
      return Long.MAX_VALUE;
    }
    long wallMillis = scheduler.getWallMillis();
    return wallMillis < clusterClock.getAsLong() - TOLERANCE_MILLIS ? Long.MAX_VALUE : wallMillis;
  }

  /**
   * Returns whether {@code nowMillis}, the latest reading, is too far ahead of a wall clock that
   * may be right for a command or an outbox attempt. See
   * journal/bugs/open/brief-clock-jump-runs-jobs.md.
   */
  boolean exceedsClockSkew(long nowMillis) {
    return getTimerLimitMillis() < nowMillis - MAX_UNCERTAINTY_MILLIS;
  }

  private boolean isStoreStep(long storeMillis, long monotonicMillis) {
    long advanceMillis = storeMillis - lastStoreMillis;
    return lastStoreMillis != 0
        && (advanceMillis < -TOLERANCE_MILLIS
            || advanceMillis > monotonicMillis - lastStoreMonotonicMillis + TOLERANCE_MILLIS);
  }

  /** Returns the other times that a clock shows, or that both showed before a recent jump. */
  LongStream streamConflictingTimes() {
    long nowMillis = getMillis();
    long jumpAgeMillis = lastMonotonicMillis - jumpMonotonicMillis;
    return LongStream.of(
            scheduler.getWallMillis(),
            hasUnconfirmedGap ? lastStoreMillis : storeClock.getAsLong(),
            beforeJumpMillis != 0 && jumpAgeMillis < RECENT_JUMP_MILLIS
                ? beforeJumpMillis + jumpAgeMillis
                : 0)
        .filter(millis -> millis != 0 && Math.abs(millis - nowMillis) > TOLERANCE_MILLIS);
  }

  /** Returns the store's own time, or 0 if it is unknown. */
  long getStoreMillis() {
    return storeClock.getAsLong();
  }

  /** Returns the later of the wall clock and the store's. */
  long getLatestMillis() {
    return Math.max(scheduler.getWallMillis(), storeClock.getAsLong());
  }

  /**
   * Returns false briefly after a gap in monotonic time, until the store shows whether that was a
   * pause or a jump of both local clocks.
   */
  boolean isConfirmed() {
    getMillis();
    return !hasUnconfirmedGap || lastMonotonicMillis >= refreshUntilMillis;
  }
}
