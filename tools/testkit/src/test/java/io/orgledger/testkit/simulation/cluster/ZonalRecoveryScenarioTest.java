package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.ZonalBucket;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalSets;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The cluster after a zonal bucket was destroyed, or a replica had wrong endpoints. */
class ZonalRecoveryScenarioTest {
  private static final String PENDING_ERASURE = "pending erasure after the fault";
  private static final String RECORDED_ENDPOINTS = "endpoints in the record of the set";

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedWorld world = scenario.world;

  @Test
  void completesErasureInNewSetWithBucketThatIsDeclaredDestroyed() {
    SimulatedReplica first = startReplica("a", SimulatedZones.FIRST_SET);
    writeFor(first, Duration.ofSeconds(5));
    SimulatedStore lostBucket = world.getZones().getBucket(2);
    lostBucket.addRule(request -> true, StoreFault.TIME_OUT, Duration.ZERO);
    world.runFor(Duration.ofSeconds(1));
    lostBucket.getObjects().clear();
    this.<ZonalSet>runOnReader(
        (store, callback) ->
            ZonalSets.declareDestroyed(store, SimulatedZones.FIRST_SET, 2, Map.of(), callback));
    SimulatedReplica second = restartReplica(first, SimulatedZones.REPLACEMENT_SET);
    writeFor(second, Duration.ofSeconds(10));

    assertErasureCompletes(second);
  }

  @Test
  void keepsRecordedEndpointsIfReplicaCannotReachItsOwn() {
    ZonalSet correctSet = createSet("https://correct.test");
    writeFor(startReplica("a", correctSet), Duration.ofSeconds(2));
    world.getZones().getBuckets().forEach(bucket -> bucket.disconnectClient("b"));

    SimulatedReplica misconfigured = startReplica("b", createSet("https://wrong.test"));
    world.runFor(Duration.ofSeconds(3));
    misconfigured.getProcess().crash();
    world.runFor(Duration.ofSeconds(15));

    ZonalSet recordedSet =
        runOnReader(
            (store, callback) ->
                ZonalSets.readSet(store, ZonalSets.computeId(correctSet), callback));
    assertThat(recordedSet.getBucketsList().stream().map(ZonalBucket::getEndpoint))
        .as(RECORDED_ENDPOINTS)
        .containsOnly("https://correct.test");
  }

  private static ZonalSet createSet(String endpoint) {
    ZonalSet.Builder set = SimulatedZones.FIRST_SET.toBuilder();
    set.getBucketsBuilderList().forEach(bucket -> bucket.setEndpoint(endpoint));
    return set.build();
  }

  private SimulatedReplica startReplica(String name, ZonalSet set) {
    world.getZones().setSelector(address -> set);
    return scenario.startReplica(name);
  }

  private SimulatedReplica restartReplica(SimulatedReplica replica, ZonalSet set) {
    replica.drain(Scenario.TIMEOUT);
    world.waitUntil(() -> !replica.getProcess().isAlive(), Duration.ofMinutes(1));
    return startReplica(replica.getName(), set);
  }

  private void writeFor(SimulatedReplica replica, Duration duration) {
    long endNanos = world.getNanos() + duration.toNanos();
    while (world.getNanos() < endNanos) {
      scenario.saveWrites(replica, 1);
    }
  }

  private void assertErasureCompletes(SimulatedReplica holder) {
    scenario.saveWrite(
        holder,
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    world.runFor(Duration.ofMinutes(2));

    assertThat(scenario.cluster.getErasures().findPendingErasure(List.of(KEY)))
        .as(PENDING_ERASURE)
        .isNull();
  }

  private <T> T runOnReader(BiConsumer<StoreClient, Consumer<T>> operation) {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    List<T> results = new ArrayList<>();
    process.execute(
        () ->
            operation.accept(
                new StoreClient(process.getStore(), process, () -> true), results::add));
    scenario.waitUntil(() -> !results.isEmpty());
    return results.get(0);
  }
}
