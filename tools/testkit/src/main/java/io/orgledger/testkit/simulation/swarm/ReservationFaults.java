package io.orgledger.testkit.simulation.swarm;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * In half of the seeds with zonal buckets, moves keys and stops a holder or its successor just
 * after a round has been reserved. That state lasts for milliseconds, so random faults rarely meet
 * it.
 */
final class ReservationFaults {
  private static final Duration MIN_FAULT_GAP = Duration.ofSeconds(1);

  private enum Kind {
    KILL,
    PAUSE,
    FALSE_SEAL,
    DRAIN
  }

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final ProcessFaults processes;
  private final Sampler sampler;
  private final List<String> keys;
  private long nextFaultNanos;
  private boolean stopped;

  ReservationFaults(SimulatedCluster cluster, ProcessFaults processes, List<String> keys) {
    this.cluster = cluster;
    this.processes = processes;
    this.keys = keys;
    world = cluster.getWorld();
    sampler = new Sampler(new SplittableRandom(~world.getSeed()));
  }

  void start() {
    if (!ZonalFaults.usesZonalBuckets(world.getSeed()) || sampler.sampleBoolean(0.5)) {
      return;
    }
    scheduleMove();
    world
        .getStore()
        .addObserver(
            (request, previous, current) ->
                keys.stream()
                    .filter(key -> request.name().equals(ObjectNames.getHeadName(key)))
                    .forEach(this::onHeadPut));
  }

  void stop() {
    stopped = true;
  }

  private void scheduleMove() {
    runLater(
        sampler.sampleMillis(500, 4000),
        () -> {
          List<SimulatedReplica> live = cluster.getLiveReplicas();
          if (live.size() < 2 || sampler.sampleBoolean(0.4)) {
            processes.startNewReplica();
          } else {
            processes.drainReplica(sampler.sampleElement(live));
          }
          scheduleMove();
        });
  }

  private void onHeadPut(String key) {
    Head head = cluster.getAudit().findReservedHead(key);
    if (head == null || world.getNanos() < nextFaultNanos || sampler.sampleBoolean(0.5)) {
      return;
    }
    nextFaultNanos = world.getNanos() + MIN_FAULT_GAP.toNanos();
    for (long logId :
        sampler.sampleSubset(List.of(head.getPredecessorLogId(), head.getLogId()), 0.6)) {
      runLater(sampler.sampleMillis(1, 100), () -> injectFault(logId));
    }
  }

  private void injectFault(long logId) {
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      if (replica.getLogIds().contains(logId)) {
        Kind kind = sampler.sampleElement(List.of(Kind.values()));
        world.traceEvent(() -> "reservation fault " + kind + " at " + replica.getAddress());
        switch (kind) {
          case KILL -> processes.killReplica(replica);
          case PAUSE -> {
            replica.getProcess().pause();
            world.schedule(sampler.sampleMillis(50, 3000).toNanos(), replica.getProcess()::resume);
          }
          case FALSE_SEAL -> cluster.sendSeal(logId);
          case DRAIN -> processes.drainReplica(replica);
        }
      }
    }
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
}
