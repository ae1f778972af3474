package io.orgledger.internal.health;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static io.orgledger.internal.time.TimeSource.PRECISE_SKEW_MILLIS;
import static io.orgledger.internal.time.TimeSource.TOLERANCE_MILLIS;

import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.time.TimeSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this replica's peers have a more precise time. Each ack tells whether its
 * sender's clock agrees with the store's. A lasting skew is a fault if at least half of the peers
 * that answer have none, so that a store whose clock is wrong moves no keys, even if one host has
 * the same error. See journal/decisions/time/clocks.md.
 */
final class ClockCheck {
  /** Longer than an idle peer takes to see a step of the store's clock. */
  private static final int LASTING_SKEW_TICKS = 50;

  /** An ack counts, and a fault outlasts its last evidence, for this long. */
  private static final int EVIDENCE_TICKS = 10;

  private final TickClock clock;
  private final TimeSource timeSource;
  private final Overlay overlay;
  private final PeerLinks links;
  private long skewStartTick = NEVER;
  private long lastFaultTick = NEVER;

  ClockCheck(TickClock clock, TimeSource timeSource, Overlay overlay, PeerLinks links) {
    this.clock = clock;
    this.timeSource = timeSource;
    this.overlay = overlay;
    this.links = links;
  }

  void onTick() {
    long maxSkewMillis = hasFault() ? PRECISE_SKEW_MILLIS : TOLERANCE_MILLIS;
    if (Math.abs(timeSource.getSkewMillis()) <= maxSkewMillis) {
      skewStartTick = NEVER;
    } else if (skewStartTick == NEVER) {
      skewStartTick = clock.getTick();
    } else if (hasLastingSkew() && arePeersPrecise()) {
      lastFaultTick = clock.getTick();
    }
  }

  /**
   * Returns whether a recent date of the store confirms the host's clock, and no vote rejects both.
   */
  boolean isPrecise() {
    return timeSource.getStoreMillis() != 0
        && Math.abs(timeSource.getSkewMillis()) <= PRECISE_SKEW_MILLIS
        && timeSource.getSteadyHostMillis() != 0;
  }

  /** Returns why the peers should have this replica's keys, or null. */
  @Nullable String findFault() {
    return hasFault() ? describeSkew() + ", while its peers' clocks agree with the store's" : null;
  }

  /** Returns a lasting skew that is no fault, or null. */
  @Nullable String findSharedSymptom() {
    return hasLastingSkew() && !hasFault() ? describeSkew() + ", and no peer does better" : null;
  }

  private boolean hasFault() {
    return skewStartTick != NEVER && clock.getTicksSince(lastFaultTick) <= EVIDENCE_TICKS;
  }

  private boolean hasLastingSkew() {
    return skewStartTick != NEVER && clock.getTicksSince(skewStartTick) >= LASTING_SKEW_TICKS;
  }

  private boolean arePeersPrecise() {
    List<Link> answeringLinks =
        overlay.getPeers().stream()
            .map(links::getLink)
            .filter(link -> clock.getTicksSince(link.lastAckTick) <= EVIDENCE_TICKS)
            .toList();
    long preciseCount = answeringLinks.stream().filter(link -> link.hasPreciseClock).count();
    return preciseCount > 0 && 2 * preciseCount >= answeringLinks.size();
  }

  private String describeSkew() {
    long skewMillis = timeSource.getSkewMillis();
    return "its clock is %d s %s the store's"
        .formatted(Math.abs(skewMillis) / 1_000, skewMillis > 0 ? "behind" : "ahead of");
  }
}
