package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.ErrorResponses;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.store.StoreHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the holder of one key, and starts the next round if the current one has ended (safety rule
 * 3). It never seals: a round that has not ended has a holder, and calls go there. This class
 * selects each step. {@link HeadLookup} and {@link RoundAcquisition} run the first and the last
 * one, and {@link WorkPermit} has their resources.
 *
 * <p>A prefetch is a takeover that starts while the holder is only suspected. It retains the head
 * with the records saved so far, and continues from there after the seal. Saved records never
 * change, and the head put fails if the head has, so a stale head costs only store requests.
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

  private static final long SHARD_RETRY_NANOS = SECONDS.toNanos(1);

  /** Lets a read of a failing log finish in its permit if it needs only readable runs. */
  private static final long UNRESERVED_READ_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /** For this long after a failure, a large key yields its memory to the other keys. */
  private static final long FAILURE_AGE_NANOS = SECONDS.toNanos(5);

  /** Bounds one event. The remaining reads of an absent key wait for another head read. */
  private static final long MAX_ABSENT_READ_NANOS = MILLISECONDS.toNanos(20);

  private enum State {
    /** Nothing waits. */
    IDLE,
    /** An offer or a hint waits for the pace. A call leads to QUEUED. */
    DEFERRED,
    /** Waits for a permit. */
    QUEUED,
    /** Reads the head, and then its log unless the offer or the view says enough. */
    READING,
    /** Has read the head of a sealed log, whose recoverer is about to send the records. */
    AWAITING_OFFER,
    /** The round continues in a live log, until that log is sealed, refuses a call or offers. */
    FORWARDING,
    /** The holder has refused a call or is unknown. Leads to IDLE, and the calls start over. */
    BACKING_OFF,
    /** The round has ended, and a {@link RoundAcquisition} starts the next one. */
    ACQUIRING,
    /** The head names this log, which has never served that round and now releases it. */
    RELEASING,
    /** The put won, nothing waits any more, or the stored state is corrupt. */
    FINISHED;

    boolean hasPermit() {
      return this == READING || this == ACQUIRING || this == RELEASING;
    }

    boolean allowsTransitionTo(State next) {
      return switch (next) {
        case IDLE -> this == READING || this == BACKING_OFF || this == DEFERRED || this == QUEUED;
        case DEFERRED -> this == IDLE || this == DEFERRED || this == QUEUED || this == FORWARDING;
        case AWAITING_OFFER ->
            this == READING || this == AWAITING_OFFER || this == DEFERRED || this == QUEUED;
        case FORWARDING -> this == READING || this == DEFERRED || this == QUEUED;
        case BACKING_OFF -> this == READING || this == FORWARDING;
        case RELEASING -> this == READING;
        case ACQUIRING -> this != ACQUIRING && this != RELEASING && this != FINISHED;
        case READING -> this != RELEASING && this != FINISHED;
        case QUEUED, FINISHED -> this != FINISHED;
      };
    }
  }

  private final class LookupListener implements HeadLookup.Listener {
    @Override
    public boolean isListed() {
      return !offers.isEmpty() || host.isListed(key);
    }

    @Override
    public void markListed() {
      host.markListed(key);
    }

    @Override
    public void onHeadFound(StoredHead stored) {
      inspectHead(stored);
    }

    @Override
    public void onLargeHead(long sizeBytes) {
      reserveMemory(sizeBytes, Takeover.this::readLargeHead);
    }

    @Override
    public void onKeyAbsent() {
      handleAbsentKey();
    }

    @Override
    public void onReadOutdated() {
      readHead();
    }

    @Override
    public void onReadFailed(boolean isLargeHead) {
      if (isLargeHead) {
        waitForPermit();
      } else {
        finish(null, router::route);
      }
    }

    @Override
    public void onCorruptHead(String reason) {
      fail(reason);
    }
  }

  private final class AcquisitionHost implements RoundAcquisition.Host {
    @Override
    public List<Call> getCalls() {
      return calls;
    }

    @Override
    public boolean hasOffer() {
      return !offers.isEmpty();
    }

    @Override
    public boolean hasHint() {
      return hintedRequest != null;
    }

    @Override
    public boolean hasUrgentOffer() {
      return offers.hasOffer(Offer::getUrgent);
    }

    @Override
    public void onStepStarted(long heapBytes) {
      startStep();
      permit.setUnreservedStepBytes(permit.hasLargeKeyMemory() ? 0 : heapBytes);
    }

    @Override
    public void onHeadPut(@Nullable HeldKey held) {
      finishPut(held);
    }

    @Override
    public void onRefused(Response refusal) {
      finish(null, call -> router.refuseCall(call, refusal));
    }

    @Override
    public void onCorruptRecords(String headEtag, String reason) {
      failIfRepeated(headEtag, reason);
    }
  }

  /** What a takeover needs from its table. */
  interface Host {
    /** Answers a read of a key that has no head. */
    Response readAbsentKey(Request request);

    Response reportCorruption(String reason);

    /**
     * Returns whether a log is known to have listed {@code key}, which proves that it had a head.
     */
    boolean isListed(String key);

    /** Notes that a log lists {@code key}, although a read has found no head. */
    void markListed(String key);

    /** The takeover of {@code key} has ended; {@code held} is null unless it started a round. */
    void onFinished(String key, @Nullable HeldKey held);
  }

  private final String key;
  private final Host host;
  private final WorkPermit permit;
  private final HeadLookup lookup;
  private final Scheduler scheduler;
  private final TransferScheduler transfers;
  private final LocalPlacement placement;
  private final Router router;
  private final RoundReader reader;
  private final RoundStarter starter;
  private final OfferAcknowledger acknowledger;
  private final RetainedOffers offers;
  private List<Call> calls = new ArrayList<>(1);
  private State state = State.IDLE;

  /** Changes with the state, which discards the results of the reads of the previous one. */
  private int stepNumber;

  private long stepStartNanos;

  /** Whether this or an earlier step has waited for a failing object. */
  private boolean isStalled;

  /** The log that the current step reads, or 0. */
  private long readLogId;

  /** The first of {@link #calls} that arrived before the current head read. */
  private int earlierCallCount;

  /** Has only the id of the request that a hint was sent for. */
  private @Nullable Request hintedRequest;

  /** Whether the view placed the key on this log when a call last started the takeover. */
  private boolean wasTarget;

  private long holderLogId;
  private int holderRefusalCount;
  private long activityNanos;
  private long forwardingStartNanos;
  private @Nullable String unusableEtag;

  /** Null except in ACQUIRING. */
  private @Nullable RoundAcquisition acquisition;

  /**
   * The round of an abandoned head put whose outcome is unknown, or 0. The takeover continues until
   * it is known, since no other replica can release a round that names this log.
   */
  private long unresolvedRound;

  Takeover(
      String key,
      Host host,
      Reservation memory,
      Scheduler scheduler,
      TransferScheduler transfers,
      LocalPlacement placement,
      Router router,
      RoundReader reader,
      RoundStarter starter,
      OfferAcknowledger acknowledger) {
    this.key = key;
    this.host = host;
    permit = new WorkPermit(scheduler, transfers, memory);
    offers = new RetainedOffers(permit);
    lookup = new HeadLookup(key, reader, new LookupListener());
    this.scheduler = scheduler;
    this.transfers = transfers;
    this.placement = placement;
    this.router = router;
    this.reader = reader;
    this.starter = starter;
    this.acknowledger = acknowledger;
    activityNanos = scheduler.getNanos();
  }

  boolean isWritingHead() {
    return state == State.ACQUIRING || state == State.RELEASING;
  }

  /** Returns whether the takeover will go on without a further call or offer. */
  boolean isRunning() {
    return state != State.IDLE && state != State.DEFERRED && state != State.FORWARDING;
  }

  /** Returns whether calls wait here, and not at another replica. */
  boolean hasCalls() {
    return !calls.isEmpty();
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
    if (acquisition != null) {
      acquisition.onCallAdded();
    } else if (!isRunning()) {
      activityNanos = scheduler.getNanos();
      wasTarget = placement.isTarget(key);
      waitForPermit();
    }
  }

  private void waitForPermit() {
    transitionTo(State.QUEUED);
    transfers.submitForRequest(
        activityNanos, createStartTask(() -> isAwaited() && !hasLostPlacement()));
  }

  /**
   * Returns whether the view has placed the key elsewhere while its calls waited. The new target
   * gets the key's offers, and a round here would only be handed off.
   */
  private boolean hasLostPlacement() {
    return wasTarget
        && unresolvedRound == 0
        && !placement.isTarget(key)
        && !offers.hasOffer(Offer::getPlanned);
  }

  private boolean isAwaited() {
    return unresolvedRound != 0 || !offers.isEmpty() || !calls.stream().allMatch(Call::isAnswered);
  }

  /** Starts as the CPU allows, within {@code delayNanos}, if {@code shouldStart} holds then. */
  void deferStart(long delayNanos, BooleanSupplier shouldStart) {
    transitionTo(State.DEFERRED);
    transfers.submitWithDeadline(delayNanos, createStartTask(shouldStart));
  }

  private TransferScheduler.Task createStartTask(BooleanSupplier shouldStart) {
    int expectedStepNumber = stepNumber;
    return () -> {
      if (stepNumber != expectedStepNumber) {
        return 0;
      } else if (!shouldStart.getAsBoolean()) {
        if (isOfferAheadOfView()) {
          activityNanos = scheduler.getNanos();
          transitionTo(State.IDLE);
          return 0;
        }
        finish(null, router::route);
        return 0;
      }
      if (state == State.DEFERRED && reader.getStoreHealth().isKeyShardFailing(key)) {
        // Otherwise all idle keys would start during an outage, and precede the requests after it.
        scheduleInStep(SHARD_RETRY_NANOS, () -> deferStart(0, shouldStart));
        return 0;
      }
      if (state == State.DEFERRED) {
        activityNanos = scheduler.getNanos();
      }
      StoredHead retainedHead = offers.getHead();
      if (retainedHead != null && !placement.getView().isLive(retainedHead.head().getLogId())) {
        inspectHead(retainedHead);
      } else {
        if (isPrefetch()) {
          reader.prefetchIndexes(holderLogId);
        }
        readHead();
      }
      return 1;
    };
  }

  /**
   * In a mass failure the recoverer may know of a seal before this view does. The key's calls then
   * arrive after its offer, and would wait for the repeated one.
   */
  private boolean isOfferAheadOfView() {
    return state == State.DEFERRED
        && unresolvedRound == 0
        && offers.hasOffer(Offer::getHasRecords)
        && !placement.isDraining()
        && !placement.isTarget(key);
  }

  /** Notes that the hint's log probably holds the key, unless a prefetch would add nothing. */
  boolean tryAddHint(PrefetchHint hint) {
    if (isRunning() || state == State.DEFERRED || offers.getHead() != null || !offers.isEmpty()) {
      return false;
    }
    holderLogId = hint.getLogId();
    hintedRequest =
        Request.newBuilder().setIdHigh(hint.getIdHigh()).setIdLow(hint.getIdLow()).build();
    return true;
  }

  /** Returns whether {@code offer} needs {@link #deferStart}; otherwise the takeover goes on. */
  boolean addOffer(Offer offer) {
    boolean isScheduled =
        state == State.DEFERRED
            && (unresolvedRound != 0
                || offers.hasOffer(older -> older.getUrgent() || !offer.getUrgent()));
    offers.addOffer(offer);
    HeldKey held = isWritingHead() ? null : starter.tryStartReservedRound(offer);
    if (held != null) {
      finishPut(held);
      return false;
    }
    if (!isRunning()) {
      if (!offer.getPlanned()) {
        return !isScheduled;
      }
      activityNanos = scheduler.getNanos();
    }
    EndedRound ended = EndedRound.findInOffer(offer);
    if (ended != null && !isWritingHead()) {
      takeOver(ended);
    } else if (state == State.AWAITING_OFFER) {
      waitForPermit();
    } else if (!isRunning() || state == State.BACKING_OFF) {
      readHead();
    }
    return false;
  }

  /** Returns whether the takeover is running, and therefore queues the refused call. */
  boolean onHolderRefusal(long logId) {
    if (state == State.FORWARDING && logId == holderLogId) {
      retryAfterBackoff();
    }
    return isRunning();
  }

  /** Releases the expired calls, the permit of a step that keeps failing, and an idle takeover. */
  void runTick() {
    if (permit.hasLargeKeyMemory()) {
      // The store has the head and its records, and other keys wait for their memory.
      abandonPutIfFailing();
    }
    if (permit.isHeld() && isStepFailing()) {
      isStalled = true;
      releaseFailingPermit();
    }
    if (!calls.isEmpty()) {
      if (isStalled) {
        router.markStalled(calls);
      }
      releaseExpiredCalls();
    }
    if ((state == State.IDLE || state == State.FORWARDING)
        && scheduler.getNanos() - activityNanos > IDLE_TIMEOUT_NANOS) {
      finish(null, router::route);
    }
  }

  private void releaseFailingPermit() {
    // A read retains the records from the other runs while one run fails.
    long recordBytes =
        readLogId == 0 || permit.hasLargeKeyMemory() ? 0 : reader.getRunBytes(readLogId, key);
    if (permit.tryReplaceByMemory(recordBytes)) {
      if (readLogId != 0) {
        // The records are not in the heap yet, and takeOver reserves again.
        permit.releaseLargeKeyMemory();
      }
    } else if (readLogId != 0
        && scheduler.getNanos() - stepStartNanos >= UNRESERVED_READ_TIMEOUT_NANOS) {
      abandonLogRead();
    } else {
      abandonPutIfFailing();
    }
  }

  private void abandonPutIfFailing() {
    if (acquisition != null
        && acquisition.isAwaitingPut()
        && reader.getStoreHealth().hasKeyFailedWithin(key, scheduler.getNanos() - stepStartNanos)) {
      retryFailingKey();
    }
  }

  /** Frees the permit and the records. */
  private void abandonLogRead() {
    if (calls.isEmpty()) {
      // The custodian repeats its offer.
      finish(null, router::route);
    } else {
      retryFailingKey();
    }
  }

  private void retryFailingKey() {
    transitionTo(State.QUEUED);
    isStalled = true;
    offers.dropRecords();
    scheduleInStep(SHARD_RETRY_NANOS, this::queueRetry);
  }

  /** A retry queues behind the requests that wait now, and behind all requests if it has none. */
  private void queueRetry() {
    activityNanos = scheduler.getNanos();
    if (calls.isEmpty()) {
      deferStart(0, this::isAwaited);
    } else {
      waitForPermit();
    }
  }

  private void releaseExpiredCalls() {
    List<Call> earlierCalls = calls.subList(0, earlierCallCount);
    earlierCalls.removeIf(router::releaseIfAnswered);
    earlierCallCount = earlierCalls.size();
    calls.removeIf(router::releaseIfAnswered);
  }

  private boolean isStepFailing() {
    StoreHealth failing = reader.getStoreHealth();
    return readLogId == 0 ? failing.isKeyFailing(key) : failing.isLogFailing(readLogId);
  }

  private void transitionTo(State newState) {
    checkInvariant(
        state.allowsTransitionTo(newState),
        "rule 3: key=%s: a takeover cannot go from %s to %s",
        key,
        state,
        newState);
    if (acquisition != null) {
      unresolvedRound = Math.max(unresolvedRound, acquisition.cancel());
      acquisition = null;
    }
    state = newState;
    startStep();
  }

  private void startStep() {
    permit.startStep(state.hasPermit());
    readLogId = 0;
    earlierCallCount = 0;
    stepNumber++;
    stepStartNanos = scheduler.getNanos();
  }

  /** Returns a condition that holds until the next step starts. */
  private BooleanSupplier createStepCondition() {
    int expectedStepNumber = stepNumber;
    return () -> stepNumber == expectedStepNumber;
  }

  private <T> Consumer<T> bindToStep(Consumer<T> callback) {
    BooleanSupplier isCurrent = createStepCondition();
    return result -> {
      if (isCurrent.getAsBoolean()) {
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
    offers.retainHead(null);
    earlierCallCount = calls.size();
    lookup.readHead(!calls.isEmpty(), createStepCondition(), this::isAwaited);
  }

  private void readLargeHead() {
    transitionTo(State.READING);
    lookup.readLargeHead(createStepCondition());
  }

  private void handleAbsentKey() {
    if (calls.stream().anyMatch(call -> call.isWrite() && !call.isAnswered())) {
      takeOver(EndedRound.ofAbsentHead(key));
      return;
    }
    // A read creates no key. Only the reads that arrived before the get may use its result.
    long startNanos = scheduler.getNanos();
    for (Call call : List.copyOf(calls.subList(0, earlierCallCount))) {
      if (scheduler.getNanos() - startNanos > MAX_ABSENT_READ_NANOS) {
        break;
      }
      if (!call.isAnswered()) {
        router.completeCall(call, host.readAbsentKey(call.request));
      }
    }
    finish(null, router::route);
  }

  private void inspectHead(StoredHead stored) {
    if (starter.isUnstartedOwnRound(stored)) {
      inspectHead(stored.toPredecessor());
      return;
    }
    long logId = stored.head().getLogId();
    boolean isLive = placement.getView().isLive(logId);
    Offer offer = offers.findOffer(stored::matchesOffer);
    EndedRound ended = EndedRound.findInHead(stored);
    if (ended == null && offer != null) {
      ended = EndedRound.findInOffer(stored, offer, !isLive);
    }
    if (logId != placement.getLogId()) {
      resolveAbandonedPut(stored);
    }
    if (holderRefusalCount > 0
        && logId == holderLogId
        && isLive
        && stored.isReserved()
        && !placement.getView().isLive(stored.head().getPredecessorLogId())) {
      // The reserved log may not know of its round, and the recoverer may have many other logs.
      acknowledger.offerPredecessorRound(stored);
    }
    boolean isPrefetch = isPrefetch();
    if ((placement.isDraining() && offer == null) || (isPrefetch && logId != holderLogId)) {
      finish(null, router::route);
    } else if (ended != null) {
      takeOver(ended);
    } else if (!isPrefetch
        && offer == null
        && (holderRefusalCount == 0 || logId != holderLogId)
        && logId != placement.getLogId()
        && isLive) {
      forwardCalls(stored);
    } else if (offers.isEmpty()
        && unresolvedRound == 0
        && !starter.admitsRequestedKey()
        && placement.getView().getSealedLogIds().contains(logId)) {
      // The refusal in putHead would come after a read of the log's indexes.
      finish(null, call -> router.refuseCall(call, ErrorResponses.TOO_MANY_KEYS));
    } else if (isPrefetch ? reader.mayPrefetchLog(logId) : mayReadLog(logId, offer != null)) {
      preloadRequestIds(stored);
      readLog(stored, isLive, ReadReservation.MAX_UNRESERVED_BYTES);
    } else if (isPrefetch) {
      offers.retainHead(stored);
      transitionTo(State.IDLE);
    } else {
      offers.retainHead(stored);
      awaitOffer(logId, offer != null);
    }
  }

  /** The first write needs those pages before the head put, so they load beside the records. */
  private void preloadRequestIds(StoredHead stored) {
    Request request = calls.isEmpty() ? hintedRequest : calls.get(0).request;
    if (request != null && (request.getIdHigh() != 0 || request.getIdLow() != 0)) {
      starter.preloadRequestIds(stored, request);
    }
  }

  private boolean isPrefetch() {
    return calls.isEmpty() && offers.isEmpty() && unresolvedRound == 0;
  }

  /** {@code stored} names another log, or a round that this log has released. */
  private void resolveAbandonedPut(StoredHead stored) {
    if (stored.head().getRound() >= unresolvedRound) {
      unresolvedRound = 0;
    }
  }

  private boolean mayReadLog(long logId, boolean hasOffer) {
    return reader.mayReadLog(
        logId, hasOffer || scheduler.getNanos() - activityNanos >= OFFER_WAIT_NANOS);
  }

  private void awaitOffer(long logId, boolean hasOffer) {
    transitionTo(State.AWAITING_OFFER);
    scheduleInStep(
        OFFER_POLL_NANOS,
        () -> {
          if (mayReadLog(logId, hasOffer) || hasLostPlacement()) {
            waitForPermit();
          } else {
            awaitOffer(logId, hasOffer);
          }
        });
  }

  private void readLog(StoredHead stored, boolean wasLive, long maxBytes) {
    transitionTo(State.READING);
    readLogId = stored.head().getLogId();
    permit.setUnreservedStepBytes(stored.getSizeBytes());
    Consumer<LogReader.Result> onRead =
        result -> {
          if (!(result instanceof LogReader.TooLarge large)) {
            inspectLog(stored, wasLive, result);
          } else if (large.image().hasRoundEnded(key, stored.head().getRound())
              || stored.head().getLogId() == placement.getLogId()) {
            reserveMemory(
                stored.getSizeBytes() + large.sizeBytes(),
                () -> readLog(stored, wasLive, Long.MAX_VALUE));
          } else {
            // The round continues at its holder, so its records are not needed yet.
            inspectLog(stored, wasLive, new LogReader.Records(large.image(), Map.of()));
          }
        };
    reader.readLog(
        stored, wasLive && isPrefetch(), maxBytes, createStepCondition(), bindToStep(onRead));
  }

  private void inspectLog(StoredHead stored, boolean wasLive, LogReader.Result result) {
    if (result instanceof LogReader.Unreadable unreadable && unreadable.isTransient()) {
      // The return of a zonal bucket, or the log's seal, decides the read (safety rule 31).
      retryAfterBackoff();
      return;
    }
    if (!(result instanceof LogReader.Records records)) {
      failIfRepeated(stored.etag(), ((LogReader.Unreadable) result).reason());
      return;
    }
    long logId = stored.head().getLogId();
    EndedRound ended = EndedRound.findInLog(stored, records);
    if (ended != null) {
      takeOver(ended);
    } else if (stored.isUnstartedIn(records.image())
        && (!records.image().isOpen() || logId == placement.getLogId())) {
      // The reserved round cannot start any more, except through this takeover (safety rule 36).
      inspectHead(stored.toPredecessor());
    } else if (logId == placement.getLogId()) {
      releaseAbandonedRound(stored, records);
    } else if (placement.getView().findMember(logId) != null) {
      offers.retainHead(stored.withKnownDeltas(records.getDeltas(key)));
      if (wasLive && !placement.getView().isLive(logId) && !(calls.isEmpty() && offers.isEmpty())) {
        // The seal came after the read of the root.
        waitForPermit();
      } else {
        forwardCalls(stored);
      }
    } else {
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
    transitionTo(State.RELEASING);
    starter.releaseAbandonedRound(
        stored,
        records.getDeltas(key),
        () -> {
          resolveAbandonedPut(stored);
          finish(null, router::route);
        },
        this::fail);
  }

  private void forwardCalls(StoredHead stored) {
    long logId = stored.head().getLogId();
    transitionTo(State.FORWARDING);
    holderLogId = logId;
    forwardingStartNanos = scheduler.getNanos();
    // The holder has a higher round than the offers, and can acknowledge them itself.
    offers.removeOffers(
        offer -> {
          if (stored.isReserved() && stored.toPredecessor().matchesOffer(offer)) {
            acknowledger.redirectOffer(offer, logId);
          } else {
            acknowledger.passOffer(offer, logId);
          }
        });
    removeCalls().forEach(call -> router.forwardCall(call, logId, true));
  }

  private void takeOver(EndedRound ended) {
    long sizeBytes = ended.getSizeBytes();
    permit.countEndedRound(sizeBytes);
    reserveMemory(sizeBytes, () -> acquireRound(ended));
  }

  private void acquireRound(EndedRound ended) {
    transitionTo(State.ACQUIRING);
    acquisition =
        new RoundAcquisition(scheduler, starter, new AcquisitionHost(), ended, activityNanos);
    acquisition.start();
  }

  /**
   * Runs {@code next} with memory for a head and records of {@code sizeBytes}. A large key waits
   * for it without a permit. A key that has just failed gets memory only while no large takeover
   * has any.
   */
  private void reserveMemory(long sizeBytes, Runnable next) {
    if (permit.tryCoverKey(sizeBytes)) {
      next.run();
      return;
    }
    if (permit.isAnyLargeKeyReserved()
        && reader.getStoreHealth().hasKeyFailedWithin(key, FAILURE_AGE_NANOS)) {
      retryFailingKey();
      return;
    }
    transitionTo(State.QUEUED);
    permit.reserveLargeKey(
        sizeBytes,
        createStepCondition(),
        () -> {
          if (placement.isDraining() && offers.isEmpty()) {
            finish(null, router::route);
          } else if (starter.admitsRound(sizeBytes)) {
            next.run();
          } else {
            // The custodian repeats its offer.
            finish(null, call -> router.refuseCall(call, ErrorResponses.LOG_FULL));
          }
        });
  }

  private void finishPut(@Nullable HeldKey held) {
    if (held == null) {
      readHead();
      return;
    }
    if (held.isAwaitingMarker()) {
      held.runAfterMarker(transfers.acquireTimedPermit());
    }
    offers.removeOffers(offer -> acknowledger.acknowledgeOffer(offer, held.getListing()));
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
    // A drain ends with the seal of this log, which ends the round of a late put.
    if (held == null && unresolvedRound != 0 && !placement.isDraining()) {
      retryFailingKey();
      removeCalls().forEach(callHandler);
      return;
    }
    transitionTo(State.FINISHED);
    // A task that the scheduler still has refers to this takeover.
    offers.clear();
    permit.releaseMemory();
    host.onFinished(key, held);
    removeCalls().forEach(callHandler);
  }

  private List<Call> removeCalls() {
    List<Call> removedCalls = calls;
    calls = new ArrayList<>(1);
    return removedCalls;
  }
}
