package io.orgledger.internal.balance;

/**
 * Detects a core that its host withholds in bursts of tens of milliseconds. Its timers are late
 * although it has idle time, but so irregularly that single samples and periods seldom show it
 * (journal/decisions/ownership/withdrawal.md).
 */
final class StolenTimeDetector {
  private static final double SAMPLE_WEIGHT = 0.25;

  /**
   * With this bound one period, such as that of a garbage collection, stays below the threshold.
   */
  private static final int MAX_SAMPLE_MICROS = 12_000;

  private static final int MIN_DELAY_MICROS = 4_000;
  private static final int MIN_RETAINED_DELAY_MICROS = MIN_DELAY_MICROS / 2;
  private static final int MIN_PEER_RATIO = 4;

  /** Above this, the replica's own work can explain the delay. */
  private static final int MAX_LOAD_PERCENT = 70;

  private double delayMicros;
  private boolean isStolen;

  /** Returns the smoothed delay that the replica's load does not explain. */
  int getDelayMicros() {
    return (int) delayMicros;
  }

  boolean isStolen() {
    return isStolen;
  }

  void finishPeriod(LoadSampler.Period period, int peerDelayMicros) {
    int sampleMicros =
        period.loadPercent() > MAX_LOAD_PERCENT
            ? 0
            : Math.min(MAX_SAMPLE_MICROS, period.meanDelayMicros());
    delayMicros += SAMPLE_WEIGHT * (sampleMicros - delayMicros);
    isStolen =
        isStolen
            ? delayMicros > Math.max(MIN_RETAINED_DELAY_MICROS, peerDelayMicros)
            : delayMicros > Math.max(MIN_DELAY_MICROS, (double) MIN_PEER_RATIO * peerDelayMicros);
  }
}
