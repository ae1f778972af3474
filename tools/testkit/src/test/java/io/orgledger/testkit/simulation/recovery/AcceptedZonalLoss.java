package io.orgledger.testkit.simulation.recovery;

import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.LossEpoch;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalSets;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Loses two zonal buckets together with replicas, and follows the steps of {@code zonal
 * --accept-data-loss}. The command's own code blocks in real time, and so cannot run here.
 */
final class AcceptedZonalLoss {
  private static final Duration LOAD_INTERVAL = Duration.ofMillis(10);
  private static final Duration ATTACHMENT_TIMEOUT = Duration.ofSeconds(20);

  private final SimulatedRegion region;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private boolean hasLoad = true;

  AcceptedZonalLoss(SimulatedRegion region, Sampler sampler) {
    this.region = region;
    this.sampler = sampler;
    world = region.world;
  }

  /** Starts a load, and waits until a replica saves its writes in the zonal buckets. */
  void attachReplicas() {
    sendLoad();
    world.runUntil(
        () -> !findAttachedRoots(region.getLiveReplicas()).isEmpty(), ATTACHMENT_TIMEOUT);
  }

  /** The third bucket misses the writes of {@code lastWrites}, and any handoff of that time. */
  void loseWrites(Runnable lastWrites) {
    if (sampler.sampleBoolean(0.3)) {
      region.replaceReplica();
    }
    Runnable reconnect =
        world.getZones().getBucket(2).addRule(request -> true, StoreFault.TIME_OUT, Duration.ZERO);
    lastWrites.run();
    hasLoad = false;
    List<SimulatedReplica> victims = sampler.sampleSubset(region.getLiveReplicas(), 0.8);
    for (SimulatedReplica victim : victims) {
      victim.getProcess().crash();
      region.startReplica();
    }
    world.getZones().getBucket(0).restoreObjects(Map.of());
    world.getZones().getBucket(1).restoreObjects(Map.of());
    reconnect.run();
    world.runFor(sampler.sampleMillis(3000, 10_000));
    declareDestroyed(0, Map.of());
    Map<Long, Long> sequencesByLogId = new TreeMap<>();
    findAttachedRoots(region.getStoppedReplicas())
        .forEach(root -> sequencesByLogId.put(root.getLogId(), root.getSequence()));
    if (!sequencesByLogId.isEmpty()) {
      raiseEpoch();
    }
    declareDestroyed(1, sequencesByLogId);
  }

  /** Only a busy replica attaches to a zonal stream. */
  private void sendLoad() {
    if (hasLoad) {
      long nanos = world.getNanos();
      Write<?> write =
          Accounts.createPut("busy-" + sampler.random().nextInt(6), "load-" + nanos, "load", "0");
      region.submitRequest(Messages.encodeWrite(write), response -> {});
      world.schedule(LOAD_INTERVAL.toNanos(), this::sendLoad);
    }
  }

  private List<Root> findAttachedRoots(List<SimulatedReplica> replicas) {
    List<Root> roots = new ArrayList<>();
    for (SimulatedReplica replica : replicas) {
      Found found = world.getStore().getObjects().get(ObjectNames.getRootName(replica.getLogId()));
      try {
        if (found != null) {
          roots.add(ObjectFormat.decodeRoot(replica.getLogId(), found.body()));
        }
      } catch (CorruptObjectException e) {
        throw new AssertionError(e);
      }
    }
    roots.removeIf(root -> root.getAttachment().getZonalSetId() == 0);
    return roots;
  }

  private void raiseEpoch() {
    ClusterRecord record = region.getClusterRecord();
    ClusterRecord.Builder next = record.toBuilder();
    LossEpoch.raiseEpoch(
        next,
        LossEpoch.computeNextEpoch(record, world.getWallMillis()),
        /* mayHaveDelivered= */ true);
    region.putObject(ObjectNames.CLUSTER, FeatureLevelStore.encodeRecord(next.build()));
    world.runFor(Duration.ofSeconds(11));
  }

  private void declareDestroyed(int bucketIndex, Map<Long, Long> sequencesByLogId) {
    SimulatedProcess process = region.startProcess("operator");
    var storedSet = new CompletableFuture<ZonalSet>();
    ZonalSets.declareDestroyed(
        new StoreClient(process.getStore(), process, () -> true),
        SimulatedZones.FIRST_SET,
        bucketIndex,
        sequencesByLogId,
        storedSet::complete);
    region.awaitResult(storedSet);
  }
}
