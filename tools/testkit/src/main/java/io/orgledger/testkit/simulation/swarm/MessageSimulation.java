package io.orgledger.testkit.simulation.swarm;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Empty;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.direct.DeliveryDigest;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.testkit.audit.StandbyAudit;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.ledger.StoreInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed of transfers by messages under all faults (safety rules 58 and 59). The sum is checked
 * in each accepted export, in a promoted standby, and in the primary once every message has
 * completed.
 */
public final class MessageSimulation {
  private static final int EXPORT_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration BARRIER_LEASE = Duration.ofMinutes(1);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final MessageWorkload workload;
  private final ProcessFaults processes;
  private final ZonalFaults zonal;
  private final EngineFaults engines;
  private final FaultInjector faults;
  private final StoreReader primaryReader;
  private boolean hasBarrier;

  /** What one seed has covered. The counts of transfers are those of the primary at the end. */
  public record Result(
      long completedCount,
      long refundedCount,
      long erasureCount,
      long restoreCount,
      long exportedPendingCount,
      long promotedPendingCount) {}

  private MessageSimulation(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    world = cluster.getWorld();
    world.getFeatureLevels().setLevel(FeatureLevel.LATEST);
    SwarmSettings.sampleStreams(cluster, sampler);
    workload = new MessageWorkload(cluster, sampler);
    processes = new ProcessFaults(cluster, sampler);
    zonal = new ZonalFaults(cluster, processes);
    engines = new EngineFaults(cluster);
    faults = new FaultInjector(cluster, sampler, processes, new BlockingFaults(cluster, sampler));
    SimulatedProcess process = world.startProcess("exporter");
    primaryReader = StoreInspector.createReader(process, process.getStore());
  }

  /** Runs {@code seed}, and throws at a violation. A trace does not change the run. */
  public static Result run(long seed, @Nullable Consumer<String> traceSink) {
    for (var seeds = new SplittableRandom(seed); true; ) {
      var world = new SimulatedWorld(seeds.nextLong());
      var sampler = new Sampler(new SplittableRandom(world.getRandom().nextLong()));
      SimulatedCluster cluster = SwarmSettings.createCluster(world, sampler);
      // A message rightly stays pending while its receiver's owner admits no further key.
      if (cluster.getSettings().engine().ownership().maxHeldKeys() == Integer.MAX_VALUE) {
        if (traceSink != null) {
          world.setTraceSink(traceSink);
        }
        return new MessageSimulation(cluster, sampler).runPhases();
      }
    }
  }

  private Result runPhases() {
    cluster.setStartListener(this::sendClusterRecord);
    zonal.start();
    engines.start();
    for (int count = sampler.random().nextInt(1, 5); count > 0; count--) {
      processes.startNewReplica();
    }
    pollClusterRecord();
    workload.start();
    faults.start();
    long exportedPendingCount = 0;
    for (int index = 0; index < EXPORT_COUNT; index++) {
      world.runFor(sampler.sampleMillis(2000, 10_000));
      exportedPendingCount += runExport();
    }
    EngineSettings engine = cluster.getSettings().engine();
    long promotedPendingCount =
        engine.history().retentionMillis() > TIMEOUT.toMillis() ? runPromotion() : 0;
    workload.stop();
    faults.stop();
    zonal.stop();
    engines.stop();
    MessageWorkload.Counts counts = waitForCompletions();
    return new Result(
        counts.completedCount(),
        counts.refundedCount(),
        workload.getErasureCount(),
        workload.getRestoreCount(),
        exportedPendingCount,
        promotedPendingCount);
  }

  private void pollClusterRecord() {
    cluster.getLiveReplicas().forEach(this::sendClusterRecord);
    world.schedule(POLL_INTERVAL.toNanos(), this::pollClusterRecord);
  }

  private void sendClusterRecord(SimulatedReplica replica) {
    ClusterRecord.Builder record = world.getFeatureLevels().getClusterRecord().toBuilder();
    if (hasBarrier) {
      record.putDeliveryBarriers(
          1, replica.getProcess().getWallMillis() + BARRIER_LEASE.toMillis());
    }
    replica.setClusterRecord(record.build());
  }

