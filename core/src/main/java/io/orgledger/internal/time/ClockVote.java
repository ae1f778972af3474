package io.orgledger.internal.time;

import static io.orgledger.internal.time.TimeSource.PRECISE_SKEW_MILLIS;
import static io.orgledger.internal.time.TimeSource.TOLERANCE_MILLIS;

import io.orgledger.internal.time.PeerClocks.Reading;
import java.util.List;
import java.util.function.Predicate;

/**
 * Widens the interval between the host's clock and the store's if the peers object to both.
 *
 * <p>A wrong step and the correction of a shared error have the same readings. No majority
 * therefore removes the host's or the store's time from the interval.
 *
 * <p>Hosts can share an error, so only a <em>steady</em> time is added: the store has once
 * confirmed it, and only monotonic time has passed since. The replica's own steady time is a
 * further vote against a jump.
 *
 * <p>All times are offsets: epoch milliseconds minus the monotonic time. See
 * journal/decisions/time/clocks.md.
 */
final class ClockVote {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private final PeerClocks peerClocks;
  private long steadyMillis = UNKNOWN;

  private long earliestMillis;
  private long latestMillis;

  ClockVote(PeerClocks peerClocks) {
    this.peerClocks = peerClocks;
  }

  /** Sets {@link #getEarliestMillis} and {@link #getLatestMillis}. */
  void decideTime(long hostMillis, long storeMillis) {
    if (Math.abs(storeMillis - hostMillis) <= TOLERANCE_MILLIS) {
      decideWithAgreement(hostMillis, storeMillis);
    } else {
      setInterval(hostMillis, storeMillis);
    }
  }

  long getEarliestMillis() {
    return earliestMillis;
  }

  long getLatestMillis() {
    return latestMillis;
  }

  boolean isSteady(long offsetMillis) {
    return steadyMillis != UNKNOWN && isNear(offsetMillis, steadyMillis);
  }

  /** For when the monotonic clock may have jumped. */
  void discardSteadyTime() {
    steadyMillis = UNKNOWN;
  }

  /** The host and the store agree, but may have jumped together, also before the start. */
  private void decideWithAgreement(long hostMillis, long storeMillis) {
    boolean hasJumped =
        steadyMillis != UNKNOWN && Math.abs(hostMillis - steadyMillis) > TOLERANCE_MILLIS;
    if ((hasJumped || peerClocks.hasDispute()) && applyObjection(hostMillis, hasJumped)) {
      return;
    }
    // A drift passes through the imprecise skews, and does not show which clock is wrong.
    steadyMillis = isNear(hostMillis, storeMillis) ? hostMillis : UNKNOWN;
    setInterval(hostMillis, hostMillis);
  }

  /** Returns false if the host, the store and the peers that do not object are a majority. */
  private boolean applyObjection(long hostMillis, boolean hasJumped) {
    List<Reading> peers = peerClocks.getReadings();
    long rivalMillis = hasJumped ? steadyMillis : findMedianDispute(peers, hostMillis);
    if (Math.abs(rivalMillis - hostMillis) <= TOLERANCE_MILLIS) {
      return false;
    }
    int voteCount = peers.size() + (hasJumped ? 3 : 2);
    // A peer that does not dispute the store yet may be about to jump too, so it only delays.
    int objectionCount =
        hasJumped
            ? countPeers(peers, peer -> isNear(peer, rivalMillis)) + 1
            : countDisputes(peers, rivalMillis);
    // A peer that disputes the store does not support its time, even without a steady one.
    objectionCount += countPeers(peers, peer -> !peer.isSteady() && peer.disputesStore());
    if (2 * objectionCount < voteCount) {
      return false;
    }
    if (!hasJumped) {
      discardSteadyTime();
    }
    setInterval(rivalMillis, hostMillis);
    return true;
  }

  private static long findMedianDispute(List<Reading> peers, long defaultMillis) {
    long[] offsets =
        peers.stream()
            .filter(peer -> peer.isSteady() && peer.disputesStore())
            .mapToLong(Reading::offsetMillis)
            .sorted()
            .toArray();
    return offsets.length == 0 ? defaultMillis : offsets[offsets.length / 2];
  }

  private static int countDisputes(List<Reading> peers, long offsetMillis) {
    return countPeers(peers, peer -> peer.disputesStore() && isNear(peer, offsetMillis));
  }

  private static int countPeers(List<Reading> peers, Predicate<Reading> filter) {
    return (int) peers.stream().filter(filter).count();
  }

  private static boolean isNear(Reading peer, long offsetMillis) {
    return peer.isSteady() && isNear(peer.offsetMillis(), offsetMillis);
  }

  private static boolean isNear(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= PRECISE_SKEW_MILLIS;
  }

  private void setInterval(long firstMillis, long secondMillis) {
    earliestMillis = Math.min(firstMillis, secondMillis);
    latestMillis = Math.max(firstMillis, secondMillis);
  }
}
