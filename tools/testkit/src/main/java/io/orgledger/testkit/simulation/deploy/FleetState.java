package io.orgledger.testkit.simulation.deploy;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.util.List;

/**
 * The quantities that must stay bounded as a fleet grows or runs on, at one time.
 *
 * @param maxConnectionCount the most connections that one replica has opened to its peers
 * @param intervalObjectCount the interval objects that the history has not deleted yet
 */
public record FleetState(
    int streamCount,
    long reducedWeightCount,
    long hotKeyCount,
    int maxConnectionCount,
    int intervalObjectCount) {

  static FleetState measureFleet(SimulatedWorld world, Fleet fleet) {
    List<SimulatedReplica> replicas = fleet.getLiveReplicas();
    return new FleetState(
        fleet.getStreamWriters().size(),
        replicas.stream().filter(replica -> replica.getMetric("weight_percent") < 100).count(),
        replicas.stream().mapToLong(replica -> replica.getMetric("hot_keys")).sum(),
        replicas.stream()
            .mapToInt(replica -> world.getNetwork().countOutboundConnections(replica.getProcess()))
            .max()
            .orElse(0),
        world
            .getStore()
            .getObjects()
            .subMap(ObjectNames.INTERVAL_PREFIX, ObjectNames.INTERVAL_PREFIX + Character.MAX_VALUE)
            .size());
  }

  @Override
  public String toString() {
    return "%d streams, %d reduced weights, %d hot keys, at most %d outbound connections, %d interval objects"
        .formatted(
            streamCount, reducedWeightCount, hotKeyCount, maxConnectionCount, intervalObjectCount);
  }
}
