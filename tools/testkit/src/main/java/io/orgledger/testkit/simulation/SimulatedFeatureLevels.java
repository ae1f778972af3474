package io.orgledger.testkit.simulation;

import io.orgledger.internal.store.FeatureLevel;
import java.time.Duration;
import java.util.SplittableRandom;

/** The feature level of a simulated cluster, and the level that each of its processes knows. */
public final class SimulatedFeatureLevels {
  private final SimulatedWorld world;
  private FeatureLevel previousLevel = FeatureLevel.LATEST;
  private FeatureLevel level = FeatureLevel.LATEST;
  private long riseNanos;
  private long maxDelayNanos;

  SimulatedFeatureLevels(SimulatedWorld world) {
    this.world = world;
  }

  /** Returns the level of the cluster, which no process exceeds. */
  public FeatureLevel getLevel() {
    return level;
  }

  /** Returns whether every process knows that the cluster has at least {@code minLevel}. */
  public boolean isKnownToAll(FeatureLevel minLevel) {
    return (world.getNanos() - riseNanos >= maxDelayNanos ? level : previousLevel)
        .isAtLeast(minLevel);
  }

  /** Sets the level of the cluster and of all processes. */
  public void setLevel(FeatureLevel newLevel) {
    previousLevel = newLevel;
    level = newLevel;
  }

  /** Raises the level to the latest. Each process learns of that within {@code maxDelay}. */
  public void raiseLevel(Duration maxDelay) {
    world.traceEvent(() -> "the feature level rises to " + FeatureLevel.LATEST);
    level = FeatureLevel.LATEST;
    riseNanos = world.getNanos();
    maxDelayNanos = maxDelay.toNanos();
  }

  FeatureLevel getKnownLevel(SimulatedProcess process) {
    if (level == previousLevel) {
      return level;
    }
    long delayNanos =
        new SplittableRandom(world.getSeed() + process.getAddress().hashCode())
            .nextLong(maxDelayNanos + 1);
    return world.getNanos() - riseNanos >= delayNanos ? level : previousLevel;
  }
}
