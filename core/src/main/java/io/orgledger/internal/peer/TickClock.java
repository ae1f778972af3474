package io.orgledger.internal.peer;

/**
 * The clock of failure detection, with two ticks per ping interval. A pause of this process,
 * however long, counts as one tick, so a replica that is slow itself is slower to suspect others.
 */
public final class TickClock {
  public static final int PING_INTERVAL_TICKS = 2;

  /** A tick so long before the first that every timeout since then has expired. */
  public static final long NEVER = Long.MIN_VALUE / 2;

  public final long tickNanos;
  public final long suspicionTicks;
  public final long sealWaitTicks;
  private long tick;

  public TickClock(MembershipSettings settings) {
    tickNanos = settings.pingIntervalNanos() / PING_INTERVAL_TICKS;
    suspicionTicks = toTicks(settings.suspicionTimeoutNanos());
    sealWaitTicks = toTicks(settings.sealWaitNanos());
  }

  public long getTick() {
    return tick;
  }

  public void advanceTick() {
    tick++;
  }

  public long toTicks(long nanos) {
    return (nanos + tickNanos - 1) / tickNanos;
  }

  public long getTicksSince(long earlierTick) {
    return tick - earlierTick;
  }
}
