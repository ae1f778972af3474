package io.orgledger.internal.execution;

import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;

/**
 * Keeps the delays of timers and outbox entries at their length when the wall clock steps back.
 *
 * <p>A delay is stored as two wall times, since no monotonic clock outlives a holder. If its start
 * is in the future, this clock is behind the one that started it, and the delay starts again.
 */
public final class Delays {
  /** The ordinary offset between two holders' clocks is not worth a write. */
  private static final long CLOCK_TOLERANCE_MILLIS = 1_000;

  /** By how much two opposite steps may differ, beyond the delay in which each was observed. */
  private static final long STEP_TOLERANCE_MILLIS = 60_000;

  private Delays() {}

  /** Returns whether a delay that started at {@code startMillis} must start again. */
  public static boolean isInFuture(long startMillis, long nowMillis) {
    return startMillis != 0 && startMillis - nowMillis > CLOCK_TOLERANCE_MILLIS;
  }

  /** Returns the latest start of a delay of a timer or outbox entry, or 0. May miss a page. */
  static long findLatestStartMillis(EntryOverlay overlay) {
    TimeIndex.Position timer = DueTable.TIMERS.findLatestDelayStart(overlay);
    TimeIndex.Position entry = DueTable.OUTBOX.findLatestDelayStart(overlay);
    return Math.max(timer == null ? 0 : timer.millis(), entry == null ? 0 : entry.millis());
  }

  /** Returns {@code timer} with a delay that starts again at {@code nowMillis}. */
  static StoredTimer restartDelay(StoredTimer timer, long nowMillis) {
    long stepMillis = timer.getDelayStartMillis() - nowMillis;
    long dueMillis = timer.getDueMillis() - (timer.getRelative() ? stepMillis : 0);
    // A backoff never ends before a fixed due time, which only the earlier clock had reached.
    long nextAttemptMillis = Math.max(dueMillis, timer.getNextAttemptMillis() - stepMillis);
    return timer.toBuilder()
        .setDueMillis(dueMillis)
        .setNextAttemptMillis(DueRecords.toQueueMillis(nextAttemptMillis))
        .setDelayStartMillis(DueRecords.toQueueMillis(nowMillis))
        .build();
  }

  /** Returns {@code entry} on the clock of {@code nowMillis}. Every transition starts with this. */
  static StoredOutboxEntry.Builder adjustToClock(StoredOutboxEntry entry, long nowMillis) {
    long startMillis = entry.getDelayStartMillis();
    long delayMillis = Math.max(0, entry.getNextAttemptMillis() - startMillis);
    StoredOutboxEntry.Builder adjusted = entry.toBuilder();
    if (isInFuture(startMillis, nowMillis)) {
      // This also queues a parked entry, whose age is then judged by this clock.
      startDelay(adjusted, nowMillis, delayMillis);
      long stepMillis = startMillis - nowMillis;
      adjusted
          .setAttemptDeadlineMillis(Math.max(0, entry.getAttemptDeadlineMillis() - stepMillis))
          .setEarlierDeadlineMillis(Math.max(0, entry.getEarlierDeadlineMillis() - stepMillis));
      if (entry.getFirstAttemptMillis() > nowMillis) {
        adjusted.setClockStepMillis(entry.getClockStepMillis() + stepMillis);
      }
    } else if (Math.abs(nowMillis - startMillis - entry.getClockStepMillis())
        <= delayMillis + STEP_TOLERANCE_MILLIS) {
      // The clock has returned from its backward step, so the first attempt's time is valid again.
      adjusted.clearClockStepMillis();
    }
    return adjusted;
  }

  /** Returns {@code entry} due at {@code nowMillis}, with a new maximum age if it was parked. */
  static StoredOutboxEntry retryEntry(StoredOutboxEntry entry, long nowMillis) {
    StoredOutboxEntry.Builder retried = adjustToClock(entry, nowMillis);
    if (entry.getNextAttemptMillis() == 0) {
      // Without a time, an entry that a loss has parked before any attempt would be parked again.
      retried
          .setFirstAttemptMillis(entry.getAttemptCount() == 0 ? nowMillis : 0)
          .clearClockStepMillis();
    }
    return startDelay(retried, nowMillis, 0).build();
  }

  /** Queues {@code entry} for {@code delayMillis} after {@code nowMillis}. */
  static StoredOutboxEntry.Builder startDelay(
      StoredOutboxEntry.Builder entry, long nowMillis, long delayMillis) {
    return entry
        .setDelayStartMillis(DueRecords.toQueueMillis(nowMillis))
        .setNextAttemptMillis(DueRecords.toQueueMillis(nowMillis + delayMillis));
  }

  /** Returns the time from the first attempt of {@code entry} to {@code millis}. */
  static long getAgeMillis(StoredOutboxEntry.Builder entry, long millis) {
    return millis - entry.getFirstAttemptMillis() + entry.getClockStepMillis();
  }
}
