package io.orgledger.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica for each attempt, and retries failed attempts. Event loop only.
 *
 * <p>A first attempt goes to {@link View#findRoute}. Otherwise the choice is the rendezvous winner
 * among the members that answer. Any replica accepts any request, so a wrong choice costs a hop and
 * nothing else.
 */
final class Router {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final Backoff RETRY_NANOS =
      new Backoff(MILLISECONDS.toNanos(4), MILLISECONDS.toNanos(250));

  /** A call that is older than this is retried together with others, in one frame per replica. */
  private static final long SLOW_CALL_NANOS = MILLISECONDS.toNanos(1000);

  /**
   * For a call that is refused as overloaded. With {@link #RETRY_NANOS}, the refusals of a backlog
   * would take all the CPU that could drain it (journal/decisions/ownership/fleet-restart.md).
   */
  private static final Backoff OVERLOAD_RETRY_NANOS =
      new Backoff(RETRY_NANOS.max(), MILLISECONDS.toNanos(2000));

  /** Without any frame for this long, all known members may be gone. A ping is answered earlier. */
  private static final int SEED_TICK_COUNT = 6;

  /** How long one consultation of the seeds keeps their connections open. */
  private static final int SEED_CONSULTATION_TICK_COUNT = 20;

  private static final int BYPASS_COUNT = 16;
  private static final int MIN_DIVERTED_REPLICAS = 2;
  private static final int REPLICAS_PER_DIVERTED = 100;

  private final Scheduler loop;
  private final Connector connector;
  private final CallTable calls;
  private final List<String> seeds;
  private final MemberCache memberCache = new MemberCache();

  private final Map<String, ReplicaLink> linksByAddress = new HashMap<>();
  private Set<String> liveAddresses = Set.of();
  private Set<String> sealedAddresses = Set.of();
  private View view = View.EMPTY;
  private boolean hasJoiners;
  private @Nullable View routingView;
  private List<Call> unroutedCalls = new ArrayList<>();
  private List<Call> slowCalls = new ArrayList<>();

  private long lastAttemptId = Call.NO_ATTEMPT;
  private boolean viewRequestedThisTick;

  /** The ticks with pending attempts since the last frame that showed no unknown view. */
  private int unconfirmedTickCount;

  /** A replica that is cut off answers, but its view lacks the members that could serve. */
  private boolean isSeedViewNeeded;

  private int remainingSeedTickCount;
  private String lastProblem = "";

  Router(Scheduler loop, Connector connector, CallTable calls, List<String> seeds) {
    this.loop = loop;
    this.connector = connector;
    this.calls = calls;
    this.seeds = List.copyOf(seeds);
  }

  void dispatchCalls(List<Call> newCalls) {
    long nowNanos = loop.getNanos();
    for (Call call : newCalls) {
      if (call.completed || nowNanos - call.deadlineNanos >= 0) {
        continue;
      }
      ReplicaLink link = selectLink(call);
      if (link != null && exceedsShare(call, link.getWaitingCalls(), nowNanos)) {
        refuseCall(call);
      } else if (link != null) {
        link.sendCall(call, nowNanos);
        hintSuccessor(call);
      } else if (seeds.stream().allMatch(seed -> getLink(seed).isDenied())) {
        calls.completeCall(call, call.createFailure(ClientEngine.UNAUTHENTICATED, lastProblem));
      } else {
        unroutedCalls.add(call);
      }
    }
  }

  /** Neither one key nor one slow replica may take the memory that the other calls need. */
  private boolean exceedsShare(Call call, WaitingCalls backlog, long nowNanos) {
    if (backlog.getBacklogNanos(nowNanos) < SLOW_CALL_NANOS) {
      return false;
    }
    long keyBytes = backlog.getHeapBytes(call.keyHash);
    return calls.exceedsShare(keyBytes, /* shareCount= */ Integer.MAX_VALUE)
        || calls.exceedsShare(
            backlog.getHeapBytes(), Math.max(1, view.getCandidateReplicas().size()));
  }

  /** Ends a call that its replica has no capacity for, without another attempt. */
  void refuseCall(Call call) {
    calls.completeCall(
        call,
        call.createFailure(ErrorCodes.OVERLOADED, "the key's replica has a backlog of requests"));
  }

  /** A call that bypasses a silent owner does not reach the successor, which could read ahead. */
  private void hintSuccessor(Call call) {
    if (call.hinted || !hasSuspects()) {
      return;
    }
    Member owner = view.getPlacement().findPreferredOwner(call.keyHash);
    ReplicaLink ownerLink = owner == null ? null : linksByAddress.get(owner.address());
    if (owner == null || ownerLink == null || !ownerLink.isNewlySilent()) {
      return;
    }
    call.hinted = true;
    Member successor = getRoutingView().getPlacement().findPreferredOwner(call.keyHash);
    if (successor != null) {
      getLink(successor.address())
          .sendHint(
              PrefetchHint.newBuilder()
                  .setKey(call.request.getKey())
                  .setLogId(owner.logId())
                  .setIdHigh(call.request.getIdHigh())
                  .setIdLow(call.request.getIdLow())
                  .build());
    }
  }

  void handleResponse(Call call, long attemptId, Response response) {
    if (call.completed) {
      return;
    }
    if (call.finishAttempt(response)) {
      calls.completeCall(call, response);
    } else if (call.currentAttemptId == attemptId) {
      call.currentAttemptId = Call.NO_ATTEMPT;
      if (isSlow(call) || response.getErrorCode().equals(ErrorCodes.CUT_OFF)) {
        isSeedViewNeeded = true;
      }
      call.isOverloaded = response.getErrorCode().equals(ErrorCodes.OVERLOADED);
      scheduleRetry(call);
    }
  }

  private boolean isSlow(Call call) {
    return loop.getNanos() - call.firstAttemptNanos >= SLOW_CALL_NANOS;
  }

  private void scheduleRetry(Call call) {
    int retryCount = call.failureCount++;
    if (!isSlow(call) && !call.isOverloaded) {
      loop.schedule(
          RETRY_NANOS.sampleDelay(retryCount, loop.getRandom()),
          () -> dispatchCalls(List.of(call)));
      return;
    }
    call.retryNanos = loop.getNanos();
    if (call.isOverloaded) {
      call.retryNanos += OVERLOAD_RETRY_NANOS.sampleDelay(call.overloadCount++, loop.getRandom());
    }
    addSlowCall(call);
  }

  private void addSlowCall(Call call) {
    if (slowCalls.isEmpty()) {
      loop.schedule(RETRY_NANOS.max(), this::retrySlowCalls);
    }
    slowCalls.add(call);
  }

  private void retrySlowCalls() {
    List<Call> waitingCalls = slowCalls;
    slowCalls = new ArrayList<>();
    List<Call> dueCalls = new ArrayList<>();
    long nowNanos = loop.getNanos();
    for (Call call : waitingCalls) {
      if (call.completed || nowNanos - call.retryNanos >= 0) {
        dueCalls.add(call);
      } else {
        addSlowCall(call);
      }
    }
    dispatchCalls(dueCalls);
  }

  long allocateAttemptId() {
    return ++lastAttemptId;
  }

  /** Fetches at most one view per tick, however many replicas report the same change. */
  void handleFrame(ReplicaLink link) {
    if (!link.hasOtherView(view.getFingerprint())) {
      unconfirmedTickCount = 0;
    } else if (!viewRequestedThisTick) {
      viewRequestedThisTick = true;
      link.requestView();
    }
  }

  void mergeView(List<Member> members) {
    view = memberCache.mergeMembers(members, loop.getNanos(), this::isAnswering);
    hasJoiners =
        view.getCandidates().stream().anyMatch(member -> member.state() == Member.State.JOINING);
    liveAddresses = new HashSet<>();
    view.getMembers().stream()
        .filter(Member::isLive)
        .forEach(member -> liveAddresses.add(member.address()));
    sealedAddresses = new HashSet<>();
    view.getMembers().forEach(member -> sealedAddresses.add(member.address()));
    sealedAddresses.removeAll(liveAddresses);
    invalidateRoutes();
  }

  /**
   * Returns whether one more silent replica may be bypassed. Many silent replicas indicate
   * overload, where sending their calls through others would triple the messages.
   */
  boolean mayDivertCalls() {
    int memberCount = view.getCandidateReplicas().size();
    return memberCount - getRoutingView().getCandidateReplicas().size()
        < Math.max(MIN_DIVERTED_REPLICAS, memberCount / REPLICAS_PER_DIVERTED);
  }

  View getView() {
    return view;
  }

  void invalidateRoutes() {
    routingView = null;
  }

  /** Keeps the latest connection problem for the messages of calls that fail. */
  void recordProblem(String problem) {
    lastProblem = problem;
  }

  void runTick() {
    loop.schedule(TICK_NANOS, this::runTick);
    viewRequestedThisTick = false;

    boolean isIdle = linksByAddress.values().stream().allMatch(ReplicaLink::isIdle);
    unconfirmedTickCount = isIdle ? 0 : unconfirmedTickCount + 1;
    boolean needsSeeds =
        getRoutingView().getCandidates().isEmpty() || unconfirmedTickCount >= SEED_TICK_COUNT;
    calls.expireCalls(
        needsSeeds && !lastProblem.isEmpty()
            ? "no result before the timeout; " + lastProblem
            : "no result before the timeout");
    if (needsSeeds) {
      seeds.forEach(this::getLink);
    }
    boolean startsConsultation = isSeedViewNeeded && remainingSeedTickCount == 0;
    isSeedViewNeeded = false;
    remainingSeedTickCount =
        startsConsultation ? SEED_CONSULTATION_TICK_COUNT : Math.max(0, remainingSeedTickCount - 1);
    boolean keepsSeeds = needsSeeds || remainingSeedTickCount > 0;
    if (unconfirmedTickCount == SEED_TICK_COUNT || startsConsultation) {
      seeds.forEach(seed -> getLink(seed).requestFrame());
    }
    // Map.copyOf has another order in each JVM, so a simulation could not be replayed.
    new HashMap<>(linksByAddress)
        .forEach(
            (address, link) -> {
              boolean isNeeded =
                  liveAddresses.contains(address) || (keepsSeeds && seeds.contains(address));
              if (!isNeeded && link.isIdle()) {
                linksByAddress.remove(address);
                link.close();
                return;
              }
              link.runTick();
              boolean isUnknown = !liveAddresses.contains(address) && !seeds.contains(address);
              if (link.isSuspect() || isUnknown || sealedAddresses.contains(address)) {
                link.dispatchWaitingCalls();
                resendCalls(link);
              }
            });
    List<Call> waitingCalls = unroutedCalls;
    unroutedCalls = new ArrayList<>();
    dispatchCalls(waitingCalls);
  }

  /** Starts a second attempt elsewhere. The first stays open, since it may still be answered. */
  private void resendCalls(ReplicaLink source) {
    for (Call call : source.getCurrentCalls()) {
      ReplicaLink target = selectLink(call);
      if (target != null && target != source) {
        call.currentAttemptId = Call.NO_ATTEMPT;
        dispatchCalls(List.of(call));
      }
    }
  }

  /**
   * Returns the key's route, or its joining target once no member between them can hold it. A
   * forwarded request costs a joiner packets of its own, where a client's requests share them.
   */
  private @Nullable Member findFirstDestination(long keyHash) {
    Member route = view.findRoute(keyHash);
    Member target = hasJoiners ? view.findTarget(keyHash) : null;
    if (target == null || isSuspect(target.address())) {
      return route;
    }
    for (Member hop = route; !target.equals(hop); hop = view.findNextHop(keyHash, hop.logId(), 0)) {
      if (hop == null || !getLink(hop.address()).hasCompletedHandoff(target)) {
        return route;
      }
    }
    return target;
  }

  private @Nullable ReplicaLink selectLink(Call call) {
    Member route = call.failureCount == 0 ? findFirstDestination(call.keyHash) : null;
    if (route != null && !isSuspect(route.address())) {
      return getLink(route.address());
    }
    Member member = selectAlternative(call);
    if (member != null) {
      return getLink(member.address());
    }
    for (int offset = 0; offset < seeds.size(); offset++) {
      ReplicaLink link = getLink(seeds.get((call.failureCount + offset) % seeds.size()));
      if (!link.isSuspect()) {
        return link;
      }
    }
    return null;
  }

  /**
   * Attempts that bypass a slow owner pass through the few members that follow it by name: if all
   * replicas forwarded to it and probed it, it would never recover (journal/measurements/scale.md).
   */
  private @Nullable Member selectAlternative(Call call) {
    Member owner = view.findTarget(call.keyHash);
    List<Member> answering = getRoutingView().getCandidateReplicas();
    if (owner == null || answering.isEmpty()) {
      return null;
    }
    ReplicaLink link = linksByAddress.get(owner.address());
    // Every second failure bypasses the owner too, since it may be the one that is cut off.
    // Another replica could only forward the call to an overloaded owner.
    boolean useOwner = call.failureCount == 0 || call.failureCount % 2 == 1 || call.isOverloaded;
    if (useOwner && (link == null || !link.isSilent())) {
      return getRoutingView().findTarget(call.keyHash);
    }
    int offset = 1 + Math.floorMod(call.keyHash + call.failureCount / 2, BYPASS_COUNT);
    int ownerIndex =
        view.getCandidateReplicas().indexOf(view.findMember(LogIds.getPrimaryId(owner.logId())));
    return answering.get((ownerIndex + offset) % answering.size());
  }

  private View getRoutingView() {
    if (routingView == null) {
      routingView =
          new View(
              view.getCandidates().stream()
                  .filter(member -> !isSuspect(member.address()))
                  .toList());
    }
    return routingView;
  }

  private boolean hasSuspects() {
    return getRoutingView().getCandidateReplicas().size() < view.getCandidateReplicas().size();
  }

  private boolean isAnswering(Member member) {
    ReplicaLink link = linksByAddress.get(member.address());
    return link != null && link.hasRecentFrame();
  }

  private boolean isSuspect(String address) {
    ReplicaLink link = linksByAddress.get(address);
    return link != null && link.isSuspect();
  }

  private ReplicaLink getLink(String address) {
    ReplicaLink link = linksByAddress.get(address);
    if (link == null) {
      link = new ReplicaLink(address, loop, connector, this);
      linksByAddress.put(address, link);
    }
    return link;
  }
}
