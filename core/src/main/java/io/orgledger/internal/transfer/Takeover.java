package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.EndedRound.Cause;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the holder of one key, and starts the next round if the current one has ended (safety rule
 * 3). It never seals: a round that has not ended has a holder, and calls go there.
 *
 * <ul>
 *   <li>IDLE to READING: a call or an offer arrives.
 *   <li>READING to WRITING_HEAD: the round has ended and its records are read.
 *   <li>READING to FORWARDING: the round continues in a live log.
 *   <li>FORWARDING to READING: that log is sealed, refuses a call, or offers the key.
 *   <li>Any but WRITING_HEAD to WRITING_HEAD: the holder hands over its head and state.
 *   <li>WRITING_HEAD to READING: the put lost.
 *   <li>To FINISHED: the put won, nothing waits any more, or the stored state is corrupt.
 * </ul>
 */
final class Takeover {
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long BACKOFF_STEP_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_BACKOFF_STEPS = 10;

  /** After forwarding for this long, a call that is sent again has the holder's log read first. */
  private static final long RECHECK_NANOS = SECONDS.toNanos(2);

  /** After a crash only a put that seems lost is hedged, since the store is at its busiest. */
  private static final int CRASH_HEDGE_FACTOR = 5;

  private enum State {
    IDLE,
    READING,
    FORWARDING,
    WRITING_HEAD,
    FINISHED
  }

  private final Owner owner;
  private final String key;
  private final String headName;
  private final Router router;
  private final List<Offer> offers = new ArrayList<>(1);
  private List<Call> calls = new ArrayList<>(1);
  private List<Runnable> settleCallbacks = new ArrayList<>(1);
  private State state = State.IDLE;

  /** Changes with the state, which discards the results of the reads of the previous one. */
  private int stepNumber;

  private long holderLogId;
  private int holderRefusalCount;
  private long activityNanos;
  private long forwardingStartNanos;
  private @Nullable String unusableEtag;
  private RecordLookups.@Nullable Lookup lookup;

  /** The head put of a planned handoff. */
  private StoreClient.@Nullable PendingSwap handoffSwap;

  private boolean expedited;

  Takeover(Owner owner, String key) {
    this.owner = owner;
    this.key = key;
    headName = ObjectNames.getHeadName(key);
    router = owner.context.router();
    activityNanos = owner.getNanos();
  }

  boolean isWritingHead() {
    return state == State.WRITING_HEAD;
  }

  /** Returns whether the takeover is waiting for the store. */
  boolean isRunning() {
    return state == State.READING || state == State.WRITING_HEAD;
  }

  void addCall(Call call) {
    if (state == State.FORWARDING && owner.getView().isLive(holderLogId)) {
      activityNanos = owner.getNanos();
      if (!call.wasForwarded() || activityNanos - forwardingStartNanos < RECHECK_NANOS) {
        router.forwardCall(call, holderLogId, true);
        return;
      }
      // A holder with a damaged root is never sealed, and only a read of its log names the cause.
      holderRefusalCount++;
    }
    calls.add(call);
    expediteHandoff();
    if (!isRunning()) {
      activityNanos = owner.getNanos();
      transitionTo(State.READING);
      int queuedStepNumber = stepNumber;
      owner.takeoverSlots.acquireSlot(() -> startInSlot(queuedStepNumber));
    }
  }

  /** A call that meets a handoff waits for three puts, so the last two are hedged at once. */
  private void expediteHandoff() {
    if (handoffSwap != null
        && !expedited
        && !calls.isEmpty()
        && owner.headHedging.tryExpedite(owner.getNanos())) {
      expedited = true;
      handoffSwap.sendAttempt();
    }
  }

