package io.orgledger.testkit.bench;

import java.util.SplittableRandom;

/** The size of each preloaded key, as a function of its index alone. */
public record KeySizes(Distribution distribution, double scale) {
  /** The sizes before scaling. */
  public enum Distribution {
    /** 90% of 50 to 150 KB, 9% up to 1 MB, 0.9% up to 8 MB, 0.1% up to 20 MB. */
    MIXED,
    /** 50 KB at even indexes and 20 MB at odd ones. */
    EXTREMES
  }

  private static final long MIN_BYTES = 50_000;
  private static final long MAX_BYTES = 20_000_000;
  private static final double[] CLASS_QUANTILES = {0.9, 0.99, 0.999, 1};
  private static final long[] CLASS_BOUNDS = {MIN_BYTES, 150_000, 1_000_000, 8_000_000, MAX_BYTES};

  long getSizeBytes(int keyIndex) {
    return (long) (getUnscaledBytes(keyIndex) * scale);
  }

  /** Returns whether the key has the larger size of {@link Distribution#EXTREMES}. */
  static boolean isLargeExtreme(int keyIndex) {
    return keyIndex % 2 == 1;
  }

  private long getUnscaledBytes(int keyIndex) {
    if (distribution == Distribution.EXTREMES) {
      return isLargeExtreme(keyIndex) ? MAX_BYTES : MIN_BYTES;
    }
    var random = new SplittableRandom(keyIndex);
    double quantile = random.nextDouble();
    int sizeClass = 0;
    while (quantile >= CLASS_QUANTILES[sizeClass]) {
      sizeClass++;
    }
    return random.nextLong(CLASS_BOUNDS[sizeClass], CLASS_BOUNDS[sizeClass + 1]);
  }
}
