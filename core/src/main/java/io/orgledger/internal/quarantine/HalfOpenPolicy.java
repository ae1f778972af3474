package io.orgledger.internal.quarantine;

import io.orgledger.internal.proto.QuarantineEntry;
import java.time.Duration;

/**
 * The way out of a confirmed provisional entry, which two kills leave as two full heaps do.
 *
 * <p>After a delay, a process that needs the operation stores its own id in the entry. That exempts
 * only itself, so a trial costs at most that process, and no store request has to precede its exit.
 * A passed trial proves nothing about a rare input, so it too lengthens the next delay.
 */
public final class HalfOpenPolicy {
  private static final long FIRST_DELAY_MILLIS = Duration.ofSeconds(30).toMillis();
  private static final int DELAY_FACTOR = 40;
  private static final long DURATION_MILLIS = Duration.ofMinutes(20).toMillis();

  private HalfOpenPolicy() {}

  /** Changes the stored entries. Called on the protocol thread, and must not block. */
  public interface Recorder {
    /** Has no effect unless {@code expected} is stored. */
    void replaceEntry(QuarantineEntry expected, QuarantineEntry next);
  }

  static boolean isDue(QuarantineEntry entry, long nowMillis) {
    // The entry's time is in the future if its writer's clock was ahead.
    return entry.getConfirmed()
        && Math.abs(nowMillis - entry.getTimeMillis())
            >= FIRST_DELAY_MILLIS * Math.pow(DELAY_FACTOR, countTrials(entry));
  }

  static QuarantineEntry startTrial(QuarantineEntry entry, long processId, long nowMillis) {
    return entry.toBuilder()
        .setProvisionalProcessId(processId)
        .setTimeMillis(nowMillis)
        .setTrialCount(entry.getTrialCount() + 1)
        .build();
  }

  static QuarantineEntry passTrial(QuarantineEntry entry) {
    return entry.toBuilder().clearConfirmed().clearStack().build();
  }

  /** Returns whether {@code entry} is a result of {@link #passTrial}. */
  static boolean isPassedTrial(QuarantineEntry entry) {
    return !entry.getConfirmed() && entry.getTrialCount() > 0;
  }

  static int countTrials(QuarantineEntry entry) {
    return entry.getEarlierTrialCount() + entry.getTrialCount();
  }

  static boolean hasPassed(QuarantineEntry entry, long processId, long nowMillis) {
    return isRunningTrial(entry, processId) && nowMillis - entry.getTimeMillis() >= DURATION_MILLIS;
  }

  static boolean isRunningTrial(QuarantineEntry entry, long processId) {
    return entry.getConfirmed()
        && entry.getTrialCount() > 0
        && entry.getProvisionalProcessId() == processId;
  }
}
