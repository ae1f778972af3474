package io.orgledger.internal.execution;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.execution.OutboxQueues.Front;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.time.TimeInterval;
import io.orgledger.internal.time.TimeSource;
import org.jspecify.annotations.Nullable;

/** Selects what a key's due time stands for: a timer, an outbox attempt, or a delay to restart. */
final class DueWorkRunner {
  private final Scheduler scheduler;
  private final TimeSource timeSource;
  private final ClusterStatus cluster;
  private final TimerSelector selector;
  private final TimerRunner timers;
  private final OutboxTransitions outboxes;
  private final MessageSender messages;
  private final OutboxDispatcher dispatcher;
  private final StandbyBarrier standbyBarrier;

  DueWorkRunner(
      Scheduler scheduler,
      TimeSource timeSource,
      ClusterStatus cluster,
      TimerSelector selector,
      TimerRunner timers,
      OutboxTransitions outboxes,
      MessageSender messages,
      OutboxDispatcher dispatcher) {
    this.messages = messages;
    this.scheduler = scheduler;
    this.timeSource = timeSource;
    this.cluster = cluster;
    this.selector = selector;
    this.timers = timers;
    this.outboxes = outboxes;
    this.dispatcher = dispatcher;
    standbyBarrier = new StandbyBarrier(cluster, outboxes);
  }

  Outcome fireEarliest(String key, long round, KeyState state, PagePins pins, Submitter submitter) {
    TimeInterval time = timeSource.readTime();
    if (!time.isBounded()) {
      return createIdleOutcome(round, state);
    }
    long nowMillis = time.earliestMillis();
    var transaction = new StateTransaction(key, state, pins, time, cluster);

    boolean paused = transaction.isPaused();
    EntryOverlay overlay = transaction.overlay;
    TimerSelector.Selection selection =
        paused ? TimerSelector.Selection.NONE : selector.selectTimer(transaction);
    Position timer = selection.timer();

    long otherDueMillis = timer == null ? Long.MAX_VALUE : timer.millis();
    boolean awaitsPermit = false;
    long releaseCheckMillis = Long.MAX_VALUE;
    for (Front front :
        paused ? RestorePause.listDeliveredFronts(transaction) : OutboxQueues.listFronts(overlay)) {
      Position due = front.position();
      // An earlier timer gets only half of the turns, or a catch-up would send none of its
      // messages.
      if (due.millis() > nowMillis
          || (due.millis() >= otherDueMillis && scheduler.getRandom().nextBoolean())) {
        otherDueMillis = Math.min(otherDueMillis, due.millis());
        break;
      }
      StoredOutboxEntry entry =
          front.selectEntry(DueTable.OUTBOX.getIndexed(overlay, front.getQueue(), due));
      if (dispatcher.isBlockedByBarrier(entry)
          || standbyBarrier.isBlocking(key, round, state, entry)) {
        releaseCheckMillis = nowMillis + DeliveryBarrier.RECHECK_MILLIS;
        continue;
      }
      if (entry.getOutbox().equals(MessageTable.OUTBOX_NAME)) {
        Front granted = messages.requestGrant(transaction, front);
        if (granted != null) {
          Runnable afterSave =
              messages.advanceMessage(transaction, state, granted, round, submitter);
          // The receiver drops the receipts of the messages that an attempt calls completed.
          return new Completed(
              createSavedResponse(round, state),
              afterSave,
              /* needsRegionalSave= */ afterSave != null);
        }
      } else if (dispatcher.requestGrant(key, entry)) {
        Runnable afterSave = startAttempt(transaction, state, due.id(), entry, round, submitter);
        // An accepted loss must not drop a write that the receiver has acted on (safety rule 64).
        return new Completed(
            createSavedResponse(round, state),
            afterSave,
            /* needsRegionalSave= */ afterSave != null);
      }
      awaitsPermit = true;
    }
    if (timer != null && selection.missingRank() != 0) {
      transaction.setStoredTimer(
          timer.id(),
          DueTable.getQueuedTimer(overlay, timer).toBuilder()
              .setQueueRank(selection.missingRank())
              .build());
      transaction.applyBookkeeping();
      return createSavedOutcome(round, state);
    }
    if (timer != null && timers.canFire(transaction, timer)) {
      return timers.fire(transaction, timer, selection.mayWait(), pins)
          ? createSavedOutcome(round, state)
          : Outcomes.PAGE_MISS;
    }
    if (restartLatestDelay(transaction, state)) {
      return createSavedOutcome(round, state);
    }
    if (selection.lastWaitingTimer() != null) {
      releaseCheckMillis =
          Math.min(
              releaseCheckMillis,
              TimerRunner.getReleaseCheckMillis(selection.lastWaitingTimer(), nowMillis));
    }
    if (releaseCheckMillis != Long.MAX_VALUE) {
      otherDueMillis = Math.min(otherDueMillis, releaseCheckMillis);
      if (!awaitsPermit && otherDueMillis > nowMillis) {
        return new OperationRunner.AwaitsRelease(otherDueMillis);
      }
    }
    return awaitsPermit && otherDueMillis > nowMillis
        ? new OperationRunner.AwaitsPermit(otherDueMillis == Long.MAX_VALUE ? 0 : otherDueMillis)
        : createIdleOutcome(round, state);
  }

  private static Outcome createIdleOutcome(long round, KeyState state) {
    return Outcomes.createError(
        Status.STATUS_UNAVAILABLE, round, state, ErrorCodes.UNAVAILABLE, "no timer can fire now");
  }

  /** Returns the action that calls the handler, or null if the write starts no attempt. */
  private @Nullable Runnable startAttempt(
      StateTransaction transaction,
      KeyState state,
      String id,
      StoredOutboxEntry entry,
      long round,
      Submitter submitter) {
    OutboxTransitions.Attempt attempt = outboxes.startAttempt(transaction, id, entry, round);
    if (attempt == null) {
      dispatcher.cancelGrant(transaction.getKey(), entry);
      return null;
    }
    if (attempt.binding().outbox().hasExternalReceiver()
        || cluster.clusterRecord().get().getStandbysCount() == 0) {
      return dispatcher.reserve(attempt, submitter);
    }
    return dispatcher.reserve(
        attempt, cluster.causalFloor().orderWritesAfter(state.getChangeTime(), submitter));
  }

  private static Completed createSavedOutcome(long round, KeyState state) {
    return new Completed(createSavedResponse(round, state), null);
  }

  private static Response createSavedResponse(long round, KeyState state) {
    return Outcomes.newResponse(Status.STATUS_SAVED, round, state.getVersion()).build();
  }

  /**
   * Applies one write that restarts a delay, or returns false if none starts in the future of both
   * clocks. A restart by a clock that is behind would end the delay early.
   */
  private boolean restartLatestDelay(StateTransaction transaction, KeyState state) {
    long nowMillis = transaction.time.latestMillis();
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
