package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Change;
import io.orgledger.api.FeedPage;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyPartition;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The feed between the save of an erasure and the put of its marker. */
class UnmarkedErasureScenarioTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final ClusterSettings SETTINGS =
      ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT);
  private static final ClusterSettings STREAM_SETTINGS =
      SETTINGS.withStream(StreamSettings.forZone("zone"));
  private static final String READER_NAME = "feed-reader";
  private static final String VERSIONS = "the versions in the feed after the erasure";

  @Test
  @ExpectedFailure(message = VERSIONS)
  void omitsErasedRecordsFromExportAfterCrash() {
    var cluster = new Cluster(SETTINGS, /* isZonal= */ false);
    cluster.saveErasureWithoutMarker();
    cluster.holder.getProcess().crash();

    assertThat(cluster.readVersions(cluster.getTime())).as(VERSIONS).isEmpty();
  }

  @Test
  @ExpectedFailure(message = VERSIONS)
  void omitsErasedRecordsFromExportIfOnlyStreamHasErasure() {
    var cluster = new Cluster(STREAM_SETTINGS, /* isZonal= */ false);
    cluster.saveErasureOnlyInStream();

    assertThat(cluster.readVersions(cluster.getTime())).as(VERSIONS).isEmpty();
  }

  /** An accepted loss of the zonal buckets would drop that erasure. */
  @Test
  void keepsRecordsIfOnlyZonalBucketsHaveErasure() {
    var cluster = new Cluster(STREAM_SETTINGS, /* isZonal= */ true);
    cluster.saveErasureOnlyInStream();

    assertThat(cluster.readVersions(cluster.getTime())).contains(1L);
  }

  @Test
  @ExpectedFailure(message = VERSIONS)
  void omitsErasedRecordsFromFeedOnceLogIsLate() {
    var cluster = new Cluster(SETTINGS, /* isZonal= */ false);
    cluster.failRequests(request -> request.isPut(ObjectNames.INTERVAL_PREFIX));
    cluster.scenario.world.runFor(Duration.ofSeconds(15));
    assertThat(cluster.readVersions(/* endTime= */ null)).containsExactly(1L);

    cluster.saveErasureWithoutMarker();
    cluster.scenario.world.runFor(Duration.ofMillis(10_010));

    assertThat(cluster.readVersions(/* endTime= */ null)).as(VERSIONS).isEmpty();
  }

  @Test
  @ExpectedFailure(message = VERSIONS)
  void omitsErasedRecordsFromFeedBeforeLogIsLate() {
    var cluster = new Cluster(SETTINGS, /* isZonal= */ false);
    cluster.saveErasureWithoutMarker();

    assertThat(cluster.readVersions(/* endTime= */ null)).as(VERSIONS).doesNotContain(1L);
  }

  @Test
  @ExpectedFailure(message = VERSIONS)
  void omitsErasedRecordsFromExportIfOnlyIntervalObjectHasErasure() {
    var cluster = new Cluster(SETTINGS, /* isZonal= */ false);
    cluster.failRequests(request -> request.isPut("history/"));
    cluster.saveErasureWithoutMarker();
    cluster.scenario.world.runFor(Duration.ofSeconds(15));
    // This commit drops the archived record from the root.
    cluster.scenario.saveWrite(cluster.holder, cluster.scenario.createWrite("other"));

    assertThat(cluster.readVersions(cluster.getTime())).as(VERSIONS).doesNotContain(1L);
  }

  @Test
  void keepsRecordsBeforeErasureThatWaitsForRun() {
    var cluster = new Cluster(SETTINGS, /* isZonal= */ false);
    Scenario scenario = cluster.scenario;
    String otherKey =
        Scenario.findKeys("a").filter(key -> !key.equals(KEY)).findFirst().orElseThrow();
    cluster.failRequests(
        request -> request.isPut(ObjectNames.getRunPrefix(cluster.holder.getLogId())));
    cluster.submitWrite(Action.Kind.PUT, 100_000);
    scenario.world.runFor(Duration.ofMillis(200));
    cluster.submitWrite(Action.Kind.ERASE, 0);
    scenario.world.runFor(Duration.ofSeconds(1));
    // This commit has the records of the waiting writes.
    scenario.saveWrite(cluster.holder, scenario.createWrite(otherKey));
    scenario.world.runFor(Duration.ofSeconds(2));
    assertThat(scenario.audit.getSavedVersion(KEY)).as("the saved version").isEqualTo(1);

    assertThat(cluster.readVersions(cluster.getTime()))
        .as("the versions in the feed before an unsaved erasure")
        .containsExactly(1L);
  }

  @Test
  void returnsArchivedRecordsWhileReadsOfLogsFail() {
    var cluster = new Cluster(SETTINGS, /* isZonal= */ false);
    cluster.holder.getProcess().crash();
    cluster.failRequests(request -> request.isGet("logs/"));
    cluster.scenario.world.runFor(Duration.ofSeconds(15));

    assertThat(cluster.readVersions(/* endTime= */ null)).containsExactly(1L);
  }

  /** One replica, whose archive has version 1 of {@code KEY}. */
  private static final class Cluster {
    final Scenario scenario;
    final SimulatedReplica holder;
    private final HistoryReader reader;

    Cluster(ClusterSettings settings, boolean isZonal) {
      scenario = new Scenario(settings);
      if (isZonal) {
        scenario.world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
      }
      holder = scenario.startReplica("a");
      reader = new SimulatedHistory(scenario.world, scenario.audit, READER_NAME).getReader();
      scenario.saveWrites(holder, 1);
      scenario.world.runFor(Duration.ofSeconds(20));
    }

    void failRequests(Predicate<StoreRequest> filter) {
      scenario.store.addRule(filter, StoreFault.FAIL, Duration.ZERO);
    }

    void submitWrite(Action.Kind kind, int valueBytes) {
      var write = scenario.cluster.createWrite(KEY, kind, 0, valueBytes, /* timestamped= */ true);
      scenario.cluster.submitWrite(holder, write, TIMEOUT);
    }

    void saveErasureWithoutMarker() {
      long version = scenario.audit.getSavedVersion(KEY) + 1;
      failRequests(request -> request.isPut(ObjectNames.ERASURE_MARKER_PREFIX));
      submitWrite(Action.Kind.ERASE, 0);
      scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == version);
    }

    void saveErasureOnlyInStream() {
      scenario.saveWrites(holder, 300);
      failRequests(request -> request.isPut(ObjectNames.getRootName(holder.getLogId())));
      saveErasureWithoutMarker();
      holder.getProcess().crash();
    }

    Instant getTime() {
      return Instant.ofEpochMilli(scenario.world.getWallMillis());
    }

    List<Long> readVersions(@Nullable Instant endTime) {
      CompletableFuture<FeedPage> read =
          reader.readFeed(new FeedRequest(null, 1000, endTime, KeyPartition.ALL));
      scenario.world.waitUntil(read::isDone, TIMEOUT);
      return read.join().changes().stream()
          .filter(change -> change.getKey().equals(KEY))
          .map(Change::getVersion)
          .toList();
    }
  }
}