  /** Returns the number of pending transfers in the export, or 0 if it is refused. */
  private long runExport() {
    hasBarrier = sampler.sampleBoolean(0.7);
    world.runFor(sampler.sampleMillis(300, 3000));
    Set<Long> acknowledged = workload.copyAcknowledgedNumbers();
    List<String> listings = readCut(primaryReader, sampler.sampleMillis(1, 1000));
    hasBarrier = false;
    return listings == null
        ? 0
        : workload.checkCut("an export", listings, acknowledged).pendingCount();
  }

  /**
   * Returns the number of pending transfers in the standby, or 0 if the faults prevent its first
   * copy. The primary counts as lost, and keeps running.
   */
  private long runPromotion() {
    var standby = new StandbyFaults(cluster, sampler);
    SimulatedStore store = standby.getStore();
    var audit = new StandbyAudit(cluster.getAudit());
    store.addObserver(
        (request, previous, current) -> audit.auditStandbyPut(request.name(), current));
    standby.startReplicators();
    boolean isSeeded = world.runUntil(() -> isSeeded(audit.findProgress()), Duration.ofSeconds(40));
    world.runFor(sampler.sampleMillis(500, 15_000));
    standby.stop();
    if (!isSeeded) {
      return 0;
    }
    List<Promotion.Report> reports = new ArrayList<>();
    standby.startPromotion(/* hasPrimary= */ false, reports::add);
    workload.stop();
    check(
        world.runUntil(() -> !reports.isEmpty(), TIMEOUT), "liveness: the promotion has not ended");
    if (!reports.get(0).incompleteKeys().isEmpty()) {
      return 0;
    }
    SimulatedProcess process = world.startProcess("standby-reader");
    List<String> listings =
        readCut(StoreInspector.createReader(process, store.createClient(process)), Duration.ZERO);
    check(listings != null, "the promoted standby is unreadable");
    return workload
        .checkCut("the standby", requireNonNull(listings), /* requiredNumbers= */ Set.of())
        .pendingCount();
  }

  private static boolean isSeeded(@Nullable StandbyProgress progress) {
    return progress != null && Progress.isSeeded(progress);
  }

  private MessageWorkload.Counts waitForCompletions() {
    long deadlineNanos = world.getNanos() + TIMEOUT.toNanos();
    MessageWorkload.Counts counts = null;
    while (counts == null || counts.pendingCount() > 0) {
      check(
          world.getNanos() < deadlineNanos,
          "liveness: the messages have not completed: %s",
          counts);
      if (cluster.getLiveReplicas().stream().allMatch(SimulatedReplica::isDraining)) {
        processes.startNewReplica();
      }
      world.runFor(Duration.ofSeconds(5));
      Set<Long> acknowledged = workload.copyAcknowledgedNumbers();
      List<String> listings = readCut(primaryReader, Duration.ZERO);
      if (listings != null) {
        counts = workload.checkCut("the primary", listings, acknowledged);
      }
    }
    return counts;
  }

  /** Reads all keys as an export does. Returns null if that export would fail. */
  private @Nullable List<String> readCut(StoreReader reader, Duration readGap) {
    DeliveryDigest baseline = readDigest(reader);
    List<String> listings = new ArrayList<>();
    for (String key : MessageWorkload.KEYS) {
      QueryResult<String> result =
          waitForResult(reader.query(key, MessageWorkload.LIST_COUNTERS, Empty.INSTANCE));
      if (result == null || result.status() != QueryResult.Status.OK) {
        return null;
      }
      listings.add(result.requireValue());
      world.runFor(readGap);
    }
    return baseline != null
            && baseline.unreadableKey() == null
            && baseline.equals(readDigest(reader))
        ? listings
        : null;
  }

  private @Nullable DeliveryDigest readDigest(StoreReader reader) {
    return waitForResult(DeliveryDigest.readDigest(reader, DeliveryDigest.DELIVERY_VERSION));
  }

  private <T> @Nullable T waitForResult(CompletableFuture<T> future) {
    return world.runUntil(future::isDone, READ_TIMEOUT) && !future.isCompletedExceptionally()
        ? future.join()
        : null;
  }
}
