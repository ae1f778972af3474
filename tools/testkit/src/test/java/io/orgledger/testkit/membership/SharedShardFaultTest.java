package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.membership.Seeds.SeededTest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;

/** One shard of several has a fault for many replicas at once. */
@Tag("slow")
class SharedShardFaultTest {
  private static final int REPLICA_COUNT = 24;
  private static final int SHARD_COUNT = 4;
  private static final int FAULTY_SHARD_INDEX = 1;

  private final Set<String> affectedAddresses = new HashSet<>();

  /** Every 2 s, a random half of the replicas gets the shard's answers 1.5 s late. */
  @SeededTest
  void sealsNoReplicaForShardThatIsUnevenlySlowForAll(long seed) {
    LoadedCluster loaded = startCluster(seed, StoreFault.NONE, Duration.ofMillis(1500));

    for (int step = 0; step < 15; step++) {
      affectedAddresses.clear();
      loaded.getAddresses().stream()
          .filter(address -> loaded.world.getRandom().nextBoolean())
          .forEach(affectedAddresses::add);
      loaded.runLoad(loaded.replicas, Duration.ofSeconds(2));
    }

    assertThat(loaded.getSealCount()).isZero();
  }

  @SeededTest
  void givesEveryKeyAnOwnerWhenThirdOfReplicasLosesOneShard(long seed) {
    LoadedCluster loaded = startCluster(seed, StoreFault.TIME_OUT, Duration.ZERO);
    List<SimulatedReplica> healthy = loaded.replicas.subList(REPLICA_COUNT / 3, REPLICA_COUNT);
    affectedAddresses.addAll(loaded.getAddresses().subList(0, REPLICA_COUNT / 3));

    loaded.runLoad(healthy, Fleet.RECOVERY_TIMEOUT);

    loaded.assertEveryWriteSucceeds(healthy);
    assertThat(healthy).allMatch(replica -> replica.getMetric("fences_total") == 0);
  }

  private LoadedCluster startCluster(long seed, StoreFault fault, Duration delay) {
    LoadedCluster loaded = new LoadedCluster(seed, REPLICA_COUNT, SHARD_COUNT);
    var store = loaded.world.getStore();
    store.addRule(
        request ->
            affectedAddresses.contains(request.clientAddress())
                && store.getShardIndex(request.name()) == FAULTY_SHARD_INDEX,
        fault,
        delay);
    return loaded;
  }
}
