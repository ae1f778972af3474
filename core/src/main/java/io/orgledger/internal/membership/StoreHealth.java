package io.orgledger.internal.membership;

import static io.orgledger.internal.membership.TickClock.NEVER;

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

  private final TickClock clock;
  private final ObjectStore store;
  private final MembershipSettings settings;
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
  StoreHealth(
      TickClock clock, ObjectStore store, MembershipSettings settings, Membership.Host host) {
    this.clock = clock;
    this.store = store;
    this.settings = settings;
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
    return host.getCommitStallNanos() >= settings.suspicionTimeoutNanos();
  }

  /** Returns whether the store has answered nothing since a commit stalled a seal wait ago. */
  boolean isStoreLost() {
    return stalledTickCount >= clock.sealWaitTicks && !isStoreAnswering();
  }

  /** A commit that stalls while the store answers is slow, as under overload, and not cut off. */
  boolean isStoreAnswering() {
    return clock.getTicksSince(lastResponseTick) < RESPONSE_MEMORY_TICKS;
  }

  void recordFailure() {
    lastFailureTick = clock.getTick();
  }

  /** Returns whether a store request of this replica has lately failed or been slow. */
  boolean hasRecentFailure() {
    return clock.getTicksSince(lastFailureTick) < FAILURE_MEMORY_TICKS;
  }

  void beginTick() {
    long responseCount = host.getStoreResponseCount();
    if (stalledTickCount > 0 && responseCount != storeResponseCount) {
      lastResponseTick = clock.getTick();
    }
    storeResponseCount = responseCount;
    stalledTickCount = isCommitStalled() ? stalledTickCount + 1 : 0;
    if (stalledTickCount > 0) {
      recordFailure();
      probeIfDue();
    } else if (clock.getTicksSince(lastCommitTick) <= TICKS_PER_COMMIT) {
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
            lastCommitTick = clock.getTick();
          });
    }
  }

  /** Does not wait for earlier probes, which the end of an outage may leave to time out. */
  private void probeIfDue() {
    if (clock.getTicksSince(Math.max(lastProbeTick, lastResponseTick)) >= PROBE_INTERVAL_TICKS) {
      lastProbeTick = clock.getTick();
      store.get(
          GetRequest.of(ObjectNames.CHALLENGE),
          result -> {
            if (ObjectStore.isResponse(result)) {
              lastResponseTick = clock.getTick();
            }
          });
    }
  }
}
