package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.StandbyScenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.standby.PrimaryProbe;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.Promotion.Report;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.StandbyNames;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.LossEpoch;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.StandbyScenario.RunningReplicator;
import io.orgledger.testkit.simulation.ledger.StoreInspector;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A promotion with the primary loses nothing, or fails; if it can, before the fence. */
class VerifiedPromotionScenarioTest {
  private static final PromotionLosses WITHOUT_HISTORY =
      new PromotionLosses(/* allowsIncomplete= */ false, /* discardsHistory= */ true);
  private static final PromotionLosses ALL_LOSSES =
      new PromotionLosses(/* allowsIncomplete= */ true, /* discardsHistory= */ true);
  private static final Duration SHORT_APPLY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration SHIPPING_TIME = Duration.ofSeconds(20);
  private static final String MANIFEST_NAME =
      HistoryNames.getManifestName(HistoryNames.getPartition(KEY));

  private final StandbyScenario scenario = new StandbyScenario();
  private final Scenario primary = scenario.primary;
  private final SimulatedWorld world = scenario.world;

  @Test
  void refusesDamagedHistoryBeforeFence() throws CorruptObjectException {
    saveUnshippedWrites();
    scenario.isDamaged = VerifiedPromotionScenarioTest::hasRecords;

    assertRefusedBeforeFence("--discard-history");

    assertLosslessWithoutHistory();
  }

  @Test
  void finishesAfterHistoryIsDamagedBehindFence() throws CorruptObjectException {
    saveUnshippedWrites();
    primary.saveWrites(scenario.holder, 1);
    scenario.isDamaged = name -> hasRecords(name) && scenario.getPrimaryRecord().hasSuccessor();

    assertThat(scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE))
        .contains("--discard-history")
        .doesNotContain("was not fenced");