  private void startInSlot(int queuedStepNumber) {
    if (stepNumber != queuedStepNumber || !owner.isActive()) {
      // A planned handoff or a fence has overtaken the wait.
      owner.takeoverSlots.releaseSlot();
      return;
    }
    settleCallbacks.add(owner.takeoverSlots::releaseSlot);
    Offer queued = owner.offers.removeOffer(key);
    if (queued != null) {
      offers.add(queued);
    }
    if (offers.isEmpty() && calls.stream().allMatch(Call::isAnswered)) {
      finish(router::route);
    } else {
      readHead();
    }
  }

  /** Takes the key for {@code offer}; {@code onSettled} runs when no store request remains. */
  void addOffer(Offer offer, Runnable onSettled) {
    offers.removeIf(older -> older.getCustodianLogId() == offer.getCustodianLogId());
    offers.add(offer);
    settleCallbacks.add(onSettled);
    if (!isRunning()) {
      activityNanos = owner.getNanos();
    }
    EndedRound ended = EndedRound.findInOffer(offer);
    if (ended != null && state != State.WRITING_HEAD) {
      takeOver(ended);
    } else if (lookup != null) {
      owner.lookups.applyOffer(lookup, offer);
    } else if (!isRunning()) {
      readHead();
    }
  }

  /** Returns whether the takeover is running, and therefore queues the refused call. */
  boolean onHolderRefusal(long logId) {
    if (state == State.FORWARDING && logId == holderLogId) {
      retryAfterBackoff();
    }
    return isRunning();
  }

  void expireIfIdle() {
    if (state == State.FORWARDING && owner.getNanos() - activityNanos > IDLE_TIMEOUT_NANOS) {
      finish(router::route);
    }
  }

  private void transitionTo(State newState) {
    state = newState;
    stepNumber++;
    lookup = null;
    handoffSwap = null;
  }

  private <T> Consumer<T> inThisStep(Consumer<T> callback) {
    int expectedStepNumber = stepNumber;
    return result -> {
      if (stepNumber == expectedStepNumber) {
        callback.accept(result);
      }
    };
  }

  private StoreClient getStore() {
    return isUrgent() ? owner.takeoverStore : owner.backgroundStore;
  }

  private boolean isUrgent() {
    return !calls.isEmpty() || offers.stream().anyMatch(Offer::getUrgent);
  }

  private void retryAfterBackoff() {
    transitionTo(State.READING);
    Consumer<Runnable> runInThisStep = inThisStep(Runnable::run);
    owner.schedule(
        BACKOFF_STEP_NANOS * Math.min(holderRefusalCount++, MAX_BACKOFF_STEPS),
        () ->
            runInThisStep.accept(
                () -> {
                  // The view may prefer another replica by now, so the calls start over.
                  transitionTo(State.FORWARDING);
                  holderLogId = 0;
                  settle(router::route);
                }));
  }

  private void readHead() {
    transitionTo(State.READING);
    StoredHead prefetched = owner.prefetches.takeHead(key);
    if (prefetched != null) {
      inspectHead(prefetched);
      return;
    }
    int earlierCallCount = calls.size();
    boolean wasOffered = !offers.isEmpty();
    long startNanos = owner.getNanos();
    getStore()
        .get(
            GetRequest.of(headName),
            inThisStep(
                result -> {
                  owner.takeoverSlots.recordHeadRead(owner.getNanos() - startNanos);
                  if (result instanceof Found found) {
                    decodeHead(found);
                  } else if (wasOffered) {
                    fail("object " + headName + ": absent, but a log lists its key");
                  } else if (!offers.isEmpty()) {
                    // The key may have been created and offered while the response was on its way.
                    readHead();
                  } else {
                    handleAbsentHead(earlierCallCount);
                  }
                }));
  }

