package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.Slot;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.stream.StreamFormat;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The races of the commit stream (rules 13 to 19). Replica a holds the key, and c writes the
 * stream.
 */
class StreamScenarioTest {
  /** A zone in which c is the preferred stream writer. */
  private static final String ZONE =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "zone-" + index)
          .filter(
              zone ->
                  Stream.of("a", "b")
                      .allMatch(
                          name ->
                              Text.computeHash(zone + "/c") < Text.computeHash(zone + "/" + name)))
          .findFirst()
          .orElseThrow();

  /** Roots are so rare that only segments have the writes of a scenario. */
  private static final StreamSettings RARE_ROOTS =
      new StreamSettings(
          ZONE, MILLISECONDS.toNanos(10), SECONDS.toNanos(5), SECONDS.toNanos(6), 0, 8000);

  private static final String KEY_OF_B = Scenario.findKeys("b", "a", "c").findFirst().orElseThrow();
  private static final String KEY_OF_C = Scenario.findKeys("c", "a", "b").findFirst().orElseThrow();
  private static final String READER = SimulatedCluster.READER_ADDRESS;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedWorld world = scenario.world;
  private final SimulatedStore store = scenario.store;

  private record Group(
      SimulatedReplica holder, SimulatedReplica successor, SimulatedReplica writer) {}

  @Test
  void savesWritesInSegmentsAndDeletesThemWhenIdle() {
    Group group = startAttachedGroup(RARE_ROOTS);
    Root root = getRoot(group.holder());

    scenario.saveWrites(group.holder(), 100);

    assertThat(getRoot(group.holder())).isEqualTo(root);
    assertStoreReadIsCurrent();
    world.runFor(Duration.ofSeconds(9));
    assertThat(getRoot(group.holder()).hasAttachment()).isFalse();
    assertThat(listSlots()).isEmpty();
  }

  @Test
  void savesLargeWriteInRunThatBatchReferences() {
    Group group = startAttachedGroup(RARE_ROOTS);

    scenario.saveWrite(
        group.holder(),
        cluster.createWrite(KEY, Action.Kind.PUT, 0, 200_000, /* timestamped= */ true));

    assertThat(getRoot(group.holder()).getRunsList()).isEmpty();
    assertStoreReadIsCurrent();
    group.holder().getProcess().crash();
    scenario.saveWrites(group.successor(), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsFewRootsForBusyLogAndSealsItsRetainedBatches(boolean writerCrashes) {
    Group group = startAttachedGroup(RARE_ROOTS);
    long rootCount = group.holder().getMetric("log_commits_total");
    List<Call> calls = new ArrayList<>();

    // 12 MB in 3 s.
    while (calls.size() < 6000) {
      ClientWrite write =
          cluster.createWrite(
              KEY, Action.Kind.PUT, calls.size() % 100, 2000, /* timestamped= */ true);
      calls.add(cluster.submitWrite(group.holder(), write, Duration.ofSeconds(10)));
      world.runFor(Duration.ofNanos(500_000));
    }
    scenario.waitUntil(() -> calls.stream().allMatch(Call::isAcknowledged));

    assertThat(group.holder().getMetric("log_commits_total") - rootCount).isLessThan(7);
    assertThat(getRoot(group.holder()).hasAttachment()).isTrue();
    group.holder().getProcess().crash();
    if (writerCrashes) {
      group.writer().getProcess().crash();
    }
    scenario.saveWrites(group.successor(), 1);
    assertStoreReadIsCurrent();
  }

  @Test
  void commitsRootForLateBatchAfterStreamSavesOnlyEarlierOne() {
    Group group = startAttachedGroup(StreamSettings.forZone(ZONE));
    String rootName = ObjectNames.getRootName(group.holder().getLogId());
    Predicate<StoreRequest> isSegmentPut =
        matchRequests("c", StoreRequest.Method.PUT, ObjectNames::isSlotName);
    HeldRequest firstSegment = store.holdNext(isSegmentPut);
    HeldRequest fallbackRoot = store.holdNext(request -> request.isPut(rootName));
    Call first = scenario.submitWrite(group.holder());
    scenario.waitUntil(firstSegment::isCaptured);
    store.addRule(isSegmentPut, StoreFault.TIME_OUT, Duration.ZERO);
    scenario.waitUntil(fallbackRoot::isCaptured);
    Call second = scenario.submitWrite(group.holder());
    world.runFor(Duration.ofMillis(200));

    firstSegment.release();
    scenario.waitUntil(first::isAcknowledged);
    fallbackRoot.release();
    world.runFor(Duration.ofMillis(300));

    assertThat(second.isAcknowledged()).as("the second write is saved").isTrue();
  }

  @Test
  void hedgesFallbackRootOnceEarlierOneWasPrompt() {
    Group group = startAttachedGroup(StreamSettings.forZone(ZONE));
    group.writer().getProcess().pause();
    scenario.saveWrites(group.holder(), 1);
    HeldRequest straggler = store.holdNext(Scenario.matchCommits(group.holder()));

    Call call = scenario.submitWrite(group.holder());
    scenario.waitUntil(straggler::isCaptured);
    world.runFor(Duration.ofMillis(300));

    assertThat(call.isAcknowledged()).isTrue();
  }

  @Test
  void sealsCrashedHolderByCloseWithoutTombstones() {
    Group group = startAttachedGroup(RARE_ROOTS);

    group.holder().getProcess().crash();
    scenario.saveWrites(group.successor(), 1);

    world.waitUntil(() -> listSlots().isEmpty(), Duration.ofSeconds(20));
  }

  @Test
  void refusesBatchThatArrivesAfterClose() {
    Group group = startAttachedGroup(RARE_ROOTS);
    long logId = group.holder().getLogId();
    // The writer keeps the closed attachment while it cannot read the sealed root.
    failRequests(
        matchRequests("c", StoreRequest.Method.GET, ObjectNames.getRootName(logId)::equals));
    world.getNetwork().partitionOneWay(List.of("b", "c"), List.of("a"));
    store.disconnectClient("a");
    group.holder().getProcess().pause();
    scenario.waitForLogState(logId, LogState.LOG_STATE_SEALED);

    group.holder().getProcess().resume();
    List<Call> calls = submitWrites(group.holder(), 10);

    assertThat(calls).noneMatch(Call::isAcknowledged);
  }

  @Test
  void answersCloseAfterStreamHasEnded() {
    Group group = startAttachedGroup(RARE_ROOTS);
    String rootName = ObjectNames.getRootName(group.holder().getLogId());
    Runnable allowSeal = failRequests(request -> request.name().equals(rootName));
    putTombstoneInNextSlot(group);
    scenario.submitWrite(group.holder());
    scenario.waitUntil(() -> group.writer().getMetric("stream_attachments") == 0);
    group.holder().getProcess().crash();

    allowSeal.run();

    scenario.saveWrites(group.successor(), 1);
  }

  @Test
  void fsckReportsDamagedSegmentOfAttachedLog() {
    startAttachedGroup(RARE_ROOTS);
    cluster.getLiveReplicas().forEach(replica -> replica.getProcess().crash());
    Map<String, Found> objects = new TreeMap<>(store.getObjects());
    assertThat(runFsck(objects)).isEmpty();
    String name = listSlots().get(1);

    objects.put(name, new Found(ByteString.copyFromUtf8("damaged"), "etag"));

    assertThat(runFsck(objects))
        .anyMatch(
            finding -> finding.kind() == Finding.Kind.CORRUPT && finding.detail().contains(name));
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 35", "40, 2"})
  void reportsDeletedSegmentsInsteadOfLosingLaterWrites(int deletedCount, int laterCount) {
    Group group = startAttachedGroup(RARE_ROOTS);
    crashAndDeleteSegments(group, deletedCount, laterCount);

    assertThat(runFsck(store.getObjects())).anyMatch(finding -> finding.kind().isDamage());
    world.runFor(Duration.ofSeconds(5));
    Call read =
        scenario.waitForResponse(cluster.submitRead(group.successor(), KEY, Scenario.TIMEOUT));
    assertThat(read.getResponse().getErrorCode()).isEqualTo(ErrorCodes.CORRUPT_STATE);
    assertThat(getRoot(group.holder()).getState()).isEqualTo(LogState.LOG_STATE_OPEN);
  }

  @ParameterizedTest
  @CsvSource({"THROTTLE, 0", "NONE, 20"})
  void failsOverWhileListingsFailOrAreSlow(StoreFault fault, long delaySeconds) {
    Group group = startAttachedGroup(RARE_ROOTS);
    scenario.saveWrites(group.holder(), 100);
    impairListings(fault, Duration.ofSeconds(delaySeconds));

    group.holder().getProcess().crash();
    group.writer().getProcess().crash();

    scenario.saveWrites(group.successor(), 1);
  }

  @ParameterizedTest
  @CsvSource({"THROTTLE, 0", "NONE, 20"})
  void sealsWithoutReservationsOnlyAfterListing(StoreFault fault, long delaySeconds) {
    Group group = startAttachedGroup(RARE_ROOTS);
    scenario.saveWrites(group.holder(), 100);
    store.getObjects().keySet().removeIf(ObjectNames::isReservationName);
    Runnable repairListings = impairListings(fault, Duration.ofSeconds(delaySeconds));
    group.holder().getProcess().crash();
    group.writer().getProcess().crash();
    world.runFor(Duration.ofSeconds(5));
    assertThat(getRoot(group.holder()).getState()).isEqualTo(LogState.LOG_STATE_OPEN);

    repairListings.run();

    scenario.saveWrites(group.successor(), 1);
  }

  @ParameterizedTest
  @CsvSource({"THROTTLE, 0", "NONE, 20"})
  void failsOverByCloseWhileListingsFailOrAreSlow(StoreFault fault, long delaySeconds) {
    Group group = startAttachedGroup(RARE_ROOTS);
    scenario.saveWrites(group.holder(), 100);
    impairListings(fault, Duration.ofSeconds(delaySeconds));

    group.holder().getProcess().crash();

    scenario.saveWrites(group.successor(), 1);
  }

  @Test
  void keepsLogOpenAfterShortGapWhileListingsFail() {
    checkLogStaysOpenWithoutListings(1);
  }

  @Test
  void keepsLogOpenAfterLongGapWhileListingsFail() {
    checkLogStaysOpenWithoutListings(40);
  }

  @Test
  void keepsLogOpenAfterGapOfSeveralBlocksWhileListingsFail() {
    checkLogStaysOpenWithoutListings(3 * ObjectNames.RESERVED_SLOT_COUNT);
  }

  private void checkLogStaysOpenWithoutListings(int deletedCount) {
    Group group = startAttachedGroup(RARE_ROOTS);
    crashAndDeleteSegments(group, deletedCount, /* laterCount= */ 2);
    impairListings(StoreFault.THROTTLE, Duration.ZERO);

    world.runFor(Duration.ofSeconds(10));

    assertThat(getRoot(group.holder()).getState()).isEqualTo(LogState.LOG_STATE_OPEN);
  }

  private Runnable impairListings(StoreFault fault, Duration delay) {
    return store.addRule(request -> request.method() == StoreRequest.Method.LIST, fault, delay);
  }

  private void crashAndDeleteSegments(Group group, int deletedCount, int laterCount) {
    List<String> earlierSlots = listSlots();
    scenario.saveWrites(group.holder(), deletedCount);
    List<String> deletedSlots =
        listSlots().stream().filter(name -> !earlierSlots.contains(name)).toList();
    scenario.saveWrites(group.holder(), laterCount);
    group.holder().getProcess().crash();
    group.writer().getProcess().crash();

    deletedSlots.forEach(store.getObjects()::remove);
  }

  @Test
  @ExpectedFailure(message = "findings without the last segment")
  void reportsDeletionOfLastSegment() {
    Group group = startAttachedGroup(RARE_ROOTS);
    List<String> earlierSlots = listSlots();
    scenario.saveWrites(group.holder(), 1);
    Map<String, Found> objects = new TreeMap<>(store.getObjects());
    List<String> lastSlots =
        listSlots().stream().filter(name -> !earlierSlots.contains(name)).toList();
    assertThat(lastSlots).isNotEmpty();

    lastSlots.forEach(objects::remove);

    assertThat(runFsck(objects))
        .as("findings without the last segment")
        .anyMatch(finding -> finding.kind().isDamage());
  }

  @Test
  void fsckCollectsLateSegmentOfRetiredWriter() {
    Group group = startAttachedGroup(RARE_ROOTS);
    String name = listSlots().get(0);
    Found segment = requireNonNull(store.getObjects().get(name));
    putTombstoneInNextSlot(group);
    group.writer().getProcess().crash();
    world.waitUntil(
        () -> new GarbageCheck(cluster).findLogGarbage() == null, Duration.ofSeconds(30));
    assertThat(listSlots()).as("tombstones").hasSize(ObjectNames.RESERVED_SLOT_COUNT);
    Map<String, Found> objects = new TreeMap<>(store.getObjects());

    objects.put(name, segment);

    assertThat(runFsck(objects))
        .containsExactly(new Finding(Finding.Kind.COLLECTABLE, name, "no root names its stream"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSegmentsOfDeadWriterUntilItsHolderIsSealed(boolean hasFencePastReservedSlots) {
    Group group = startAttachedGroup(RARE_ROOTS);
    if (hasFencePastReservedSlots) {
      putTombstone(
          ObjectNames.getSlotName(group.writer().getLogId(), 1, ObjectNames.RESERVED_SLOT_COUNT));
    }
    Runnable allowSeal = failRootPuts(group.holder());
    group.holder().getProcess().crash();
    group.writer().getProcess().crash();
    scenario.waitForLogState(group.writer().getLogId(), LogState.LOG_STATE_RETIRED);
    world.runFor(Duration.ofSeconds(2));

    allowSeal.run();
    scenario.saveWrites(group.successor(), 1);

    world.waitUntil(
        () -> new GarbageCheck(cluster).findLogGarbage() == null, Duration.ofSeconds(30));
    assertThat(listSlots())
        .as("tombstones")
        .hasSize(ObjectNames.RESERVED_SLOT_COUNT + (hasFencePastReservedSlots ? 1 : 0));
  }

  @Test
  void keepsSegmentsOfClosedAttachmentWhileOtherPinsAdvance() {
    Group group = startAttachedGroup(RARE_ROOTS);
    failRootPuts(group.holder());

    group.holder().getProcess().crash();
    for (int count = 0; count < 60; count++) {
      scenario.saveWrite(group.successor(), scenario.createWrite(KEY_OF_B));
    }

    assertThat(getRoot(group.successor()).getStartSlot()).isPositive();
    assertStoreReadIsCurrent();
  }

  @Test
  void rejectsSlotsOfRunningWriterAfterTombstones() {
    Group group = startAttachedGroup(RARE_ROOTS);

    cluster.sendSeal(group.holder().getLogId());

    assertNoWriteIsSavedAfterSeal(group);
  }

  @Test
  void extendsFenceWhenSegmentFillsItsFirstSlot() {
    Group group = startAttachedGroup(RARE_ROOTS);
    hideTombstonesFromWriter();
    HeldRequest firstTombstone =
        store.holdNext(
            matchRequests(READER, StoreRequest.Method.PUT, getNextSlotName(group)::equals));
    cluster.sendSeal(group.holder().getLogId());
    scenario.waitUntil(firstTombstone::isCaptured);
    cluster.getReaderProcess().pause();

    scenario.saveWrites(group.holder(), 1);
    firstTombstone.release();
    cluster.getReaderProcess().resume();

    assertNoWriteIsSavedAfterSeal(group);
  }

  @Test
  void extendsUrgentFenceWhenSegmentsFillItsFirstSlots() {
    Group group = startAttachedGroup(RARE_ROOTS);
    hideTombstonesFromWriter();
    // One more than the fence allows for. It sends each tombstone twice, in the order of the slots.
    int lateSegmentCount = 5;
    Predicate<StoreRequest> isTombstone =
        matchRequests(READER, StoreRequest.Method.PUT, ObjectNames::isSlotName);
    List<HeldRequest> attempts =
        Stream.generate(() -> store.holdNext(isTombstone)).limit(2L * lateSegmentCount).toList();
    cluster.sendSeal(group.holder().getLogId(), /* isUrgent= */ true);
    scenario.waitUntil(() -> attempts.stream().allMatch(HeldRequest::isCaptured));
    cluster.getReaderProcess().pause();

    scenario.saveWrites(group.holder(), lateSegmentCount);
    attempts.forEach(HeldRequest::release);
    cluster.getReaderProcess().resume();

    assertNoWriteIsSavedAfterSeal(group);
  }

  @Test
  void sealsKilledWriterAfterFourRoundTripsOfOneMonitor() {
    Group group = startGroupWithAttachedWriter();
    long logId = group.writer().getLogId();
    Set<String> sealers = new HashSet<>();
    store.addRule(
        request -> {
          if (request.isPut(ObjectNames.getRootName(logId))) {
            sealers.add(request.clientAddress());
          }
          return false;
        },
        StoreFault.THROTTLE,
        Duration.ZERO);

    group.writer().getProcess().crash();

    // The root, the listing, the tombstones beside the segments, and the seal.
    world.runFor(Duration.ofMillis(20 + 20 + 30 + 30 + 10));
    assertThat(scenario.audit.getRoot(logId).getState()).isEqualTo(LogState.LOG_STATE_SEALED);
    world.runFor(Duration.ofSeconds(1));
    assertThat(sealers).hasSize(1);
  }

  @Test
  void keepsWriterThatResumesAfterItsEarlyFence() {
    Group group = startGroupWithAttachedWriter();
    long logId = group.writer().getLogId();
    // Until then the writer asks for the longer seal wait of a cold process.
    world.runFor(Duration.ofSeconds(3));
    int slotCount = listSlots().size();

    group.writer().getProcess().pause();
    // The seal is due 1.1 s after the first unanswered ping.
    world.waitUntil(
        () -> listSlots().size() >= slotCount + StreamFormat.WINDOW, Duration.ofMillis(1100));
    group.writer().getProcess().resume();

    scenario.saveWrite(group.writer(), scenario.createWrite(KEY_OF_C));
    world.runFor(Duration.ofSeconds(3));
    assertThat(scenario.audit.getRoot(logId).getState()).isEqualTo(LogState.LOG_STATE_OPEN);
  }

  /** Afterwards a get takes 20 ms, and a put 30 ms. */
  private Group startGroupWithAttachedWriter() {
    Group group = startAttachedGroup(RARE_ROOTS);
    for (int count = 0; count < 20; count++) {
      scenario.saveWrite(group.writer(), scenario.createWrite(KEY_OF_C));
    }
    assertThat(getRoot(group.writer()).getAttachment().getWriterLogId())
        .isEqualTo(group.writer().getLogId());
    world.runFor(Duration.ofMillis(200));
    store.setLatency(new LatencyModel(new Lognormal(30, 30), new Lognormal(20, 20), 0, 0));
    return group;
  }

  @Test
  void completesFenceThatAnotherSealerHasStarted() {
    Group group = startAttachedGroup(RARE_ROOTS);
    putTombstoneInNextSlot(group);

    cluster.sendSeal(group.holder().getLogId());

    assertNoWriteIsSavedAfterSeal(group);
  }

  @Test
  void readsSegmentsPastTombstone() {
    Group group = startAttachedGroup(RARE_ROOTS);
    // The tombstone is then the last of the slots that a reader requests together.
    scenario.saveWrites(group.holder(), StreamFormat.WINDOW - 1 - listSlots().size());
    hideTombstonesFromWriter();
    putTombstoneInNextSlot(group);

    scenario.submitWrite(group.holder());
    world.runFor(Duration.ofMillis(40));
    scenario.saveWrites(group.holder(), 1);

    assertStoreReadIsCurrent();
  }

  @Test
  void savesWritesPastEmptySlotUpToWindow() {
    Group group = startAttachedGroup(RARE_ROOTS);
    failRequests(matchRequests("c", StoreRequest.Method.PUT, getNextSlotName(group)::equals));

    List<Call> calls = submitWrites(group.holder(), 2 * StreamFormat.WINDOW);

    assertThat(calls).filteredOn(Call::isAcknowledged).hasSize(StreamFormat.WINDOW);
    assertStoreReadIsCurrent();
  }

  @Test
  void ignoresBatchAfterSlotThatStoreReadFoundEmpty() {
    Group group = startAttachedGroup(RARE_ROOTS);
    long version = scenario.audit.getSavedVersion(KEY);
    String laterSlot =
        ObjectNames.getSlotName(group.writer().getLogId(), 1, listSlots().size() + 1L);
    HeldRequest slotRead =
        store.holdNext(matchRequests(READER, StoreRequest.Method.GET, laterSlot::equals));
    Call read = cluster.submitStoreRead(KEY);
    scenario.waitUntil(slotRead::isCaptured);
    world.runFor(Duration.ofMillis(200));

    scenario.saveWrites(group.holder(), 2);
    slotRead.release();

    assertThat(scenario.waitForResponse(read).getResponse().getVersion()).isEqualTo(version);
  }

  @Test
  void startsNewStreamAfterTombstoneAndKeepsIt() {
    Group group = startAttachedGroup(RARE_ROOTS);
    String tombstoneName = getNextSlotName(group);
    putTombstoneInNextSlot(group);

    scenario.saveWrites(group.holder(), 60);

    assertThat(getRoot(group.holder()).getAttachment().getStreamNumber()).isEqualTo(2);
    world.runFor(Duration.ofSeconds(20));
    assertThat(listSlots()).containsExactly(tombstoneName);
  }

  @Test
  void followsBetterWriterThatJoinsAtLevel2() {
    world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    cluster.setReplicaSettings(settings -> settings.withStream(RARE_ROOTS));
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 20);

    SimulatedReplica writer = scenario.startReplica("c");
    submitWrites(holder, 140);

    assertThat(getRoot(holder).getAttachment().getWriterLogId()).isEqualTo(writer.getLogId());
  }

  @Test
  void keepsWriterWhenBetterOneJoinsAndAttachesJoinerBeforeItsFirstWrite() {
    cluster.setReplicaSettings(settings -> settings.withStream(RARE_ROOTS).withDefaultStandby());
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.startReplica("b");
    world.runFor(Duration.ofSeconds(6));
    submitWrites(holder, 20);
    AttachmentId attachment = getRoot(holder).getAttachment();

    SimulatedReplica joiner = cluster.startReplica("c", "c");
    submitWrites(holder, 90);

    assertThat(joiner.getHeldKeyCount()).isZero();
    assertThat(getRoot(joiner).getAttachment().getWriterLogId())
        .isEqualTo(attachment.getWriterLogId())
        .isNotZero();
    submitWrites(holder, 150);
    assertThat(getRoot(holder).getAttachment()).isEqualTo(attachment);
  }

  @Test
  void attachesWritersToEachOther() {
    StreamSettings smallGroups =
        new StreamSettings(
            ZONE, MILLISECONDS.toNanos(10), SECONDS.toNanos(5), SECONDS.toNanos(6), 0, 100);
    cluster.setReplicaSettings(settings -> settings.withStream(smallGroups));
    List<SimulatedReplica> replicas = Stream.of("a", "b", "c").map(scenario::startReplica).toList();
    List<String> keys =
        List.of(KEY, KEY_OF_B, Scenario.findKeys("c", "a", "b").findFirst().orElseThrow());

    for (int count = 0; count < 400; count++) {
      for (int index = 0; index < 3; index++) {
        cluster.submitWrite(
            replicas.get(index), scenario.createWrite(keys.get(index)), Scenario.TIMEOUT);
      }
      world.runFor(Duration.ofMillis(18));
    }

    assertThat(replicas)
        .filteredOn(replica -> replica.getMetric("stream_attachments") > 0)
        .hasSize(2)
        .allSatisfy(
            writer ->
                assertThat(getRoot(writer).getAttachment().getWriterLogId())
                    .isNotIn(writer.getLogId(), 0L));
  }

  @Test
  void repeatsStoreReadWhenItsSlotsAreDeleted() {
    Group group = startAttachedGroup(RARE_ROOTS);
    Runnable allowReads =
        failRequests(matchRequests(READER, StoreRequest.Method.GET, ObjectNames::isSlotName));
    Call read = cluster.submitStoreRead(KEY);
    scenario.waitUntil(() -> !getRoot(group.holder()).hasAttachment() && listSlots().isEmpty());

    allowReads.run();

    assertThat(scenario.waitForResponse(read).getResponse().getVersion())
        .isEqualTo(scenario.audit.getSavedVersion(KEY));
  }

  @Test
  void finishesStoreReadWhileRootsChangeFasterThanSlotsAreRead() {
    Group group =
        startAttachedGroup(
            new StreamSettings(
                ZONE,
                MILLISECONDS.toNanos(10),
                SECONDS.toNanos(1),
                MILLISECONDS.toNanos(300),
                0,
                8000));
    store.addRule(
        matchRequests(READER, StoreRequest.Method.GET, ObjectNames::isSlotName),
        StoreFault.NONE,
        Duration.ofMillis(400));

    Call read = cluster.submitStoreRead(KEY);
    submitWrites(group.holder(), 150);

    assertThat(read).matches(Call::isDone);
  }

  @Test
  void keepsSentBatchesInSelfSeal() {
    Group group = startAttachedGroup(RARE_ROOTS);
    long logId = group.holder().getLogId();

    group.holder().abandonLog();

    scenario.waitForLogState(logId, LogState.LOG_STATE_SEALED);
    assertThat(scenario.audit.getRoot(logId).getSealedBy()).isEqualTo("a");
    assertThat(group.holder().getMetric("stream_tombstone_fences_total")).isZero();
    assertStoreReadIsCurrent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "isolation", "drain"})
  void savesEveryWriteWithin400MillisWhenWriterIsLost(String fault) {
    Group group = startAttachedGroup(StreamSettings.forZone(ZONE));

    switch (fault) {
      case "crash" -> group.writer().getProcess().crash();
      case "pause" -> group.writer().getProcess().pause();
      case "isolation" -> scenario.isolateReplica(group.writer());
      default -> group.writer().drain(Scenario.TIMEOUT);
    }

    for (int count = 0; count < 100; count++) {
      world.waitUntil(scenario.submitWrite(group.holder())::isAcknowledged, Duration.ofMillis(400));
    }
    assertThat(getRoot(group.holder()).getAttachment().getWriterLogId())
        .isIn(group.holder().getLogId(), group.successor().getLogId());
  }

  @Test
  void deletesSegmentsBeforeErasureIsComplete() {
    Group group = startAttachedGroup(RARE_ROOTS);
    long version =
        scenario
            .saveWrite(
                group.holder(),
                cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true))
            .getResponse()
            .getVersion();
    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version))
        .anyMatch(ObjectNames::isSlotName);

    scenario.waitUntil(() -> cluster.getErasures().findPendingErasure(List.of(KEY)) == null);

    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
  }

  @Test
  void rejectsDelayedSegmentOfLiveWriterAfterErasure() {
    assertDelayedSegmentIsRejected(/* writerCrashes= */ false);
  }

  @Test
  void rejectsDelayedSegmentOfDeadWriterAfterErasure() {
    assertDelayedSegmentIsRejected(/* writerCrashes= */ true);
  }

  @ParameterizedTest
  @CsvSource({"THROTTLE, 0, 0", "NONE, 20000, 0", "PROXY_ERROR, 0, 1", "TIME_OUT, 0, 1"})
  void leavesTombstoneOnlyForSegmentPutThatMayStillLand(
      StoreFault fault, long delayMillis, int expectedTombstoneCount) {
    // The holder detaches, and the segments are deleted, before a delayed put has its response.
    Group group = startAttachedGroup(RARE_ROOTS);
    store.setRequestTimeout(Duration.ofMinutes(1));
    String slotName = getNextSlotName(group);
    AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
    store.addRule(
        request -> request.isPut(slotName) && isFirstAttempt.getAndSet(false),
        fault,
        Duration.ofMillis(delayMillis));

    scenario.saveWrites(group.holder(), 5);
    world.runFor(Duration.ofSeconds(90));

    assertThat(isFirstAttempt).isFalse();
    assertThat(listSlots()).hasSize(expectedTombstoneCount);
  }

  private void assertDelayedSegmentIsRejected(boolean writerCrashes) {
    Group group = startAttachedGroup(RARE_ROOTS);
    scenario.saveWrites(group.holder(), 3 * ObjectNames.RESERVED_SLOT_COUNT);
    Predicate<StoreRequest> isSlotPut =
        matchRequests("c", StoreRequest.Method.PUT, ObjectNames::isSlotName);
    HeldRequest put = store.holdNext(isSlotPut);
    if (writerCrashes) {
      failRequests(isSlotPut);
    }
    scenario.saveWrites(group.holder(), 1);
    if (writerCrashes) {
      group.writer().getProcess().crash();
    }
    long version = completeErasure(group);

    put.release();

    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
    world.runFor(Duration.ofSeconds(1));
    assertThat(store.getObjects())
        .doesNotContainKey(ObjectNames.getReservationName(group.writer().getLogId(), 1, 0));
  }

  @Test
  void deletesDuplicatedSegmentBeforeErasureIsComplete() {
    Group group = startAttachedGroup(RARE_ROOTS);
    Map<String, Found> segments = saveAndCollectSegments(group);
    store.getObjects().putAll(segments);

    long version = completeErasure(group);

    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
  }

  @Test
  void deletesDuplicatedSegmentWithoutErasure() {
    Map<String, Found> segments = saveAndCollectSegments(startAttachedGroup(RARE_ROOTS));
    store.getObjects().putAll(segments);

    world.runFor(Duration.ofSeconds(11));

    assertThat(listSlots()).doesNotContainAnyElementsOf(segments.keySet());
  }

  @Test
  @ExpectedFailure(message = "objects with erased content")
  void rejectsDuplicatedSegmentAfterErasure() {
    Group group = startAttachedGroup(RARE_ROOTS);
    Map<String, Found> segments = saveAndCollectSegments(group);
    long version = completeErasure(group);

    // The puts have If-None-Match.
    segments.forEach(store.getObjects()::putIfAbsent);

    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version))
        .as("objects with erased content")
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sweepsSegmentThatIsDuplicatedAfterErasure(boolean holderCrashes) {
    Group group = startAttachedGroup(RARE_ROOTS);
    Map<String, Found> segments = saveAndCollectSegments(group);
    long version = completeErasure(group);
    // The listing that follows the writer's own deletions ends in this time.
    world.runFor(Duration.ofSeconds(30));
    if (holderCrashes) {
      group.holder().getProcess().crash();
    }

    for (Duration nextSweepDelay : List.of(Duration.ofMinutes(1), Duration.ofMinutes(29))) {
      // The puts have If-None-Match.
      segments.forEach(store.getObjects()::putIfAbsent);
      assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isNotEmpty();
      world.runFor(nextSweepDelay);
      assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
    }
  }

  /** Returns segments with a write of {@code KEY}, once their writer has deleted them. */
  private Map<String, Found> saveAndCollectSegments(Group group) {
    scenario.saveWrites(group.holder(), 1);
    Map<String, Found> segments = new TreeMap<>(store.getObjects());
    segments.keySet().retainAll(listSlots());
    for (int count = 0;
        count < 1000 && listSlots().stream().anyMatch(segments::containsKey);
        count++) {
      scenario.saveWrites(group.holder(), 1);
    }
    assertThat(listSlots()).doesNotContainAnyElementsOf(segments.keySet());
    return segments;
  }

  /** Erases {@code KEY}, and returns the version of that write. */
  private long completeErasure(Group group) {
    ClientWrite erasure =
        cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true);
    long version = scenario.saveWrite(group.holder(), erasure).getResponse().getVersion();
    world.waitUntil(
        () -> cluster.getErasures().findPendingErasure(List.of(KEY)) == null,
        Duration.ofMinutes(2));
    return version;
  }

  @Test
  void detachesWhenReadOfWriterRootTimesOut() {
    cluster.setReplicaSettings(settings -> settings.withStream(RARE_ROOTS));
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica writer = scenario.startReplica("c");
    failRequests(
        matchRequests(
            "a", StoreRequest.Method.GET, ObjectNames.getRootName(writer.getLogId())::equals));
    for (int count = 0; count < 100 && !getRoot(holder).hasAttachment(); count++) {
      scenario.saveWrites(holder, 1);
    }
    AttachmentId unverified = getRoot(holder).getAttachment();
    assertThat(unverified.getWriterLogId()).isEqualTo(writer.getLogId());

    submitWrites(holder, 40);

    assertThat(getRoot(holder).getAttachment()).isNotEqualTo(unverified);
  }

  @Test
  void keepsAttachmentsDuringErasure() {
    Group group = startAttachedGroup(StreamSettings.forZone(ZONE));
    submitWrites(group.holder(), 25);
    AttachmentId attachment = getRoot(group.holder()).getAttachment();
    ClientWrite erasure =
        cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true);
    long version = scenario.saveWrite(group.holder(), erasure).getResponse().getVersion();

    for (int count = 0;
        count < 250 && cluster.getErasures().findPendingErasure(List.of(KEY)) != null;
        count++) {
      submitWrites(group.holder(), 1);
    }

    assertThat(cluster.getErasures().findPendingErasure(List.of(KEY))).isNull();
    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
    assertThat(getRoot(group.holder()).getAttachment())
        .isEqualTo(attachment)
        .isNotEqualTo(AttachmentId.getDefaultInstance());
  }

  @Test
  void savesBatchesOfRefusedSegmentInRootsAndCompletesErasure() {
    Group group = startAttachedGroup(StreamSettings.forZone(ZONE));
    store.addRule(request -> request.body().size() > 60_000, StoreFault.REFUSE_SIZE, Duration.ZERO);
    for (int count = 0; count < 25; count++) {
      cluster.submitWrite(group.successor(), scenario.createWrite(KEY_OF_B), Scenario.TIMEOUT);
      submitWrites(group.holder(), 1);
    }
    List<String> refusedNames = new ArrayList<>();
    store.setFaultSelector(
        request -> {
          if (request.body().size() > 60_000) {
            refusedNames.add(request.name());
          }
          return StoreFault.NONE;
        });

    List<Call> calls =
        List.of(
            cluster.submitWrite(
                group.holder(),
                cluster.createWrite(KEY, Action.Kind.PUT, 0, 35_000, true),
                Scenario.TIMEOUT),
            cluster.submitWrite(
                group.successor(),
                cluster.createWrite(KEY_OF_B, Action.Kind.PUT, 0, 35_000, true),
                Scenario.TIMEOUT));
    calls.forEach(scenario::waitForResponse);
    long version = completeErasure(group);

    assertThat(calls).allMatch(Call::isAcknowledged);
    assertThat(refusedNames).singleElement().matches(ObjectNames::isSlotName);
    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
  }

  @Test
  void writesNoStreamWhileItsDeletionsAreDenied() {
    Group group = startAttachedGroup(StreamSettings.forZone(ZONE));
    Runnable allowDeletions =
        store.addRule(
            matchRequests("c", StoreRequest.Method.DELETE, name -> true),
            StoreFault.FORBID,
            Duration.ZERO);
    submitWrites(group.holder(), 150);
    long segmentCount = group.writer().getMetric("stream_segments_total");

    assertThat(submitWrites(group.holder(), 150))
        .filteredOn(Call::isDone)
        .allMatch(Call::isAcknowledged);
    assertThat(group.writer().getMetric("stream_segments_total")).isEqualTo(segmentCount);
    assertThat(getRoot(group.holder()).getAttachment().getWriterLogId())
        .isIn(group.holder().getLogId(), group.successor().getLogId());

    allowDeletions.run();
    world.waitUntil(() -> listSlots().isEmpty(), Duration.ofSeconds(61));
  }

  @Test
  void attachesOnlyWithinItsZone() {
    cluster.setReplicaSettings(settings -> settings.withStream(StreamSettings.forZone("other")));
    scenario.startReplica("c");
    cluster.setReplicaSettings(settings -> settings.withStream(RARE_ROOTS));
    SimulatedReplica holder = scenario.startReplica("a");

    scenario.saveWrites(holder, 20);

    assertThat(getRoot(holder).getAttachment().getWriterLogId()).isEqualTo(holder.getLogId());
  }

  @Test
  void recoversAttachedLogOnReplicaWithoutStream() {
    cluster.setReplicaSettings(ClusterSettings::withoutAttachments);
    SimulatedReplica successor = scenario.startReplica("b");
    cluster.setReplicaSettings(settings -> settings.withStream(RARE_ROOTS));
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 20);

    holder.getProcess().crash();
    scenario.saveWrites(successor, 1);

    assertThat(successor.getMetric("stream_tombstone_fences_total")).isPositive();
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(21);
  }

  /** Returns once the first three slots hold writes of the key. */
  private Group startAttachedGroup(StreamSettings stream) {
    cluster.setReplicaSettings(settings -> settings.withStream(stream));
    Group group =
        new Group(
            scenario.startReplica("a"), scenario.startReplica("b"), scenario.startReplica("c"));
    for (int count = 0; count < 100 && listSlots().size() < 3; count++) {
      scenario.saveWrites(group.holder(), 1);
    }
    world.runFor(Duration.ofMillis(300));
    assertThat(listSlots())
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(name -> name.startsWith(ObjectNames.getSlotPrefix(group.writer().getLogId())));
    return group;
  }

  /** Neither the holder nor the writer learns of the seal, so both continue as far as they can. */
  private void assertNoWriteIsSavedAfterSeal(Group group) {
    hideTombstonesFromWriter();
    scenario.waitForLogState(group.holder().getLogId(), LogState.LOG_STATE_SEALED);

    // The writer's pace may keep it from reaching the end of its window, which the rules allow.
    long firstTombstoneSlot =
        listSlots().stream()
            .filter(name -> store.getObjects().get(name).body().equals(encodeTombstone(name)))
            .mapToLong(name -> ObjectNames.parseSlotName(name).slotNumber())
            .min()
            .orElseThrow();
    assertThat(LongStream.range(0, firstTombstoneSlot + StreamFormat.WINDOW))
        .as("rule 19: the fence leaves no slot of the window empty")
        .map(slot -> ObjectNames.getSlotName(group.writer().getLogId(), 1, slot))
        .isSubsetOf(listSlots());
    assertThat(submitWrites(group.holder(), 2 * StreamFormat.WINDOW))
        .noneMatch(Call::isAcknowledged);
  }

  private List<Finding> runFsck(Map<String, Found> objects) {
    SimulatedProcess process = cluster.getReaderProcess();
    List<Finding> findings = new ArrayList<>();
    boolean[] done = {false};
    new BucketChecker(
            process,
            new InMemoryObjectStore(new TreeMap<>(objects), process::execute, 1000),
            8,
            64 << 20,
            /* collects= */ false,
            findings::add)
        .start(() -> done[0] = true);
    scenario.waitUntil(() -> done[0]);
    return findings;
  }

  private void assertStoreReadIsCurrent() {
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(scenario.audit.getSavedVersion(KEY));
  }

  /** Submits writes that each get their own segment. */
  private List<Call> submitWrites(SimulatedReplica replica, int count) {
    List<Call> calls = new ArrayList<>();
    while (calls.size() < count) {
      calls.add(scenario.submitWrite(replica));
      world.runFor(Duration.ofMillis(40));
    }
    return calls;
  }

  private void hideTombstonesFromWriter() {
    failRequests(matchRequests("c", StoreRequest.Method.GET, ObjectNames::isSlotName));
  }

  private void putTombstoneInNextSlot(Group group) {
    putTombstone(getNextSlotName(group));
  }

  private void putTombstone(String name) {
    ByteString body = encodeTombstone(name);
    cluster.getReaderProcess().getStore().put(name, body, PutCondition.IF_ABSENT, result -> {});
    scenario.waitUntil(() -> listSlots().contains(name));
  }

  private static ByteString encodeTombstone(String name) {
    return ObjectFormat.SLOT.encode(Slot.newBuilder().setName(name).setTombstone(true).build());
  }

  private String getNextSlotName(Group group) {
    return ObjectNames.getSlotName(group.writer().getLogId(), 1, listSlots().size());
  }

  private List<String> listSlots() {
    return store.getObjects().keySet().stream().filter(ObjectNames::isSlotName).toList();
  }

  private Root getRoot(SimulatedReplica replica) {
    return scenario.audit.getRoot(replica.getLogId());
  }

  private Runnable failRootPuts(SimulatedReplica replica) {
    String name = ObjectNames.getRootName(replica.getLogId());
    return failRequests(request -> request.isPut(name));
  }

  /** Returns the task that ends the fault. */
  private Runnable failRequests(Predicate<StoreRequest> filter) {
    return store.addRule(filter, StoreFault.FAIL, Duration.ZERO);
  }

  private static Predicate<StoreRequest> matchRequests(
      String address, StoreRequest.Method method, Predicate<String> nameFilter) {
    return request ->
        request.clientAddress().equals(address)
            && request.method() == method
            && nameFilter.test(request.name());
  }
}
