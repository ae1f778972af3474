package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.Call;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Replicas with the production engine, under the simulator's checkers and a steady write load. */
final class LoadedCluster {
  static final int KEY_COUNT = 40;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

  final SimulatedWorld world;
  final SimulatedCluster cluster;
  final List<SimulatedReplica> replicas = new ArrayList<>();

  LoadedCluster(long seed, int replicaCount) {
    this(seed, replicaCount, /* shardCount= */ 1);
  }

  LoadedCluster(long seed, int replicaCount, int shardCount) {
    this(seed, replicaCount, shardCount, ClusterSettings.DEFAULT);
  }

  LoadedCluster(long seed, int replicaCount, int shardCount, ClusterSettings settings) {
    world = new SimulatedWorld(seed);
    world.getStore().setShardCount(shardCount);
    world.getStore().setListPageSize(3);
    cluster = new SimulatedCluster(world, settings);
    for (int index = 0; index < replicaCount; index++) {
      replicas.add(cluster.startReplica("replica-" + index, "host-" + index + ":7000"));
    }
    world.runFor(Duration.ofSeconds(2));
    assertEveryWriteSucceeds(replicas);
  }

  static String getKey(int index) {
    return "org-" + index;
  }

  List<String> getAddresses() {
    return replicas.stream().map(SimulatedReplica::getAddress).toList();
  }

  long getSealCount() {
    return replicas.stream().mapToLong(replica -> replica.getMetric("seals_total")).sum();
  }

  /** Writes to random keys through random members of {@code entryPoints}. */
  List<Call> runLoad(List<SimulatedReplica> entryPoints, Duration duration) {
    List<Call> calls = new ArrayList<>();
    for (long count = 0; count < duration.dividedBy(WRITE_INTERVAL); count++) {
      SimulatedReplica replica = entryPoints.get(world.getRandom().nextInt(entryPoints.size()));
      calls.add(submitWrite(replica, world.getRandom().nextInt(KEY_COUNT)));
      world.runFor(WRITE_INTERVAL);
    }
    return calls;
  }

  /** Writes once to every key through every entry point, without retries. */
  void assertEveryWriteSucceeds(List<SimulatedReplica> entryPoints) {
    List<Call> calls = new ArrayList<>();
    for (SimulatedReplica replica : entryPoints) {
      assertThat(replica.isReady()).as("%s is ready", replica.getName()).isTrue();
      IntStream.range(0, KEY_COUNT).forEach(index -> calls.add(submitWrite(replica, index)));
    }
    assertAcknowledged(calls);
  }

  void assertAcknowledged(List<Call> calls) {
    calls.forEach(call -> world.waitUntil(call::isDone, WRITE_TIMEOUT.multipliedBy(2)));
    assertThat(calls.stream().filter(call -> !call.isAcknowledged()).limit(5)).isEmpty();
  }

  Call submitWrite(SimulatedReplica replica, int keyIndex) {
    return cluster.submitWrite(
        replica,
        cluster.createWrite(getKey(keyIndex), Action.Kind.ADD, 0, 1, /* timestamped= */ false),
        WRITE_TIMEOUT);
  }
}
