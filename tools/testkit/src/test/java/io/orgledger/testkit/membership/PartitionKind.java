package io.orgledger.testkit.membership;

import io.orgledger.testkit.simulation.SimulatedNetwork;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.util.List;

/** The partitions of fault case 14. Each cuts off the addresses before an index from the rest. */
enum PartitionKind {
  PEERS_ONLY,
  OUTBOUND,
  INBOUND,
  /** The address at the index still reaches both sides. */
  BRIDGE,
  STORE_ONLY,
  PEERS_AND_STORE,
  /** Each direction of each link is cut with probability 0.5. */
  RANDOM_LINKS;

  void injectFault(SimulatedWorld world, List<String> addresses, int splitIndex) {
    SimulatedNetwork network = world.getNetwork();
    List<String> side = addresses.subList(0, splitIndex);
    List<String> rest = addresses.subList(splitIndex, addresses.size());
    switch (this) {
      case PEERS_ONLY -> network.partition(side, rest);
      case OUTBOUND -> network.partitionOneWay(side, rest);
      case INBOUND -> network.partitionOneWay(rest, side);
      case BRIDGE -> network.partition(side, rest.subList(1, rest.size()));
      case STORE_ONLY -> side.forEach(world.getStore()::disconnectClient);
      case PEERS_AND_STORE -> {
        network.partition(side, rest);
        side.forEach(world.getStore()::disconnectClient);
      }
      case RANDOM_LINKS -> {
        for (String source : addresses) {
          addresses.stream()
              .filter(target -> world.getRandom().nextBoolean())
              .forEach(target -> network.cutLink(source, target));
        }
      }
    }
  }
}
