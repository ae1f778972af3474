package io.orgledger.internal.key;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.WriteStage;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.ErrorResponses;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import org.jspecify.annotations.Nullable;

/**
 * Runs each request at once on its key's unsaved state. A request that misses a page waits alone,
 * as do those of a key that is over its share of the thread, so requests that are pending together
 * may run in any order.
 */
final class RequestExecutor {
  /** A checkpoint of this replica may delete a page during its load, but not again and again. */
  private static final int MAX_ABSENT_PAGE_RETRIES = 3;

  private final Scheduler scheduler;
  private final OperationRunner runner;
  private final Router router;
  private final OutcomeCommitter committer;
  private final StateLoader loader;
  private final FairScheduler fairScheduler;
  private final Checkpointer checkpointer;
  private final MemoryBudget memory;
  private final KeyExplainer explainer;
  private final CorruptionReporter corruption;

  RequestExecutor(
      Scheduler scheduler,
      OperationRunner runner,
      Router router,
      OutcomeCommitter committer,
      StateLoader loader,
      FairScheduler fairScheduler,
      Checkpointer checkpointer,
      MemoryBudget memory,
      KeyExplainer explainer,
      CorruptionReporter corruption) {
    this.scheduler = scheduler;
    this.runner = runner;
    this.router = router;
    this.committer = committer;
    this.loader = loader;
    this.fairScheduler = fairScheduler;
    this.checkpointer = checkpointer;
    this.memory = memory;
    this.explainer = explainer;
    this.corruption = corruption;
  }

  void executeCall(HeldKey held, Call call) {
    call.enterStage(
        held.getListing().isServing() ? WriteStage.LOAD : WriteStage.KEY_WAIT, scheduler);
    KeyState state = held.getListing().getState();
    if (!held.getListing().isServing() || state == null) {
      if (!held.getListing().isServing() || router.tryQueueForLoad(call)) {
        held.blockCall(call);
        loader.loadState(held);
      }
      return;
    }
    if (KeyExplainer.isDiagnosticRequest(call.request)) {
      Completed explanation = new Completed(explainer.explainHeldKey(held, state), null);
      committer.commitOutcome(held, explanation, call, scheduler.getNanos());
      return;
    }
    if (held.indexDamage != null) {
      router.completeCall(call, held.indexDamage);
      return;
    }
    long startNanos = scheduler.getNanos();
    if (!fairScheduler.tryStartRun(held, call, startNanos)) {
      return;
    }
    // A report does not store its input. The pins admit what its completion writes.
    int inputBytes = Messages.isAttemptReport(call.request) ? 0 : call.request.getInput().size();
    if (call.isWrite() && !checkpointer.admitsWrite(held, inputBytes, /* overheadBytes= */ 0)) {
      router.refuseCall(call, ErrorResponses.LOG_FULL);
      return;
    }
    PagePins pins =
        call.pins != null
            ? call.pins
            : new PagePins(memory, checkpointer.createAdmission(held, /* isFiring= */ false));
    Outcome outcome = runner.runRequest(held.getKey(), held.getRound(), state, call.request, pins);
    long endNanos = scheduler.getNanos();
    held.recordRun(startNanos, endNanos);
    fairScheduler.recordRun(held, startNanos, endNanos);
    if (call.timing != null) {
      call.timing.enterStage(WriteStage.APPLY, startNanos);
      call.timing.enterStage(
          outcome instanceof Completed ? WriteStage.BATCH_WAIT : WriteStage.LOAD, endNanos);
    }
    if (outcome instanceof Completed completed) {
      held.countRequest();
      committer.commitOutcome(held, completed, call, endNanos);
      call.pins = null;

    } else {
      call.pins = pins;
      pins.abandonLoadsWhen(call::isAnswered);
      if (!call.isWrite()) {
        committer.startConfirmation(held, call);
      }
      loader.loadPages(held, state, pins, failure -> resumeCall(held, call, failure));
    }
  }

  /** Answers a read of a key that has no head. */
  Response readAbsentKey(Request request, KeyState emptyState) {
    if (KeyExplainer.isDiagnosticRequest(request)) {
      return explainer.explainAbsentKey(request.getKey());
    }
    return ((Completed) runner.runRequest(request.getKey(), 0, emptyState, request, new PagePins()))
        .response();
  }

  private void resumeCall(HeldKey held, Call call, @Nullable PageFailure failure) {
    if (failure == null
        || call.isAnswered()
        || !held.getListing().isServing()
        || (failure.absent() && call.absentPageCount++ < MAX_ABSENT_PAGE_RETRIES)) {
      router.route(call);
      call.dropUnreservedPins();
    } else {
      Response response = corruption.reportCorruption(failure.reason());
      if (held.isIndexKey) {
        held.indexDamage = response;
      }
      router.completeCall(call, response);
    }
  }
}
