package io.orgledger.testkit.simulation.swarm;

import io.orgledger.api.Empty;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.direct.DeliveryDigest;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.ledger.StoreInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One seed of exports during transfers and faults. An export that equal delivery digests accept
 * must be a consistent cut (safety rule 39), whichever replicas obey its delivery barrier.
 */
public final class ExportSimulation {
  private static final int EXPORT_COUNT = 5;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration LEASE = Duration.ofMinutes(1);

  private final SimulatedWorld world;
  private final Sampler sampler;
  private final SimulatedCluster cluster;
  private final StoreReader reader;

  /** The share of the replicas that know of the barrier. */
  private double barrierShare;

  /** How one export ended. */
  public enum Verdict {
    ACCEPTED,
    REFUSED_CONSISTENT,
    REFUSED_INCONSISTENT,
    UNREADABLE
  }

  /** One export, and the share of the replicas that knew of its barrier. */
  public record Export(double barrierShare, Verdict verdict) {}

  private ExportSimulation(long seed, boolean samplesSettings) {
    world = new SimulatedWorld(seed);
    sampler = new Sampler(new SplittableRandom(world.getRandom().nextLong()));
    if (samplesSettings) {
      cluster = SwarmSettings.createCluster(world, sampler);
      SwarmSettings.sampleStreams(cluster, sampler);
    } else {
      cluster = new SimulatedCluster(world, ClusterSettings.DEFAULT);
    }
    SimulatedProcess process = world.startProcess("exporter");
    reader = StoreInspector.createReader(process, process.getStore());
  }

  /** Runs {@code seed}, and throws at a violation. */
  public static List<Export> run(long seed) {
    return run(seed, Duration.ZERO);
  }

  /** Like {@link #run(long)}, with handlers that answer {@code extraAnswerDelay} later. */
  public static List<Export> run(long seed, Duration extraAnswerDelay) {
    return new ExportSimulation(seed, /* samplesSettings= */ true).runExports(extraAnswerDelay);
  }

  /**
   * Runs one export without faults. An attempt starts before it, and the credit and the completion
   * are saved between its reads of the receiver and of the sender.
   */
  public static Verdict runAcrossCompletion(long seed) {
    return new ExportSimulation(seed, /* samplesSettings= */ false).runExportAcrossCompletion();
  }

  private Verdict runExportAcrossCompletion() {
    var transfers = new TransferWorkload(cluster, sampler, Duration.ZERO);
    new ProcessFaults(cluster, sampler).startNewReplica();
    world.runFor(Duration.ofSeconds(5));
    var creditPermit = new CompletableFuture<Empty>();
    transfers.startBlockedTransfer(creditPermit);
    return runExport(
        () -> {
          if (creditPermit.complete(Empty.INSTANCE)) {
            world.runFor(Duration.ofSeconds(8));
          }
        });
  }

  private List<Export> runExports(Duration extraAnswerDelay) {
    var transfers = new TransferWorkload(cluster, sampler, extraAnswerDelay);
    var processes = new ProcessFaults(cluster, sampler);
    var faults =
        new FaultInjector(cluster, sampler, processes, new BlockingFaults(cluster, sampler));
    for (int count = sampler.random().nextInt(1, 5); count > 0; count--) {
      processes.startNewReplica();
    }
    transfers.scheduleTransfers();
    faults.start();
    pollBarrier();
    List<Export> exports = new ArrayList<>();
    while (exports.size() < EXPORT_COUNT) {
      barrierShare = 0;
      world.runFor(sampler.sampleMillis(1000, 5000));
      barrierShare = sampler.sampleElement(List.of(0.0, 0.5, 1.0));
      world.runFor(sampler.sampleMillis(500, 3000));
      exports.add(
          new Export(barrierShare, runExport(() -> world.runFor(sampler.sampleMillis(1, 1500)))));
    }
    return exports;
  }

  private void pollBarrier() {
    List<SimulatedReplica> replicas = cluster.getLiveReplicas();
    for (int index = 0; index < replicas.size(); index++) {
      SimulatedReplica replica = replicas.get(index);
      ClusterRecord.Builder record = ClusterRecord.newBuilder();
      if (index < barrierShare * replicas.size()) {
        record.putDeliveryBarriers(1, replica.getProcess().getWallMillis() + LEASE.toMillis());
      }
      replica.setClusterRecord(record.build());
    }
    world.schedule(POLL_INTERVAL.toNanos(), this::pollBarrier);
  }

  private Verdict runExport(Runnable afterRead) {
    DeliveryDigest baseline = readDigest();
    Set<String> steps = new TreeSet<>();
    for (String key : TransferWorkload.KEYS) {
      QueryResult<String> result =
          waitForResult(reader.query(key, TransferWorkload.LIST_STEPS, Empty.INSTANCE));
      if (result == null || result.status() != QueryResult.Status.OK) {
        return Verdict.UNREADABLE;
      }
      steps.addAll(result.requireValue().lines().toList());
      afterRead.run();
    }
    DeliveryDigest digest = readDigest();
    if (baseline == null || digest == null || digest.unreadableKey() != null) {
      return Verdict.UNREADABLE;
    }
    String missingCause = TransferWorkload.findMissingCause(steps);
    if (digest.hashSum() != baseline.hashSum()) {
      return missingCause == null ? Verdict.REFUSED_CONSISTENT : Verdict.REFUSED_INCONSISTENT;
    }
    Violation.check(
        missingCause == null,
        "rule 39: seed %d: an accepted export has %s",
        world.getSeed(),
        missingCause);
    return Verdict.ACCEPTED;
  }

  private @Nullable DeliveryDigest readDigest() {
    return waitForResult(DeliveryDigest.readDigest(reader, DeliveryDigest.DELIVERY_VERSION));
  }

  private <T> @Nullable T waitForResult(CompletableFuture<T> future) {
    return world.runUntil(future::isDone, READ_TIMEOUT) && !future.isCompletedExceptionally()
        ? future.join()
        : null;
  }
}
