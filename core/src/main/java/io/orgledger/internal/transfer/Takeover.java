package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the holder of one key, and starts the next round if the current one has ended (safety rule
 * 3). It never seals: a round that has not ended has a holder, and calls go there.
 */
final class Takeover {
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final Backoff RETRY_NANOS =
      new Backoff(MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(200));

  /** After forwarding for this long, a call that is sent again has the holder's log read first. */
  private static final long RECHECK_NANOS = SECONDS.toNanos(2);

  /** A recoverer normally sends all its offers within this time. */
  private static final long OFFER_WAIT_NANOS = SECONDS.toNanos(3);

  private static final long OFFER_POLL_NANOS = MILLISECONDS.toNanos(250);

  private enum State {
    /** Nothing waits. A call leads to QUEUED, and an offer to READING. */
    IDLE,
    /** Waits for a slot. */
    QUEUED,
    /** Reads the head, and then its log unless the offer or the view says enough. */
    READING,
    /** Has read the head of a sealed log, whose recoverer is about to send the records. */
    AWAITING_OFFER,
    /** The round continues in a live log, until that log is sealed, refuses a call or offers. */
    FORWARDING,
    /** The holder has refused a call or is unknown. Leads to IDLE, and the calls start over. */
    BACKING_OFF,
    /** The round has ended. A put that loses leads to READING. */
    WRITING_HEAD,
    /** The put won, nothing waits any more, or the stored state is corrupt. */
    FINISHED;

    boolean hasSlot() {
      return this == READING || this == AWAITING_OFFER || this == WRITING_HEAD;
    }
  }

  /** What a takeover needs from its table. */
  interface Host {
    /** Removes and returns the queued offer of {@code key}. */
    @Nullable Offer takeQueuedOffer(String key);

    /** Answers a read of a key that has no head. */
    Response readAbsentKey(Request request);

    Response reportCorruption(String reason);

    /** The takeover of {@code key} has ended; {@code held} is null unless it started a round. */
    void onFinished(String key, @Nullable HeldKey held);
  }

  private final String key;
  private final Host host;
  private final Scheduler scheduler;
  private final TransferScheduler transfers;
  private final LocalPlacement placement;
  private final Membership membership;
  private final Router router;
  private final RoundReader reader;
  private final RoundStarter starter;
  private final OfferAcknowledger acknowledger;
  private final List<Offer> offers = new ArrayList<>(1);
  private List<Call> calls = new ArrayList<>(1);
  private State state = State.IDLE;

  /** Changes with the state, which discards the results of the reads of the previous one. */
  private int stepNumber;

  private long holderLogId;
  private int holderRefusalCount;
  private long activityNanos;
  private long forwardingStartNanos;
  private @Nullable String unusableEtag;

  /** The head that was read, in AWAITING_OFFER. */
  private @Nullable StoredHead awaitingHead;

  /** The head put, in WRITING_HEAD. */
  private RoundStarter.@Nullable Attempt attempt;

  Takeover(
      String key,
      Host host,
      Scheduler scheduler,
      TransferScheduler transfers,
      LocalPlacement placement,
      Membership membership,
      Router router,
      RoundReader reader,
      RoundStarter starter,
      OfferAcknowledger acknowledger) {
    this.key = key;
    this.host = host;
    this.scheduler = scheduler;
    this.transfers = transfers;
    this.placement = placement;
    this.membership = membership;
    this.router = router;
    this.reader = reader;
    this.starter = starter;
    this.acknowledger = acknowledger;
    activityNanos = scheduler.getNanos();
  }

  boolean isWritingHead() {
    return state == State.WRITING_HEAD;
  }

  /** Returns whether the takeover will go on without a further call or offer. */
  boolean isRunning() {
    return state != State.IDLE && state != State.FORWARDING;
  }

