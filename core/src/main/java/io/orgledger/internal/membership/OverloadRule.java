package io.orgledger.internal.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether this replica is too slow for its keys, while the fleet has capacity for them. A
 * saturated replica still commits, so no monitor seals it, and the retries of all its callers keep
 * it saturated (journal/scale.md).
 *
 * <p>The measure is the wait for a takeover slot, which one hot key cannot raise. It is compared
 * with that of the peers, so an overloaded fleet or a slow store seals nobody.
 */
final class OverloadRule {
  private static final long MIN_WAIT_NANOS = SECONDS.toNanos(5);

  /** A peer has capacity if its wait is shorter by this factor. */
  private static final int WAIT_RATIO = 3;

  private static final int MAX_ACK_AGE_TICKS = 30;

  private OverloadRule() {}

  static boolean shouldSealOwnLog(MembershipParts parts, long ownWaitNanos) {
    MembershipContext context = parts.context();
    // In a small fleet the others' load would grow by so much that the next one could follow.
    if (ownWaitNanos < MIN_WAIT_NANOS || !context.isLargeFleet()) {
      return false;
    }
    int availableCount = 0;
    for (Member peer : parts.overlay().getPeers()) {
      Link link = parts.links().getLink(peer);
      if (context.getTicksSince(link.lastAckTick) <= MAX_ACK_AGE_TICKS
          && !link.commitStalled
          && link.takeoverWaitMillis != null
          && MILLISECONDS.toNanos(link.takeoverWaitMillis) * WAIT_RATIO <= ownWaitNanos) {
        availableCount++;
      }
    }
    return 2 * availableCount > parts.overlay().getPeers().size();
  }
}
