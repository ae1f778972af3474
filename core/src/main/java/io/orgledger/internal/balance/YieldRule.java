package io.orgledger.internal.balance;

import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LoadReport;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;

/**
 * The one rule for withdrawals, weight reductions and voluntary seals: a replica <em>yields</em>
 * only the load that the healthy members have the capacity to take.
 *
 * <p>A replica that intends to yield keys advertises that first, as a <em>claim</em>, so all
 * members see the same order: sealed logs and weight that has been shed, then the classes {@code
 * STARVED}, {@code IMPAIRED} and {@code WITHDRAWN}, each by log id. A replica counts the load of
 * all that precede it as taken. See journal/decisions/ownership/yielding.md.
 *
 * @param weight this replica's configured weight
 * @param others the primary logs other than {@code logId} that are not retired
 * @param peerLoads of the overlay peers that yield nothing yet. Hashing gives keys to joiners and
 *     to members with a claim too, so their loads count
 * @param hasClaims whether all members advertise claims, which those of release 0.3.0 do not
 */
record YieldRule(
    long logId, double weight, List<Member> others, List<LoadReport> peerLoads, boolean hasClaims) {
  /** A sixth of the reference machines lost much of their CPU time at once. */
  private static final double MAX_PRECEDING_SHARE = 1.0 / 5;

  private static final double MAX_UNCLAIMED_SHARE = 1.0 / 8;
  private static final int MAX_PEER_DELAY_MICROS = 10_000;
  private static final int MAX_EXPECTED_LOAD_PERCENT = 75;
  private static final int MAX_RETAINED_LOAD_PERCENT = 80;

  /** Cores that had lost half of their time had delays of about 5 ms. */
  private static final int DELAY_MICROS_PER_PERCENT = 100;

  /** A core that its host withholds looks idle, so its delay counts as load. */
  static int estimateLoadPercent(LoadReport load) {
    return load.getCpuPercent() + load.getStolenDelayMicros() / DELAY_MICROS_PER_PERCENT;
  }

  /**
   * Returns whether this replica may start to yield {@code fraction} of its configured load. A
   * starved replica's load fails where it is, so calm peers take it whatever their CPU load.
   */
  boolean mayYield(LoadClass claim, double fraction) {
    return isWithinShare(claim)
        && hasCalmPeers()
        && (claim == LoadClass.STARVED
            || predictLoadPercent(claim, fraction) <= MAX_EXPECTED_LOAD_PERCENT);
  }

  /** Returns whether the members that precede a new {@code claim} leave room for one more. */
  boolean isWithinShare(LoadClass claim) {
    return computePrecedingShare(claim, getNewPosition(claim)) < MAX_PRECEDING_SHARE;
  }

  /** Returns whether the healthy members still carry what has been yielded to them. */
  boolean hasSpareCapacity() {
    return hasCalmPeers()
        && computeMedian(YieldRule::estimateLoadPercent) <= MAX_RETAINED_LOAD_PERCENT;
  }

  /** Of too many withdrawn members, only the last in the order return. */
  boolean mayStayWithdrawn(LoadClass claim) {
    return (claim == LoadClass.STARVED ? hasCalmPeers() : hasSpareCapacity())
        && computePrecedingShare(claim, logId) < MAX_PRECEDING_SHARE;
  }

  /** Returns the weight of the other members that take their whole share of the keys. */
  double computeUnreducedWeight() {
    return sumWeights(
        member ->
            isTarget(member) && !member.advertisement().isReduced()
                ? member.advertisement().weight()
                : 0);
  }

  /** Returns whether a delay of this replica is its own, and not the fleet's. */
  boolean hasCalmPeers() {
    return !peerLoads.isEmpty()
        && computeMedian(LoadReport::getQueueDelayMicros) <= MAX_PEER_DELAY_MICROS;
  }

  /** Without claims, overloaded peers shed in the same second, before any sees the others. */
  boolean hasManyUnclaimedOverloads() {
    return !hasClaims
        && peerLoads.stream()
                .filter(load -> load.getQueueDelayMicros() > 2 * MAX_PEER_DELAY_MICROS)
                .count()
            > peerLoads.size() * MAX_UNCLAIMED_SHARE;
  }

  /** Returns whether a sealed log is not retired yet. */
  boolean isRecovering() {
    return others.stream().anyMatch(member -> !member.isLive());
  }

  /** Returns this replica's share of the configured weight of the members that take keys. */
  double computeOwnShare() {
    return weight
        / (weight
            + sumWeights(
                member -> isTarget(member) ? member.advertisement().configuredWeight() : 0));
  }

  int computeMedian(ToIntFunction<LoadReport> field) {
    return computeMedian(peerLoads, field);
  }

  /** Returns the upper median; 0 without {@code loads}. */
  static int computeMedian(List<LoadReport> loads, ToIntFunction<LoadReport> field) {
    int[] values = loads.stream().mapToInt(field).sorted().toArray();
    return values.length == 0 ? 0 : values[values.length / 2];
  }

  /** A withdrawal has no claim before it, so it follows all present ones. */
  private long getNewPosition(LoadClass claim) {
    return claim == LoadClass.WITHDRAWN ? Long.MAX_VALUE : logId;
  }

  private double computePrecedingShare(LoadClass claim, long position) {
    double precedingWeight =
        sumWeights(
            member -> {
              Advertisement advertisement = member.advertisement();
              return !member.isLive() || precedes(member, claim, position)
                  ? advertisement.configuredWeight()
                  : advertisement.configuredWeight() - advertisement.weight();
            });
    return precedingWeight
        / (weight + sumWeights(member -> member.advertisement().configuredWeight()));
  }

  /** The peers' reports include the load that has moved, so only the pending load is added. */
  private double predictLoadPercent(LoadClass claim, double fraction) {
    double healthyWeight =
        sumWeights(
            member ->
                isTarget(member) && !member.advertisement().isShedding()
                    ? member.advertisement().weight()
                    : 0);
    double pendingWeight =
        sumWeights(
            member ->
                isPending(member, claim) && member.isLive() ? member.advertisement().weight() : 0);
    int ownWorkPercent =
        computeMedian(load -> estimateLoadPercent(load) - load.getForeignCpuPercent());
    return computeMedian(YieldRule::estimateLoadPercent)
        + Math.max(1, ownWorkPercent) * (pendingWeight + fraction * weight) / healthyWeight;
  }

  private boolean isPending(Member member, LoadClass claim) {
    return member.state() == Member.State.DRAINING
        || (member.advertisement().loadClass() != LoadClass.WITHDRAWN
            && precedes(member, claim, getNewPosition(claim)));
  }

  private static boolean precedes(Member member, LoadClass claim, long position) {
    int order = member.advertisement().loadClass().compareTo(claim);
    return order > 0 || (order == 0 && member.logId() < position);
  }

  private static boolean isTarget(Member member) {
    return member.state() == Member.State.JOINING || member.state() == Member.State.JOINED;
  }

  private double sumWeights(ToDoubleFunction<Member> getWeight) {
    return others.stream().mapToDouble(getWeight).sum();
  }
}
