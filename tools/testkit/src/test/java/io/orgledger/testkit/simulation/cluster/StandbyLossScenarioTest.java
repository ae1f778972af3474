package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.standby.Replicator;
import io.orgledger.internal.standby.StandbyNames;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A standby that has lost one object, or all of them. */
class StandbyLossScenarioTest {
  private static final String PROMOTION_FAILURES = "failures of the promotion";
  private static final String PENDING_ERASURE = "pending erasure while the new standby follows";

  private final StandbyScenario scenario = new StandbyScenario();
  private final Scenario primary = scenario.primary;
  private final SimulatedWorld world = scenario.world;

  @Test
  void refusesDeletedInboxManifestOfStandbyOfRelease030() throws CorruptObjectException {
    SimulatedProcess replicator =
        scenario.startReplicator(/* applyInterval= */ Duration.ofHours(1)).process();
    primary.saveWrites(scenario.holder, 3);
    world.runFor(Duration.ofMinutes(3));
    replicator.crash();
    world.runFor(Duration.ofSeconds(1));
    removeInboxEndTimes();
    String manifestName =
        StandbyNames.PREFIX + HistoryNames.getManifestName(HistoryNames.getPartition(KEY));
    assertThat(scenario.standby.getObjects().remove(manifestName)).isNotNull();

    StandbyScenario.Attempt attempt =
        scenario.startPromotion(/* hasPrimary= */ false, PromotionLosses.NONE);
    world.waitUntil(
        () -> !attempt.reports().isEmpty() || !attempt.failures().isEmpty(),
        StandbyScenario.TIMEOUT);

    assertThat(attempt.failures()).as(PROMOTION_FAILURES).isNotEmpty();
  }

  @Test
  void refusesDeletedFirstInboxManifestOfStandbyOfRelease030() throws CorruptObjectException {
    String manifestName =
        StandbyNames.PREFIX + HistoryNames.getManifestName(HistoryNames.getPartition(KEY));
    SimulatedProcess replicator =
        scenario.startReplicator(/* applyInterval= */ Duration.ofHours(1)).process();
    replicator.crash();
    world.runFor(Duration.ofSeconds(1));
    removeInboxEndTimes();
    Map<String, Found> objects = scenario.standby.getObjects();
    assertThat(objects.remove(manifestName)).isNotNull();
    assertThat(objects.keySet())
        .filteredOn(name -> name.startsWith(StandbyNames.PREFIX + ObjectNames.HISTORY_PREFIX))
        .singleElement()
        .asString()
        .matches("standby/history/./1/.*");

    assertThat(scenario.expectFailure(/* hasPrimary= */ false, PromotionLosses.NONE))
        .contains("has a shipped record");
  }

  /** Release 0.3.0 detaches a standby by removing its registration, and marks nothing in it. */
  @Test
  @ExpectedFailure(message = PROMOTION_FAILURES)
  void refusesStandbyThatRelease030HasDetached() {
    scenario.startReplicator(Duration.ofSeconds(2)).process().crash();
    world.runFor(Duration.ofSeconds(1));
    ClusterRecord detached = scenario.getPrimaryRecord().toBuilder().clearStandbys().build();
    scenario.replacePrimaryObject(ObjectNames.CLUSTER, FeatureLevelStore.encodeRecord(detached));

    StandbyScenario.Attempt attempt =
        scenario.startPromotion(/* hasPrimary= */ false, PromotionLosses.NONE);
    world.waitUntil(
        () -> !attempt.reports().isEmpty() || !attempt.failures().isEmpty(),
        StandbyScenario.TIMEOUT);

    assertThat(attempt.failures()).as(PROMOTION_FAILURES).isNotEmpty();
  }

  @Test
  void completesErasureOrRefusesStandbyThatIsCreatedAgain() {
    scenario.startReplicator(Duration.ofSeconds(2)).process().crash();
    List<String> failures = new ArrayList<>();
    Replicator replicator = startReplicatorInEmptyStore(failures::add);
    world.waitUntil(
        () -> !failures.isEmpty() || Progress.isSeeded(replicator.getProgress()),
        StandbyScenario.TIMEOUT);

    if (failures.isEmpty()) {
      primary.saveWrite(
          scenario.holder,
          primary.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
      world.runFor(Duration.ofMinutes(3));
      assertThat(primary.cluster.getErasures().findPendingErasure(List.of(KEY)))
          .as(PENDING_ERASURE)
          .isNull();
    } else {
      assertThat(failures.get(0)).contains("--detach");
    }
  }

  /** Release 0.3.0 does not store these times. */
  private void removeInboxEndTimes() throws CorruptObjectException {
    Map<String, Found> objects = scenario.standby.getObjects();
    StandbyProgress.Builder progress =
        ObjectFormat.STANDBY_PROGRESS
            .decode(
                StandbyNames.PROGRESS,
                objects.get(StandbyNames.PROGRESS).body(),
                StandbyProgress.parser())
            .toBuilder();
    progress.getPartitionsBuilderList().forEach(partition -> partition.clearInboxEndTime());
    objects.put(
        StandbyNames.PROGRESS,
        new Found(ObjectFormat.STANDBY_PROGRESS.encode(progress.build()), "without-end-times"));
  }

  /** The new standby has the first one's URL, and another cluster id. */
  private Replicator startReplicatorInEmptyStore(Consumer<String> onFailure) {
    ClusterLink link =
        scenario.getPrimaryRecord().getStandbys(0).getStandby().toBuilder().setClusterId(2).build();
    ClusterRecord record =
        scenario.getPrimaryRecord().toBuilder()
            .clearStandbys()
            .setClusterId(link.getClusterId())
            .setOrigin(
                StandbyOrigin.newBuilder()
                    .setPrimary(ClusterLink.newBuilder().addUrls("s3://primary/")))
            .build();
    SimulatedStore store = world.createStore();
    store
        .getObjects()
        .put(ObjectNames.CLUSTER, new Found(FeatureLevelStore.encodeRecord(record), "created"));
    SimulatedProcess process = world.startProcess("second-replicator");
    var replicator =
        new Replicator(
            process,
            process.getStore(),
            store.createClient(process),
            link,
            ReplicationSettings.ofShare(1, 1, Duration.ofSeconds(2).toNanos(), 64 << 20),
            new Metrics(),
            /* onFrozen= */ () -> {},
            onFailure);
    process.execute(replicator::start);
    return replicator;
  }
}
