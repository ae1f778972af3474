package io.orgledger.internal.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.base.Scheduler;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of commands, timers and outbox attempts.
 *
 * <p>A replica has two clocks: its host's wall clock, and the store's {@code Date} header. Either
 * clock may be wrong. Clocks that agree within {@link #TOLERANCE_MILLIS} give the host's time,
 * which is more precise, unless a {@link ClockVote} objects to both. Otherwise the time is the
 * {@link TimeInterval} between the clocks, and each use takes the end at which an error is
 * harmless.
 *
 * <p>While the store sends no date, its last date advances with the monotonic clock. See
 * journal/decisions/time/clocks.md.
 */
public final class TimeSource {
  /** The largest skew of two clocks that agree. It exceeds the error of a {@code Date} header. */
  public static final long TOLERANCE_MILLIS = 5_000;

  /** Half of the tolerance, so that the jitter of a date does not alternate between the two. */
  public static final long PRECISE_SKEW_MILLIS = TOLERANCE_MILLIS / 2;

  public static final Duration DEFAULT_MAX_SKEW = Duration.ofMinutes(15);

  private static final Logger LOGGER = LoggerFactory.getLogger(TimeSource.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** For how long a new date is requested after a step of a clock, or a gap between readings. */
  private static final long REFRESH_MILLIS = 10_000;

  private static final long RECENT_JUMP_MILLIS = MINUTES.toMillis(1);
  private static final long NEVER = Long.MIN_VALUE;

  private final Scheduler scheduler;
  private final LongSupplier storeClock;
  private final long maxSkewMillis;
  private final PeerClocks peerClocks;
  private final ClockVote vote;

  // An offset is a clock's epoch time minus the monotonic time. It changes only in a step.
  private long storeOffsetMillis = NEVER;
  private long boundedOffsetMillis = NEVER;
  private long offsetBeforeJumpMillis;

  // Monotonic times.
  private long lastReadingMillis;
  private long refreshEndMillis = NEVER;
  private long gapEndMillis = NEVER;
  private long recentJumpEndMillis = NEVER;

  private volatile long skewMillis;

  /**
   * Creates a source for one thread.
   *
   * @param storeClock returns the store's epoch milliseconds, or 0 without a recent date
   * @param maxSkew the largest width of a {@linkplain TimeInterval#isBounded bounded} interval
   */
  public TimeSource(
      Scheduler scheduler, LongSupplier storeClock, Duration maxSkew, PeerClocks peerClocks) {
    this.scheduler = scheduler;
    this.storeClock = storeClock;
    maxSkewMillis = maxSkew.toMillis();
    this.peerClocks = peerClocks;
    vote = new ClockVote(peerClocks);
  }

  /** Creates a source that shares its peers with no other. */
  public TimeSource(Scheduler scheduler, LongSupplier storeClock, Duration maxSkew) {
    this(scheduler, storeClock, maxSkew, new PeerClocks());
  }

  /** Creates a source with the {@link #DEFAULT_MAX_SKEW}. */
  public TimeSource(Scheduler scheduler, LongSupplier storeClock) {
    this(scheduler, storeClock, DEFAULT_MAX_SKEW);
  }

  /**
   * Reads the time periodically. After a step of the host's clock, the store's last date does not
   * show whether the store has stepped too, so {@code requestDate} then sends any store request.
   */
  public void startPolling(Runnable requestDate) {
    TimeInterval time = readTime();
    if ((Math.abs(skewMillis) > TOLERANCE_MILLIS || !time.isBounded())
        && lastReadingMillis < refreshEndMillis) {
      requestDate.run();
    }
    scheduler.schedule(POLL_INTERVAL_NANOS, () -> startPolling(requestDate));
  }

  public TimeInterval readTime() {
    long hostMillis = scheduler.getWallMillis();
    long dateMillis = storeClock.getAsLong();
    if ((dateMillis == 0 && storeOffsetMillis == NEVER) || scheduler.hasSimulatedWallClock()) {
      return TimeInterval.ofInstant(hostMillis);
    }
    long monotonicMillis = NANOSECONDS.toMillis(scheduler.getNanos());
    recordDate(dateMillis, monotonicMillis);
    long storeMillis = storeOffsetMillis + monotonicMillis;
    recordSkew(storeMillis - hostMillis, monotonicMillis);
    long hostOffsetMillis = hostMillis - monotonicMillis;
    vote.decideTime(hostOffsetMillis, storeOffsetMillis);
    if (monotonicMillis < gapEndMillis) {
      // The store's last date has advanced by the gap too, so it confirms nothing.
      vote.discardSteadyTime();
    }
    long earliestMillis = vote.getEarliestMillis() + monotonicMillis;
    long latestMillis = vote.getLatestMillis() + monotonicMillis;
    long widthMillis = latestMillis - earliestMillis;
    boolean isBounded = monotonicMillis >= gapEndMillis && widthMillis <= maxSkewMillis;
    if (isBounded) {
      recordBoundedOffset(hostOffsetMillis, monotonicMillis);
    }
    return new TimeInterval(earliestMillis, latestMillis, isBounded);
  }

  /**
   * Returns the host's epoch milliseconds if the store has confirmed that clock since its last
   * step, and otherwise 0.
   */
  public long getSteadyHostMillis() {
    readTime();
    long hostMillis = scheduler.getWallMillis();
    return vote.isSteady(hostMillis - NANOSECONDS.toMillis(scheduler.getNanos())) ? hostMillis : 0;
  }

  public PeerClocks getPeerClocks() {
    return peerClocks;
  }

  /** Returns the store's time minus the host's at the latest reading, or 0. Thread-safe. */
  public long getSkewMillis() {
    return skewMillis;
  }

  /** Returns the store's epoch milliseconds, or 0 without a recent date. */
  public long getStoreMillis() {
    return storeClock.getAsLong();
  }

  /**
   * Returns what the time would be without the last minute's jump of a bounded time, if there was
   * one.
   */
  public OptionalLong findTimeBeforeJump() {
    long monotonicMillis = NANOSECONDS.toMillis(scheduler.getNanos());
    return monotonicMillis < recentJumpEndMillis
        ? OptionalLong.of(offsetBeforeJumpMillis + monotonicMillis)
        : OptionalLong.empty();
  }

  /**
   * A gap between readings is a pause of the process, or a jump of the host's wall and monotonic
   * clocks. Only a new date distinguishes them, so the time is unbounded until that arrives.
   */
  private void recordDate(long dateMillis, long monotonicMillis) {
    boolean hasGap = monotonicMillis - lastReadingMillis > REFRESH_MILLIS;
    if (hasGap) {
      vote.discardSteadyTime();
    }
    if (dateMillis != 0) {
      storeOffsetMillis = dateMillis - monotonicMillis;
      gapEndMillis = NEVER;
    } else if (hasGap) {
      gapEndMillis = monotonicMillis + REFRESH_MILLIS;
      refreshEndMillis = gapEndMillis;
    }
    lastReadingMillis = monotonicMillis;
  }

  private void recordSkew(long newSkewMillis, long monotonicMillis) {
    long previousMillis = skewMillis;
    if (newSkewMillis == previousMillis) {
      return;
    }
    skewMillis = newSkewMillis;
    if (Math.abs(newSkewMillis - previousMillis) > TOLERANCE_MILLIS) {
      refreshEndMillis = monotonicMillis + REFRESH_MILLIS;
      LOGGER.warn(
          "the store's time minus the host's has changed from {} ms to {} ms",
          previousMillis,
          newSkewMillis);
    }
  }

  private void recordBoundedOffset(long offsetMillis, long monotonicMillis) {
    if (boundedOffsetMillis != NEVER
        && Math.abs(offsetMillis - boundedOffsetMillis) > TOLERANCE_MILLIS) {
      offsetBeforeJumpMillis = boundedOffsetMillis;
      recentJumpEndMillis = monotonicMillis + RECENT_JUMP_MILLIS;
    }
    boundedOffsetMillis = offsetMillis;
  }
}
