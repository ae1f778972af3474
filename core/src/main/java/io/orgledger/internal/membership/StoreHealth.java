package io.orgledger.internal.membership;

import static io.orgledger.internal.membership.MembershipContext.NEVER;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.GetRequest;

/**
 * Advances this replica's root on request, and measures the time during which that works. A wait
 * before a seal is counted in that time, so a store outage extends it by its own length.
 */
final class StoreHealth {
  /** The number of ticks that one accepted put counts as healthy. */
  private static final int TICKS_PER_COMMIT = 3;

  private static final int FAILURE_MEMORY_TICKS = 100;
  private static final int PROBE_INTERVAL_TICKS = 3;
  private static final int RESPONSE_MEMORY_TICKS = 50;

  private final MembershipContext context;
  private final Membership.Host host;
  private boolean commitInFlight;
  private boolean commitRequested;
  private long lastCommitTick = NEVER;
  private long lastFailureTick = NEVER;
  private long healthyTickCount;
  private long stalledTickCount;
  private long storeResponseCount;
  private long lastProbeTick = NEVER;

  /** When the store last answered a request although a commit had stalled. */
  private long lastResponseTick = NEVER;

  /** Creates the state for one open log. */
  StoreHealth(MembershipContext context, Membership.Host host) {
    this.context = context;
    this.host = host;
  }

  /** Advances the root at the end of this tick, or after the commit in flight. */
  void requestCommit() {
    commitRequested = true;
  }

  long getHealthyTickCount() {
    return healthyTickCount;
  }

  boolean isCommitStalled() {
    return host.getCommitStallNanos() >= context.settings.suspicionTimeoutNanos();
  }

  /** Returns whether the store has answered nothing since a commit stalled a seal wait ago. */
  boolean isStoreLost() {
    return stalledTickCount >= context.sealWaitTicks && !isStoreAnswering();
  }

  /** A commit that stalls while the store answers is slow, as under overload, and not cut off. */
  boolean isStoreAnswering() {
    return context.getTicksSince(lastResponseTick) < RESPONSE_MEMORY_TICKS;
  }

  void recordFailure() {
    lastFailureTick = context.tick;
  }

  /** Returns whether a store request of this replica has lately failed or been slow. */
  boolean hasRecentFailure() {
    return context.getTicksSince(lastFailureTick) < FAILURE_MEMORY_TICKS;
  }

  void beginTick() {
    long responseCount = host.getStoreResponseCount();
    if (stalledTickCount > 0 && responseCount != storeResponseCount) {
      lastResponseTick = context.tick;
    }
    storeResponseCount = responseCount;
    stalledTickCount = isCommitStalled() ? stalledTickCount + 1 : 0;
    if (stalledTickCount > 0) {
      recordFailure();
      probeIfDue();
    } else if (context.getTicksSince(lastCommitTick) <= TICKS_PER_COMMIT) {
      healthyTickCount++;
    }
  }

  void endTick() {
    if (commitRequested && !commitInFlight) {
      commitRequested = false;
      commitInFlight = true;
      host.commitRoot(
          () -> {
            commitInFlight = false;
            lastCommitTick = context.tick;
          });
    }
  }

  /** Does not wait for earlier probes, which the end of an outage may leave to time out. */
  private void probeIfDue() {
    if (context.getTicksSince(Math.max(lastProbeTick, lastResponseTick)) >= PROBE_INTERVAL_TICKS) {
      lastProbeTick = context.tick;
      context.store.get(
          GetRequest.of(ObjectNames.CHALLENGE),
          result -> {
            if (ObjectStore.isResponse(result)) {
              lastResponseTick = context.tick;
            }
          });
    }
  }
}
