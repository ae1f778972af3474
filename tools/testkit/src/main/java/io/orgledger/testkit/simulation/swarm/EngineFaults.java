package io.orgledger.testkit.simulation.swarm;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * In some runs, gives the replicas several engines, and injects the faults that hit only one
 * secondary engine. No other draw depends on these.
 */
final class EngineFaults {
  private static final double RUN_SHARE = 0.35;
  private static final List<Integer> ENGINE_COUNTS = List.of(1, 2, 2, 3, 4);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final Lifetime lifetime = new Lifetime();
  private final List<Runnable> pendingUndos = new ArrayList<>();

  EngineFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    world = cluster.getWorld();
    sampler = new Sampler(new SplittableRandom(~world.getSeed()).split().split());
  }

  /** Must precede the start of the first replica. */
  void start() {
    if (sampler.sampleBoolean(RUN_SHARE)) {
      cluster.setEngineCountSampler(() -> sampler.sampleElement(ENGINE_COUNTS));
      if (sampler.sampleBoolean(0.7)) {
        scheduleFault();
      }
    }
  }

  /** Ends the faults that are in effect too. */
  void stop() {
    lifetime.close();
    pendingUndos.forEach(Runnable::run);
    pendingUndos.clear();
  }

  private void scheduleFault() {
    world.schedule(
        sampler.sampleMillis(100, 5000).toNanos(),
        lifetime.bindTask(
            () -> {
              List<SimulatedReplica> replicas =
                  cluster.getLiveReplicas().stream()
                      .filter(replica -> replica.getLogIds().size() > 1)
                      .toList();
              if (!replicas.isEmpty()) {
                injectFault(sampler.sampleElement(replicas));
              }
              scheduleFault();
            }));
  }

  private void injectFault(SimulatedReplica replica) {
    int index = sampler.random().nextInt(1, replica.getLogIds().size());
    long logId = replica.getLogIds().get(index);
    if (sampler.sampleBoolean(0.6)) {
      world.traceEvent(() -> "engine " + index + " of " + replica.getAddress() + " stalls");
      scheduleUndo(replica.getSecondaryThreads().get(index - 1).stall());
    } else if (sampler.sampleBoolean(0.5)) {
      world.traceEvent(() -> "false seal of engine " + index + " of " + replica.getAddress());
      cluster.sendSeal(logId);
    } else {
      String name = ObjectNames.getRootName(logId);
      world.traceEvent(() -> "puts of " + name + " are throttled");
      scheduleUndo(
          world
              .getStore()
              .addRule(request -> request.isPut(name), StoreFault.THROTTLE, Duration.ZERO));
    }
  }

  private void scheduleUndo(Runnable undo) {
    pendingUndos.add(undo);
    world.schedule(
        MILLISECONDS.toNanos(sampler.sampleMagnitude(5, 8000)),
        () -> {
          if (pendingUndos.remove(undo)) {
            undo.run();
          }
        });
  }
}
