package io.orgledger.testkit.simulation.swarm;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalSets;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The zonal buckets of every third seed, and their faults. One bucket of a run may lose data. If it
 * may keep its markers then, the other buckets have no faults, since nothing could detect that
 * combination (journal/decisions/commit/zonal-quorum.md).
 */
final class ZonalFaults {
  private static final int SEED_PERIOD = 3;

  private enum Kind {
    SLOW,
    UNREACHABLE,
    /** One replica loses one bucket. */
    CUT,
    REQUEST_FAULTS,
    EMPTIED,
    ROLLED_BACK,
    /** The bucket is unreachable, and comes back empty. Some replicas and all writers die. */
    ZONE_LOSS,
    /** A rollback, with the death of some replicas and all writers. */
    ZONE_ROLLBACK,
    /** The replicas that start later get other zonal buckets, or none. */
    RECONFIGURATION
  }

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final ProcessFaults processes;
  private final List<SimulatedStore> buckets;
  private final SimulatedStore lossyBucket;
  private final boolean keepsMarkers;
  private final List<Kind> kinds;
  private final Duration meanGap;

  /** The buckets that have a fault. Those of one bucket do not overlap. */
  private final List<SimulatedStore> faultyBuckets = new ArrayList<>();

  private @Nullable ZonalSet givenSet = SimulatedZones.FIRST_SET;
  private boolean stopped;

  ZonalFaults(SimulatedCluster cluster, ProcessFaults processes) {
    this.cluster = cluster;
    this.processes = processes;
    world = cluster.getWorld();
    sampler = new Sampler(new SplittableRandom(world.getSeed() + SEED_PERIOD));
    buckets = world.getZones().getBuckets();
    lossyBucket = buckets.get(sampler.random().nextInt(3));
    keepsMarkers = sampler.sampleBoolean(0.3);
    kinds = sampler.sampleSubset(List.of(Kind.values()), sampler.sampleElement(List.of(0.3, 0.8)));
    meanGap = sampler.sampleMillis(300, 3000);
  }

  static boolean usesZonalBuckets(long seed) {
    return seed % SEED_PERIOD == 0;
  }

  /** Precedes the first replica. */
  void start() {
    if (!usesZonalBuckets(world.getSeed())) {
      return;
    }
    world.getZones().setSelector(address -> givenSet);
    for (SimulatedStore bucket : buckets) {
      bucket.setMaxDelay(FaultInjector.MAX_DELAY);
      bucket.setRequestTimeout(sampler.sampleMillis(500, 2000));
      bucket.setListPageSize(keepsMarkers ? 1000 : sampler.sampleElement(List.of(20, 1000)));
      if (!keepsMarkers && sampler.sampleBoolean(0.2)) {
        bucket.setLatency(LatencyModel.S3_STANDARD);
      }
    }
    world.traceEvent(() -> "zonal faults: " + kinds + ", keepsMarkers=" + keepsMarkers);
    if (!kinds.isEmpty()) {
      scheduleFault();
    }
  }

  /** Undoes the faults. In some runs one bucket then fails for good, and is declared destroyed. */
  void stop() {
    stopped = true;
    buckets.forEach(SimulatedStore::heal);
    if (usesZonalBuckets(world.getSeed()) && sampler.sampleBoolean(0.25)) {
      destroyBucket();
    }
  }

  private void destroyBucket() {
    int index = buckets.indexOf(lossyBucket);
    world.traceEvent(() -> "zonal bucket " + index + " is destroyed");
    lossyBucket.addRule(request -> true, sampleOutage(), Duration.ZERO);
    cluster.getErasures().removeZonalBucket(lossyBucket);
    SimulatedProcess operator = world.startProcess("operator");
    var store = new StoreClient(operator.getStore(), operator, () -> true);
    for (ZonalSet set : List.of(SimulatedZones.FIRST_SET, SimulatedZones.REPLACEMENT_SET)) {
      if (set.getBuckets(index).equals(SimulatedZones.FIRST_SET.getBuckets(index))) {
        store.scheduleTask(
            sampler.sampleMillis(100, 20_000).toNanos(),
            () -> ZonalSets.declareDestroyed(store, set, index, Map.of(), stored -> {}));
      }
    }
  }

