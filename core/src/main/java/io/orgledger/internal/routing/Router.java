package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Tracer;
import io.orgledger.internal.base.WriteStage;
import io.orgledger.internal.base.WriteTiming;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.ForwardResponse;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.proto.StageTimes;
import io.orgledger.internal.routing.Call.Hop;
import io.orgledger.internal.routing.Call.Location;
import io.orgledger.internal.store.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings each request to its key's holder and answers it exactly once. It outlives the replica's
 * logs, so the requests of a fenced log are routed again. Resending is always safe, since every
 * write has a request id.
 */
public final class Router {
  /** At this many hops a replica looks up the holder itself, whatever its view says. */
  private static final int MAX_HOPS = 5;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** Deadlines are compared by their difference, which must not overflow. */
  private static final long MAX_TIMEOUT_MILLIS = Integer.MAX_VALUE;

  private final Scheduler scheduler;
  private final AdmissionController admission;
  private final ColdCalls coldCalls;
  private final Membership membership;
  private final PeerOutbox outbox;
  private final PendingCalls pending;
  private final ForwardTable forwardedCalls = new ForwardTable();
  private final CallResponder responder;
  private final CallSweeper sweeper;
  private final WriteTimer timer;
  private final RelayTable relays;
  private final BulkLanes lanes;
  private final ForwardWindows windows;
  private final Supplier<FeatureLevel> featureLevel;
  private final Metrics.Counter relayedCount;
  private final ExplainTimeoutHandler explainTimeouts;
  private final Metrics.Counter forwardCount;
  private final Metrics.Counter forwardNanos;
  private final Metrics.Counter overloadCount;
  private final Metrics.Counter cutOffCount;
  private final Metrics.Counter tooManyKeysCount;
  private final Metrics.Counter unsupportedCount;
  private List<Call> arrivedCalls = new ArrayList<>();
  private boolean routingScheduled;

  private List<Call> delayedCalls = new ArrayList<>();
  private @Nullable LocalKeys localKeys;

  private boolean accepting = true;
  private boolean hasAdmittedCall;
  private long lastAdmissionNanos;

  public Router(
      Scheduler scheduler,
      Membership membership,
      Supplier<FeatureLevel> featureLevel,
      MemoryBudget memory,
      Metrics metrics) {
    this.featureLevel = featureLevel;
    this.scheduler = scheduler;
    outbox = new PeerOutbox(scheduler, this::sendMessage);
    windows =
        new ForwardWindows(
            scheduler,
            outbox,
            this::sendForward,
            call -> refuseCall(call, ErrorResponses.OVERLOADED));
    // Cold keys leave most of the budget to loaded ones.
    coldCalls = new ColdCalls(scheduler, memory.getWorkLimitBytes() / 4 / PendingCalls.CALL_BYTES);
    admission = new AdmissionController(scheduler, windows, coldCalls);
    this.membership = membership;
    relays = new RelayTable(scheduler, membership::isSuspected);
    lanes = new BulkLanes(scheduler, outbox, this::sendForward);
    relayedCount = metrics.getCounter("relayed_forwards_total");
    pending = new PendingCalls(memory);
    forwardCount = metrics.getCounter("forwards_total");
    forwardNanos = metrics.getCounter("forward_nanoseconds_total");
    overloadCount = metrics.getCounter("refused_requests_total{reason=\"overloaded\"}");
    tooManyKeysCount = metrics.getCounter("refused_requests_total{reason=\"too_many_keys\"}");
    unsupportedCount = metrics.getCounter("refused_requests_total{reason=\"unsupported_command\"}");
    cutOffCount = metrics.getCounter(CallSweeper.CUT_OFF_COUNTER);
    timer = new WriteTimer(scheduler, membership::getView, metrics);
    responder = new CallResponder(scheduler, admission, pending, forwardedCalls, outbox, timer);

    explainTimeouts = new ExplainTimeoutHandler(scheduler, metrics.getProblems(), responder);
    sweeper =
        new CallSweeper(
            scheduler, membership, pending, responder, outbox, relays, this::resendCall, metrics);
    metrics.setGauge("pending_requests", pending::getCount);
  }

