package io.orgledger.internal.key;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.CommitTiming;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.log.EarlyConfirmation;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.ErrorResponses;
import io.orgledger.internal.routing.Router;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs the write of an outcome, if it has one, and holds back its answer and effects until the
 * store has confirmed what they depend on (safety rules 1, 7 and 8).
 */
final class OutcomeCommitter {
  /** An idle key's older jobs depend on its entry in the due index (safety rule 64). */
  private static final long INDEX_ROOT_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** Bounds the rate of the roots that delivery attempts and receipts cause on a zonal stream. */
  private static final long ATTEMPT_ROOT_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final LogWriter log;
  private final Router router;
  private final ErasureMarkerWriter erasureMarkers;
  private final ObjLongConsumer<HeldKey> onWrite;

  /** Creates a committer; {@code onWrite} gets each key that has a new write, and the time. */
  OutcomeCommitter(
      Scheduler scheduler,
      LogWriter log,
      Router router,
      ErasureMarkerWriter erasureMarkers,
      ObjLongConsumer<HeldKey> onWrite) {
    this.scheduler = scheduler;
    this.log = log;
    this.router = router;
    this.erasureMarkers = erasureMarkers;
    this.onWrite = onWrite;
  }

  void commitOutcome(HeldKey held, Completed outcome, @Nullable Call call, long nowNanos) {
    LogKeyEntry listing = held.getListing();
    Response response = restoreFirstRound(held, outcome.response());
    Status status = response.getStatus();
    Runnable afterSave = outcome.afterSave();
    Runnable sendAnswer =
        () -> {
          held.recordCommitWait(Math.max(0, scheduler.getEventNanos() - nowNanos));
          if (call != null) {
            CommitTiming commit = log.getLatestCommit();
            if (call.timing != null && commit != null) {
              call.timing.addCommit(commit);
            }
            router.completeCall(call, addCausalTime(call, listing, response));
          }
          if (afterSave != null) {
            afterSave.run();
          }
        };
    Runnable markedAnswer =
        erasureMarkers.delayAnswer(
            held, held.isAwaitingMarker() ? () -> held.runAfterMarker(sendAnswer) : sendAnswer);
    // The sender of a message completes it for good with any receipt, also a duplicate's (rule 64).
    Runnable answer =
        call != null && call.request.getOperation().equals(Messages.RECEIVE_COMMAND)
            ? () -> log.runAfterRegionalSave(ATTEMPT_ROOT_DELAY_NANOS, markedAnswer)
            : markedAnswer;
    if (call != null && (status == Status.STATUS_SAVED || status == Status.STATUS_DUPLICATE)) {
      call.markPossiblyApplied();
    }
    if (status == Status.STATUS_SAVED && DueIndex.isIndexKey(held.getKey())) {
      log.appendWrite(listing, () -> log.runAfterRegionalSave(INDEX_ROOT_DELAY_NANOS, answer));
      onWrite.accept(held, nowNanos);
    } else if (outcome.needsRegionalSave()) {
      log.appendWrite(listing, () -> log.runAfterRegionalSave(ATTEMPT_ROOT_DELAY_NANOS, answer));
      onWrite.accept(held, nowNanos);
    } else if (status == Status.STATUS_SAVED) {
      log.appendWrite(listing, answer);
      onWrite.accept(held, nowNanos);
    } else if (status == Status.STATUS_DUPLICATE && !needsConfirmation(response)) {
      // Whether the first answer is erased depends on a later write.
      long erasedVersion = requireNonNull(listing.getState()).getErasure().getVersion();
      listing.runAfterSave(Math.max(response.getVersion(), erasedVersion), answer);
    } else if (status == Status.STATUS_UNAVAILABLE) {
      sendAnswer.run();
    } else if (call != null && !router.tryRetainResult(call, response)) {
      router.completeCall(call, ErrorResponses.OVERLOADED);
    } else {
      long version = listing.getVersion();
      Runnable onSaved =
          call != null && call.request.getOperation().equals(ScheduleStatus.QUERY_NAME)
              ? () -> runAfterRegionalAcquire(listing, answer)
              : answer;
      Runnable onOpen = () -> listing.runAfterSave(version, onSaved);
      EarlyConfirmation confirmation = findConfirmation(listing, call);
      if (confirmation != null) {
        confirmation.whenConfirmed(onOpen);
      } else {
        log.confirmOpen(onOpen);
      }
    }
  }

  /** Whoever reads a key's schedule status deletes its marker, since a log now lists the key. */
  private void runAfterRegionalAcquire(LogKeyEntry listing, Runnable callback) {
    listing.runAfterAcquire(() -> log.runAfterRegionalSave(ATTEMPT_ROOT_DELAY_NANOS, callback));
    if (!listing.isAcquireSaved()) {
      log.commitImmediately();
    }
  }

  /** Safety rule 46. The key's time is at least that of the write, and of a duplicate's first. */
  private static Response addCausalTime(Call call, LogKeyEntry listing, Response response) {
    return call.request.getCausalTime() == 0
        ? response
        : response.toBuilder().setCausalTime(listing.getChangeTime()).build();
  }

  /**
   * Returns whether {@code duplicate} is confirmed like a read, since a later holder may have
   * undone the write or erased its result. A resend of the saved submission is concurrent with any
   * restore that has undone it.
   */
  static boolean needsConfirmation(Response duplicate) {
    return !duplicate.getSameSubmission()
        || !duplicate.getResult().isEmpty()
        || duplicate.getRejected();
  }

  /** Starts the store request of rule 7 for a read that must first load pages. */
  void startConfirmation(HeldKey held, Call call) {
    if (findConfirmation(held.getListing(), call) == null) {
      call.confirmation = new EarlyConfirmation(held.getListing(), log);
    }
  }

  /** A confirmation says nothing about another round, which a rerouted call may have reached. */
  private static @Nullable EarlyConfirmation findConfirmation(
      LogKeyEntry listing, @Nullable Call call) {
    EarlyConfirmation confirmation = call == null ? null : call.confirmation;
    return confirmation != null && confirmation.isFor(listing) ? confirmation : null;
  }

  /**
   * A duplicate whose id record has no round arrives with the current one; the head has its own.
   */
  private static Response restoreFirstRound(HeldKey held, Response response) {
    if (response.getStatus() != Status.STATUS_DUPLICATE || response.getRound() != held.getRound()) {
      return response;
    }
    long firstRound = held.getHead().findRound(response.getVersion());
    return firstRound == held.getRound()
        ? response
        : response.toBuilder().setRound(firstRound).build();
  }
}
