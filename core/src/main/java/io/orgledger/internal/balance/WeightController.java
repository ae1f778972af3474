package io.orgledger.internal.balance;

import io.orgledger.internal.proto.LoadReport;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Decides which fraction of its configured weight a replica advertises, once a second.
 *
 * <p>The fraction falls while the replica's queueing delay is far above its peers', they have CPU
 * for its keys, and the fleet has shed less than an eighth of its weight. An overload of the whole
 * fleet therefore moves no key. The fraction rises in small steps while the delay is like theirs,
 * and stays between those two bounds. Each rise that ends in another overload doubles the wait
 * before the next.
 *
 * <p>A replica with a standing backlog and little CPU time is <em>starved</em>. It would never
 * reach the messages of a handoff, so it takes the lowest fraction and seals its log. See
 * journal/decisions/ownership/weights.md.
 */
final class WeightController {
  /** With three replicas, the slow one then has under 1% of the keys. */
  private static final double MIN_FRACTION = 1.0 / 64;

  /** Below this, the requests of a load balancer are nearly all of the remaining load. */
  private static final double WITHDRAWAL_FRACTION = 1.0 / 8;

  /** Until then the replica compiles its code. */
  private static final int WARM_UP_PERIOD_COUNT = 30;

  private static final int LOW_DELAY_MICROS = 2_000;
  private static final int SATURATED_DELAY_MICROS = 100_000;
  private static final int MIN_DELAY_RATIO = 4;
  private static final int MAX_PEER_DELAY_MICROS = 10_000;
  private static final int MAX_PEER_CPU_PERCENT = 80;
  private static final double MAX_SHED_SHARE = 1.0 / 8;

  /** Few members can have a dominant key, so even busy peers can take the other keys of those. */
  private static final double MAX_NEGLIGIBLE_SHARE = 1.0 / 32;

  /** Outlasts a garbage collection, a pause and the takeovers after a crash. */
  private static final int OVERLOADED_PERIOD_COUNT = 3;

  /**
   * Before a first reduction without saturation. A host withholds a core for 5 to 20 s at a time,
   * which costs less than moving half of the keys away and back.
   */
  private static final int LASTING_PERIOD_COUNT = 20;

  private static final int STARVED_PERIOD_COUNT = 2;

  /** Moving the keys of a reduction causes delay too. */
  private static final int SETTLING_PERIOD_COUNT = 4;

  /** A busy replica loses its relayed keys and its stream's group, and drains their backlog. */
  private static final int RELIEF_PERIOD_COUNT = 6;

  private static final int MIN_WAIT_PERIOD_COUNT = 30;
  private static final int MAX_WAIT_PERIOD_COUNT = 1920;
  private static final int STEP_PERIOD_COUNT = 10;
  private static final double INCREASE_FACTOR = 1.5;

  private double fraction = 1;
  private boolean isWithdrawn;
  private long periodCount;
  private long reliefEndPeriod;
  private long moveEndPeriod;
  private int overloadedPeriodCount;
  private int lastingPeriodCount;
  private int starvedPeriodCount;
  private int calmPeriodCount;
  private int waitPeriodCount = MIN_WAIT_PERIOD_COUNT;
  private long periodsSinceChange = MAX_WAIT_PERIOD_COUNT;
  private boolean wasLastChangeIncrease;

  /**
   * The fleet as this replica sees it.
   *
   * @param peerLoads of joined peers with their full weights
   * @param ownShare this replica's configured weight, as a share of that of all members
   * @param shedShare the share of that weight which the other members have shed
   * @param isRecovering whether a sealed log is not retired yet
   */
  record Fleet(
      List<LoadReport> peerLoads, double ownShare, double shedShare, boolean isRecovering) {
    /** Those peers would shed in the same second, before any sees the others' weights. */
    boolean hasManyOverloadedPeers() {
      return peerLoads.stream()
              .filter(load -> load.getQueueDelayMicros() > 2 * MAX_PEER_DELAY_MICROS)
              .count()
          > peerLoads.size() * MAX_SHED_SHARE;
    }

    boolean hasDelayedPeers() {
      return computeMedian(LoadReport::getQueueDelayMicros) > MAX_PEER_DELAY_MICROS;
    }

    /** Returns whether a delay of this replica is its own, and not the fleet's. */
    boolean hasCalmPeers() {
      return !peerLoads.isEmpty() && !hasDelayedPeers();
    }

    double computeShedShare(double ownFraction) {
      return shedShare + ownShare * (1 - ownFraction);
    }

    /** Returns the peers' upper median; 0 without peers. */
    int computeMedian(ToIntFunction<LoadReport> field) {
      int[] values = peerLoads.stream().mapToInt(field).sorted().toArray();
      return values.length == 0 ? 0 : values[values.length / 2];
    }
  }

  /** The result of one period. */
  enum Decision {
    KEEP,
    INCREASE,
    REDUCE,
    REDUCE_AND_SEAL
  }

  double getFraction() {
    return fraction;
  }

  /**
   * Returns whether the replica asks a load balancer for no requests. Those cannot return in steps,
   * so they return last, once the replica carries all its keys again.
   */
  boolean isWithdrawn() {
    return isWithdrawn;
  }

  /** Postpones a reduction, since the work that moves without keys leaves first. */
  void onBecameBusy() {
    reliefEndPeriod = periodCount + RELIEF_PERIOD_COUNT;
  }

  /** Postpones a reduction, also for a dominant key, until the new load is known. */
  void onLoadMoved() {
    moveEndPeriod = periodCount + RELIEF_PERIOD_COUNT;
  }

