package io.orgledger.testkit.simulation.swarm;

import io.orgledger.testkit.check.Property;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.ledger.LedgerRun;
import io.orgledger.testkit.simulation.model.ArchiveCheck;
import io.orgledger.testkit.simulation.model.PastReadCheck;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a phase of load and faults, and then a phase in which the cluster must recover. */
public final class Simulation {
  private static final int LEDGER_SEED_PERIOD = 4;

  /** The documented tolerance. A longer stall of a link is a partition, and so a fault. */
  private static final Duration MAX_HEALTHY_LATENCY = Duration.ofSeconds(1);

  private Simulation() {}

  /**
   * The outcome of one seed.
   *
   * @param digest equal in two runs only if they had the same events and puts
   * @param ledgerCheckCounts the checked items of the ledger's history; empty if it did not run
   * @param failure the violation or the exception that ended the run, or null
   */
  public record Result(
      long seed,
      long digest,
      long eventCount,
      Duration simulatedTime,
      long acknowledgedWriteCount,
      long roundCount,
      Map<Property, Long> ledgerCheckCounts,
      @Nullable Throwable failure) {}

  /** Returns whether {@code seed} runs the ledger beside the test application. */
  public static boolean runsLedger(long seed) {
    return seed % LEDGER_SEED_PERIOD == 0;
  }

  /** Runs {@code seed}. A trace does not change the run. */
  public static Result run(long seed, @Nullable Consumer<String> traceSink) {
    SimulatedWorld world = new SimulatedWorld(seed);
    if (traceSink != null) {
      world.setTraceSink(traceSink);
    }
    Sampler sampler = new Sampler(new SplittableRandom(world.getRandom().nextLong()));
    SimulatedCluster cluster =
        SwarmSettings.createCluster(
            world,
            sampler,
            history ->
                FeatureLevelFaults.savesRecordsInHeads(world.getSeed())
                    ? history.withRecordsInHeads()
                    : history);
    SwarmSettings.sampleStreams(cluster, sampler);
    Workload workload = new Workload(cluster, sampler);
    Map<Property, Long> ledgerCheckCounts = Map.of();
    Throwable failure = null;
    try {
      ledgerCheckCounts = runPhases(cluster, sampler, workload);
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      world.traceEvent(() -> "failure: " + e);
      failure = e;
    }
    return new Result(
        seed,
        world.getDigest(),
        world.getEventCount(),
        Duration.ofNanos(world.getNanos()),
        workload.getAcknowledgedCount(),
        workload.getKeys().stream()
            .mapToLong(key -> cluster.getAudit().getHead(key).getRound())
            .sum(),
        ledgerCheckCounts,
        failure);
  }

  private static Map<Property, Long> runPhases(
      SimulatedCluster cluster, Sampler sampler, Workload workload) {
    ProcessFaults processes = new ProcessFaults(cluster, sampler);
    FeatureLevelFaults featureLevel = new FeatureLevelFaults(cluster);
    featureLevel.start(processes);
    ZonalFaults zonal = new ZonalFaults(cluster, processes);
    zonal.start();
    EngineFaults engines = new EngineFaults(cluster);
    engines.start();
    BlockingFaults blocking = new BlockingFaults(cluster, sampler);
    FaultInjector faults = new FaultInjector(cluster, sampler, processes, blocking);
    LedgerRun ledger =
        runsLedger(cluster.getWorld().getSeed()) ? LedgerRun.start(cluster, sampler) : null;
    for (int count = sampler.random().nextInt(1, 6); count > 0; count--) {
      processes.startNewReplica();
    }
    cluster.setDeliveryFailureProbability(sampler.random().nextDouble(0.6));
    ArchiveCheck history =
        cluster.getSettings().engine().history().isEnabled()
            ? new ArchiveCheck(
                cluster.getWorld(), cluster.getAudit(), cluster.getModel(), workload.getKeys())
            : null;
    PastReadCheck pastReads =
        history == null
            ? null
            : new PastReadCheck(
                cluster.getWorld(), cluster.getAudit(), cluster.getModel(), workload.getKeys());
    var reservations = new ReservationFaults(cluster, processes, workload.getKeys());
    reservations.start();
    workload.start();
    faults.start();
    cluster.getWorld().runFor(sampler.sampleMillis(4000, 25_000));
    workload.stop();
    faults.stop();
    zonal.stop();
    engines.stop();
    reservations.stop();
    featureLevel.stop();
    cluster.getWorld().getNetwork().setMaxLatency(MAX_HEALTHY_LATENCY);
    if (ledger != null) {
      ledger.stop();
    }
    cluster.setDeliveryFailureProbability(0);
    LivenessCheck liveness = new LivenessCheck(cluster, sampler, workload.getKeys());
    liveness.run(processes, blocking);
    blocking.checkOtherWrites();
    if (history != null) {
      history.checkAllWrites();
    }
    if (pastReads != null) {
      pastReads.finish();
    }
    Map<Property, Long> ledgerCheckCounts = ledger == null ? Map.of() : ledger.finish();
    if (faults.hasShardCuts()) {
      liveness.runWithLastingShardCut(faults);
    }
    return ledgerCheckCounts;
  }
}
