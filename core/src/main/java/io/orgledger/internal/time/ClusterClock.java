package io.orgledger.internal.time;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ClockRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreClient.Superseded;
import io.orgledger.internal.store.StoreClient.Swapped;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time by which request ids expire. Besides the replica's wall clock and the store's, it uses
 * the object {@code clock}, which the replicas advance by their monotonic time. So no step of a
 * clock shortens a window, also for a process that starts after it. See
 * journal/decisions/time/clocks.md.
 */
public final class ClusterClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);
  private static final long MIN_POLL_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long MAX_POLL_INTERVAL_NANOS = MINUTES.toNanos(1);

  /** Bounds the effect of a jump of the monotonic clock, below the slack of the windows. */
  private static final long MAX_ELAPSED_MILLIS = MINUTES.toMillis(3);

  private final Scheduler scheduler;
  private final StoreClient store;
  private long pollIntervalNanos;

  private @Nullable Reading latest;

  /** A version of the object, which was computed at or before {@code nanos}. */
  private record Reading(ClockRecord record, String etag, long nanos) {}

  /**
   * What the object shows of the window of 24 hours, in epoch times.
   *
   * @param confirmedMillis has passed; 0 if the object is absent, corrupt or provisional
   * @param liveFromMillis ids that expire at or after it were live at the object's last update
   */
  public record StoredTime(long confirmedMillis, long liveFromMillis) {
    private static final StoredTime UNKNOWN = new StoredTime(0, Long.MAX_VALUE);
  }

  public ClusterClock(Scheduler scheduler, StoreClient store) {
    this.scheduler = scheduler;
    this.store = store;
  }

  /** Reads and advances the object while the store client is active. Until then no id expires. */
  public void startPolling(long checkpointPeriodNanos) {
    pollIntervalNanos =
        Math.max(MIN_POLL_INTERVAL_NANOS, Math.min(MAX_POLL_INTERVAL_NANOS, checkpointPeriodNanos));
    pollObject();
  }

  public TimeBounds readTime() {
    long wallMillis = scheduler.getWallMillis();
    long storeMillis = getStoreMillis();
    long minMillis = Math.min(wallMillis, storeMillis);
    long maxMillis = Math.max(wallMillis, storeMillis);
    if (scheduler.hasSimulatedWallClock()) {
      return new TimeBounds(minMillis, minMillis, maxMillis);
    }
    if (latest == null) {
      return new TimeBounds(0, 0, maxMillis);
    }
    long elapsedMillis = getElapsedMillis(latest);
    ClockRecord record = latest.record();
    long recentMillis = StepFilteredTime.getMillis(record.getRecent(), elapsedMillis, storeMillis);
    long retentionMillis =
        StepFilteredTime.getMillis(record.getRetention(), elapsedMillis, storeMillis);
    long earliestMillis = Math.min(minMillis, recentMillis);
    return new TimeBounds(
        Math.min(earliestMillis, retentionMillis),
        earliestMillis,
        Math.max(
            maxMillis, recentMillis + StepFilteredTime.getPendingStepMillis(record.getRecent())),
        getProvisionalMillis(record.getRetention(), RetentionPeriods.RETENTION_PERIOD_MILLIS),
        getProvisionalMillis(record.getRecent(), RetentionPeriods.RECENT_PERIOD_MILLIS));
  }

  /** Reads the object once, for a process that does not advance it. */
  public static void readStoredTime(StoreClient store, Consumer<StoredTime> callback) {
    store.get(
        GetRequest.of(ObjectNames.CLOCK),
        result ->
            callback.accept(
                result instanceof Found found ? decodeStoredTime(found) : StoredTime.UNKNOWN));
  }

  private static StoredTime decodeStoredTime(Found found) {
    try {
      ClockRecord.Time time =
          ObjectFormat.CLOCK
              .decode(ObjectNames.CLOCK, found.body(), ClockRecord.parser())
              .getRecent();
      // The offset may be time in which a release before 0.2.0 ran, between two upgrades.
      return time.getProvisional()
          ? new StoredTime(0, StepFilteredTime.getMaxMillis(time))
          : new StoredTime(time.getMillis(), time.getMillis());
    } catch (CorruptObjectException reportedByReplicas) {
      return StoredTime.UNKNOWN;
    }
  }

  /** Returns for how long {@code time} stays provisional, or 0. */
  private long getProvisionalMillis(ClockRecord.Time time, long periodMillis) {
    // One poll ends the period, and another reads that update.
    long pollMillis = 2 * NANOSECONDS.toMillis(pollIntervalNanos);
    return time.getProvisional() ? periodMillis - time.getPeriodElapsedMillis() + pollMillis : 0;
  }

  /** Returns the epoch time from which {@link KeyState#findIdExpiryDelayMillis} counts. */
  public long getExpiryMillis() {
    return readTime().earliestMillis();
  }

  /** The wall clock replaces the clock of a store that sends no {@code Date} header. */
  private long getStoreMillis() {
    long storeMillis = store.getClockMillis();
    return storeMillis == 0 ? scheduler.getWallMillis() : storeMillis;
  }

  private long getElapsedMillis(Reading reading) {
    return Math.min(
        MAX_ELAPSED_MILLIS, NANOSECONDS.toMillis(scheduler.getNanos() - reading.nanos()));
  }

  /** Only a replica that finds the object unchanged advances it: normally its last writer. */
  private void pollObject() {
    store.get(
        GetRequest.of(ObjectNames.CLOCK),
        result -> {
          if (!(result instanceof Found found)) {
            ClockRecord.Time time = createProvisionalTime();
            putRecord(ClockRecord.newBuilder().setRecent(time).setRetention(time), null);
          } else if (latest == null || !latest.etag().equals(found.etag())) {
            adoptObject(found);
          } else {
            putRecord(advanceRecord(latest), found.etag());
          }
        });
  }

  private ClockRecord.Time createProvisionalTime() {
    long storeMillis = getStoreMillis();
    // Only the earlier of the two times has certainly passed.
    return StepFilteredTime.createTime(
        Math.min(scheduler.getWallMillis(), storeMillis), storeMillis);
  }

  private ClockRecord.Builder advanceRecord(Reading reading) {
    ClockRecord record = reading.record();
    long elapsedMillis = getElapsedMillis(reading);
    long storeMillis = getStoreMillis();
    return ClockRecord.newBuilder()
        .setRecent(
            StepFilteredTime.advanceTime(
                record.getRecent(),
                elapsedMillis,
                storeMillis,
                RetentionPeriods.RECENT_PERIOD_MILLIS))
        .setRetention(
            StepFilteredTime.advanceTime(
                record.getRetention(),
                elapsedMillis,
                storeMillis,
                RetentionPeriods.RETENTION_PERIOD_MILLIS));
  }

  private void putRecord(ClockRecord.Builder builder, @Nullable String expectedEtag) {
    long nanos = scheduler.getNanos();
    ClockRecord record = builder.setNonce(scheduler.getRandom().nextLong()).build();

    store.compareAndSwap(
        ObjectNames.CLOCK,
        ObjectFormat.CLOCK.encode(record),
        expectedEtag,
        /* hedgeDelayNanos= */ 0,
        result -> {
          if (result instanceof Swapped swapped) {

            latest = new Reading(record, swapped.etag(), nanos);
            scheduler.schedule(pollIntervalNanos, this::pollObject);
          } else {
            adoptObject(((Superseded) result).current());
          }
        });
  }

  private void adoptObject(@Nullable Found found) {
    decodeReading(found);
    scheduler.schedule(pollIntervalNanos, this::pollObject);
  }

  private void decodeReading(@Nullable Found found) {
    try {
      if (found != null) {
        ClockRecord record =
            ObjectFormat.CLOCK.decode(ObjectNames.CLOCK, found.body(), ClockRecord.parser());

        latest = new Reading(record, found.etag(), scheduler.getNanos());
      }
    } catch (CorruptObjectException e) {
      LOGGER.error("no request id expires until this object is deleted: {}", e.getMessage());
    }
  }
}
