package io.orgledger.testkit.simulation.deploy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.testkit.simulation.SimulatedWorld;
import java.util.function.DoubleConsumer;
import java.util.random.RandomGenerator;

/**
 * The episodes in which the host of one virtual machine withholds a part of its core. Their depth
 * and duration are those of the reference machines (journal/decisions/ownership/load-classes.md).
 */
final class StolenTime {
  private static final long MIN_EPISODE_NANOS = SECONDS.toNanos(5);
  private static final long MAX_EPISODE_NANOS = SECONDS.toNanos(20);
  private static final double MIN_STOLEN_FRACTION = 0.3;
  private static final double MAX_STOLEN_FRACTION = 0.6;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final double meanGapNanos;
  private final DoubleConsumer setContention;

  /** Starts episodes that cover {@code timeFraction} of the time, above 0 and below 1. */
  StolenTime(
      SimulatedWorld world,
      RandomGenerator random,
      double timeFraction,
      DoubleConsumer setContention) {
    this.world = world;
    this.random = random;
    this.setContention = setContention;
    meanGapNanos = (MIN_EPISODE_NANOS + MAX_EPISODE_NANOS) / 2.0 * (1 / timeFraction - 1);
    endEpisode();
  }

  private void startEpisode() {
    setContention.accept(1 / (1 - random.nextDouble(MIN_STOLEN_FRACTION, MAX_STOLEN_FRACTION)));
    world.schedule(random.nextLong(MIN_EPISODE_NANOS, MAX_EPISODE_NANOS), this::endEpisode);
  }

  private void endEpisode() {
    setContention.accept(1);
    world.schedule(Math.round(meanGapNanos * random.nextExponential()), this::startEpisode);
  }
}
