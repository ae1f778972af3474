package io.orgledger.internal.membership;

/**
 * The clock of failure detection, with two ticks per ping interval. A pause of this process,
 * however long, counts as one tick, so a replica that is slow itself is slower to suspect others.
 */
final class TickClock {
  static final int PING_INTERVAL_TICKS = 2;

  /** A tick so long before the first that every timeout since then has expired. */
  static final long NEVER = Long.MIN_VALUE / 2;

  final long tickNanos;
  final long suspicionTicks;
  final long sealWaitTicks;
  private long tick;

  TickClock(MembershipSettings settings) {
    tickNanos = settings.pingIntervalNanos() / PING_INTERVAL_TICKS;
    suspicionTicks = toTicks(settings.suspicionTimeoutNanos());
    sealWaitTicks = toTicks(settings.sealWaitNanos());
  }

  long getTick() {
    return tick;
  }

  void advanceTick() {
    tick++;
  }

  long toTicks(long nanos) {
    return (nanos + tickNanos - 1) / tickNanos;
  }

  long getTicksSince(long earlierTick) {
    return tick - earlierTick;
  }
}
