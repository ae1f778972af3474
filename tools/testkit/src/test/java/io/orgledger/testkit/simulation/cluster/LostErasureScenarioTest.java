package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.StandbyScenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Change;
import io.orgledger.api.FeedPage;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyPartition;
import io.orgledger.internal.history.ClusterCursor;
import io.orgledger.internal.history.FeedCursor;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Feed cursors that depend on an erasure which a promotion drops (safety rule 63). */
class LostErasureScenarioTest {
  private final StandbyScenario scenario = new StandbyScenario();
  private final SimulatedProcess replicator =
      scenario.startReplicator(Duration.ofSeconds(2)).process();
  private final HistoryReader reader =
      new SimulatedHistory(scenario.world, scenario.primary.audit, "feed-reader").getReader();

  /** After version 1, and before the standby's cut. */
  private final Instant earlyTime = Instant.ofEpochMilli(scenario.world.getWallMillis() + 1000);

  private @Nullable String cursor;

  LostErasureScenarioTest() {
    scenario.world.runFor(Duration.ofSeconds(40));
  }

  @Test
  void refusesCursorThatOmittedRecordForMarker() throws CorruptObjectException {
    replicator.crash();
    eraseKey();
    assertThat(readVersions(earlyTime)).isEmpty();

    expectRefusalAfterPromotion();
  }

  @Test
  void refusesCursorThatOmittedRecordForArchivedErasure() throws CorruptObjectException {
    replicator.crash();
    eraseKey();
    scenario.world.runFor(TIMEOUT);
    assertThat(readVersions(earlyTime)).isEmpty();

    expectRefusalAfterPromotion();
  }

  @Test
  void refusesCursorThatReturnedErasure() throws CorruptObjectException {
    assertThat(readVersions(/* endTime= */ null)).containsExactly(1L);
    replicator.crash();
    eraseKey();
    List<Long> versions = new ArrayList<>();
    for (int pollCount = 0; versions.isEmpty() && pollCount < 600; pollCount++) {
      versions.addAll(readVersions(/* endTime= */ null));
      scenario.world.runFor(Duration.ofMillis(50));
    }
    assertThat(versions).containsExactly(2L);
    assertThat(readVersions(/* endTime= */ null)).isEmpty();

    expectRefusalAfterPromotion();
  }

  @Test
  void acceptsCursorIfStandbyHasErasure() throws CorruptObjectException {
    eraseKey();
    assertThat(readVersions(earlyTime)).isEmpty();
    scenario.world.runFor(Duration.ofSeconds(40));
    replicator.crash();

    assertThat(promoteAndFindRefusal()).isNull();
  }

  private void eraseKey() {
    Scenario primary = scenario.primary;
    primary.saveWrite(
        scenario.holder,
        primary.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true));
  }

  /** Advances {@link #cursor}, and returns the versions of {@code KEY} that it has passed. */
  private List<Long> readVersions(@Nullable Instant endTime) {
    List<Long> versions = new ArrayList<>();
    FeedPage page;
    do {
      CompletableFuture<FeedPage> read =
          reader.readFeed(new FeedRequest(cursor, 100, endTime, new KeyPartition(1, 1)));
      scenario.world.waitUntil(read::isDone, TIMEOUT);
      page = read.join();
      page.changes().stream()
          .filter(change -> change.getKey().equals(KEY))
          .map(Change::getVersion)
          .forEach(versions::add);
      cursor = page.nextCursor();
    } while (page.hasMore());
    return versions;
  }

  private void expectRefusalAfterPromotion() throws CorruptObjectException {
    assertThat(promoteAndFindRefusal())
        .as("rule 63: the refusal of the cursor")
        .contains("depends on an erasure that a promotion may have dropped");
    assertThat(scenario.readStandbyVersion(KEY)).isEqualTo(1);
  }

  private @Nullable String promoteAndFindRefusal() throws CorruptObjectException {
    scenario.expectPromotion(/* hasPrimary= */ false, PromotionLosses.NONE);
    ClusterRecord promoted =
        ObjectFormat.CLUSTER.decode(
            ObjectNames.CLUSTER,
            scenario.standby.getObjects().get(ObjectNames.CLUSTER).body(),
            ClusterRecord.parser());
    return ClusterCursor.decodeCursor(cursor, FeedCursor.ofOldest(0, 1)).findRefusal(promoted);
  }
}