  void addCall(Call call) {
    if (state == State.FORWARDING && placement.getView().isLive(holderLogId)) {
      activityNanos = scheduler.getNanos();
      if (!call.wasForwarded() || activityNanos - forwardingStartNanos < RECHECK_NANOS) {
        router.forwardCall(call, holderLogId, true);
        return;
      }
      // A holder with a damaged root is never sealed, and only a read of its log names the cause.
      holderRefusalCount++;
    }
    calls.add(call);
    if (attempt != null) {
      attempt.onCallWaiting();
    } else if (!isRunning()) {
      activityNanos = scheduler.getNanos();
      transitionTo(State.QUEUED);
      int queuedStepNumber = stepNumber;
      transfers.submitForRequest(() -> stepNumber == queuedStepNumber ? leaveQueue() : 0);
    }
  }

  private int leaveQueue() {
    Offer queued = host.takeQueuedOffer(key);
    if (queued != null) {
      offers.add(queued);
    }
    if (offers.isEmpty() && calls.stream().allMatch(Call::isAnswered)) {
      finish(null, router::route);
      return 0;
    }
    readHead();
    return 1;
  }

  /** Takes the key for {@code offer}, which the scheduler has admitted or a request waits for. */
  void addOffer(Offer offer) {
    // A repeated offer may lack the records that the first one has.
    if (offers.stream().noneMatch(older -> OfferQueue.isRepeat(older, offer))) {
      offers.removeIf(older -> older.getCustodianLogId() == offer.getCustodianLogId());
      offers.add(offer);
    }
    if (!isRunning()) {
      activityNanos = scheduler.getNanos();
    }
    EndedRound ended = EndedRound.findInOffer(offer);
    if (ended != null && state != State.WRITING_HEAD) {
      takeOver(ended);
    } else if (awaitingHead != null) {
      inspectHead(awaitingHead);
    } else if (!isRunning() || state == State.BACKING_OFF) {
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
    if (!isRunning() && scheduler.getNanos() - activityNanos > IDLE_TIMEOUT_NANOS) {
      finish(null, router::route);
    }
  }

  private void transitionTo(State newState) {
    if (newState.hasSlot() && !state.hasSlot()) {
      transfers.acquireSlot();
    } else if (state.hasSlot() && !newState.hasSlot()) {
      transfers.releaseSlot();
    }
    state = newState;
    stepNumber++;
    awaitingHead = null;
    attempt = null;
  }

  private <T> Consumer<T> bindToStep(Consumer<T> callback) {
    int expectedStepNumber = stepNumber;
    return result -> {
      if (stepNumber == expectedStepNumber) {
        callback.accept(result);
      }
    };
  }

  private void scheduleInStep(long delayNanos, Runnable task) {
    Consumer<Runnable> runInStep = bindToStep(Runnable::run);
    scheduler.schedule(delayNanos, () -> runInStep.accept(task));
  }

  private void retryAfterBackoff() {
    transitionTo(State.BACKING_OFF);
    int retryCount = holderRefusalCount++;
    scheduleInStep(
        retryCount == 0 ? 0 : RETRY_NANOS.getDelay(retryCount),
        () -> {
          // The view may prefer another replica by now.
          transitionTo(State.IDLE);
          removeCalls().forEach(router::route);
        });
  }

  private void readHead() {
    transitionTo(State.READING);
    int earlierCallCount = calls.size();
    boolean wasOffered = !offers.isEmpty();
    reader.readHead(
        key,
        bindToStep(
            result -> {
              if (result instanceof RoundReader.Present present) {
                inspectHead(present.stored());
              } else if (result instanceof RoundReader.Damaged damaged) {
                fail(damaged.reason());
              } else if (wasOffered) {
                fail(
                    "object " + ObjectNames.getHeadName(key) + ": absent, but a log lists its key");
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
    // A read creates no key. Only the reads that arrived before the get may use its result.
    for (Call call : List.copyOf(calls.subList(0, earlierCallCount))) {
      if (!call.isAnswered()) {
        router.completeCall(call, host.readAbsentKey(call.request));
      }
    }
    finish(null, router::route);
  }

  private void inspectHead(StoredHead stored) {
    long logId = stored.head().getLogId();
    boolean isLive = placement.getView().isLive(logId);
    Offer offer = offers.stream().filter(stored::matchesOffer).findFirst().orElse(null);
    EndedRound ended = EndedRound.findInHead(stored);
    if (ended == null && offer != null) {
      ended = EndedRound.findInOffer(stored, offer, !isLive);
    }
    boolean isOfferLate = offer != null || scheduler.getNanos() - activityNanos >= OFFER_WAIT_NANOS;
    if (placement.isDraining() && offer == null) {
      finish(null, router::route);
    } else if (ended != null) {
      takeOver(ended);
    } else if (offer == null
        && holderRefusalCount == 0
        && logId != placement.getLogId()
        && isLive) {
      forwardCalls(logId);
    } else if (reader.mayReadLog(logId, isOfferLate)) {
      transitionTo(State.READING);
      reader.readLog(stored, bindToStep(log -> inspectLog(stored, log)));
    } else {
      transitionTo(State.AWAITING_OFFER);
      awaitingHead = stored;
      scheduleInStep(OFFER_POLL_NANOS, () -> inspectHead(stored));
    }
  }

  private void inspectLog(StoredHead stored, LogReader.Result result) {
    if (!(result instanceof LogReader.Records records)) {
      failIfRepeated(stored.etag(), ((LogReader.Unreadable) result).reason());
      return;
    }
    long logId = stored.head().getLogId();
    EndedRound ended = EndedRound.findInLog(stored, records);
    if (ended != null) {
      if (ended.getCause() == EndedRound.Cause.SEALED) {
        membership.reportSealed(logId);
      }
      takeOver(ended);
    } else if (logId == placement.getLogId()) {
      releaseAbandonedRound(stored, records);
    } else if (placement.getView().findMember(logId) != null) {
      forwardCalls(logId);
    } else {
      membership.reportUnresponsive(logId);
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
    transitionTo(State.WRITING_HEAD);
    try {
      starter.releaseAbandonedRound(
          stored, records.getDeltas(key), () -> finish(null, router::route));
    } catch (CorruptObjectException e) {
      fail(String.valueOf(e.getMessage()));
    }
  }

  private void forwardCalls(long logId) {
    transitionTo(State.FORWARDING);
    holderLogId = logId;
    forwardingStartNanos = scheduler.getNanos();
    // The holder has a higher round than the offers, and can acknowledge them itself.
    offers.forEach(offer -> acknowledger.passOffer(offer, logId));
    offers.clear();
    removeCalls().forEach(call -> router.forwardCall(call, logId, true));
  }

  private void takeOver(EndedRound ended) {
    KeyState finalState;
    try {
      finalState = starter.replayRecords(ended);
    } catch (CorruptObjectException e) {
      failIfRepeated(requireNonNull(ended.getEtag()), String.valueOf(e.getMessage()));
      return;
    }
    // An offer is never refused, since the key's timers and its log's retirement depend on it.
    Response refusal = offers.isEmpty() ? starter.findRefusal(ended, finalState) : null;
    if (refusal != null) {
      finish(null, call -> router.refuseCall(call, refusal));
      return;
    }
    transitionTo(State.WRITING_HEAD);
    boolean isUrgent = !calls.isEmpty() || offers.stream().anyMatch(Offer::getUrgent);
    attempt = starter.startRound(ended, finalState, isUrgent, activityNanos, this::onHeadPut);
    if (!calls.isEmpty()) {
      attempt.onCallWaiting();
    }
  }

  private void onHeadPut(@Nullable HeldKey held) {
    if (held == null) {
      readHead();
      return;
    }
    offers.forEach(offer -> acknowledger.acknowledgeOffer(offer, held.getListing()));
    finish(held, router::route);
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
    Response response = host.reportCorruption(reason);
    finish(null, call -> router.completeCall(call, response));
  }

  private void finish(@Nullable HeldKey held, Consumer<Call> callHandler) {
    transitionTo(State.FINISHED);
    host.onFinished(key, held);
    removeCalls().forEach(callHandler);
  }

  private List<Call> removeCalls() {
    List<Call> removedCalls = calls;
    calls = new ArrayList<>(1);
    return removedCalls;
  }
}
