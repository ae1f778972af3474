package io.orgledger.testkit.simulation.swarm;

import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.upgrade.FeatureLevelRise;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.FeatureLevelAudit;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedRelease;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The feature level of a run. Of seven seeds, four start at the latest level and one stays at an
 * earlier one. The other two start with replicas of both releases, and rise during the faults. The
 * earlier level alternates between 2 and 3.
 */
final class FeatureLevelFaults {
  private static final int SEED_PERIOD = 7;
  private static final int HELD_INDEX = 0;
  private static final int FORCED_INDEX = 1;
  private static final int AUTOMATIC_INDEX = 2;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private double previousReleaseShare = 0.5;

  FeatureLevelFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    world = cluster.getWorld();
    sampler = new Sampler(new SplittableRandom(world.getSeed()));
  }

  /**
   * Half of the seeds at the latest level put heads with records, like those that 0.3.0 has left.
   */
  static boolean savesRecordsInHeads(long seed) {
    return Math.floorMod(seed, SEED_PERIOD) >= SEED_PERIOD - 2;
  }

  /** Precedes the first replica. */
  void start(ProcessFaults processes) {
    int index = Math.floorMod(world.getSeed(), SEED_PERIOD);
    if (index > AUTOMATIC_INDEX) {
      return;
    }
    boolean isLevel2 = Math.floorMod(world.getSeed(), 2 * SEED_PERIOD) < SEED_PERIOD;
    world.getFeatureLevels().setLevel(isLevel2 ? FeatureLevel.LEVEL_2 : FeatureLevel.LEVEL_3);
    var audit = new FeatureLevelAudit(world.getStore().getObjects(), cluster.getAudit());
    world.getStore().addObserver(audit);
    // Otherwise a write that a zonal segment saves would count as one of the next root.
    world.getZones().getBuckets().forEach(bucket -> bucket.addObserver(audit));
    if (index == HELD_INDEX) {
      return;
    }
    SimulatedRelease current =
        index == FORCED_INDEX ? SimulatedRelease.HOLDING : SimulatedRelease.RISING;
    cluster.setReleaseSampler(
        () -> sampler.sampleBoolean(previousReleaseShare) ? SimulatedRelease.PREVIOUS : current);
    world.schedule(
        sampler.sampleMillis(500, 3900).toNanos(),
        index == FORCED_INDEX ? this::forceRise : () -> replacePreviousRelease(processes));
  }

  /** Kills the replicas of the previous release that have not yet noticed their fence. */
  void stop() {
    previousReleaseShare = 0;
    listPreviousReplicas().forEach(replica -> replica.getProcess().crash());
  }

  /**
   * Rises as if every replica of the previous release had looked dead, in a process that may crash.
   * Those that start later had read the {@code cluster} object before.
   */
  private void forceRise() {
    previousReleaseShare = 0.25;
    SimulatedProcess process = world.startProcess("migrate");
    new FeatureLevelRise(new StoreClient(process.getStore(), process, process::isAlive))
        .updateRecord(FeatureLevelRise::raiseLevel, () -> {});
    if (sampler.sampleBoolean(0.3)) {
      world.schedule(sampler.sampleMillis(50, 1000).toNanos(), process::crash);
    }
  }

  private void replacePreviousRelease(ProcessFaults processes) {
    previousReleaseShare = 0;
    listPreviousReplicas().forEach(processes::drainReplica);
  }

  private List<SimulatedReplica> listPreviousReplicas() {
    return cluster.getLiveReplicas().stream()
        .filter(replica -> replica.getRelease() == SimulatedRelease.PREVIOUS)
        .toList();
  }
}
