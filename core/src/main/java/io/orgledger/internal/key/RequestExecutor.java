package io.orgledger.internal.key;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.Refusals;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagePins;
import org.jspecify.annotations.Nullable;

/**
 * Runs each request at once on its key's unsaved state. A request that misses a page waits alone,
 * so requests that are pending together may run in any order.
 */
final class RequestExecutor {
  /** A checkpoint of this replica may delete a page during its load, but not again and again. */
  private static final int MAX_ABSENT_PAGE_RETRIES = 3;

  private final Scheduler scheduler;
  private final OperationRunner runner;
  private final Router router;
  private final OutcomeCommitter committer;
  private final StateLoader loader;
  private final Checkpointer checkpointer;
  private final KeyExplainer explainer;
  private final CorruptionReporter corruption;

  RequestExecutor(
      Scheduler scheduler,
      OperationRunner runner,
      Router router,
      OutcomeCommitter committer,
      StateLoader loader,
      Checkpointer checkpointer,
      KeyExplainer explainer,
      CorruptionReporter corruption) {
    this.scheduler = scheduler;
    this.runner = runner;
    this.router = router;
    this.committer = committer;
    this.loader = loader;
    this.checkpointer = checkpointer;
    this.explainer = explainer;
    this.corruption = corruption;
  }

  void executeCall(HeldKey held, Call call) {
    KeyState state = held.getListing().getState();
    if (!held.getListing().isServing() || state == null) {
      held.blockCall(call);
      loader.loadState(held);
      return;
    }
    if (call.request.getKind() == Request.Kind.KIND_EXPLAIN) {
      Completed explanation = new Completed(explainer.explainHeldKey(held, state), null);
      committer.commitOutcome(held, explanation, call, scheduler.getNanos());
      return;
    }
    if (call.isWrite() && checkpointer.isLogFull(state)) {
      router.completeCall(call, Refusals.LOG_FULL);
      return;
    }
    PagePins pins = call.pins != null ? call.pins : new PagePins();
    long startNanos = scheduler.getNanos();
    Outcome outcome = runner.runRequest(held.getKey(), held.getRound(), state, call.request, pins);
    long endNanos = scheduler.getNanos();
    held.recordRun(startNanos, endNanos);
    if (outcome instanceof Completed completed) {
      held.countRequest();
      call.pins = null;
      committer.commitOutcome(held, completed, call, endNanos);
    } else {
      call.pins = pins;
      if (!call.isWrite()) {
        committer.startConfirmation(held, call);
      }
      loader.loadPages(held, state, pins, failure -> resumeCall(held, call, failure));
    }
  }

  /** Answers a read of a key that has no head. */
  Response readAbsentKey(Request request, KeyState emptyState) {
    if (request.getKind() == Request.Kind.KIND_EXPLAIN) {
      return explainer.explainAbsentKey(request.getKey());
    }
    return ((Completed) runner.runRequest(request.getKey(), 0, emptyState, request, new PagePins()))
        .response();
  }

  private void resumeCall(HeldKey held, Call call, KeyState.@Nullable PageFailure failure) {
    if (failure == null
        || !held.getListing().isServing()
        || (failure.absent() && call.absentPageCount++ < MAX_ABSENT_PAGE_RETRIES)) {
      router.route(call);
    } else {
      router.completeCall(call, corruption.reportCorruption(failure.reason()));
    }
  }
}
