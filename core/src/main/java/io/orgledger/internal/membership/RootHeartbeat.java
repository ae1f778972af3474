package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;

import io.orgledger.internal.peer.TickClock;

/**
 * Advances the root of one open log on request, and measures the time during which that works. A
 * wait before a seal is counted in that time, so a store outage extends it by its own length.
 */
final class RootHeartbeat {
  /** The number of ticks that one accepted put counts as healthy. */
  private static final int TICKS_PER_COMMIT = 3;

  private final TickClock clock;
  private final MembershipLifecycle.Host host;
  private boolean commitInFlight;
  private boolean commitRequested;
  private long lastCommitTick = NEVER;
  private long lastHealthyTick = NEVER;
  private long healthyTickCount;

  RootHeartbeat(TickClock clock, MembershipLifecycle.Host host) {
    this.clock = clock;
    this.host = host;
  }

  /** Advances the root at the end of this tick, or after the commit in flight. */
  void requestCommit() {
    commitRequested = true;
  }

  long getHealthyTickCount() {
    return healthyTickCount;
  }

  void beginTick(boolean isCommitStalled) {
    if (!isCommitStalled && clock.getTicksSince(lastCommitTick) <= TICKS_PER_COMMIT) {
      countTicksAfter(clock.getTick() - 1);
    }
  }

  private void countTicksAfter(long tick) {
    healthyTickCount += clock.getTicksSince(Math.max(tick, lastHealthyTick));
    lastHealthyTick = clock.getTick();
  }

  void endTick() {
    if (commitRequested && !commitInFlight) {
      commitRequested = false;
      commitInFlight = true;
      long startTick = clock.getTick();
      host.commitRoot(
          () -> {
            commitInFlight = false;
            lastCommitTick = clock.getTick();
            // The large root of an attached log often takes over a tick, with a working store.
            if (clock.getTicksSince(startTick) < TICKS_PER_COMMIT) {
              countTicksAfter(startTick);
            }
          });
    }
  }
}
