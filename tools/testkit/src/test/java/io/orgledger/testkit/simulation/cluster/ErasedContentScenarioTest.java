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
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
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
  @ExpectedFailure(message = "the versions in the feed after the erasure")
  void omitsErasedRecordsFromFeed() {
    var scenario = new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));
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
  @ExpectedFailure(message = "the objects of the promoted cluster")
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
  @ExpectedFailure(message = "the restored segments after the collection")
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
