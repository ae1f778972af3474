package io.orgledger.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The feature level of a simulated cluster, and the level that each of its processes knows. Without
 * a call of {@link #setLevel} the store has no {@code cluster} object, and the level is the latest.
 */
public final class SimulatedFeatureLevels {
  private final SimulatedWorld world;
  private final List<AtomicReference<FeatureLevel>> knownLevels = new ArrayList<>();
  private FeatureLevel lowestLevel = FeatureLevel.LATEST;
  private FeatureLevel initialLevel = FeatureLevel.LATEST;
  private int putCount;

  SimulatedFeatureLevels(SimulatedWorld world) {
    this.world = world;
  }

  /** Returns the level of the cluster, which no process exceeds. */
  public FeatureLevel getLevel() {
    Found stored = world.getStore().getObjects().get(ObjectNames.CLUSTER);
    int version = stored == null ? Integer.MAX_VALUE : ObjectFormat.getVersion(stored.body());
    return FeatureLevel.of(Math.min(Math.max(version, 2), FeatureLevel.LATEST.getNumber()));
  }

  /**
   * Returns whether every process knows that the cluster has at least {@code minLevel}. A rise by a
   * simulated process does not count, since it bounds no delay.
   */
  public boolean isKnownToAll(FeatureLevel minLevel) {
    return lowestLevel.isAtLeast(minLevel);
  }

  /** Returns the {@code cluster} object, which {@link #setLevel} must have stored. */
  public ClusterRecord getClusterRecord() {
    Found stored = requireNonNull(world.getStore().getObjects().get(ObjectNames.CLUSTER));
    try {
      return ObjectFormat.CLUSTER.decode(
          ObjectNames.CLUSTER, stored.body(), ClusterRecord.parser());
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns the lowest level that {@link #setLevel} has set. */
  public FeatureLevel getInitialLevel() {
    return initialLevel;
  }

  /** Sets the level of the cluster and of all processes. */
  public void setLevel(FeatureLevel level) {
    initialLevel = level.isAtLeast(initialLevel) ? initialLevel : level;
    putLevel(level);
    lowestLevel = level;
    knownLevels.forEach(known -> known.set(level));
  }

  /**
   * Raises the level to the latest, without a fence. Each process learns of that as in production,
   * and within {@code maxDelay} at the latest.
   */
  public void raiseLevel(Duration maxDelay) {
    world.traceEvent(() -> "the feature level rises to " + FeatureLevel.LATEST);
    putLevel(FeatureLevel.LATEST);
    if (maxDelay.isZero()) {
      setLevel(FeatureLevel.LATEST);
    } else {
      world.schedule(
          maxDelay.toNanos(), () -> knownLevels.forEach(known -> known.set(FeatureLevel.LATEST)));
      world.schedule(maxDelay.toNanos(), () -> lowestLevel = FeatureLevel.LATEST);
    }
  }

  /** Returns the store of a process that has just read the {@code cluster} object. */
  ObjectStore wrapStore(ObjectStore client) {
    var known = new AtomicReference<>(getLevel());
    knownLevels.add(known);
    return new FeatureLevelStore(client, known);
  }

  private void putLevel(FeatureLevel level) {
    ClusterRecord record =
        ClusterRecord.newBuilder().setShardCount(1).setFeatureLevel(level.getNumber()).build();
    world
        .getStore()
        .getObjects()
        .put(
            ObjectNames.CLUSTER,
            new Found(FeatureLevelStore.encodeRecord(record), "level-" + putCount++));
  }
}
