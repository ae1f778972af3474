package io.orgledger.testkit.load;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** How writes and reads are spread over the keys. */
public enum KeyDistribution {
  /** Zipf with exponent 0.99. The seed selects the most frequent key. */
  ZIPF,
  UNIFORM,
  /** 90% of the load goes to 1% of the keys, and to another 1% every five seconds. */
  MOVING,
  /** Every key in turn. */
  SWEEP;

  private static final double ZIPF_EXPONENT = 0.99;
  private static final double HOT_SET_LOAD_FRACTION = 0.9;
  private static final int HOT_SET_COUNT = 100;
  private static final long HOT_SET_PERIOD_NANOS = 5 * EpochClock.NANOS_PER_SECOND;

  /** Draws key indexes. Thread safe. */
  public interface Sampler {
    int drawKeyIndex(RandomGenerator random, long epochNanos);
  }

  public Sampler createSampler(int keyCount, long seed) {
    long firstKeyIndex = getFirstKeyIndex(keyCount, seed);
    Sampler rankSampler = createRankSampler(keyCount);
    return (random, epochNanos) ->
        (int) ((firstKeyIndex + rankSampler.drawKeyIndex(random, epochNanos)) % keyCount);
  }

  /** Returns the {@code count} most frequent keys of {@link #ZIPF}. */
  public static List<Integer> getHottestKeys(int keyCount, long seed, int count) {
    long firstKeyIndex = getFirstKeyIndex(keyCount, seed);
    return IntStream.range(0, Math.min(count, keyCount))
        .mapToObj(rank -> (int) ((firstKeyIndex + rank) % keyCount))
        .toList();
  }

  private static int getFirstKeyIndex(int keyCount, long seed) {
    return new SplittableRandom(seed).nextInt(keyCount);
  }

  private Sampler createRankSampler(int keyCount) {
    return switch (this) {
      case ZIPF -> createZipfSampler(keyCount);
      case UNIFORM -> (random, epochNanos) -> random.nextInt(keyCount);
      case MOVING -> {
        int hotKeyCount = Math.max(1, keyCount / HOT_SET_COUNT);
        yield (random, epochNanos) ->
            random.nextDouble() < HOT_SET_LOAD_FRACTION
                ? (int) (epochNanos / HOT_SET_PERIOD_NANOS % HOT_SET_COUNT) * hotKeyCount
                    + random.nextInt(hotKeyCount)
                : random.nextInt(keyCount);
      }
      case SWEEP -> {
        AtomicLong drawCount = new AtomicLong();
        yield (random, epochNanos) -> (int) (drawCount.getAndIncrement() % keyCount);
      }
    };
  }

  private static Sampler createZipfSampler(int keyCount) {
    double[] cumulativeWeights = new double[keyCount];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -ZIPF_EXPONENT));
    for (int rank = 1; rank < keyCount; rank++) {
      cumulativeWeights[rank] += cumulativeWeights[rank - 1];
    }
    return (random, epochNanos) -> {
      double weight = random.nextDouble(cumulativeWeights[keyCount - 1]);
      int index = Arrays.binarySearch(cumulativeWeights, weight);
      return index < 0 ? -index - 1 : index;
    };
  }
}
