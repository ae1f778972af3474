package io.orgledger.testkit.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The distributions that a swarm run draws from. */
public record Sampler(RandomGenerator random) {
  public boolean sampleBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T sampleElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns a log-uniform value from {@code min} to {@code max}, so every magnitude is tried. */
  public int sampleMagnitude(int min, int max) {
    return (int) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble()));
  }

  public Duration sampleMillis(int min, int max) {
    return Duration.ofMillis(sampleMagnitude(min, max));
  }

  /** Returns the time to the next event of a Poisson process. */
  public long sampleGapNanos(Duration mean) {
    return (long) (mean.toNanos() * random.nextExponential());
  }

  /** Keeps each value with {@code probability}. */
  public <T> List<T> sampleSubset(List<T> values, double probability) {
    List<T> subset = new ArrayList<>();
    for (T value : values) {
      if (sampleBoolean(probability)) {
        subset.add(value);
      }
    }
    return subset;
  }
}