  /**
   * A replica that {@code hasDominantKey} serves more than its peers, so it is not starved. If it
   * is saturated, it withdraws with its first reduction.
   */
  Decision finishPeriod(LoadSampler.Period period, Fleet fleet, boolean hasDominantKey) {
    int delayMicros = period.meanDelayMicros();
    periodCount++;
    periodsSinceChange++;
    int peerDelayMicros = fleet.computeMedian(LoadReport::getQueueDelayMicros);
    boolean isSaturated = delayMicros >= SATURATED_DELAY_MICROS;
    boolean isFlooded = hasDominantKey && isSaturated;
    boolean ignoresPeerLoad = isFlooded && fleet.ownShare() <= MAX_NEGLIGIBLE_SHARE;
    boolean isOverloaded =
        periodCount > WARM_UP_PERIOD_COUNT
            && !fleet.peerLoads().isEmpty()
            && !fleet.isRecovering()
            && (ignoresPeerLoad || (!fleet.hasManyOverloadedPeers() && !fleet.hasDelayedPeers()))
            && period.isDelayed()
            && delayMicros > MIN_DELAY_RATIO * peerDelayMicros;
    boolean isCalm =
        fleet.peerLoads().isEmpty()
            || delayMicros <= Math.max(LOW_DELAY_MICROS, 2 * peerDelayMicros);
    overloadedPeriodCount =
        isOverloaded
            ? Math.min(OVERLOADED_PERIOD_COUNT, overloadedPeriodCount + 1)
            : Math.max(0, overloadedPeriodCount - 1);
    lastingPeriodCount =
        Math.max(0, Math.min(LASTING_PERIOD_COUNT, lastingPeriodCount + (isOverloaded ? 1 : -1)));
    // One late period, as with a garbage collection, must not restart a wait of many minutes.
    calmPeriodCount =
        isCalm ? calmPeriodCount + 1 : Math.max(0, calmPeriodCount - STEP_PERIOD_COUNT);
    boolean isStarved =
        isOverloaded
            && period.minDelayMicros() >= SATURATED_DELAY_MICROS
            && period.isShortOfCpu()
            && !hasDominantKey;
    starvedPeriodCount = isStarved ? starvedPeriodCount + 1 : 0;
    if (starvedPeriodCount >= STARVED_PERIOD_COUNT
        && overloadedPeriodCount >= OVERLOADED_PERIOD_COUNT
        && fraction > MIN_FRACTION
        && isWithinShedLimit(MIN_FRACTION, fleet)) {
      reduceFraction(MIN_FRACTION);
      return Decision.REDUCE_AND_SEAL;
    }
    if (overloadedPeriodCount >= OVERLOADED_PERIOD_COUNT && fraction > MIN_FRACTION) {
      boolean isSettling =
          !wasLastChangeIncrease
              && periodsSinceChange < OVERLOADED_PERIOD_COUNT + SETTLING_PERIOD_COUNT;
      boolean isFirst = fraction == 1 && !hasDominantKey;
      boolean isSevere = isSaturated || (isFirst && period.isShortOfCpu());
      double factor = isFlooded ? WITHDRAWAL_FRACTION : isSevere ? 1.0 / 4 : 1.0 / 2;
      double newFraction = Math.max(MIN_FRACTION, fraction * factor);
      boolean mayBeTransient = isFirst && lastingPeriodCount < LASTING_PERIOD_COUNT;
      if (((isSettling || mayBeTransient) && !isSaturated)
          || (periodCount < reliefEndPeriod && !hasDominantKey)
          || periodCount < moveEndPeriod
          || !isWithinShedLimit(newFraction, fleet)
          || !(ignoresPeerLoad || havePeersSpareCpu(newFraction, fleet))) {
        return Decision.KEEP;
      }
      reduceFraction(newFraction);
      return Decision.REDUCE;
    }
    if (fraction == 1
        || calmPeriodCount < (wasLastChangeIncrease ? STEP_PERIOD_COUNT : waitPeriodCount)) {
      return Decision.KEEP;
    }
    fraction = Math.min(1, fraction * INCREASE_FACTOR);
    isWithdrawn &= fraction < 1;
    recordChange(/* isIncrease= */ true);
    return Decision.INCREASE;
  }

  private void reduceFraction(double newFraction) {
    if (wasLastChangeIncrease) {
      waitPeriodCount =
          periodsSinceChange < MAX_WAIT_PERIOD_COUNT
              ? Math.min(MAX_WAIT_PERIOD_COUNT, 2 * waitPeriodCount)
              : MIN_WAIT_PERIOD_COUNT;
    }
    isWithdrawn |= newFraction <= WITHDRAWAL_FRACTION;
    fraction = newFraction;
    recordChange(/* isIncrease= */ false);
  }

  /** One member may exceed the limit, since it is a third of a small fleet. */
  private static boolean isWithinShedLimit(double newFraction, Fleet fleet) {
    return fleet.shedShare() == 0 || fleet.computeShedShare(newFraction) <= MAX_SHED_SHARE;
  }

  private boolean havePeersSpareCpu(double newFraction, Fleet fleet) {
    double growthFactor =
        (1 - fleet.computeShedShare(fraction)) / (1 - fleet.computeShedShare(newFraction));
    return fleet.computeMedian(LoadReport::getCpuPercent) * growthFactor <= MAX_PEER_CPU_PERCENT;
  }

  private void recordChange(boolean isIncrease) {
    wasLastChangeIncrease = isIncrease;
    periodsSinceChange = 0;
    overloadedPeriodCount = 0;
    calmPeriodCount = 0;
  }
}