  private void scheduleFault() {
    runLater(
        Duration.ofNanos(sampler.sampleGapNanos(meanGap)),
        () -> {
          injectFault(sampler.sampleElement(kinds));
          scheduleFault();
        });
  }

  private void runLater(Duration delay, Runnable task) {
    world.schedule(
        delay.toNanos(),
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  private void injectFault(Kind kind) {
    SimulatedStore bucket = keepsMarkers ? lossyBucket : sampler.sampleElement(buckets);
    world.traceEvent(() -> "zonal fault " + kind + ", bucket " + buckets.indexOf(bucket));
    switch (kind) {
      case SLOW -> {
        Duration delay = sampler.sampleMillis(10, 1500);
        breakBucket(bucket, () -> bucket.addRule(request -> true, StoreFault.NONE, delay));
      }
      case UNREACHABLE -> disconnectBucket(bucket);
      case CUT ->
          breakBucket(
              bucket,
              () ->
                  sampler
                      .sampleSubset(cluster.getLiveReplicas(), 0.4)
                      .forEach(replica -> bucket.disconnectClient(replica.getAddress())));
      case REQUEST_FAULTS -> {
        double probability = sampler.sampleElement(List.of(0.03, 0.15, 0.5));
        breakBucket(bucket, () -> bucket.setFaultProbabilities(Map.of(sampleFault(), probability)));
      }
      case EMPTIED -> restoreObjects(Map.of());
      case ROLLED_BACK -> rollBack(() -> {});
      case ZONE_LOSS -> {
        disconnectBucket(lossyBucket);
        restoreObjects(Map.of());
        killZone();
      }
      case ZONE_ROLLBACK -> rollBack(this::killZone);
      case RECONFIGURATION -> {
        givenSet =
            sampler.sampleBoolean(0.25)
                ? null
                : sampler.sampleElement(
                    List.of(SimulatedZones.FIRST_SET, SimulatedZones.REPLACEMENT_SET));
        sampler.sampleSubset(cluster.getLiveReplicas(), 0.5).forEach(processes::drainReplica);
      }
    }
  }

  private StoreFault sampleFault() {
    return sampler.sampleElement(List.copyOf(EnumSet.range(StoreFault.FAIL, StoreFault.DELAY)));
  }

  private StoreFault sampleOutage() {
    return sampler.sampleElement(
        List.of(StoreFault.TIME_OUT, StoreFault.THROTTLE, StoreFault.FORBID));
  }

  private void disconnectBucket(SimulatedStore bucket) {
    StoreFault fault = sampleOutage();
    breakBucket(bucket, () -> bucket.addRule(request -> true, fault, Duration.ZERO));
  }

  private void breakBucket(SimulatedStore bucket, Runnable fault) {
    if (!faultyBuckets.contains(bucket)) {
      faultyBuckets.add(bucket);
      fault.run();
      runLater(
          sampler.sampleMillis(100, 8000),
          () -> {
            bucket.heal();
            runLater(Duration.ofSeconds(1), () -> faultyBuckets.remove(bucket));
          });
    }
  }

  /** Without {@link #keepsMarkers}, the old state predates the markers that are in use. */
  private void rollBack(Runnable onRestored) {
    Map<String, Found> snapshot = new TreeMap<>(lossyBucket.getObjects());
    if (!keepsMarkers) {
      snapshot.keySet().removeIf(name -> ObjectKind.fromName(name) == ObjectKind.ZONAL_MARKER);
    }
    runLater(
        sampler.sampleMillis(10, 3000),
        () -> {
          restoreObjects(snapshot);
          onRestored.run();
        });
  }

  private void restoreObjects(Map<String, Found> contents) {
    cluster.getErasures().recordDataLoss(lossyBucket, contents);
    lossyBucket.restoreObjects(contents);
  }

  private void killZone() {
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      if (replica.getMetric("stream_attachments") > 0 || sampler.sampleBoolean(0.35)) {
        processes.killReplica(replica);
      }
    }
  }
}
