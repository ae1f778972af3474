package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Change;
import io.orgledger.api.FeedPage;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.HistoryReader;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.ClockRecord;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.ErasureCheck;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Erased content in the feed, in a promoted standby and in a restored zonal bucket. */
class ErasedContentScenarioTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void omitsErasedRecordsFromFeed() {
    checkFeedAfterErasure(
        new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT)));
  }

  @Test
  @ExpectedFailure(message = "the versions in the feed after the erasure")
  void omitsErasedRecordsFromFeedAtLevel3() {
    var scenario = new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_3);

    checkFeedAfterErasure(scenario);
  }

  private static void checkFeedAfterErasure(Scenario scenario) {
    SimulatedReplica holder = scenario.startReplica("a");
    HistoryReader reader =
        new SimulatedHistory(scenario.world, scenario.audit, "feed-reader").getReader();
    scenario.saveWrites(holder, 1);
    scenario.world.runFor(Duration.ofSeconds(20));
    assertThat(listFeedVersions(scenario, reader)).containsExactly(1L);

    eraseKey(scenario, holder);

    assertThat(listFeedVersions(scenario, reader))
        .as("the versions in the feed after the erasure")
        .doesNotContain(1L);
  }

  @Test
  void answersErasureAtNextHolderOnlyAfterItsMarker() {
    var scenario = new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica successor = scenario.startReplica("b");
    HistoryReader reader =
        new SimulatedHistory(scenario.world, scenario.audit, "feed-reader").getReader();
    scenario.saveWrites(holder, 1);
    scenario.world.runFor(Duration.ofSeconds(20));
    Runnable allowMarkers =
        scenario.store.addRule(
            request ->
                request.method() == StoreRequest.Method.PUT && isErasureMarker(request.name()),
            StoreFault.FAIL,
            Duration.ZERO);
    var erasure =
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true);

    Call call = scenario.cluster.submitWrite(successor, erasure, TIMEOUT);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == 2);
    holder.getProcess().crash();
    scenario.world.runFor(Duration.ofSeconds(2));
    assertThat(call.isDone()).as("the erasure is answered without its marker").isFalse();
    allowMarkers.run();

    assertThat(scenario.waitForResponse(call)).matches(Call::isAcknowledged);
    assertThat(listFeedVersions(scenario, reader)).doesNotContain(1L);
    scenario.world.runFor(Duration.ofMinutes(3));
    assertThat(scenario.store.getObjects().keySet())
        .noneMatch(ErasedContentScenarioTest::isErasureMarker);
    assertThat(listFeedVersions(scenario, reader)).containsExactly(2L);
  }

  private static boolean isErasureMarker(String name) {
    return name.startsWith(ObjectNames.ERASURE_MARKER_PREFIX);
  }

  @Test
  void sweepsPagesAndInboxOfStandbyAfterRestartOfReplicator() {
    var scenario = new StandbyScenario();
    SimulatedProcess replicator = scenario.startReplicator(Duration.ofSeconds(2)).process();
    Map<String, Found> copies = new TreeMap<>();
    for (int count = 0;
        copies.keySet().stream().noneMatch(name -> name.startsWith(ObjectNames.PAGE_PREFIX));
        count++) {
      assertThat(count)
          .as("the number of writes before the standby's first page")
          .isLessThan(10_000);
      scenario.primary.saveWrite(
          scenario.holder,
          scenario.primary.cluster.createWrite(
              KEY, Action.Kind.PUT, count, 4000, /* timestamped= */ true));
      copies.putAll(scenario.standby.getObjects());
    }
    copies.keySet().removeIf(name -> !name.matches("pages/.*|(standby/)?history/./\\d+/.*"));
    assertThat(copies.keySet()).anyMatch(name -> name.startsWith("standby/"));
    long version = eraseAndWait(scenario);

    replicator.crash();
    scenario.startReplicator(Duration.ofSeconds(2));
    scenario.world.runFor(Duration.ofMinutes(10));
    copies.forEach(scenario.standby.getObjects()::putIfAbsent);
    assertThat(listObjectsWithContent(scenario.primary, scenario.standby, version)).isNotEmpty();
    scenario.world.runFor(Duration.ofMinutes(23));

    assertThat(listObjectsWithContent(scenario.primary, scenario.standby, version)).isEmpty();
    assertThat(scenario.standby.getObjects().keySet())
        .noneMatch(name -> name.startsWith("standby/sweeps/"));
  }

  @Test
  void givesKeyWithPendingSweepAHolderAfterPromotion() {
    var scenario = new StandbyScenario();
    scenario.startReplicator(Duration.ofSeconds(2));
    eraseAndWait(scenario);

    scenario.expectPromotion(/* hasPrimary= */ false, PromotionLosses.NONE);

    assertThat(scenario.standby.getObjects().keySet())
        .contains(ObjectNames.getDueMarkerName(KEY))
        .noneMatch(name -> name.startsWith("standby/sweeps/"));
  }

  @Test
  void dropsExpiredIdsOfUnchangedKeyInStandby() throws CorruptObjectException {
    var scenario = new StandbyScenario();
    SimulatedProcess replicator = scenario.startReplicator(Duration.ofSeconds(2)).process();
    assertThat(computeIdBytes(scenario)).isPositive();
    replicator.crash();
    scenario.holder.getProcess().crash();

    // The first pass moves the ids from the head to a run, which the second drops.
    for (int dayCount : List.of(2, 40)) {
      scenario.world.advanceWallClocks(Duration.ofDays(dayCount));
      var time = ClockRecord.Time.newBuilder().setMillis(scenario.world.getWallMillis());
      var clock = ClockRecord.newBuilder().setRecent(time).setRetention(time).build();
      scenario
          .standby
          .getObjects()
          .put(ObjectNames.CLOCK, new Found(ObjectFormat.CLOCK.encode(clock), "day-" + dayCount));
      replicator = scenario.startReplicator(Duration.ofSeconds(20)).process();
      scenario.world.runFor(Duration.ofMinutes(62));
      replicator.crash();
    }

    assertThat(computeIdBytes(scenario)).isZero();
    assertThat(scenario.readStandbyVersion(KEY)).isEqualTo(1);
  }

  private static int computeIdBytes(StandbyScenario scenario) throws CorruptObjectException {
    Snapshot snapshot =
        StoredHead.decode(KEY, scenario.standby.getObjects().get(Scenario.HEAD_NAME))
            .head()
            .getSnapshot();
    return snapshot.getBuffer().getIds().getSerializedSize()
        + snapshot.getIdRunsList().stream().mapToInt(run -> run.getSerializedSize()).sum();
  }

  @Test
  void keepsErasurePendingWhileStandbyCreatesVersions() {
    var scenario = new StandbyScenario();
    scenario.startReplicator(Duration.ofSeconds(2));
    scenario.standby.enableVersioning(name -> true);

    eraseKey(scenario.primary, scenario.holder);
    scenario.world.runFor(TIMEOUT);

    assertThat(scenario.primary.cluster.getErasures().findPendingErasure(List.of(KEY))).isNotNull();
  }

  /** Only the last probes see the versioning, as when it begins after the purges of the logs. */
  @Test
  void keepsErasurePendingWhileAnotherShardCreatesVersions() {
    var scenario = new Scenario(ClusterSettings.DEFAULT);
    SimulatedStore store = scenario.store;
    store.setShardCount(3);
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 1);
    store.enableVersioning(
        name ->
            name.endsWith("-retention")
                && store.getShardIndex(name) != store.getShardIndex(Scenario.HEAD_NAME));

    eraseKey(scenario, holder);
    scenario.world.runFor(TIMEOUT);

    assertThat(scenario.cluster.getErasures().findPendingErasure(List.of(KEY))).isNotNull();
  }

  /** Returns the version of the erasure, once both clusters have completed it. */
  private static long eraseAndWait(StandbyScenario scenario) {
    long version = eraseKey(scenario.primary, scenario.holder);
    scenario.world.waitUntil(
        () -> scenario.primary.cluster.getErasures().findPendingErasure(List.of(KEY)) == null,
        TIMEOUT);
    return version;
  }

  @Test
  void completesErasureInPromotionOnlyWithoutContentInHistory() throws CorruptObjectException {
    var scenario = new StandbyScenario();
    Scenario primary = scenario.primary;
    SimulatedProcess replicator = scenario.startReplicator(Duration.ofSeconds(2)).process();
    scenario.world.runFor(Duration.ofSeconds(30));
    replicator.crash();
    long version = eraseKey(primary, scenario.holder);
    assertThat(listObjectsWithContent(primary, scenario.standby, version)).isNotEmpty();

    scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE);

    Head head =
        StoredHead.decode(KEY, scenario.standby.getObjects().get(Scenario.HEAD_NAME)).head();
    if (head.getSnapshot().getCompletedErasure().getVersion() == version) {
      assertThat(listObjectsWithContent(primary, scenario.standby, version))
          .as("the objects of the promoted cluster that have the content of a complete erasure")
          .isEmpty();
    }
  }

  @Test
  void collectsRestoredSegmentsOfOpenLog() {
    var scenario = new Scenario(ClusterSettings.DEFAULT.withStream(StreamSettings.forZone("zone")));
    SimulatedWorld world = scenario.world;
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    SimulatedStore bucket = world.getZones().getBucket(0);
    SimulatedReplica holder = scenario.startReplica("a");
    for (int count = 0;
        bucket.getObjects().keySet().stream().filter(ObjectNames::isSlotName).count() < 10;
        count++) {
      assertThat(count).as("the number of writes before the stream").isLessThan(10_000);
      scenario.saveWrites(holder, 1);
    }
    Map<String, Found> oldObjects = new TreeMap<>(bucket.getObjects());
    long version = eraseKey(scenario, holder);
    world.waitUntil(
        () -> scenario.cluster.getErasures().findPendingErasure(List.of(KEY)) == null, TIMEOUT);
    // The erasure's first sweep runs after a minute.
    world.runFor(Duration.ofSeconds(80));
    assertThat(listObjectsWithContent(scenario, bucket, version)).isEmpty();
    bucket.restoreObjects(oldObjects);
    assertThat(listObjectsWithContent(scenario, bucket, version)).isNotEmpty();

    SimulatedProcess process = scenario.cluster.getReaderProcess();
    boolean[] isDone = {false};
    new BucketChecker(process, process.getStore(), 8, 64 << 20, /* collects= */ true, finding -> {})
        .start(() -> isDone[0] = true);
    world.waitUntil(() -> isDone[0], TIMEOUT);
    world.runFor(TIMEOUT);

    assertThat(listObjectsWithContent(scenario, bucket, version))
        .as("the restored segments after the collection")
        .isEmpty();
  }

  /** Returns the version of the erasure. */
  private static long eraseKey(Scenario scenario, SimulatedReplica holder) {
    var erasure =
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true);
    return scenario.saveWrite(holder, erasure).getResponse().getVersion();
  }

  private static List<String> listObjectsWithContent(
      Scenario scenario, SimulatedStore bucket, long erasureVersion) {
    return new ErasureCheck(bucket.getObjects(), scenario.audit, scenario.cluster.getModel())
        .listObjectsWithContent(KEY, erasureVersion);
  }

  private static List<Long> listFeedVersions(Scenario scenario, HistoryReader reader) {
    CompletableFuture<FeedPage> read = reader.readFeed(FeedRequest.of(null, 100));
    scenario.world.waitUntil(read::isDone, TIMEOUT);
    return read.join().changes().stream()
        .filter(change -> change.getKey().equals(KEY))
        .map(Change::getVersion)
        .toList();
  }
}