  private void handleAbsentHead(int earlierCallCount) {

    if (calls.stream().anyMatch(call -> call.isWrite() && !call.isAnswered())) {
      takeOver(EndedRound.ofAbsentHead(key));
      return;
    }
    KeyState emptyState = owner.context.stateStore().openEmptyState(key);
    // A read creates no key. Only the reads that arrived before the get may use its result.
    for (Call call : List.copyOf(calls.subList(0, earlierCallCount))) {
      if (!call.isAnswered()) {
        router.completeCall(call, owner.keys.readAbsentKey(call.request, emptyState));
      }
    }
    finish(router::route);
  }

  private void decodeHead(Found found) {
    StoredHead stored;
    try {
      stored = StoredHead.decode(key, found);
    } catch (CorruptObjectException e) {
      fail(String.valueOf(e.getMessage()));
      return;
    }
    inspectHead(stored);
  }

  private void inspectHead(StoredHead stored) {
    Head head = stored.head();
    Offer offer = offers.stream().filter(stored::matchesOffer).findFirst().orElse(null);
    EndedRound ended = EndedRound.findInHead(stored);
    if (ended == null && offer != null) {
      ended = EndedRound.findInOffer(stored, offer, !owner.getView().isLive(head.getLogId()));
    }
    if (owner.isDraining() && offer == null) {
      finish(router::route);
    } else if (ended != null) {
      takeOver(ended);
    } else if (offer == null
        && holderRefusalCount == 0
        && head.getLogId() != owner.getLogId()
        && owner.getView().isLive(head.getLogId())) {
      forwardCalls(head.getLogId());
    } else if (owner.lookups.shouldAskRecoverer(head.getLogId())) {
      lookup =
          owner.lookups.readRecords(
              stored,
              /* isOffered= */ offer != null,
              inThisStep(this::takeOver),
              inThisStep(this::readLog));
    } else {
      readLog(stored);
    }
  }

  private void readLog(StoredHead stored) {
    owner
        .logReaders
        .getReader(stored.head().getLogId())
        .readRecords(List.of(stored.getRecordQuery()), inThisStep(log -> inspectLog(stored, log)));
  }

  private void inspectLog(StoredHead stored, LogReader.Result result) {
    if (!(result instanceof LogReader.Records records)) {
      failIfRepeated(stored.etag(), ((LogReader.Unreadable) result).reason());
      return;
    }
    long logId = stored.head().getLogId();
    EndedRound ended = EndedRound.findInLog(stored, records);
    if (ended != null) {
      if (ended.getCause() == Cause.SEALED) {
        owner.context.membership().reportSealed(logId);
      }
      takeOver(ended);
    } else if (logId == owner.getLogId()) {
      releaseAbandonedRound(stored, records);
    } else if (owner.getView().findMember(logId) != null) {
      forwardCalls(logId);
    } else {
      owner.context.membership().reportUnresponsive(logId);
      retryAfterBackoff();
    }
  }

  /** Ends a round that names this log although no attempt of it is known (safety rule 4). */
  private void releaseAbandonedRound(StoredHead stored, LogReader.Records records) {
    // Normally the head has moved since it was read, and this log has dropped the key.
    if (!stored.etag().equals(unusableEtag)) {
      unusableEtag = stored.etag();
      readHead();
      return;
    }
    try {
      KeyState keyState = stored.replayDeltas(owner.context.stateStore(), records.getDeltas(key));
      transitionTo(State.WRITING_HEAD);
      owner.custody.releaseRound(stored.head(), keyState, () -> finish(router::route));
    } catch (CorruptObjectException e) {
      fail(String.valueOf(e.getMessage()));
    }
  }

  private void forwardCalls(long logId) {
    transitionTo(State.FORWARDING);
    holderLogId = logId;
    forwardingStartNanos = owner.getNanos();
    // The holder has a higher round than the offers, and can acknowledge them itself.
    offers.forEach(offer -> owner.offers.passOffer(offer, logId));
    offers.clear();
    settle(call -> router.forwardCall(call, logId, true));
  }

