package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalSets;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/**
 * An accepted loss of zonal buckets drops only the last writes of the logs that it names (rules 32
 * and 64). Replica a is busy, and so stays on its own zonal stream.
 */
class AcceptedLossScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String BUSY_KEY =
      Scenario.findKeys("a", "b").filter(key -> !key.equals(KEY)).findFirst().orElseThrow();

  private final Scenario scenario =
      new Scenario(
          ClusterSettings.DEFAULT
              .withStream(StreamSettings.forZone("zone"))
              .withIdleTimeout(Duration.ofSeconds(4))
              .withHistory(HistorySettings.DEFAULT));
  private final SimulatedWorld world = scenario.world;
  private final SimulatedReplica replica;

  AcceptedLossScenarioTest() {
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    replica = scenario.startReplica("a");
    writeUntil(() -> getRoot().getAttachment().getZonalSetId() != 0);
    writeFor(Duration.ofSeconds(1));
  }

  @Test
  void archivesWriteOnlyOnceRootHasIt() {
    long version = scenario.audit.getSavedVersion(BUSY_KEY);
    assertThat(scenario.audit.isOnlyZonal(BUSY_KEY, version)).isTrue();

    writeFor(Duration.ofSeconds(11));

    assertThat(scenario.audit.getArchive().getTime(BUSY_KEY, version)).isPositive();
  }

  /** A periodic root can coincide with the end of an interval, and so hide a missing wait. */
  @Test
  void archivesWriteOnlyAfterSlowRoot() {
    scenario.store.addRule(
        request -> request.isPut(ObjectNames.getRootName(replica.getLogId())),
        StoreFault.NONE,
        Duration.ofMillis(500));

    archivesWriteOnlyOnceRootHasIt();
  }

  @Test
  void endsCustodyOnlyOnceRootHasAcquire() {
    String key = Scenario.findKeys("b", "a").findFirst().orElseThrow();
    SimulatedReplica peer = scenario.cluster.startReplica("b", "b");
    writeUntil(peer::isReady);
    writeFor(Duration.ofSeconds(1));
    scenario.saveWrite(peer, scenario.createWrite(key));
    long peerLogId = peer.getLogId();
    assertThat(scenario.audit.isListed(peerLogId, key)).isTrue();

    peer.drain(TIMEOUT);

    writeUntil(() -> !scenario.audit.isListed(peerLogId, key));
    assertThat(replica.holdsKey(key)).isTrue();
  }

  @Test
  void changesCustodyOfIdleKeyOnlyOnceRootHasItsReplacement() {
    scenario.saveWrite(
        replica,
        scenario.cluster.createWrite(
            KEY,
            Action.Kind.SET_TIMER,
            0,
            (int) Duration.ofMinutes(10).toMillis(),
            /* timestamped= */ true));

    writeUntil(() -> scenario.getHead().hasIdle());

    String indexKey = DueIndex.getIndexKey(KEY);
    assertThat(scenario.audit.isOnlyZonal(indexKey, scenario.audit.getSavedVersion(indexKey)))
        .as("rule 64: only zonal buckets have the entry of an idle key")
        .isFalse();
    scenario.saveWrites(replica, 1);
    writeUntil(() -> scenario.audit.getDueEntries().isEmpty());
  }

  @Test
  void stopsUsingDeclaredBucketsThatAnswer() {
    declareDestroyed(0, Map.of());
    declareDestroyed(1, Map.of());

    writeFor(Duration.ofSeconds(8));

    assertThat(getRoot().getAttachment().getZonalSetId()).isZero();
    assertThat(replica.getMetric("problems{kind=\"zonal_bucket\"}")).isEqualTo(2);
    assertThat(listSlots(0)).isEmpty();
  }

  /** The declarations can also be concurrent, so that neither needs the acceptance of a loss. */
  @Test
  void dropsNoWriteOfRootThatFollowsDeclarations() {
    scenario.store.addRule(
        request -> request.clientAddress().equals("a") && request.name().startsWith("zonal/"),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    long logId = replica.getLogId();
    long acceptedSequence = getRoot().getSequence();
    declareDestroyed(0, Map.of());
    declareDestroyed(1, Map.of(logId, acceptedSequence));
    Runnable reconnectThird = disconnectBucket(2);
    writeUntil(() -> getRoot().getSequence() > acceptedSequence);
    writeFor(Duration.ofMillis(300));
    replica.getProcess().crash();
    reconnectThird.run();
    List<Runnable> reconnections = List.of(disconnectBucket(0), disconnectBucket(1));

    scenario.cluster.startReplica("b", "b");
    world.runFor(Duration.ofSeconds(20));

    assertThat(scenario.audit.getRoot(logId).getState()).isEqualTo(LogState.LOG_STATE_OPEN);
    reconnections.forEach(Runnable::run);
    world.waitUntil(
        () -> scenario.audit.getRoot(logId).getState() != LogState.LOG_STATE_OPEN, TIMEOUT);
  }

  @Test
  void collectsSegmentsThatDeclaredBucketHasGotSince() {
    declareDestroyed(0, Map.of());
    scenario.saveWrites(replica, 3);
    replica.getProcess().crash();
    SimulatedReplica successor = scenario.cluster.startReplica("b", "b");
    world.waitUntil(successor::isReady, TIMEOUT);

    var erasure = scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, true);
    long version = scenario.saveWrite(successor, erasure).getResponse().getVersion();
    world.waitUntil(
        () -> scenario.cluster.getErasures().findPendingErasure(List.of(KEY)) == null,
        Duration.ofMinutes(2));

    assertThat(scenario.cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
  }

  private void declareDestroyed(int index, Map<Long, Long> lossSequences) {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    boolean[] isStored = {false};
    ZonalSets.declareDestroyed(
        new StoreClient(process.getStore(), process, () -> true),
        SimulatedZones.FIRST_SET,
        index,
        lossSequences,
        set -> isStored[0] = true);
    writeUntil(() -> isStored[0]);
  }

  private Runnable disconnectBucket(int index) {
    return world
        .getZones()
        .getBucket(index)
        .addRule(request -> true, StoreFault.TIME_OUT, Duration.ZERO);
  }

  private List<String> listSlots(int index) {
    SimulatedStore bucket = world.getZones().getBucket(index);
    return bucket.getObjects().keySet().stream().filter(ObjectNames::isSlotName).toList();
  }

  private Root getRoot() {
    return scenario.audit.getRoot(replica.getLogId());
  }

  private void writeUntil(BooleanSupplier condition) {
    long deadlineNanos = world.getNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(world.getNanos()).as("the time of the wait").isLessThan(deadlineNanos);
      scenario.saveWrite(replica, scenario.createWrite(BUSY_KEY));
    }
  }

  private void writeFor(Duration duration) {
    long endNanos = world.getNanos() + duration.toNanos();
    writeUntil(() -> world.getNanos() > endNanos);
  }
}