    assertLosslessWithoutHistory();
  }

  /** A sealed replica rejoins: it puts a member object, finds the fence, and exits. */
  @Test
  void finishesAfterMemberJoinsBehindFence() {
    saveUnshippedWrites();
    primary.saveWrites(scenario.holder, 1);
    String rootName = ObjectNames.getRootName(scenario.holder.getLogId());
    String memberName = ObjectNames.MEMBER_PREFIX + ObjectNames.formatLogId(1) + ".2.YQ.YQ";
    primary.runAtRequest(
        request -> request.isPut(rootName) && request.clientAddress().startsWith("standby-"),
        0,
        () -> primary.store.getObjects().put(memberName, new Found(ByteString.EMPTY, "joined")));

    Promotion.Report report =
        scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE);

    assertThat(primary.store.getObjects()).containsKey(memberName);
    assertThat(report.origin().getIsLossy()).isFalse();
    assertThat(scenario.readStandbyVersion(KEY)).isEqualTo(primary.audit.getSavedVersion(KEY));
  }

  @Test
  void copiesLossEpochThatIsRaisedDuringSeals() throws CorruptObjectException {
    saveUnshippedWrites();
    long epochMillis = 1_000_000;
    String rootName = ObjectNames.getRootName(scenario.holder.getLogId());
    primary.runAtRequest(
        request -> request.isPut(rootName) && request.clientAddress().startsWith("standby-"),
        0,
        () -> {
          ClusterRecord.Builder record = scenario.getPrimaryRecord().toBuilder();
          LossEpoch.raiseEpoch(record, epochMillis, /* mayHaveDelivered= */ false);
          scenario.replacePrimaryObject(
              ObjectNames.CLUSTER, FeatureLevelStore.encodeRecord(record.build()));
        });

    scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE);

    ByteString body = scenario.standby.getObjects().get(ObjectNames.CLUSTER).body();
    assertThat(
            ObjectFormat.CLUSTER
                .decode(ObjectNames.CLUSTER, body, ClusterRecord.parser())
                .getLossyRestoreMillis())
        .as("rule 63: the epoch of the promoted cluster")
        .isEqualTo(epochMillis);
  }

  @Test
  void sealsLogWhoseMemberObjectIsDeleted() throws CorruptObjectException {
    saveUnshippedWrites();
    long logId = scenario.holder.getLogId();
    scenario.isUnlisted = name -> ObjectNames.parseMemberLogId(name).isPresent();

    assertRefusedBeforeFence("lacks the member object of log " + ObjectNames.formatLogId(logId));

    scenario.holder.getProcess().pause();
    assertLosslessWithoutHistory();
    assertThat(primary.audit.getRoot(logId).getState()).isEqualTo(LogState.LOG_STATE_SEALED);
  }

  @Test
  void sealsLogWhoseMemberObjectIsDeletedBehindFence() {
    saveUnshippedWrites();
    long logId = scenario.holder.getLogId();
    scenario.holder.getProcess().pause();
    scenario.isUnlisted =
        name ->
            ObjectNames.parseMemberLogId(name).isPresent()
                && scenario.getPrimaryRecord().hasSuccessor();

    assertThat(scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE))
        .contains("lacks the member object", "--discard-history");

    assertThat(primary.audit.getRoot(logId).getState()).isEqualTo(LogState.LOG_STATE_SEALED);
  }

  @Test
  void reportsKeysOfDeletedRootAsIncomplete() {
    saveUnshippedWrites();
    scenario.holder.getProcess().crash();
    scenario.deletePrimaryObject(ObjectNames.getRootName(scenario.holder.getLogId()));

    Report report = scenario.expectPromotion(/* hasPrimary= */ true, ALL_LOSSES);

    assertThat(report.incompleteKeys()).containsExactly(KEY);
    assertThat(report.origin().getIsLossy()).isTrue();
  }

  @Test
  void finishesAsLossyIfLogCannotBeSealed() {
    saveUnshippedWrites();
    String rootName = ObjectNames.getRootName(scenario.holder.getLogId());
    scenario.isDamaged =
        name -> name.equals(rootName) && scenario.getPrimaryRecord().hasSuccessor();

    assertThat(scenario.expectFailure(/* hasPrimary= */ true, WITHOUT_HISTORY))
        .contains(rootName, "--allow-incomplete", "--discard-history");

    Report report = scenario.expectPromotion(/* hasPrimary= */ true, ALL_LOSSES);
    assertThat(report.origin().getIsLossy()).isTrue();
  }

  /** Release 0.3.0 removes the registration, and does not mark the standby. */
  @Test
  void marksStandbyThatPrimaryHasDetached() {
    saveUnshippedWrites();
    scenario.replacePrimaryObject(
        ObjectNames.CLUSTER,
        FeatureLevelStore.encodeRecord(
            scenario.getPrimaryRecord().toBuilder().clearStandbys().build()));

    assertThat(scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE))
        .contains("was detached");
    assertThat(scenario.expectFailure(/* hasPrimary= */ false, PromotionLosses.NONE))
        .contains("was detached");
  }

  @Test
  void restoresDueMarkerThatIsDeletedInStandby() {
    primary.saveWrite(
        scenario.holder,
        primary.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, 3_600_000, true));
    shipWrites(SHORT_APPLY_INTERVAL);
    String markerName = ObjectNames.getDueMarkerName(KEY);
    assertThat(scenario.standby.getObjects().remove(markerName)).isNotNull();

    assertLossless(scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE));

    assertThat(scenario.standby.getObjects()).containsKey(markerName);
  }

  @Test
  void refusesDeletedFileOfStandbyHistoryBeforeFence() {
    shipWrites(SHORT_APPLY_INTERVAL);
    String name = scenario.damageStandbyObject(candidate -> candidate.matches("history/./\\d+/.*"));
    scenario.standby.getObjects().remove(name);

    assertThat(scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE))
        .contains(name, "--discard-history", "The primary was not fenced");
  }

  @Test
  void refusesDeletedIntervalObjectBeforeFence() {
    assertDeletedIntervalRefused(name -> name.endsWith("/manifest"), SHIPPING_TIME);
  }

  @Test
  void refusesDeletedIntervalObjectThatOtherPartitionsHaveMerged() {
    assertDeletedIntervalRefused(MANIFEST_NAME::equals, Duration.ofMinutes(3));
  }

  private void assertDeletedIntervalRefused(
      Predicate<String> isStalledManifest, Duration mergeTime) {
    scenario.startReplicator(SHORT_APPLY_INTERVAL).process().crash();
    // These manifests must not cover the object.
    primary.store.addRule(
        request -> isStalledManifest.test(request.name()) && request.isPut(request.name()),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    primary.saveWrites(scenario.holder, 3);
    world.runFor(mergeTime);
    String deletedName =
        primary.store.getObjects().keySet().stream()
            .filter(name -> name.startsWith(ObjectNames.INTERVAL_PREFIX) && hasRecords(name))
            .findFirst()
            .orElseThrow();
    scenario.isUnlisted = deletedName::equals;
    // This commit drops the archived records from the root.
    primary.saveWrites(scenario.holder, 1);

    assertRefusedBeforeFence("lacks an interval object");
  }

  @Test
  void refusesDeletedInboxManifestBeforeFence() throws CorruptObjectException {
    deleteManifest(StandbyNames.PREFIX, /* applyInterval= */ Duration.ofHours(1));

    assertRefusedBeforeFence("of the standby's inbox: deleted");

    assertLosslessWithoutHistory();
  }

  @Test
  void refusesDeletedArchiveManifestBeforeFence() throws CorruptObjectException {
    deleteManifest("", SHORT_APPLY_INTERVAL);

    assertRefusedBeforeFence("of the standby: deleted");

    assertLosslessWithoutHistory();
  }

  @Test
  void reportsDeletedInboxManifestWithLostPrimary() {
    deleteManifest(StandbyNames.PREFIX, /* applyInterval= */ Duration.ofHours(1));
    var clusterObject = scenario.standby.getObjects().get(ObjectNames.CLUSTER);

    assertThat(scenario.expectFailure(/* hasPrimary= */ false, PromotionLosses.NONE))
        .contains("--discard-history");
    assertThat(scenario.standby.getObjects().get(ObjectNames.CLUSTER)).isEqualTo(clusterObject);
    assertThat(scenario.expectFailure(/* hasPrimary= */ false, WITHOUT_HISTORY))
        .contains("lack the writes after", "--allow-incomplete");
    Report report =
        scenario.expectPromotion(
            /* hasPrimary= */ false,
            new PromotionLosses(/* allowsIncomplete= */ true, /* discardsHistory= */ true));

    assertThat(report.origin().getIsLossy()).isTrue();
  }

  @Test
  void appliesInboxWithoutArchiveAndPrimary() {
    shipWrites(SHORT_APPLY_INTERVAL);
    deleteManifest("", /* applyInterval= */ Duration.ofHours(1));

    scenario.expectPromotion(/* hasPrimary= */ false, WITHOUT_HISTORY);

    assertThat(scenario.readStandbyVersion(KEY)).isEqualTo(7);
  }

  @Test
  void refusesDamagedKeyBeforeFence() {
    scenario.startReplicator(SHORT_APPLY_INTERVAL);
    scenario.isDamaged = HEAD_NAME::equals;

    assertRefusedBeforeFence("[" + KEY + "]; add --allow-incomplete");
  }

  @Test
  void reportsLosslessOnlyOnceEachKeyIsCompared() {
    scenario.startReplicator(SHORT_APPLY_INTERVAL);
    scenario.isDamaged =
        name -> name.equals(HEAD_NAME) && scenario.getPrimaryRecord().hasSuccessor();

    assertThat(scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE)).contains(KEY);

    scenario.isDamaged = name -> false;
    assertLossless(scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE));
  }

  @Test
  void copiesImportedKeyBeforePromotion() {
    scenario.startReplicator(SHORT_APPLY_INTERVAL);
    SimulatedProcess importer = world.startProcess("importer");
    var status =
        new DirectStoreWriter(StoreInspector.createWorkers(importer, importer.getStore()))
            .importKey("imported", 1, transaction -> transaction.put("entry", new byte[1]));
    primary.waitUntil(status::isDone);

    world.runFor(SHIPPING_TIME);

    assertThat(scenario.readStandbyVersion("imported")).as("rule 53: the version").isEqualTo(1);
  }

  @Test
  void copiesKeyOfInterruptedImport() {
    scenario.startReplicator(SHORT_APPLY_INTERVAL);
    SimulatedProcess importer = world.startProcess("importer");
    primary.store.addRule(
        request ->
            request.clientAddress().equals("importer") && request.name().startsWith("imports/"),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    var unused =
        new DirectStoreWriter(StoreInspector.createWorkers(importer, importer.getStore()))
            .importKey("imported", 1, transaction -> transaction.put("entry", new byte[1]));
    primary.waitUntil(
        () -> primary.store.getObjects().containsKey(ObjectNames.getHeadName("imported")));
    importer.crash();

    assertLossless(scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE));

    assertThat(scenario.readStandbyVersion("imported")).as("rule 56: the version").isEqualTo(1);
  }

  @Test
  void copiesKeyWhoseHeadIsDeletedInStandby() {
    RunningReplicator running = scenario.startReplicator(SHORT_APPLY_INTERVAL);
    world.runFor(SHIPPING_TIME);
    running.process().crash();
    scenario.standby.getObjects().remove(HEAD_NAME);

    assertLossless(scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE));
  }

  @Test
  void replacesKeyWhosePageIsDamagedInStandby() {
    for (int index = 0; index < 8; index++) {
      primary.saveWrite(
          scenario.holder,
          primary.cluster.createWrite(
              KEY, Action.Kind.PUT, index, 30_000, /* timestamped= */ true));
    }
    RunningReplicator running = scenario.startReplicator(SHORT_APPLY_INTERVAL);
    primary.saveWrites(scenario.holder, 1);
    world.runFor(SHIPPING_TIME);
    running.process().crash();
    String pageName =
        scenario.damageStandbyObject(name -> name.startsWith(ObjectNames.getPagePrefix(KEY)));
    assertThat(scenario.listDamagedNames()).containsExactly(pageName);

    assertLossless(scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE));
  }

  @Test
  void replacesKeyWhoseHeadIsDamagedInStandby() {
    saveUnshippedWrites();
    scenario.damageStandbyObject(HEAD_NAME::equals);

    assertLossless(scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE));
  }

  @Test
  void reportsDamagedInboxInFsckAndBeforeFence() throws CorruptObjectException {
    shipWrites(/* applyInterval= */ Duration.ofHours(1));
    assertThat(scenario.listDamagedNames()).isEmpty();
    String fileName =
        scenario.damageStandbyObject(
            name ->
                name.startsWith(StandbyNames.PREFIX + "history/") && !name.endsWith("manifest"));

    assertThat(scenario.listDamagedNames()).containsExactly(fileName);
    assertRefusedBeforeFence("of the inbox");

    assertLosslessWithoutHistory();
    scenario.damageStandbyObject(StandbyNames.PROGRESS::equals);
    assertThat(scenario.listDamagedNames()).containsExactly(StandbyNames.PROGRESS);
  }

  @Test
  void refusesToFinishLossyPromotionWithPrimary() {
    RunningReplicator running = scenario.startReplicator(Duration.ofHours(1));
    primary.saveWrites(scenario.holder, 1);
    world.runFor(SHIPPING_TIME);
    running.process().crash();
    primary.saveWrites(scenario.holder, 1);
    var headPut = scenario.standby.holdNext(request -> request.isPut(HEAD_NAME));
    SimulatedProcess lossy =
        scenario.startPromotion(/* hasPrimary= */ false, PromotionLosses.NONE).process();
    world.waitUntil(headPut::isCaptured, TIMEOUT);
    lossy.crash();

    assertThat(scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE))
        .contains("--primary-lost");

    Report report = scenario.expectPromotion(/* hasPrimary= */ false, PromotionLosses.NONE);
    assertThat(report.origin().getIsLossy()).isTrue();
    assertThat(scenario.readStandbyVersion(KEY)).isEqualTo(2);
  }

  /** Such a log was trimmed below feature level 3. */
  @Test
  void endsTrimmedLogWithoutEndMarker() {
    scenario.startReplicator(SHORT_APPLY_INTERVAL).process().crash();
    long logId = scenario.holder.getLogId();
    world.runFor(SHIPPING_TIME);
    primary.store.addRule(
        request -> request.clientAddress().equals("b") && request.name().equals(HEAD_NAME),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    SimulatedReplica recoverer = primary.startReplica("b");
    scenario.holder.getProcess().crash();
    world.waitUntil(
        () ->
            LogTrim.isTrimmed(primary.audit.getRoot(logId))
                && !LogTrim.needsArchival(primary.audit.getRoot(logId)),
        TIMEOUT);
    world.runFor(SHIPPING_TIME);
    recoverer.getProcess().crash();
    Set<String> names = primary.store.getObjects().keySet();
    assertThat(names.removeIf(name -> isEndMarker(name, logId))).isTrue();

    assertLossless(scenario.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE));
  }

  @Test
  void refusesStandbyBehindRetentionBeforeFence() {
    saveUnshippedWrites();
    primary.cluster.setReplicaSettings(
        settings -> settings.withHistory(HistorySettings.DEFAULT.withRetentionMillis(60_000)));
    SimulatedReplica successor = primary.startReplica("b");
    scenario.holder.drain(Scenario.TIMEOUT);
    world.runFor(Duration.ofMinutes(20));

    String failure = scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE);

    assertThat(failure).contains("which this standby lacks", "The primary was not fenced");
    primary.saveWrites(successor, 1);
  }

  @Test
  void expiresNoRecordBeforeRetentionIsKnown() throws CorruptObjectException {
    world.runFor(Duration.ofMinutes(3));
    // Only the interval objects of a member have the retention.
    scenario.isUnlisted = name -> name.startsWith(ObjectNames.MEMBER_PREFIX);

    RunningReplicator running = scenario.startReplicator(SHORT_APPLY_INTERVAL);
    world.runFor(SHIPPING_TIME);

    assertThat(running.replicator().getProgress().getRetentionMillis()).isZero();
    assertThat(scenario.readStandbyManifest(KEY).getRunsList()).as("the runs").isNotEmpty();
  }

  @Test
  void timesOutOnlyWhileProbesAreUnanswered() {
    SimulatedProcess process = world.startProcess("promoter");
    List<String> problems = new ArrayList<>();
    Duration timeout = Duration.ofSeconds(10);
    process.execute(
        new PrimaryProbe(process, process.getStore(), timeout.toNanos(), problems::add)::start);
    world.runFor(timeout);
    process.pause();
    world.runFor(timeout.multipliedBy(3));
    process.resume();
    world.runFor(timeout.multipliedBy(3));
    assertThat(problems).isEmpty();

    primary.store.disconnectClient("promoter");
    world.runFor(timeout.multipliedBy(2));

    assertThat(problems).hasSize(1);
  }

  @Test
  void timesOutWhileOnlyPutsFail() {
    SimulatedProcess process = world.startProcess("promoter");
    List<String> problems = new ArrayList<>();
    Duration timeout = Duration.ofSeconds(10);
    var probe = new PrimaryProbe(process, process.getStore(), timeout.toNanos(), problems::add);
    primary.store.addRule(
        request -> request.isPut(ObjectNames.JOIN_FENCE), StoreFault.TIME_OUT, Duration.ZERO);
    process.execute(probe::start);
    process.execute(
        () ->
            new StoreClient(probe, process, () -> true)
                .put(ObjectNames.JOIN_FENCE, ByteString.EMPTY, () -> {}));
    world.runFor(timeout.minusSeconds(1));
    assertThat(problems).isEmpty();

    world.runFor(timeout.multipliedBy(3));

    assertThat(problems).singleElement().asString().contains(ObjectNames.JOIN_FENCE);
  }

  private void saveUnshippedWrites() {
    scenario.startReplicator(SHORT_APPLY_INTERVAL).process().crash();
    primary.saveWrites(scenario.holder, 3);
    world.runFor(SHIPPING_TIME);
  }

  private void deleteManifest(String prefix, Duration applyInterval) {
    shipWrites(applyInterval);
    scenario.standby.getObjects().remove(prefix + MANIFEST_NAME);
    assertThat(scenario.listDamagedNames()).containsExactly(prefix + MANIFEST_NAME);
  }

  private void shipWrites(Duration applyInterval) {
    RunningReplicator running = scenario.startReplicator(applyInterval);
    primary.saveWrites(scenario.holder, 3);
    world.runFor(SHIPPING_TIME);
    running.process().crash();
    world.runFor(Duration.ofSeconds(1));
  }

  private void assertRefusedBeforeFence(String reason) {
    String failure = scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE);
    assertThat(scenario.getPrimaryRecord().hasSuccessor()).as("rule 56: the fence").isFalse();
    assertThat(failure).contains(reason, "The primary was not fenced");
    primary.saveWrites(scenario.holder, 1);
  }

  private void assertLosslessWithoutHistory() throws CorruptObjectException {
    Report report = scenario.expectPromotion(/* hasPrimary= */ true, WITHOUT_HISTORY);
    assertLossless(report);
    assertThat(report.isHistoryDiscarded()).isTrue();
    assertThat(scenario.readStandbyManifest(KEY).getStartTime()).isEqualTo(report.cutTime());
    assertThat(scenario.standby.getObjects().keySet())
        .noneMatch(name -> name.contains(ObjectNames.HISTORY_PREFIX) && !name.endsWith("manifest"));
  }

  private void assertLossless(Report report) {
    assertThat(report.origin().getIsLossy()).isFalse();
    assertThat(scenario.readStandbyVersion(KEY))
        .as("rule 56: the standby's version")
        .isEqualTo(primary.audit.getSavedVersion(KEY));
    assertThat(scenario.listDamagedNames()).as("rule 56: the damaged objects").isEmpty();
  }

  private static boolean hasRecords(String name) {
    Interval interval = HistoryNames.parseIntervalName(name);
    return interval == null
        ? name.startsWith(ObjectNames.HISTORY_PREFIX) && !name.endsWith("/manifest")
        : interval.getSectionLengthsCount() > 0;
  }

  private static boolean isEndMarker(String name, long logId) {
    Interval interval = HistoryNames.parseIntervalName(name);
    return interval != null
        && interval.getLogId() == logId
        && interval.getKind() == Interval.Kind.KIND_END;
  }
}
