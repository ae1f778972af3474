package io.orgledger.testkit.simulation.swarm;

import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a phase of load and faults, and then a phase in which the cluster must recover. */
public final class Simulation {
  private Simulation() {}

  /**
   * The outcome of one seed.
   *
   * @param digest equal in two runs only if they had the same events and puts
   * @param failure the violation or the exception that ended the run, or null
   */
  public record Result(
      long seed,
      long digest,
      long eventCount,
      Duration simulatedTime,
      long acknowledgedWriteCount,
      long roundCount,
      @Nullable Throwable failure) {}

  /** Runs {@code seed}. A trace does not change the run. */
  public static Result run(long seed, @Nullable Consumer<String> traceSink) {
    SimulatedWorld world = new SimulatedWorld(seed);
    if (traceSink != null) {
      world.setTraceSink(traceSink);
    }
    Sampler sampler = new Sampler(new SplittableRandom(world.getRandom().nextLong()));
    SimulatedCluster cluster = SwarmSettings.createCluster(world, sampler);
    Workload workload = new Workload(cluster, sampler);
    Throwable failure = null;
    try {
      runPhases(cluster, sampler, workload);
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
        failure);
  }

  private static void runPhases(SimulatedCluster cluster, Sampler sampler, Workload workload) {
    ProcessFaults processes = new ProcessFaults(cluster, sampler);
    FaultInjector faults = new FaultInjector(cluster, sampler, processes);
    for (int count = sampler.random().nextInt(1, 6); count > 0; count--) {
      processes.startNewReplica();
    }
    cluster.setDeliveryFailureProbability(sampler.random().nextDouble(0.6));
    workload.start();
    faults.start();
    cluster.getWorld().runFor(sampler.sampleMillis(4000, 25_000));
    workload.stop();
    faults.stop();
    cluster.setDeliveryFailureProbability(0);
    new LivenessCheck(cluster, sampler, workload.getKeys())
        .run(processes, !faults.mayPostponeJobs());
  }
}
