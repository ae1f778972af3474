package io.orgledger.internal.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The time for which messages to a saturated replica wait to share a packet. The more members the
 * traffic is spread over, the fewer messages each link has, and the longer they must wait
 * (journal/decisions/ownership/crash-takeover.md).
 */
public final class Linger {
  private static final long NANOS_PER_MEMBER = MILLISECONDS.toNanos(3);
  private static final long MAX_NANOS = MILLISECONDS.toNanos(250);

  private Linger() {}

  public static long computeNanos(int memberCount) {
    return Math.min(MAX_NANOS, memberCount * NANOS_PER_MEMBER);
  }
}
