package io.orgledger.internal.membership;

import static io.orgledger.internal.membership.MembershipContext.NEVER;

/**
 * Advances this replica's root on request, and measures the time during which that works. A wait
 * before a seal is counted in that time, so a store outage extends it by its own length.
 */
final class StoreHealth {
  /** The number of ticks that one accepted put counts as healthy. */
  private static final int TICKS_PER_COMMIT = 3;

  private static final int FAILURE_MEMORY_TICKS = 100;

  private final MembershipContext context;
  private final Membership.Host host;
  private boolean commitInFlight;
  private boolean commitRequested;
  private long lastCommitTick = NEVER;
  private long lastFailureTick = NEVER;
  private long healthyTickCount;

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

  void recordFailure() {
    lastFailureTick = context.tick;
  }

  /** Returns whether a store request of this replica has lately failed or been slow. */
  boolean hasRecentFailure() {
    return context.getTicksSince(lastFailureTick) < FAILURE_MEMORY_TICKS;
  }

  void beginTick() {
    if (isCommitStalled()) {
      recordFailure();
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
}
