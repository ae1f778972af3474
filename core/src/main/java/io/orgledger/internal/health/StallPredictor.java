package io.orgledger.internal.health;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.TickClock;

/**
 * Predicts stalls of this replica's protocol thread, so that its acks can ask its monitors to wait
 * longer before a seal. A refused connection is not subject to that wait.
 */
public final class StallPredictor {
  /**
   * The first requests load classes and run in the interpreter, in events that can take seconds.
   */
  private static final int COLD_TICKS = 20;

  private static final long COLD_EXTENSION_NANOS = MILLISECONDS.toNanos(1500);

  /** A delay of a tick that a working replica shows under load. */
  private static final long NORMAL_DELAY_NANOS = MILLISECONDS.toNanos(150);

  private static final int DELAY_FACTOR = 4;
  private static final long MAX_EXTENSION_NANOS = SECONDS.toNanos(3);
  private static final int DELAY_MEMORY_TICKS = 50;

  private final Scheduler scheduler;
  private final TickClock clock;
  private long lastTickNanos;
  private long extensionNanos;
  private long extensionTick = NEVER;
  private long firstActivityTick = NEVER;

  public StallPredictor(Scheduler scheduler, TickClock clock) {
    this.scheduler = scheduler;
    this.clock = clock;
    lastTickNanos = scheduler.getNanos();
  }

  /** Notes that the replica has received a request or a handoff message. */
  public void recordActivity() {
    if (firstActivityTick == NEVER) {
      firstActivityTick = clock.getTick();
    }
  }

  public void onTick() {
    long nowNanos = scheduler.getNanos();
    long excessNanos = nowNanos - lastTickNanos - clock.tickNanos - NORMAL_DELAY_NANOS;
    lastTickNanos = nowNanos;
    if (clock.getTicksSince(extensionTick) > DELAY_MEMORY_TICKS) {
      extensionNanos = 0;
    }
    long candidateNanos = Math.min(MAX_EXTENSION_NANOS, DELAY_FACTOR * excessNanos);
    if (candidateNanos >= extensionNanos) {
      extensionNanos = candidateNanos;
      extensionTick = clock.getTick();
    }
  }

  /** Returns the length of a stall that recent stalls make likely. */
  public long getStallMarginTicks() {
    return clock.toTicks(extensionNanos);
  }

  public int getSealWaitExtensionMillis() {
    boolean isCold =
        firstActivityTick == NEVER || clock.getTicksSince(firstActivityTick) < COLD_TICKS;
    return (int) NANOSECONDS.toMillis(Math.max(isCold ? COLD_EXTENSION_NANOS : 0, extensionNanos));
  }
}
