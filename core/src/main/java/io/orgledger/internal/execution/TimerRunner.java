package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.tree.WriteTooLargeException;

/**
 * Fires timers. Each firing is one write: the command's changes with the removal of the timer, or
 * else the timer's move to a later position in the due queue, where it blocks no other timer.
 */
final class TimerRunner {
  private static final long INITIAL_BACKOFF_MILLIS = 1_000;
  private static final long MAX_FAILURE_BACKOFF_MILLIS = 3_600_000;

  /** Short, because the command may be registered or released at any moment. */
  private static final long MAX_UNSUPPORTED_BACKOFF_MILLIS = 30_000;

  private static final long[] LATENESS_BOUNDS_MILLIS = {100, 1_000, 5_000, 60_000};

  private final OperationTable<StateTransaction> commands;
  private final CatchUpLimiter limiter;
  private final UnsupportedWork unsupportedWork;
  private final Metrics.Counter firedCount;
  private final Metrics.Counter failureCount;
  private final Metrics.Counter latenessSumMillis;
  private final Metrics.Counter[] lateCounts = new Metrics.Counter[LATENESS_BOUNDS_MILLIS.length];

  TimerRunner(
      OperationTable<StateTransaction> commands,
      CatchUpLimiter limiter,
      UnsupportedWork unsupportedWork,
      Metrics metrics) {
    this.unsupportedWork = unsupportedWork;
    this.limiter = limiter;
    this.commands = commands;
    firedCount = metrics.getCounter("timers_fired_total");
    failureCount = metrics.getCounter("timer_failures_total");
    latenessSumMillis = metrics.getCounter("timer_lateness_millis_total");
    for (int index = 0; index < lateCounts.length; index++) {
      lateCounts[index] =
          metrics.getCounter(
              "timers_late_total{over_millis=\"" + LATENESS_BOUNDS_MILLIS[index] + "\"}");
    }
  }

  /** Returns when to check again whether the command of {@code waitingTimer} is released. */
  static long getReleaseCheckMillis(StoredTimer waitingTimer, long nowMillis) {
    long waitedMillis = nowMillis - waitingTimer.getDelayStartMillis();
    return nowMillis
        + Math.max(INITIAL_BACKOFF_MILLIS, Math.min(waitedMillis, MAX_UNSUPPORTED_BACKOFF_MILLIS));
  }

  boolean canFire(StateTransaction transaction, TimeIndex.Position due) {
    return due.millis() <= transaction.nowMillis
        && limiter.allowsFiring(transaction.getKey(), due.id(), due.millis());
  }

  /**
   * Applies one write for the timer {@code due}, or returns false after a page miss. With {@code
   * mayWait}, a quarantined timer only records the cause.
   */
  boolean fire(
      StateTransaction transaction, TimeIndex.Position due, boolean mayWait, PagePins pins) {
    String id = due.id();
    StoredTimer timer = DueTable.getQueuedTimer(transaction.overlay, due);
    var command = commands.find(timer.getCommand(), timer.getCommandVersion());
    String error;
    long maxBackoffMillis = MAX_UNSUPPORTED_BACKOFF_MILLIS;
    if (command == null) {
      String cause =
          OperationTable.describeUnsupported(timer.getCommand(), timer.getCommandVersion());
      unsupportedWork.recordWait(cause);
      error = ErrorCodes.UNSUPPORTED_COMMAND + ": " + cause;
    } else {
      ByteString input = Payloads.readInput(transaction.overlay, id, timer);
      transaction.startFiring(id, timer, input);
      try {
        if (Writes.applyCommand(command, transaction, input, null, /* round= */ 0, pins) == null) {
          return false;
        }
        limiter.recordFiring(transaction.getKey(), id, timer.getCommand());
        recordLateness(transaction.nowMillis - DueRecords.toQueueMillis(timer.getDueMillis()));
        return true;
      } catch (QuarantinedException e) {
        error = ErrorCodes.QUARANTINED + ": " + e.getMessage();
        if (mayWait) {
          storeError(
              transaction,
              id,
              timer.toBuilder()
                  .setNextAttemptMillis(DueRecords.toQueueMillis(timer.getDueMillis())),
              error,
              pins);
          return true;
        }
      } catch (WriteTooLargeException e) {
        maxBackoffMillis = MAX_FAILURE_BACKOFF_MILLIS;
        error = ErrorCodes.LIMIT_EXCEEDED + ": " + e.getMessage();
      } catch (RejectedException e) {
        maxBackoffMillis = MAX_FAILURE_BACKOFF_MILLIS;
        error = e.getCode() + ": " + e.getMessage();
      }
    }
    long backoffMillis =
        DueRecords.computeBackoffMillis(
            timer.getFailureCount() + 1, INITIAL_BACKOFF_MILLIS, maxBackoffMillis);
    storeError(
        transaction,
        id,
        timer.toBuilder()
            .setFailureCount(timer.getFailureCount() + 1)
            .setNextAttemptMillis(transaction.nowMillis + backoffMillis),
        error,
        pins);
    return true;
  }

  private void storeError(
      StateTransaction transaction,
      String id,
      StoredTimer.Builder timer,
      String error,
      PagePins pins) {
    StateTransaction postponement = transaction.restartTransaction(pins);
    postponement.setStoredTimer(
        id,
        timer
            .setLastError(Writes.truncateError(error))
            .setDelayStartMillis(DueRecords.toQueueMillis(transaction.nowMillis))
            .build());
    postponement.applyBookkeeping();
    failureCount.increment();
  }

  private void recordLateness(long latenessMillis) {
    firedCount.increment();
    latenessSumMillis.add(Math.max(0, latenessMillis));
    for (int index = 0; index < lateCounts.length; index++) {
      if (latenessMillis > LATENESS_BOUNDS_MILLIS[index]) {
        lateCounts[index].increment();
      }
    }
  }
}