  public void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
    long nowNanos = scheduler.getEventNanos();
    Tracer.ActiveSpan span = timer.startSpan(request, callback);
    Request routed = span == null ? request : Messages.addTraceParent(request, span.toParent());
    var call = new Call(routed, nowNanos, timeoutNanos, callback, 0, Forward.getDefaultInstance());
    call.span = span;
    if (call.isWrite()) {
      timer.sampleWrite(call);
    }
    admitCall(call);
  }

  /** Handles the offers of a message first: the calls beside them may be for the same keys. */
  public void onMessage(long senderLogId, OwnershipMessage message) {
    if (localKeys != null) {
      localKeys.onMessage(senderLogId, message);
    }
    long nowNanos = scheduler.getNanos();
    if (message.getAnswersCount() > 0) {
      sweeper.recordAnswer(senderLogId);
    }
    touchCalls(message.getAnswersList());
    for (ForwardResponse answer : message.getAnswersList()) {
      handleAnswer(senderLogId, answer, nowNanos);
    }
    for (Forward forward : message.getForwardsList()) {
      Call earlier = coldCalls.findEarlierAttempt(senderLogId, forward);
      if (earlier != null) {
        responder.replaceAttempt(earlier, forward.getAttempt());
        continue;
      }
      long timeoutMillis = Math.max(0, Math.min(MAX_TIMEOUT_MILLIS, forward.getTimeoutMillis()));
      long timeoutNanos = MILLISECONDS.toNanos(timeoutMillis);
      admitCall(
          new Call(
              forward.getRequest(),
              scheduler.getEventNanos(),
              timeoutNanos,
              null,
              senderLogId,
              forward));
    }
    if (message.getReceiptRequest() != 0) {
      OwnershipMessage.Builder reply = outbox.getMessage(senderLogId, 0);
      reply.setReceipt(Math.max(reply.getReceipt(), message.getReceiptRequest()));
    }
    if (message.getReceipt() != 0) {
      lanes.onReceipt(senderLogId, message.getReceipt());
      windows.onReceipt(senderLogId, message.getReceipt());
      admission.updateOverload();
    }
    if (message.getOffersCount() > 0 && !arrivedCalls.isEmpty()) {
      // The head puts of the offered keys start in the next event, and save the writes that wait.
      routeArrivedCalls();
    }
  }

  public void receivePrefetchHint(PrefetchHint hint) {
    if (localKeys != null) {
      localKeys.receivePrefetchHint(hint);
    }
  }

  /** Replaces the local keys, whose calls start over; null while the replica has no open log. */
  public void setLocalKeys(@Nullable LocalKeys newKeys) {
    localKeys = newKeys;
    // The view may have named the new log before it could serve.
    long logId = newKeys == null ? 0 : newKeys.getLogId();
    pending
        .selectCalls(
            call ->
                call.location == Location.LOCAL
                    || call.location == Location.EXPIRED
                    || (call.hasTarget() && call.targetLogId == logId))
        .forEach(this::route);
  }

  /** Routes again the calls that were sent to a log that has since been sealed. */
  public void onViewChanged() {
    admission.onViewChanged(membership.getView());
    relays.onViewChanged(membership.getView());
    lanes.onViewChanged(membership.getView());
    windows.onViewChanged(membership.getView());
    pending
        .selectCalls(
            call ->
                (call.hasTarget() && !membership.getView().isLive(call.targetLogId))
                    || isQueuedForFormerHolder(call))
        .forEach(this::route);
    retryDelayedCalls();
  }

  /** The backlog of a pinned key follows the key, and not its former holder's pace. */
  private boolean isQueuedForFormerHolder(Call call) {
    if (call.location != Location.QUEUED || call.hop != Hop.ROUTE) {
      return false;
    }
    long logId = relays.findPinningLogId(call.keyHash);
    return logId != 0 && logId != call.targetLogId;
  }

  /** Takes back the calls of a hot key that wait for the link to its former holder. */
  public void onKeyAdded(long keyHash) {
    if (relays.findHotKey(keyHash) != null) {
      pending
          .selectCalls(call -> call.location == Location.QUEUED && call.keyHash == keyHash)
          .forEach(this::route);
    }
  }

  public void onMessagesLost(long logId) {
    List<Call> calls = pending.selectCalls(call -> call.hasTarget() && call.targetLogId == logId);
    if (!calls.isEmpty()) {
      // Each retry restarts a call's wait, so the sweep would never report a log that has left.
      membership.reportUnresponsive(logId);
    }
    calls.forEach(this::delayCall);
    sweeper.hintIfSuspected(logId);
    lanes.onMessagesLost(logId);
    windows.onMessagesLost(logId);
  }

  /** Answers the pending writes to held keys whose input exceeds {@code maxInputBytes}. */
  public void failLargeWrites(long maxInputBytes, String reason) {
    pending
        .selectCalls(
            call ->
                call.location == Location.LOCAL
                    && call.isWrite()
                    && call.request.getInput().size() > maxInputBytes)
        .forEach(call -> completeCall(call, ErrorResponses.createTooLarge(reason)));
  }

  public int getPendingCount() {
    return pending.getCount();
  }

  /** Returns whether most forwards would wait too long for their peers. Any thread. */
  public boolean arePeersOverloaded() {
    return admission.arePeersOverloaded();
  }

  public boolean hasAdmittedCall() {
    return hasAdmittedCall;
  }

  /** Returns whether no call has arrived for {@code durationNanos}. */
  public boolean isIdleFor(long durationNanos) {
    return !hasAdmittedCall || scheduler.getNanos() - lastAdmissionNanos >= durationNanos;
  }

  /** Refuses all later calls; peers try another replica. */
  public void stopAccepting() {
    accepting = false;
  }

  /** Answers every pending call, without waiting for its outcome. */
  public void close() {
    stopAccepting();
    localKeys = null;
    pending
        .selectCalls(call -> true)
        .forEach(call -> responder.finishCall(call, ErrorResponses.STOPPED, true));
    outbox.flush();
  }

  public WriteTimer getWriteTimer() {
    return timer;
  }

  public PeerOutbox getOutbox() {
    return outbox;
  }

  private void admitCall(Call call) {
    if (!accepting) {
      responder.sendAnswer(call, ErrorResponses.STOPPED, true);
    } else if (membership.isCutOff()) {
      cutOffCount.increment();
      responder.sendAnswer(call, ErrorResponses.CUT_OFF, true);
    } else if (!pending.tryAdd(call)) {
      overloadCount.increment();
      responder.sendAnswer(call, ErrorResponses.OVERLOADED, isRelaying(call));
    } else {
      hasAdmittedCall = true;
      lastAdmissionNanos = scheduler.getEventNanos();
      sweeper.watchDeadline(call);
      explainTimeouts.watchCall(call);
      arrivedCalls.add(call);
      if (arrivedCalls.size() == CpuCache.GROUP_SIZE) {
        routeArrivedCalls();
      } else if (!routingScheduled) {
        routingScheduled = true;
        scheduler.execute(
            () -> {
              routingScheduled = false;
              routeArrivedCalls();
            });
      }
    }
  }

  private void routeArrivedCalls() {
    List<Call> calls = arrivedCalls;
    arrivedCalls = new ArrayList<>();
    if (localKeys != null) {
      localKeys.touchStates(calls);
    }
    calls.forEach(this::route);
  }

  /** Gives {@code call} its next location, from this replica's keys and view. */
  public void route(Call call) {
    if (responder.releaseIfAnswered(call)) {
      return;
    }
    call.location = Location.LOCAL;
    admission.removeCall(call);
    WriteTiming timing = call.timing;
    if (timing != null) {
      timing.restartRouting(scheduler.getNanos());
    }
    LocalKeys current = localKeys;
    if (current != null && current.acceptIfHolding(call)) {
      if (timing != null && timing.getStage() == WriteStage.QUEUE) {
        call.enterStage(WriteStage.KEY_WAIT, scheduler);
      }
      if (!call.wasHeld) {
        call.wasHeld = true;
        membership.countHeldRequest(call.keyHash);
      }
      return;
    }
    long successorLogId =
        current == null || call.wasForwarded() || call.hopCount > MAX_HOPS
            ? 0
            : current.findSuccessorLogId(call);
    if (successorLogId != 0) {
      // The view may select another member by now, which would have to look the holder up.
      forwardCall(call, successorLogId, call.toHolder);
      return;
    }
    Member preferred = selectDestination(call);
    if (call.toHolder) {
      postponeCall(call);

    } else if (current != null
        && !current.isDraining()
        && (preferred == null
            || preferred.logId() == current.getLogId()
            || call.hopCount >= MAX_HOPS)) {
      if (call.isNoTakeoverRead() || tryQueueForLoad(call)) {
        call.enterStage(WriteStage.KEY_WAIT, scheduler);
        current.resolveHolder(call);
      }
    } else if (preferred == null || call.hopCount >= MAX_HOPS) {
      postponeCall(call);
    } else {
      Member relay = selectRelay(call, preferred);
      if (relay != null && tryForward(call, relay.logId(), Hop.RELAY)) {
        relayedCount.increment();
      } else {
        forwardCall(call, preferred.logId(), false);
      }
    }
  }

  /** A resend would only wait for the window, where the sweeper would not report a silent peer. */
  private void resendCall(Call call) {
    Member target = membership.getView().findTarget(call.keyHash);
    if (target == null
        || target.logId() != call.targetLogId
        || !windows.isWindowFull(call.targetLogId)) {
      route(call);
    }
  }

  /**
   * An overdue attempt is resent through another relay, since direct resends from every replica
   * would keep a slow holder slow. One that was lost or returned is resent directly.
   */
  private @Nullable Member selectRelay(Call call, Member destination) {
    boolean mayRelay =
        call.hopCount == 0
            && (call.attempt == 0
                || scheduler.getEventNanos() - call.sentNanos > CallSweeper.UNRESPONSIVE_NANOS);
    Member relay = mayRelay ? relays.selectRelay(call.keyHash, destination, getLogId()) : null;
    return relay != null && relay.logId() != call.targetLogId ? relay : null;
  }

  /** Returns whether a peer has sent the first attempt of a hot key that is placed elsewhere. */
  private boolean isRelaying(Call call) {
    if (call.hopCount != 1 || call.isResend() || relays.findHotKey(call.keyHash) == null) {
      return false;
    }
    Member route = membership.getView().findRoute(call.keyHash);
    return route != null && route.logId() != getLogId();
  }

  private long getLogId() {
    return localKeys == null ? 0 : localKeys.getLogId();
  }

  private @Nullable Member selectDestination(Call call) {
    View view = membership.getView();
    // A retry skips the key's earlier holders, one of which may not have answered.
    if (call.attempt > 0 || call.hopCount >= MAX_HOPS - 1) {
      return view.findTarget(call.keyHash);
    }
    long logId = getLogId();
    Member route = call.hopCount == 0 ? view.findRoute(call.keyHash) : null;
    return route != null && route.logId() != logId
        ? route
        : view.findNextHop(call.keyHash, logId, call.senderLogId);
  }

  /** Returns a peer's call to it, and retries a local one shortly. */
  private void postponeCall(Call call) {
    if (explainTimeouts.tryAnswer(call)) {
      return;
    }
    if (call.callback == null) {
      responder.finishCall(call, ErrorResponses.NO_OWNER, true);
    } else {
      delayCall(call);
    }
  }

  private void delayCall(Call call) {
    call.location = Location.DELAYED;
    if (call.timing != null && call.timing.getStage() != WriteStage.FORWARD) {
      call.enterStage(WriteStage.RETRY, scheduler);
    }
    if (delayedCalls.isEmpty()) {
      scheduler.schedule(RETRY_DELAY_NANOS, this::retryDelayedCalls);
    }
    delayedCalls.add(call);
  }

  private void retryDelayedCalls() {
    List<Call> calls = delayedCalls;
    delayedCalls = new ArrayList<>();
    calls.forEach(this::route);
  }

  public void forwardCall(Call call, long logId, boolean toHolder) {
    if (!responder.releaseIfAnswered(call)
        && !tryForward(call, logId, toHolder ? Hop.HOLDER : Hop.ROUTE)) {
      refuseCall(call, ErrorResponses.OVERLOADED);
    }
  }

  /** Returns false if the queue of {@code logId} is full. */
  private boolean tryForward(Call call, long logId, Hop hop) {
    RelayTable.Entry hotKey = hop == Hop.RELAY ? null : relays.findHotKey(call.keyHash);
    // Release 0.2.0 sends no receipts.
    boolean hasReceipts = featureLevel.get().isAtLeast(FeatureLevel.LEVEL_3);
    boolean usesLane = hotKey != null || (call.heavy && hasReceipts);
    // A relay refuses only for a holder that has stopped taking its forwards, not for its own load.
    boolean isAdmitted = hotKey != null && !lanes.isWindowFull(logId) && isRelaying(call);
    if (!admission.tryQueueForPeer(call, logId, usesLane, isAdmitted)) {
      return false;
    }
    if (call.forwardId == 0) {
      forwardedCalls.addCall(call);
    }
    call.enterStage(WriteStage.FORWARD, scheduler);
    call.attempt++;
    call.hop = hop;
    call.windowSequence = 0;
    call.targetLogId = logId;
    call.routedNanos = scheduler.getEventNanos();
    if (usesLane) {
      lanes.addCall(call, selectLimits(call, hotKey));
    } else {
      if (hasReceipts) {
        windows.addCall(call);
      } else {
        sendForward(call);
      }
      lanes.joinPacket(logId);
    }
    return true;
  }

  private static BulkLanes.Limits selectLimits(Call call, RelayTable.@Nullable Entry hotKey) {
    if (hotKey == null) {
      return BulkLanes.Limits.HEAVY_KEY;
    }
    boolean followsMove = call.hop == Hop.HOLDER || call.hopCount > 1 || call.wasHeld;
    return followsMove ? RelayTable.SOLE_LINK_LIMITS : hotKey.getLimits();
  }

  private void sendForward(Call call) {
    call.location = Location.FORWARDED;
    call.sentNanos = scheduler.getEventNanos();
    sweeper.watchForward(call);
    call.unresolvedCount++;
    forwardCount.increment();
    long timeoutMillis = NANOSECONDS.toMillis(Math.max(0, call.deadlineNanos - call.sentNanos));
    outbox
        .getMessage(call.targetLogId, call.request.getInput().size())
        .addForwards(
            Forward.newBuilder()
                .setForwardId(call.forwardId)
                .setAttempt(call.attempt)
                .setHopCount(call.hopCount + 1)
                .setToHolder(call.hop == Hop.HOLDER)
                .setTimeoutMillis(timeoutMillis)
                .setTimed(call.timing != null && featureLevel.get().isAtLeast(FeatureLevel.LEVEL_3))
                .setRequest(getSentRequest(call)));
  }

  private Request getSentRequest(Call call) {
    return call.request.hasTraceParent() && !featureLevel.get().isAtLeast(FeatureLevel.LEVEL_3)
        ? call.request.toBuilder().clearTraceParent().build()
        : call.request;
  }

  private void touchCalls(List<ForwardResponse> answers) {
    int sum = 0;
    for (int index = 0; index < answers.size(); index++) {
      ForwardResponse answer = answers.get(index);
      Call call = forwardedCalls.findCall(answer.getForwardId());
      sum +=
          answer.getResponse().getStatusValue() + (call == null || call.callback == null ? 0 : 1);
    }
    CpuCache.consumeValue(sum);
  }

  private void handleAnswer(long senderLogId, ForwardResponse answer, long nowNanos) {
    Call call = forwardedCalls.findCall(answer.getForwardId());
    if (call == null) {
      return;
    }
    Status status = answer.getResponse().getStatus();
    if (CallResponder.isRefusal(status)) {
      call.unresolvedCount--;
    }
    boolean latest = call.location == Location.FORWARDED && call.attempt == answer.getAttempt();
    if (latest) {
      long serviceNanos = MILLISECONDS.toNanos(answer.getServiceMillis());
      admission.recordAnswer(call, serviceNanos, nowNanos);
      relays.recordAnswer(call, serviceNanos, nowNanos);
      windows.onAnswer(call);
    }
    if (latest && answer.getRetry()) {
      if (localKeys != null && localKeys.onHolderRefusal(call.getKey(), call.targetLogId)) {
        route(call);
      } else {
        delayCall(call);
      }
    } else if (call.isWrite()
        && call.unresolvedCount > 0
        && ErrorResponses.isOverloaded(answer.getResponse())) {
      // The outcome would be unknown, so the call waits for an earlier attempt or the next resend.
      return;
    } else if (latest || !(CallResponder.isRefusal(status) || status == Status.STATUS_UNKNOWN)) {
      forwardNanos.add(nowNanos - call.sentNanos);
      if (tryRetainResult(call, answer.getResponse())) {
        if (call.timing != null) {
          StageTimes times = answer.getStageTimes();
          long holderLogId = times.getHolderLogId() == 0 ? senderLogId : times.getHolderLogId();
          call.timing.addPeerStages(times.getStageMicrosList(), latest, nowNanos);
          call.timing.setLogIds(holderLogId, times.getWriterLogId());
        }
        completeCall(call, answer.getResponse());
      } else if (!call.isWrite()) {
        completeCall(call, ErrorResponses.OVERLOADED);
      } else if (latest) {
        // The write is saved, and a resend gets its result again.
        delayCall(call);
      }
    }
  }

  /** Returns whether there is memory to keep a result, and to pass it on. */
  public boolean tryRetainResult(Call call, Response response) {
    boolean retained = pending.tryAddResult(call, response.getResult().size());
    if (!retained && call.pins != null) {
      // Not released earlier, since a waiting load would take the memory.
      call.pins.releaseReservation();
      retained = pending.tryAddResult(call, response.getResult().size());
    }
    overloadCount.add(retained ? 0 : 1);
    return retained;
  }

  /** Returns whether {@code call} may wait for its key to be loaded, and refuses it otherwise. */
  public boolean tryQueueForLoad(Call call) {
    boolean isAdmitted = admission.tryQueueForLoad(call);
    if (isAdmitted) {
      sweeper.watchDeadline(call);
    } else {
      refuseCall(call, ErrorResponses.COLD_KEY_BACKLOG);
    }
    return isAdmitted;
  }

  /**
   * Notes that {@code calls} wait for a failing object, and refuses those that exceed the limit of
   * such calls. The list is not changed.
   */
  public void markStalled(List<Call> calls) {
    for (Call call : List.copyOf(calls)) {
      if (!coldCalls.tryMarkStalled(call) && !call.isAnswered()) {
        refuseCall(call, ErrorResponses.COLD_KEY_BACKLOG);
      }
    }
  }

  /** Returns whether {@code call} is answered, in which case its owner must drop it. */
  public boolean releaseIfAnswered(Call call) {
    return responder.releaseIfAnswered(call);
  }

  /** Counts and sends a refusal for lack of capacity. */
  public void refuseCall(Call call, Response refusal) {
    (refusal.equals(ErrorResponses.TOO_MANY_KEYS) ? tooManyKeysCount : overloadCount).increment();
    if (refusal.equals(ErrorResponses.MEMORY_FULL)) {
      coldCalls.onMemoryFull();
    }
    completeCall(call, refusal);
  }

  public void completeCall(Call call, Response response) {
    if (response.getStatus() == Response.Status.STATUS_UNAVAILABLE
        && response.getErrorCode().equals(ErrorCodes.UNSUPPORTED_COMMAND)) {
      unsupportedCount.increment();
    }
    responder.finishCall(call, response, false);
  }

  private void sendMessage(long logId, OwnershipMessage message) {
    if (localKeys != null && logId == localKeys.getLogId()) {
      scheduler.execute(() -> onMessage(logId, message));
    } else {
      membership.send(logId, message);
      if (message.getForwardsCount() > 0) {
        sweeper.hintIfSuspected(logId);
      }
    }
  }
}
