package io.orgledger.testkit.simulation.deploy;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Evenly spaced ranks of the reference fleet's Zipf keys, starting with the busiest. */
final class ZipfSample {
  private static final int REFERENCE_REPLICA_COUNT = 400;
  private static final double EXPONENT = 0.99;

  private final double[] cumulativeWeights;
  private final double rateFactor;

  ZipfSample(int replicaCount) {
    double rankStep = (double) REFERENCE_REPLICA_COUNT / replicaCount;
    cumulativeWeights = accumulateWeights(replicaCount, rankStep);
    double[] allWeights = accumulateWeights(REFERENCE_REPLICA_COUNT, 1);
    rateFactor = getTotal(cumulativeWeights) * rankStep / getTotal(allWeights);
  }

  /** Returns the rate of the sample over that of as many average keys. */
  double getRateFactor() {
    return rateFactor;
  }

  /** Returns an index into the sample, of which 0 is the busiest key. */
  int drawRank(RandomGenerator random) {
    int index =
        Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotal(cumulativeWeights)));
    return index < 0 ? -index - 1 : index;
  }

  private static double[] accumulateWeights(int replicaCount, double rankStep) {
    double[] weights = new double[replicaCount * FleetSettings.REFERENCE_KEYS_PER_REPLICA];
    Arrays.setAll(weights, index -> Math.pow(1 + index * rankStep, -EXPONENT));
    for (int index = 1; index < weights.length; index++) {
      weights[index] += weights[index - 1];
    }
    return weights;
  }

  private static double getTotal(double[] cumulativeWeights) {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}
