package io.orgledger.internal.time;

import io.orgledger.internal.proto.ClockRecord.Time;

/**
 * Computes a time that advances with monotonic time, and follows a step of a reference clock only
 * once that step has lasted for a whole period.
 */
final class StepFilteredTime {
  private StepFilteredTime() {}

  /** Returns a time whose initial value is treated as a step, and so is provisional. */
  static Time createTime(long millis, long referenceMillis) {
    return startPeriod(millis, referenceMillis).toBuilder().setProvisional(true).build();
  }

  private static Time startPeriod(long millis, long referenceMillis) {
    return Time.newBuilder()
        .setMillis(millis)
        .setMinOffsetMillis(referenceMillis - millis)
        .setMaxOffsetMillis(referenceMillis - millis)
        .build();
  }

  /** Returns {@code time} after {@code elapsedMillis}. It stops while the reference is behind. */
  static long getMillis(Time time, long elapsedMillis, long referenceMillis) {
    return Math.max(time.getMillis(), Math.min(time.getMillis() + elapsedMillis, referenceMillis));
  }

  /** Returns an upper bound of both {@code time} and the reference at its last update. */
  static long getMaxMillis(Time time) {
    return time.getMillis() + Math.max(0, time.getMaxOffsetMillis());
  }

  /** Returns the largest forward step that the end of the current period can apply. */
  static long getPendingStepMillis(Time time) {
    return Math.max(0, time.getMinOffsetMillis());
  }

  static Time advanceTime(Time time, long elapsedMillis, long referenceMillis, long periodMillis) {
    long millis = getMillis(time, elapsedMillis, referenceMillis);
    Time next =
        time.toBuilder()
            .setMillis(millis)
            .setPeriodElapsedMillis(time.getPeriodElapsedMillis() + elapsedMillis)
            .setMinOffsetMillis(Math.min(time.getMinOffsetMillis(), referenceMillis - millis))
            .setMaxOffsetMillis(Math.max(time.getMaxOffsetMillis(), referenceMillis - millis))
            .build();
    if (next.getPeriodElapsedMillis() < periodMillis) {
      return next;
    }
    // A provisional time is confirmed only as far as every reading of the reference supported it.
    long stepMillis =
        next.getProvisional()
            ? next.getMinOffsetMillis()
            : getPendingStepMillis(next) + Math.min(0, next.getMaxOffsetMillis());
    return startPeriod(millis + stepMillis, referenceMillis);
  }
}
