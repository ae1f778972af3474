package io.orgledger.testkit.simulation.swarm;

import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;

/** Starts, stops and replaces replicas, as an orchestrator and failing machines would. */
final class ProcessFaults {
  private static final int MAX_REPLICA_COUNT = 9;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private int nextIndex;
  private boolean stopped;

  ProcessFaults(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    world = cluster.getWorld();
  }

  void startNewReplica() {
    if (cluster.getLiveReplicas().size() < MAX_REPLICA_COUNT) {
      String name = "r" + nextIndex++;
      cluster.startReplica(name, name);
    }
  }

  /** Either process can take the later generation, so either may stop. */
  void startDuplicate(SimulatedReplica original) {
    if (cluster.getLiveReplicas().size() < MAX_REPLICA_COUNT) {
      startUnderName(original.getName(), "r" + nextIndex++);
    }
  }

  void crashReplica(SimulatedReplica replica) {
    replica.getProcess().crash();
    scheduleReplacement(replica);
  }

  void powerOffReplica(SimulatedReplica replica) {
    replica.getProcess().powerOff();
    scheduleReplacement(replica);
  }

  void killReplica(SimulatedReplica replica) {
    if (sampler.sampleBoolean(0.5)) {
      crashReplica(replica);
    } else {
      powerOffReplica(replica);
    }
  }

  void drainReplica(SimulatedReplica replica) {
    if (!replica.isDraining()) {
      replica.drain(sampler.sampleMillis(50, 5000));
      scheduleReplacement(replica);
    }
  }

  void stop() {
    stopped = true;
  }

  private void scheduleReplacement(SimulatedReplica replica) {
    if (sampler.sampleBoolean(0.85)) {
      Duration delay = sampler.sampleMillis(10, 5000);
      world.schedule(delay.toNanos(), () -> startReplacement(replica));
    }
  }

  private void startReplacement(SimulatedReplica predecessor) {
    List<SimulatedReplica> live = cluster.getLiveReplicas();
    if (stopped || live.size() >= MAX_REPLICA_COUNT) {
      return;
    }
    boolean isAddressFree =
        live.stream().noneMatch(replica -> replica.getAddress().equals(predecessor.getAddress()));
    String unusedName = "r" + nextIndex++;
    startUnderName(
        sampler.sampleBoolean(0.6) ? predecessor.getName() : unusedName,
        isAddressFree && sampler.sampleBoolean(0.6) ? predecessor.getAddress() : unusedName);
  }

  private void startUnderName(String name, String address) {
    cluster.startReplica(name, address);
    List<SimulatedReplica> namesakes =
        cluster.getLiveReplicas().stream().filter(other -> other.getName().equals(name)).toList();
    if (namesakes.size() > 1) {
      namesakes.forEach(SimulatedReplica::allowFatalError);
    }
  }
}
