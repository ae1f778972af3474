package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.standby.Replicator;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interleavings of a primary and its standby that random seeds do not reach. The replicas save
 * writes in heads, as those of release 0.3.0 do.
 */
class ReplicationScenarioTest {
  private static final ClusterLink STANDBY_LINK =
      ClusterLink.newBuilder().setClusterId(1).addUrls("s3://standby/").build();
  private static final String LOSSY_VERSION = "version after a promotion without the primary";
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withoutAttachments().withHistory(getHistorySettings()));
  private final SimulatedWorld world = scenario.world;
  private final SimulatedStore standby = world.createStore();
  private final ReplicationSettings settings;
  private final ClusterRecord recordBeforeRegistration;
  private final SimulatedReplica holder;
  private boolean isPrimaryHeadDamaged;

  ReplicationScenarioTest() {
    world.getFeatureLevels().setLevel(FeatureLevel.LATEST);
    recordBeforeRegistration = world.getFeatureLevels().getClusterRecord();
    scenario.cluster.setStartListener(
        replica -> {
          replica.setClusterRecord(recordBeforeRegistration);
          schedulePoll(replica);
        });
    EngineSettings engine = scenario.cluster.getSettings().engine();
    settings =
        new ReplicationSettings(
            ReplicationSettings.ALL_PARTITIONS,
            Duration.ofSeconds(2).toNanos(),
            /* heapBytes= */ 64 << 20,
            engine.history(),
            engine.state());
    holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 1);
    createStandby();
  }

  HistorySettings getHistorySettings() {
    return HistorySettings.DEFAULT.withRecordsInHeads();
  }

  @Test
  void promotesWithEveryWriteOfReplicaThatReadClusterBeforeRegistration() {
    startReplicator();
    SimulatedReplica joiner = scenario.cluster.startReplica("b", "b");
    world.waitUntil(joiner::isReady, TIMEOUT);
    world.runFor(Duration.ofMillis(500));
    scenario.store.addRule(
        request -> Scenario.matchCommits(joiner).test(request) && joiner.holdsKey(KEY),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    holder.getProcess().crash();
    scenario.submitWrite(joiner);
    scenario.waitUntil(() -> joiner.holdsKey(KEY));
    joiner.getProcess().crash();
    assertThat(scenario.getHead().getNewWriteCount()).as("rule 53: writes in the head").isZero();

    Promotion.Report report = promoteStandby();

    assertThat(report.origin().getIsLossy()).isFalse();
    assertThat(readStandbyVersion())
        .as("rule 53: the standby's version")
        .isEqualTo(scenario.readStoredVersion(KEY));
  }

  @Test
  void promotesWithHeadWriteThatLandsAfterFirstCopy() {
    SimulatedReplica taker = scenario.startReplica("b");
    world.runFor(POLL_INTERVAL);
    HeldRequest headPut = holdHeadPut(taker);
    holder.getProcess().crash();
    scenario.submitWrite(taker);
    scenario.waitUntil(headPut::isCaptured);

    checkPromotionAfterDelayedPut(taker, headPut, LogState.LOG_STATE_SEALED);
  }

  @Test
  @ExpectedFailure(message = LOSSY_VERSION)
  void promotesWithoutPrimaryWithHeadWriteBeforeCut() {
    SimulatedReplica taker = scenario.startReplica("b");
    world.runFor(POLL_INTERVAL);
    HeldRequest headPut = holdHeadPut(taker);
    holder.getProcess().crash();
    scenario.submitWrite(taker);
    scenario.waitUntil(headPut::isCaptured);
    landPutAfterFirstCopy(taker, headPut);
    long savedTime = world.getWallMillis() * 1000;
    world.runFor(POLL_INTERVAL.multipliedBy(2));

    Promotion.Report report = promoteStandby(/* hasPrimary= */ false);

    assertThat(report.cutTime()).isGreaterThan(savedTime);
    assertThat(readStandbyVersion()).as(LOSSY_VERSION).isEqualTo(scenario.readStoredVersion(KEY));
  }

  @Test
  void promotesWithDelayedHeadWriteOfKeyThatOpenLogHasReleased() {
    String preferredName =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "joiner-" + index)
            .filter(name -> Scenario.findKeys(name, "a").limit(1000).anyMatch(KEY::equals))
            .findFirst()
            .orElseThrow();
    world.runFor(POLL_INTERVAL);
    // An offer would start the takeover before the write arrives.
    world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getOffersCount() > 0);
    SimulatedReplica taker = scenario.cluster.startReplica(preferredName, preferredName);
    HeldRequest headPut = holdHeadPut(taker);
    world.waitUntil(() -> !holder.holdsKey(KEY), TIMEOUT);
    scenario.submitWrite(taker);
    scenario.waitUntil(headPut::isCaptured);
    blockHeadRequests("a");

    checkPromotionAfterDelayedPut(taker, headPut, LogState.LOG_STATE_OPEN);
  }

  private void blockHeadRequests(String address) {
    scenario.store.addRule(
        request -> request.clientAddress().equals(address) && request.name().equals(HEAD_NAME),
        StoreFault.TIME_OUT,
        Duration.ZERO);
  }

  /** Holds the next head put of {@code replica}. All other head puts are lost. */
  private HeldRequest holdHeadPut(SimulatedReplica replica) {
    scenario.store.addRule(request -> request.isPut(HEAD_NAME), StoreFault.TIME_OUT, Duration.ZERO);
    return scenario.store.holdNext(
        request ->
            request.clientAddress().equals(replica.getAddress()) && request.isPut(HEAD_NAME));
  }

  /** Seals the log of {@code taker} before the registration, and lands its put after the copy. */
  private void landPutAfterFirstCopy(SimulatedReplica taker, HeldRequest headPut) {
    taker.getProcess().crash();
    // This replica seals and archives the logs, but cannot take the key.
    blockHeadRequests("c");
    scenario.startReplica("c");
    scenario.waitForLogState(taker.getLogId(), LogState.LOG_STATE_SEALED);
    startReplicator();
    assertThat(readStandbyVersion()).isEqualTo(1);
    headPut.release();
  }

  private void checkPromotionAfterDelayedPut(
      SimulatedReplica taker, HeldRequest headPut, LogState custodianState) {
    long expectedVersion = getHistorySettings().savesRecordsInHeads() ? 2 : 1;
    long custodianLogId = holder.getLogId();
    landPutAfterFirstCopy(taker, headPut);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(expectedVersion);
    world.runFor(POLL_INTERVAL);
    assertThat(scenario.audit.getRoot(custodianLogId).getState()).isEqualTo(custodianState);

    Promotion.Report report = promoteStandby();

    assertThat(report.origin().getIsLossy()).isFalse();
    assertThat(readStandbyVersion())
        .as("rule 53: the standby's version")
        .isEqualTo(expectedVersion);
  }

  @Test
  void copiesKeysOfStoppedFleet() {
    world.runFor(POLL_INTERVAL.multipliedBy(2));
    holder.drain(Duration.ofSeconds(5));
    scenario.waitUntil(() -> !holder.getProcess().isAlive());

    startReplicator();

    assertThat(readStandbyVersion()).isEqualTo(1);
  }

  @Test
  void completesErasureOfMissingKeyOnlyAfterStandby() {
    startReplicator();
    // The standby loses a version, and cannot copy the key.
    Found firstHead = standby.getObjects().get(HEAD_NAME);
    scenario.saveWrites(holder, 1);
    world.waitUntil(() -> readStandbyVersion() == 2, TIMEOUT);
    world.runFor(POLL_INTERVAL);
    standby.getObjects().put(HEAD_NAME, firstHead);
    isPrimaryHeadDamaged = true;

    scenario.saveWrite(holder, scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, true));
    world.runFor(TIMEOUT);

    assertThat(readStandbyVersion()).isEqualTo(1);
    assertThat(isErased(scenario.getHead().getSnapshot()))
        .as("rule 55: the primary's erasure is complete")
        .isFalse();
    isPrimaryHeadDamaged = false;
    world.waitUntil(() -> isErased(scenario.getHead().getSnapshot()), TIMEOUT);
    assertThat(isErased(readStandbySnapshot())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exceedsRoundsOfKeyImportedWithFastClock(boolean isCopied) throws CorruptObjectException {
    String key = "imported";
    long importRound = world.getWallMillis() + Duration.ofMinutes(10).toMillis();
    if (!isCopied) {
      startReplicator();
    }
    SimulatedProcess importer = world.startProcess("importer");
    importer.execute(
        () ->
            new HeadStore(
                    new StoreClient(importer.getStore(), importer, () -> true),
                    importer.getRandom())
                .importKey(
                    EndedRound.ofAbsentHead(key),
                    importRound,
                    Snapshot.getDefaultInstance(),
                    /* wakeMillis= */ 0,
                    head -> {}));
    world.runFor(Duration.ofSeconds(1));
    scenario.saveWrite(holder, scenario.createWrite(key));
    if (isCopied) {
      world.runFor(POLL_INTERVAL);
      startReplicator();
    }
    holder.getProcess().crash();

    promoteStandby();

    Found head = standby.getObjects().get(ObjectNames.getHeadName(key));
    assertThat(StoredHead.decode(key, head).head().getRound())
        .as("the round, with room for takeovers without a write")
        .isGreaterThan(importRound + 1000);
  }

  @Test
  void sweepsFileThatDuplicatedPutStoresInStandby() {
    startReplicator();
    scenario.saveWrites(holder, 1);
    world.runFor(TIMEOUT);
    Map<String, Found> copies = new TreeMap<>(standby.getObjects());
    copies.keySet().removeIf(name -> !name.matches("history/./\\d+/.*"));
    scenario.saveWrite(holder, scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, true));
    world.waitUntil(() -> isErased(scenario.getHead().getSnapshot()), TIMEOUT);
    assertThat(standby.getObjects().keySet()).doesNotContainAnyElementsOf(copies.keySet());

    standby.getObjects().putAll(copies);
    world.runFor(Duration.ofMinutes(32));

    assertThat(standby.getObjects().keySet())
        .as("files of the standby after the last sweep")
        .doesNotContainAnyElementsOf(copies.keySet());
  }

  private static boolean isErased(Snapshot snapshot) {
    return snapshot.getCompletedErasure().getVersion() > 0;
  }

  private long readStandbyVersion() {
    return readStandbySnapshot().getBuffer().getLastVersion();
  }

  private Snapshot readStandbySnapshot() {
    try {
      return StoredHead.decode(KEY, standby.getObjects().get(HEAD_NAME)).head().getSnapshot();
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }

  private void schedulePoll(SimulatedReplica replica) {
    world.schedule(
        POLL_INTERVAL.toNanos(),
        () -> {
          replica.setClusterRecord(world.getFeatureLevels().getClusterRecord());
          schedulePoll(replica);
        });
  }

  private void createStandby() {
    ClusterRecord record =
        recordBeforeRegistration.toBuilder()
            .setClusterId(STANDBY_LINK.getClusterId())
            .setOrigin(
                StandbyOrigin.newBuilder()
                    .setPrimary(ClusterLink.newBuilder().addUrls("s3://primary/")))
            .build();
    standby
        .getObjects()
        .put(ObjectNames.CLUSTER, new Found(FeatureLevelStore.encodeRecord(record), "created"));
  }

  private void startReplicator() {
    SimulatedProcess process = world.startProcess("replicator");
    var replicator =
        new Replicator(
            process,
            openPrimary(process),
            standby.createClient(process),
            STANDBY_LINK,
            settings,
            new Metrics(),
            /* onFrozen= */ () -> {},
            Assertions::fail);
    process.execute(replicator::start);
    world.waitUntil(() -> Progress.isSeeded(replicator.getProgress()), TIMEOUT);
  }

  private Promotion.Report promoteStandby() {
    return promoteStandby(/* hasPrimary= */ true);
  }

  private Promotion.Report promoteStandby(boolean hasPrimary) {
    SimulatedProcess process = world.startProcess("promoter");
    List<Promotion.Report> reports = new ArrayList<>();
    var promotion =
        new Promotion(
            process,
            hasPrimary ? openPrimary(process) : null,
            standby.createClient(process),
            STANDBY_LINK,
            settings,
            PromotionLosses.NONE,
            reports::add,
            Assertions::fail);
    process.execute(promotion::start);
    world.waitUntil(() -> !reports.isEmpty(), TIMEOUT);
    return reports.get(0);
  }

  private ObjectStore openPrimary(SimulatedProcess process) {
    return new ForwardingObjectStore(process.getStore()) {
      @Override
      public void get(GetRequest request, Consumer<GetResult> callback) {
        boolean isDamaged = isPrimaryHeadDamaged && request.name().equals(HEAD_NAME);
        super.get(
            request,
            result ->
                callback.accept(
                    isDamaged ? new Found(ByteString.copyFromUtf8("damaged"), "damaged") : result));
      }
    };
  }
}
