package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.Codec;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PastReadScenarioTest {
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(2);

  /** Returns the size of an entry, or -1. */
  private static final Query<String, Long> GET_SIZE =
      Query.of(
          "size",
          1,
          Codec.STRING,
          Codec.LONG,
          (view, name) -> view.get(name) == null ? -1L : view.get(name).length);

  private Scenario scenario;
  private HistoryReader reader;

  private SimulatedReplica startCluster(ClusterSettings settings) {
    scenario = new Scenario(settings.withHistory(ArchiveScenarioTest.SMALL_FILES));
    SimulatedReplica holder = scenario.startReplica("a");
    reader = new SimulatedHistory(scenario.world, scenario.audit, "past-reader").getReader();
    return holder;
  }

  private <T> T awaitRead(CompletableFuture<T> read) {
    scenario.world.waitUntil(read::isDone, ARCHIVE_TIMEOUT);
    return read.join();
  }

  private long readSize(long version, int index) {
    return awaitRead(reader.queryAt(KEY, PastPoint.ofVersion(version), GET_SIZE, "entry/" + index))
        .requireValue();
  }

  private List<Change> listChanges(ChangeRange range) {
    List<Change> changes = new ArrayList<>();
    awaitRead(reader.scanChanges(KEY, range, changes::add));
    return changes;
  }

  private void putEntry(SimulatedReplica replica, int index, int size) {
    scenario.saveWrite(
        replica, scenario.cluster.createWrite(KEY, Action.Kind.PUT, index, size, false));
  }

  private void expireRecords(SimulatedReplica holder) {
    long version = scenario.audit.getSavedVersion(KEY);
    scenario.waitUntil(() -> scenario.audit.getArchive().getTime(KEY, version) > 0);
    long time = scenario.audit.getArchive().getTime(KEY, version);
    IntFunction<HistoryManifest> manifests = scenario.audit.getArchive()::getManifest;
    int partition = HistoryNames.getPartition(KEY);
    scenario.world.waitUntil(
        () -> manifests.apply(partition).getEndTime() >= time, ARCHIVE_TIMEOUT);
    scenario.skipTime(holder, Duration.ofDays(36));
    scenario.world.waitUntil(
        () -> manifests.apply(partition).getStartTime() >= time, ARCHIVE_TIMEOUT.multipliedBy(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void latestWritesAreReadWithoutTheArchive(boolean isAttached) {
    StreamSettings stream = StreamSettings.forZone("");
    SimulatedReplica holder =
        startCluster(
            ClusterSettings.DEFAULT.withStream(
                new StreamSettings(
                    stream.zone(),
                    stream.putIntervalNanos(),
                    stream.lateNanos(),
                    stream.rootIntervalNanos(),
                    isAttached ? 0 : Integer.MAX_VALUE,
                    stream.groupWritesPerSecond())));
    scenario.startReplica("b");
    scenario.store.addRule(
        request -> request.isPut(ObjectNames.INTERVAL_PREFIX), StoreFault.FAIL, Duration.ZERO);
    for (int size = 1; size <= 40; size++) {
      putEntry(holder, 0, size);
      assertThat(listChanges(ChangeRange.RETAINED)).hasSize(size);
    }

    assertThat(scenario.audit.getRoot(holder.getLogId()).hasAttachment()).isEqualTo(isAttached);
    assertThat(readSize(7, 0)).isEqualTo(7);
  }

  @Test
  void recordFollowsTimestampOfItsRequestWhileStoreClockIsBehind() {
    scenario = new Scenario(ClusterSettings.DEFAULT.withHistory(ArchiveScenarioTest.SMALL_FILES));
    scenario.store.jumpClock(Duration.ofDays(-14));
    SimulatedReplica holder = scenario.startReplica("a");
    reader = new SimulatedHistory(scenario.world, scenario.audit, "past-reader").getReader();
    Instant minTime = Instant.ofEpochMilli(scenario.world.getWallMillis()).minusSeconds(3601);

    scenario.saveWrites(holder, 3);

    assertThat(listChanges(ChangeRange.ofVersionsAfter(0).withAfterTime(minTime))).hasSize(3);
  }

  @Test
  void recordInHeadFollowsTimestampOfItsRequestWhileStoreClockIsBehind() {
    scenario =
        new Scenario(
            ClusterSettings.DEFAULT.withHistory(
                ArchiveScenarioTest.SMALL_FILES.withRecordsInHeads()));
    scenario.store.jumpClock(Duration.ofDays(-14));
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica successor = scenario.startReplica("b");
    reader = new SimulatedHistory(scenario.world, scenario.audit, "past-reader").getReader();
    Instant minTime = Instant.ofEpochMilli(scenario.world.getWallMillis()).minusSeconds(3601);
    scenario.saveWrite(
        holder,
        scenario.cluster.createWrite(KEY, Action.Kind.PUT, 0, 10, /* timestamped= */ false));

    holder.getProcess().crash();
    scenario.saveWrites(successor, 1);

    assertThat(scenario.getHead().getNewWriteCount()).isEqualTo(1);
    assertThat(listChanges(ChangeRange.ofVersionsAfter(0).withAfterTime(minTime))).hasSize(1);
  }

  @Test
  void listingOfManyPagesOutlastsTimeoutOfRead() {
    SimulatedReplica holder = startCluster(ClusterSettings.DEFAULT);
    scenario.store.addRule(
        request -> request.isPut(ObjectNames.HISTORY_PREFIX), StoreFault.FAIL, Duration.ZERO);
    putEntry(holder, 0, 1);
    scenario.world.waitUntil(
        () ->
            scenario.store.getObjects().keySet().stream()
                    .filter(name -> name.startsWith(ObjectNames.INTERVAL_PREFIX))
                    .count()
                > 40,
        Duration.ofMinutes(10));
    holder.getProcess().crash();
    scenario.store.setListPageSize(1);
    scenario.store.addRule(
        request -> request.method() == Method.LIST, StoreFault.NONE, Duration.ofSeconds(1));

    assertThat(listChanges(ChangeRange.RETAINED)).hasSize(1);
  }

  @Test
  void expiredRecordsFailTheReadsThatNeedThem() {
    SimulatedReplica holder = startCluster(ClusterSettings.DEFAULT);
    putEntry(holder, 0, 1);
    scenario.world.runFor(Duration.ofSeconds(12));
    String cursor = awaitRead(reader.readFeed(FeedRequest.of(null, 10))).nextCursor();
    putEntry(holder, 0, 2);
    expireRecords(holder);
    putEntry(holder, 0, 3);

    assertThat(readSize(2, 0)).isEqualTo(2);
    assertThat(listChanges(ChangeRange.RETAINED))
        .extracting(Change::getVersion)
        .containsExactly(3L);
    assertThatThrownBy(() -> readSize(1, 0)).hasMessageContaining("the retention has deleted");
    assertThatThrownBy(() -> listChanges(ChangeRange.ofVersionsAfter(1)))
        .hasMessageContaining("no record of version 2");
    assertThatThrownBy(() -> awaitRead(reader.readFeed(FeedRequest.of(cursor, 10))))
        .hasMessageContaining("the retention has deleted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadOldValueComesFromItsWriteUnlessThatHasExpired(boolean isExpired) {
    SimulatedReplica holder = startCluster(ClusterSettings.TINY);
    putEntry(holder, 1, 50_000);
    scenario.waitForCheckpoint();
    if (isExpired) {
      expireRecords(holder);
    }
    // The successor has no page in its cache.
    SimulatedReplica successor = scenario.startReplica("b");
    holder.getProcess().crash();
    ClientWrite write;
    do {
      write = scenario.cluster.createWrite(KEY, Action.Kind.PUT, 1, 5, false);
    } while (write.action().id() % 4 == 0);
    scenario.saveWrite(successor, write);

    assertThat(listChanges(ChangeRange.ofVersionsAfter(1)).get(0).listEntries())
        .anyMatch(entry -> !entry.isOldValueKnown());
    if (isExpired) {
      assertThatThrownBy(() -> readSize(1, 1)).hasMessageContaining("without reading it");
      assertThat(readSize(1, 2)).isEqualTo(-1);
    } else {
      assertThat(readSize(1, 1)).isEqualTo(50_000);
    }
  }
}
