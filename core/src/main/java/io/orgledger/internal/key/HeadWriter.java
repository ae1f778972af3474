package io.orgledger.internal.key;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.WriteStage;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.head.NextRound;
import io.orgledger.internal.history.ChangeLog;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the waiting writes that the head put of a takeover saves, so that they need no commit
 * (safety rule 22). A duplicate of a write that the ended round has saved is answered at once (rule
 * 1). Any other outcome is discarded, and its call runs again once the key is held.
 */
public final class HeadWriter {
  /** Bounds the growth of a head, and the results that wait for its put. */
  private static final int MAX_BYTES = 16 << 10;

  /** No further write starts after this time in one event. */
  private static final long MAX_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final OperationRunner runner;
  private final Router router;
  private final FairScheduler fairScheduler;
  private final MemoryBudget memory;
  private final ChangeLog changes;
  private final Metrics.Counter savedWriteCount;
  private final Metrics.Counter headWriteCount;

  HeadWriter(
      Scheduler scheduler,
      OperationRunner runner,
      Router router,
      FairScheduler fairScheduler,
      MemoryBudget memory,
      ChangeLog changes,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.runner = runner;
    this.router = router;
    this.fairScheduler = fairScheduler;
    this.memory = memory;
    this.changes = changes;
    savedWriteCount = metrics.getCounter("saved_writes_total");
    headWriteCount = metrics.getCounter("takeover_writes_total");
  }

  Writes createWrites(NextRound next, KeyState state) {
    return new Writes(next, state);
  }

  /** The writes of one head, which have changed the state from which that head is built. */
  public final class Writes {
    private final NextRound next;
    private final KeyState state;
    private final Map<Call, Completed> outcomes = new LinkedHashMap<>();
    private final List<ChangeLog.HeadWrite> changedWrites = new ArrayList<>();
    private long resultBytes;

    private Writes(NextRound next, KeyState state) {
      this.next = next;
      this.state = state;
    }

    /**
     * Runs the writes among {@code calls}, up to the first that is neither saved nor a duplicate.
     * Returns the pins of that write if it has missed a page, and null otherwise.
     */
    public @Nullable PagePins runWrites(List<Call> calls) {
      // Only the custodian's offers bring a record from a head to a log (safety rule 49).
      if (changes.recordsWrites()
          && (!changes.getSettings().savesRecordsInHeads()
              || !next.hasCustodian()
              || !changes.admitsWrite(0)
              || changes.hasStandby())) {
        return null;
      }
      if (state.isErasurePending()) {
        // The previous holder may not have stored the erasure's marker (safety rule 52).
        return null;
      }
      long firstNanos = scheduler.getNanos();
      // The callback of an answer may add a call.
      for (Call call : List.copyOf(calls)) {
        if (!call.isWrite() || call.isAnswered()) {
          continue;
        }
        long startNanos = scheduler.getNanos();
        if (startNanos - firstNanos > MAX_RUN_NANOS
            || call.request.getCausalTime() != 0
            || !fitsHead(call.request.getInput().size())
            || !fairScheduler.mayRunDirectly(startNanos)) {
          return null;
        }
        PagePins pins = new PagePins(memory, (writeBytes, overheadBytes) -> fitsHead(writeBytes));
        Outcome outcome =
            runner.runRequest(next.getKey(), next.getRound(), state, call.request, pins);
        fairScheduler.recordDirectRun(scheduler.getNanos() - startNanos);
        if (!(outcome instanceof Completed completed)) {
          return pins;
        } else if (completed.response().getStatus() == Status.STATUS_SAVED) {
          outcomes.put(call, completed);
          changedWrites.add(
              new ChangeLog.HeadWrite(
                  state.getVersion(), state.getNextDueMillis(), state.takeChange()));
          resultBytes += completed.response().getResult().size();
        } else if (completed.response().getStatus() != Status.STATUS_DUPLICATE) {
          return null;
        } else if (isIndependentOfNextRound(completed.response())) {
          router.completeCall(call, completed.response());
        }
      }
      return null;
    }

    /**
     * The writes in flight at a crash are the slowest of its failover, and most are such
     * duplicates. An unsaved write may be its original or an erasure, and a duplicate whose id
     * record has no round has the next round in its response.
     */
    private boolean isIndependentOfNextRound(Response duplicate) {
      return outcomes.isEmpty()
          && duplicate.getRound() < next.getRound()
          && !OutcomeCommitter.needsConfirmation(duplicate);
    }

    private boolean fitsHead(long writeBytes) {
      return state.getLogBytes() + resultBytes + writeBytes <= MAX_BYTES;
    }

    /** Returns false if the state must be replayed without these writes. */
    public boolean fitsChanges() {
      return changes.fitsHead(changedWrites);
    }

    /** Gives the writes their causal times, and adds their change records to the head. */
    public void packChanges() {
      next.packChanges(
          (head, previousEtag) ->
              changes.packHeadChanges(head, previousEtag, state, changedWrites));
    }

    public boolean isEmpty() {
      return outcomes.isEmpty();
    }

    /** Returns whether the head has the write of {@code call}. */
    public boolean contains(Call call) {
      return outcomes.containsKey(call);
    }

    /** Must precede the put, which may land even if it is rejected or abandoned (safety rule 5). */
    public void markPossiblyApplied() {
      outcomes.keySet().forEach(Call::markPossiblyApplied);
      outcomes.keySet().forEach(call -> call.enterStage(WriteStage.HEAD_PUT, scheduler));
    }

    /** Sends the answers and starts the effects, once the store has accepted the head. */
    public void completeWrites(HeldKey held) {
      savedWriteCount.add(outcomes.size());
      headWriteCount.add(outcomes.size());
      outcomes.forEach(
          (call, outcome) -> {
            held.countRequest();
            router.completeCall(call, outcome.response());
            if (outcome.afterSave() != null) {
              outcome.afterSave().run();
            }
          });
    }
  }
}
