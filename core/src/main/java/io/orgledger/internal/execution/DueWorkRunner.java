package io.orgledger.internal.execution;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagePins;
import java.util.function.BooleanSupplier;

/** Selects what a key's due time stands for: a timer, an outbox attempt, or a delay to restart. */
final class DueWorkRunner {
  private final Scheduler scheduler;
  private final BooleanSupplier isRestored;
  private final TimerRunner timers;
  private final OutboxTransitions outboxes;
  private final OutboxDispatcher dispatcher;

  DueWorkRunner(
      Scheduler scheduler,
      BooleanSupplier isRestored,
      TimerRunner timers,
      OutboxTransitions outboxes,
      OutboxDispatcher dispatcher) {
    this.scheduler = scheduler;
    this.isRestored = isRestored;
    this.timers = timers;
    this.outboxes = outboxes;
    this.dispatcher = dispatcher;
  }

  Outcome fireEarliest(String key, long round, KeyState state, PagePins pins) {
    long nowMillis = scheduler.getWallMillis();
    var transaction = new StateTransaction(key, state, pins, nowMillis, isRestored);

    boolean paused = transaction.isPaused();
    Position timer = paused ? null : DueTable.TIMERS.findEarliest(transaction.overlay);
    // Timers have their own queue, so that they fire while deliveries wait for capacity.
    Position entry =
        paused || !dispatcher.hasCapacity()
            ? null
            : DueTable.OUTBOX.findEarliest(transaction.overlay);
    Runnable afterSave = null;
    if (entry != null
        && entry.millis() <= nowMillis
        && (timer == null || entry.millis() < timer.millis())) {
      OutboxTransitions.Attempt attempt = outboxes.startAttempt(transaction, entry, round);
      afterSave = attempt == null ? null : dispatcher.reserve(attempt);
    } else if (timer != null && timers.canFire(transaction, timer)) {
      if (!timers.fire(transaction, timer, pins)) {
        return Outcomes.PAGE_MISS;
      }
    } else if (!restartLatestDelay(transaction, state)) {
      return Outcomes.createError(
          Status.STATUS_UNAVAILABLE, round, state, ErrorCodes.UNAVAILABLE, "no timer can fire now");
    }
    return new Completed(
        Outcomes.newResponse(Status.STATUS_SAVED, round, state.getVersion()).build(), afterSave);
  }

  /** Applies one write that restarts a delay, or returns false if none starts in the future. */
  private boolean restartLatestDelay(StateTransaction transaction, KeyState state) {
    long nowMillis = transaction.nowMillis;
    if (!Delays.isInFuture(state.getDelayStartMillis(), nowMillis)) {
      return false;
    }
    EntryOverlay overlay = transaction.overlay;
    Position timer = DueTable.TIMERS.findLatestDelayStart(overlay);
    Position entry = DueTable.OUTBOX.findLatestDelayStart(overlay);
    if (timer != null && Delays.isInFuture(timer.millis(), nowMillis)) {
      transaction.setStoredTimer(
          timer.id(), Delays.restartDelay(DueTable.TIMERS.getDelayed(overlay, timer), nowMillis));
    } else if (entry != null && Delays.isInFuture(entry.millis(), nowMillis)) {
      for (var stored : OutboxRecords.getEntries(DueTable.OUTBOX.getDelayed(overlay, entry))) {
        transaction.putStoredOutboxEntry(entry.id(), outboxes.restartDelay(stored, nowMillis));
      }
    } else {
      return false;
    }
    transaction.applyBookkeeping();
    return true;
  }
}
