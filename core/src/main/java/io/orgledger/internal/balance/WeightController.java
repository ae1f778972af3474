package io.orgledger.internal.balance;

import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.proto.LoadReport;
import org.jspecify.annotations.Nullable;

/**
 * Decides which fraction of its configured weight a replica advertises, once a second.
 *
 * <p>The fraction falls while the replica's queueing delay is far above its peers', as far as the
 * {@link YieldRule} allows. An overload of the whole fleet therefore moves no key. The fraction
 * rises in small steps while the delay is like theirs, and stays between those two bounds. Each
 * rise that ends in another overload doubles the wait before the next.
 *
 * <p>A replica with a standing backlog and little CPU time is <em>starved</em>. It would never
 * reach the messages of a handoff, so it takes the lowest fraction and seals its log. In a large
 * fleet that is faster than any handoff from a saturated core, so less evidence suffices. See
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

  /** The keys of such a member add little to any peer, also if they all move at once. */
  private static final double MAX_NEGLIGIBLE_SHARE = 1.0 / 32;

  /** Outlasts a garbage collection, a pause and the takeovers after a crash. */
  private static final int OVERLOADED_PERIOD_COUNT = 3;

  /**
   * Before a first reduction without saturation. A host withholds a core for 5 to 20 s at a time,
   * which costs less than moving half of the keys away and back.
   */
  private static final int LASTING_PERIOD_COUNT = 20;

  private static final int STARVED_PERIOD_COUNT = 2;

  /** Replaces that beside compilation or a recovery, whose single events can take seconds. */
  private static final int BUSY_STARVED_PERIOD_COUNT = 5;

  /** A claim precedes its reduction by this many periods, in which the others' claims arrive. */
  private static final int CLAIM_PERIOD_COUNT = OVERLOADED_PERIOD_COUNT - 1;

  /** Moving the keys of a reduction causes delay too. */
  private static final int SETTLING_PERIOD_COUNT = 4;

  /** A busy replica loses its relayed keys and its stream's group, and drains their backlog. */
  private static final int RELIEF_PERIOD_COUNT = 6;

  private static final int MIN_WAIT_PERIOD_COUNT = 30;
  private static final int MAX_WAIT_PERIOD_COUNT = 1920;
  private static final int IDLE_WAIT_DIVISOR = 10;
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
  private @Nullable LoadClass claim;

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

  /** Returns the claim for a reduction that is about to be due, or null. */
  @Nullable LoadClass findClaim() {
    return claim;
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
  Decision finishPeriod(LoadSampler.Period period, YieldRule rule, boolean hasDominantKey) {
    periodCount++;
    periodsSinceChange++;
    claim = null;
    if (fraction < 1 && rule.computeUnreducedWeight() <= MIN_FRACTION * rule.weight()) {
      // No member has a larger share of the keys, so this replica must take the requests too.
      return increaseFraction(1);
    }
    int delayMicros = period.meanDelayMicros();
    int peerDelayMicros = rule.computeMedian(LoadReport::getQueueDelayMicros);
    boolean isSaturated = delayMicros >= SATURATED_DELAY_MICROS;
    boolean isFlooded = hasDominantKey && isSaturated;
    boolean isNegligible = rule.computeOwnShare() <= MAX_NEGLIGIBLE_SHARE;
    boolean ignoresPeerLoad = isFlooded && isNegligible;
    boolean isSlow =
        (ignoresPeerLoad
                ? !rule.peerLoads().isEmpty()
                : rule.hasCalmPeers() && !rule.hasManyUnclaimedOverloads())
            && period.isDelayed()
            && delayMicros > MIN_DELAY_RATIO * peerDelayMicros;
    // Such work explains a delay, but not a lack of CPU time.
    boolean hasTransientWork = periodCount <= WARM_UP_PERIOD_COUNT || rule.isRecovering();
    boolean isStarved =
        isSlow
            && !hasDominantKey
            && (isNegligible
                ? isSaturated && period.isBelowWholeCore()
                : period.minDelayMicros() >= SATURATED_DELAY_MICROS && period.isShortOfCpu());
    boolean isOverloaded = isStarved || (isSlow && (!hasTransientWork || period.isShortOfCpu()));
    boolean isCalm =
        rule.peerLoads().isEmpty()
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
    starvedPeriodCount = isStarved ? starvedPeriodCount + 1 : 0;
    boolean isFirst = fraction == 1 && !hasDominantKey;
    if (isStarved && fraction > MIN_FRACTION) {
      claim = LoadClass.STARVED;
      // A withdrawal has half of its usual time to end the backlog.
      boolean isDue =
          starvedPeriodCount
                  >= (hasTransientWork ? BUSY_STARVED_PERIOD_COUNT : STARVED_PERIOD_COUNT)
              && overloadedPeriodCount >= OVERLOADED_PERIOD_COUNT
              && periodCount >= moveEndPeriod - RELIEF_PERIOD_COUNT / 2;
      if (isDue && rule.mayYield(LoadClass.STARVED, fraction - MIN_FRACTION)) {
        reduceFraction(MIN_FRACTION);
        return Decision.REDUCE_AND_SEAL;
      }
      return Decision.KEEP;
    } else if (isOverloaded && fraction > MIN_FRACTION) {
      boolean isNearlyLasting = lastingPeriodCount >= LASTING_PERIOD_COUNT - CLAIM_PERIOD_COUNT;
      claim = isSaturated || !isFirst || isNearlyLasting ? LoadClass.IMPAIRED : null;
    }
    if (overloadedPeriodCount >= OVERLOADED_PERIOD_COUNT && fraction > MIN_FRACTION) {
      boolean isSettling =
          !wasLastChangeIncrease
              && periodsSinceChange < OVERLOADED_PERIOD_COUNT + SETTLING_PERIOD_COUNT;
      boolean isSevere = isSaturated || (isFirst && period.isShortOfCpu());
      double factor = isFlooded ? WITHDRAWAL_FRACTION : isSevere ? 1.0 / 4 : 1.0 / 2;
      double newFraction = Math.max(MIN_FRACTION, fraction * factor);
      boolean mayBeTransient = isFirst && lastingPeriodCount < LASTING_PERIOD_COUNT;
      if (((isSettling || mayBeTransient) && !isSaturated)
          || (periodCount < reliefEndPeriod && !hasDominantKey)
          || periodCount < moveEndPeriod
          || !(ignoresPeerLoad
              ? rule.isWithinShare(LoadClass.IMPAIRED)
              : rule.mayYield(LoadClass.IMPAIRED, fraction - newFraction))) {
        return Decision.KEEP;
      }
      reduceFraction(newFraction);
      return Decision.REDUCE;
    }
    if (fraction == 1
        || calmPeriodCount < (wasLastChangeIncrease ? STEP_PERIOD_COUNT : waitPeriodCount)) {
      return Decision.KEEP;
    }
    return increaseFraction(Math.min(1, fraction * INCREASE_FACTOR));
  }

  /** An idle fleet shortens the wait, and the whole weight returns in one step. */
  Decision restoreIfIdle(int idlePeriodCount) {
    return fraction < 1 && idlePeriodCount >= waitPeriodCount / IDLE_WAIT_DIVISOR
        ? increaseFraction(1)
        : Decision.KEEP;
  }

  /** Ends the claim of a replica that is fenced or drains. */
  void skipPeriod() {
    claim = null;
  }

  private Decision increaseFraction(double newFraction) {
    fraction = newFraction;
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

  private void recordChange(boolean isIncrease) {
    wasLastChangeIncrease = isIncrease;
    periodsSinceChange = 0;
    claim = null;
    overloadedPeriodCount = 0;
    calmPeriodCount = 0;
  }
}
