package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.TickClock;

/** The delay before a fenced replica opens a new log, which grows while fences repeat. */
final class RejoinBackoff {
  private static final Backoff REJOIN_TICKS = new Backoff(2, 32);
  private static final int BACKOFF_RESET_TICKS = 300;

  private final Scheduler scheduler;
  private final TickClock clock;
  private int repeatedFenceCount;
  private long lastFenceTick = NEVER;

  RejoinBackoff(Scheduler scheduler, TickClock clock) {
    this.scheduler = scheduler;
    this.clock = clock;
  }

  /** Counts a fence, and returns its delay in ticks. */
  long recordFence() {
    repeatedFenceCount =
        clock.getTicksSince(lastFenceTick) > BACKOFF_RESET_TICKS ? 0 : repeatedFenceCount + 1;
    lastFenceTick = clock.getTick();
    return REJOIN_TICKS.sampleDelay(repeatedFenceCount, scheduler.getRandom()) + 1;
  }
}
