package io.orgledger.internal.balance;

import io.orgledger.internal.placement.LoadClass;

/**
 * Derives a replica's {@link LoadClass} from its CPU load and its peers', once a second. The
 * classes are relative, so a change of the whole fleet's load changes few advertisements, and
 * members of equal speed advertise nothing (journal/decisions/ownership/load-classes.md).
 */
final class LoadClassifier {
  private static final double SAMPLE_WEIGHT = 0.5;

  /** One such period suffices, since a backlog grows while the mean follows. */
  private static final int SATURATED_PERCENT = 95;

  /** A core that its host or a quota withholds looks idle. Three such periods make it busy. */
  private static final int DELAYED_PERCENT = 92;

  /** A relay's work then leaves the replica no margin. */
  private static final int MIN_BUSY_PERCENT = 82;

  /** Below this, a replica that takes such work again stays under {@link #MIN_BUSY_PERCENT}. */
  private static final int MIN_RETAINED_BUSY_PERCENT = 68;

  /** While the peers have a lower load, any member has the CPU for a stream. */
  private static final int MIN_PEER_PERCENT = 25;

  private static final double MAX_SPARE_RATIO = 0.85;
  private static final double MAX_RETAINED_SPARE_RATIO = 1.1;

  /** A replica that has just lost its extra work would otherwise ask for it again. */
  private static final int FALL_PERIOD_COUNT = 5;

  private LoadClass loadClass = LoadClass.NORMAL;
  private double cpuPercent;
  private double peerCpuPercent;
  private int lowPeriodCount;

  /** Returns the class after one more period. The peers' medians are 0 without peers. */
  LoadClass finishPeriod(LoadSampler.Period period, int peerPercent, int peerDelayMicros) {
    boolean isDelayed = period.isDelayed() && period.meanDelayMicros() > 2L * peerDelayMicros;
    int ownPercent = Math.max(period.loadPercent(), isDelayed ? DELAYED_PERCENT : 0);
    double sampleWeight = ownPercent >= SATURATED_PERCENT ? 1 : SAMPLE_WEIGHT;
    cpuPercent += sampleWeight * (ownPercent - cpuPercent);
    peerCpuPercent += sampleWeight * (peerPercent - peerCpuPercent);
    LoadClass measured = classifyLoad();
    lowPeriodCount = measured.compareTo(loadClass) < 0 ? lowPeriodCount + 1 : 0;
    if (lowPeriodCount == 0 || lowPeriodCount >= FALL_PERIOD_COUNT) {
      loadClass = measured;
      lowPeriodCount = 0;
    }
    return loadClass;
  }

  private LoadClass classifyLoad() {
    int busyPercent = loadClass == LoadClass.BUSY ? MIN_RETAINED_BUSY_PERCENT : MIN_BUSY_PERCENT;
    if (cpuPercent >= busyPercent && cpuPercent > peerCpuPercent) {
      return LoadClass.BUSY;
    }
    boolean isSpare =
        loadClass == LoadClass.SPARE
            ? cpuPercent <= Math.max(MIN_PEER_PERCENT, MAX_RETAINED_SPARE_RATIO * peerCpuPercent)
            : peerCpuPercent >= MIN_PEER_PERCENT && cpuPercent <= MAX_SPARE_RATIO * peerCpuPercent;
    return isSpare ? LoadClass.SPARE : LoadClass.NORMAL;
  }
}