  private void takeOver(EndedRound ended) {
    try {
      writeHead(ended, ended.replayRecords(owner.context.stateStore()));
    } catch (CorruptObjectException e) {
      failIfRepeated(requireNonNull(ended.getEtag()), String.valueOf(e.getMessage()));
    }
  }

  private void writeHead(EndedRound ended, KeyState finalState) {
    // An import always leaves an entry, so a head without one is from the holder of a vacant key.
    boolean hadHolder =
        ended.getLogId() != 0 || (ended.getRound() > 0 && finalState.getStateBytes() == 0);
    // An offer is never refused, since the key's timers and its log's retirement depend on it.
    Response refusal = offers.isEmpty() ? owner.keys.findRoundRefusal(hadHolder) : null;
    if (refusal != null) {
      finish(call -> router.refuseCall(call, refusal));
      return;
    }
    transitionTo(State.WRITING_HEAD);
    long startNanos = owner.getNanos();
    long previousLogId = ended.getLogId();
    Cause cause = ended.getCause();
    long hedgeDelayNanos =
        owner.headHedging.startPut() * (cause == Cause.SEALED ? CRASH_HEDGE_FACTOR : 1);
    StoreClient.PendingSwap swap =
        new HeadStore(getStore(), owner.context.scheduler().getRandom())
            .startRound(
                ended,
                finalState,
                owner.getLogId(),
                cause == Cause.CREATED ? owner.context.firstRound().getAsLong() : 0,
                isUrgent() ? hedgeDelayNanos : 0,
                stored -> {
                  owner.headHedging.finishPut(owner.getNanos() - startNanos);
                  if (stored != null) {
                    startRound(stored, previousLogId, cause);
                  } else {
                    owner.context.metrics().getCounter("takeover_conflicts_total").increment();
                    readHead();
                  }
                });
    if (cause == Cause.RELEASED) {
      handoffSwap = swap;
      expediteHandoff();
    }
  }

  private void startRound(StoredHead stored, long previousLogId, Cause cause) {
    KeyState keyState;
    try {
      // Opening the new head makes its version the base of the round.
      keyState = stored.replayDeltas(owner.context.stateStore(), List.of());
    } catch (CorruptObjectException e) {
      throw new IllegalStateException("key=" + key + ": the new head is invalid", e);
    }
    Member previousHolder = owner.getView().findMember(previousLogId);
    HandoffEvent event =
        HandoffEvent.newBuilder()
            .setKey(key)
            .setRound(stored.head().getRound())
            .setTimeMillis(owner.context.scheduler().getWallMillis())
            .setCause(cause.name().toLowerCase(Locale.ROOT))
            .setPreviousHolder(previousHolder == null ? "" : previousHolder.name())
            .setDurationNanos(owner.getNanos() - activityNanos)
            .build();
    HeldKey held = owner.addHeldKey(stored, keyState, event);
    offers.forEach(offer -> owner.offers.acknowledgeOffer(offer, held.getListing()));
    if (expedited) {
      owner.log.expediteCommit();
    }
    finish(router::route);
  }

  /**
   * A head that has changed since it was read explains a gap or a missing run; nothing else does.
   */
  private void failIfRepeated(String headEtag, String reason) {
    if (headEtag.equals(unusableEtag)) {
      fail(reason);
    } else {
      unusableEtag = headEtag;
      readHead();
    }
  }

  private void fail(String reason) {
    Response response = owner.reportCorruption(reason);
    finish(call -> router.completeCall(call, response));
  }

  private void finish(Consumer<Call> callHandler) {
    transitionTo(State.FINISHED);
    owner.removeTakeover(key);
    settle(callHandler);
  }

  private void settle(Consumer<Call> callHandler) {
    List<Call> settledCalls = calls;
    List<Runnable> callbacks = settleCallbacks;
    calls = new ArrayList<>(1);
    settleCallbacks = new ArrayList<>(1);
    settledCalls.forEach(callHandler);
    callbacks.forEach(Runnable::run);
  }
}
