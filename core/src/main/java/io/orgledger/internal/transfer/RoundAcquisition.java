package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.NextRound;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.key.HeadWriter;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.state.KeyState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to start the round after an ended one (safety rules 3, 8 and 22).
 *
 * <ul>
 *   <li>NEW to MARKING: the head does not record that the creation marker is stored.
 *   <li>NEW or MARKING to REPLAYING: the marker is stored, or not needed.
 *   <li>REPLAYING to RUNNING_WRITES: the state is replayed, and its head may save writes.
 *   <li>RUNNING_WRITES to REPLAYING: a write has changed the due time, so the head gets none.
 *   <li>REPLAYING or RUNNING_WRITES to WRITING_HEAD: the state of the head is complete.
 *   <li>Any to ENDED: the put has an outcome, the key is refused or corrupt, or {@link #cancel}.
 * </ul>
 */
final class RoundAcquisition {
  /**
   * A write waits for its pages in either case, and then gains a commit if the head put follows
   * them. This bounds the delay of the key's other calls.
   */
  private static final long PAGE_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  private enum State {
    NEW,
    MARKING,
    REPLAYING,
    /** Runs the waiting writes, and loads the pages of the first. */
    RUNNING_WRITES,
    WRITING_HEAD,
    ENDED;

    boolean allowsTransitionTo(State next) {
      return switch (next) {
        case NEW -> false;
        case MARKING -> this == NEW;
        case REPLAYING -> this == NEW || this == MARKING || this == RUNNING_WRITES;
        case RUNNING_WRITES -> this == REPLAYING;
        case WRITING_HEAD -> this == REPLAYING || this == RUNNING_WRITES;
        case ENDED -> true;
      };
    }
  }

  /** The takeover, which cancels the acquisition when it gets one of the three outcomes. */
  interface Host {
    /** Returns the calls that wait for the key. */
    List<Call> getCalls();

    boolean hasOffer();

    boolean hasUrgentOffer();

    /** Returns whether a call for the key has waited at its previous holder, as a hint showed. */
    boolean hasHint();

    /** A step begins that retains {@code heapBytes}. */
    void onStepStarted(long heapBytes);

    /** {@code held} is null if another put has replaced the head first, or it is deleted. */
    void onHeadPut(@Nullable HeldKey held);

    void onRefused(Response refusal);

    void onCorruptRecords(String headEtag, String reason);
  }

  private final Scheduler scheduler;
  private final RoundStarter starter;
  private final Host host;
  private final long takeoverStartNanos;
  private EndedRound ended;
  private State state = State.NEW;
  private boolean mayRunWrites = true;

  /** Null until WRITING_HEAD. */
  private RoundStarter.@Nullable Attempt attempt;

  /** A replayed state, with the writes that have run on it. */
  private record Draft(NextRound next, KeyState state, HeadWriter.Writes writes) {}

  RoundAcquisition(
      Scheduler scheduler,
      RoundStarter starter,
      Host host,
      EndedRound ended,
      long takeoverStartNanos) {
    this.scheduler = scheduler;
    this.starter = starter;
    this.host = host;
    this.ended = ended;
    this.takeoverStartNanos = takeoverStartNanos;
  }

  void start() {
    if (!starter.needsMarker(ended)) {
      replayRecords();
      return;
    }
    transitionTo(State.MARKING);
    host.onStepStarted(ended.getSizeBytes());
    starter.ensureMarker(
        ended,
        () -> state == State.MARKING,
        marked -> {
          ended = marked;
          replayRecords();
        });
  }

  /** Returns whether the current step waits for the key's marker or head. */
  boolean isAwaitingPut() {
    return state == State.MARKING || state == State.WRITING_HEAD;
  }

  /** Notes a call that has arrived after the start. */
  void onCallAdded() {
    if (attempt != null) {
      attempt.onCallWaiting(/* needsCommit= */ true);
    }
  }

  /**
   * Stops the current step. Returns the round of a head put that may still land, or a lower bound
   * if that put creates the key, and 0 without such a put.
   */
  long cancel() {
    boolean isPutRunning = state == State.WRITING_HEAD;
    transitionTo(State.ENDED);
    if (!isPutRunning) {
      return 0;
    }
    requireNonNull(attempt).abandonPut();
    return ended.getRound() + 1;
  }

  private void replayRecords() {
    transitionTo(State.REPLAYING);
    host.onStepStarted(0);
    starter.replayRecords(
        ended,
        () -> state == State.REPLAYING,
        this::inspectState,
        reason -> host.onCorruptRecords(requireNonNull(ended.getEtag()), reason));
  }

  private void inspectState(KeyState finalState) {
    // An offer is never refused, since the key's timers and its log's retirement depend on it.
    Response refusal = host.hasOffer() ? null : starter.findRefusal(ended, finalState);
    if (refusal != null) {
      host.onRefused(refusal);
      return;
    }
    NextRound next = starter.prepareRound(ended, finalState);
    Draft draft = new Draft(next, finalState, starter.createHeadWrites(next, finalState));
    // A head with writes is decoded again, in one event.
    if (!mayRunWrites
        || !next.allowsWrites(finalState)
        || finalState.getUnflushedHeadBytes() > StateSettings.MAX_CARRIED_BYTES) {
      putHead(draft);
      return;
    }
    transitionTo(State.RUNNING_WRITES);
    if (host.getCalls().isEmpty()) {
      // The calls that waited for the release follow their offer, in the same message.
      scheduler.execute(() -> runWrites(draft, /* mayLoadPages= */ true));
    } else {
      runWrites(draft, /* mayLoadPages= */ true);
    }
  }

  private void runWrites(Draft draft, boolean mayLoadPages) {
    if (state != State.RUNNING_WRITES || !starter.isLogOpen()) {
      return;
    }
    PagePins missedPins = draft.writes.runWrites(host.getCalls());
    if (!draft.next.allowsWrites(draft.state) || !draft.writes.fitsChanges()) {
      mayRunWrites = false;
      replayRecords();
    } else if (missedPins != null && mayLoadPages && draft.writes.isEmpty()) {
      loadPages(draft, missedPins);
    } else {
      putHead(draft);
    }
  }

  private void loadPages(Draft draft, PagePins pins) {
    Runnable putWithoutWrites =
        () -> {
          if (state == State.RUNNING_WRITES && starter.isLogOpen()) {
            putHead(draft);
          }
        };
    Scheduler.Cancellable timeout = scheduler.schedule(PAGE_TIMEOUT_NANOS, putWithoutWrites);
    pins.abandonLoadsWhen(() -> state != State.RUNNING_WRITES || !starter.isLogOpen());
    draft.state.loadPages(
        pins,
        result -> {
          timeout.cancel();
          if (result instanceof Loaded) {
            runWrites(draft, /* mayLoadPages= */ false);
          } else {
            // The write repeats the load once the key is held, and reports its failure.
            putWithoutWrites.run();
          }
        });
  }

  private void putHead(Draft draft) {
    transitionTo(State.WRITING_HEAD);
    host.onStepStarted(ReadReservation.estimateHeapBytes(ended.getSizeBytes()));
    List<Call> calls = host.getCalls();
    draft.writes.markPossiblyApplied();
    draft.writes.packChanges();
    attempt =
        starter.startRound(
            ended,
            draft.next,
            draft.state,
            /* isUrgent= */ !calls.isEmpty() || host.hasUrgentOffer(),
            takeoverStartNanos,
            held -> {
              transitionTo(State.ENDED);
              if (held != null) {
                draft.writes.completeWrites(held);
              }
              host.onHeadPut(held);
            },
            // The state stays WRITING_HEAD, so cancel() reports the put as unresolved.
            () -> host.onHeadPut(null));
    List<Call> remainingCalls =
        calls.stream().filter(call -> !draft.writes.contains(call)).toList();
    if (!calls.isEmpty()) {
      attempt.onCallWaiting(/* needsCommit= */ !remainingCalls.isEmpty());
      if (host.hasHint()) {
        attempt.onCallWaitedForSeal();
      }
    }
    remainingCalls.stream()
        .filter(Call::isWrite)
        .findFirst()
        .ifPresent(write -> starter.preloadRequestIds(draft.state, write.request));
  }

  private void transitionTo(State nextState) {
    checkInvariant(
        state.allowsTransitionTo(nextState),
        "rule 3: the acquisition after round %d cannot go from %s to %s",
        ended.getRound(),
        state,
        nextState);
    state = nextState;
  }
}
