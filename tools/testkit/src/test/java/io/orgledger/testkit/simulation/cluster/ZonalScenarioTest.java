package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.OrgledgerException;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.Slot;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalNames;
import io.orgledger.internal.store.ZonalSets;
import io.orgledger.internal.stream.StreamFormat;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The faults of zonal buckets (rules 28 to 32). Replica a holds the key, and c writes the stream.
 */
class ZonalScenarioTest {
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
  private static final String READER = SimulatedCluster.READER_ADDRESS;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedWorld world = scenario.world;
  private final SimulatedStore first = world.getZones().getBucket(0);
  private final SimulatedStore second = world.getZones().getBucket(1);
  private final SimulatedStore third = world.getZones().getBucket(2);
  private final List<SimulatedStore> buckets = List.of(first, second, third);
  private SimulatedReplica holder;
  private SimulatedReplica successor;
  private SimulatedReplica writer;

  @Test
  void savesWritesInZonalBucketsAndDeletesSegmentsAndMarkers() {
    startAttachedGroup();
    Root root = getRoot();

    saveWritesWithin(100, Duration.ofMillis(40));

    assertThat(getRoot()).isEqualTo(root);
    assertThat(listSlots(scenario.store)).isEmpty();
    assertStoreReadIsCurrent();
    world.runFor(Duration.ofSeconds(9));
    for (SimulatedStore bucket : buckets) {
      assertThat(bucket.getObjects().keySet()).hasSize(3).allMatch(ZonalScenarioTest::isMarker);
    }
  }

  @Test
  void usesNoZonalBucketBelowLevel3() {
    world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    startGroup(RARE_ROOTS);
    writeUntil(() -> listSlots(scenario.store).size() > 3);
    assertThat(first.getObjects()).isEmpty();

    world.getFeatureLevels().raiseLevel(Duration.ZERO);

    writeUntil(() -> listSlots(first).size() > 3);
  }

  @Test
  void boundsTombstonesOfUnreachableBucketAndUsesItAgain() {
    startAttachedGroup(StreamSettings.forZone(ZONE));
    Runnable reconnect = disconnectBucket(third);
    saveWritesWithin(1000, Duration.ofMillis(60));
    assertThat(writer.getMetric("problems{kind=\"zonal_bucket\"}")).isEqualTo(1);

    reconnect.run();
    writeUntil(() -> writer.getMetric("zonal_usable_buckets") == 3);
    disconnectBucket(first);
    saveWritesWithin(20, Duration.ofMillis(60));
    first.heal();

    waitForCollection();
    assertThat(listSlots(third)).hasSizeBetween(1, 6 * StreamFormat.WINDOW);
  }

  @Test
  void boundsSegmentsThatWaitForTombstonesInSlowBucket() {
    // Frequent roots unpin the slots while their puts run, as large writes do.
    startAttachedGroup(
        new StreamSettings(
            ZONE,
            MILLISECONDS.toNanos(5),
            MILLISECONDS.toNanos(150),
            MILLISECONDS.toNanos(300),
            0,
            8000));
    third.addRule(request -> true, StoreFault.NONE, Duration.ofMillis(1200));

    for (int count = 0; count < 6; count++) {
      writeFor(Duration.ofSeconds(10));
      assertThat(listSlots(third).stream().filter(name -> !isTombstone(third, name)))
          .hasSizeLessThan(16 * StreamFormat.WINDOW);
    }
  }

  @Test
  void movesToRegionalStreamWhileTwoBucketsAreUnreachable() {
    startAttachedGroup(StreamSettings.forZone(ZONE));
    disconnectBucket(first);
    disconnectBucket(second);

    writeUntil(() -> listSlots(scenario.store).size() > 3);
    first.heal();

    writeUntil(() -> getRoot().getAttachment().getZonalSetId() != 0);
    writeFor(Duration.ofMillis(300));
    saveWritesWithin(20, Duration.ofMillis(60));
  }

  @Test
  void confirmsNoSegmentWithOneCopy() {
    startAttachedGroup();
    dropSegments(second);
    dropSegments(third);

    Call write = scenario.submitWrite(holder);
    world.runFor(Duration.ofSeconds(1));

    assertThat(write.isDone()).isFalse();
    assertStoreReadIsCurrent();
    assertThat(first.getRequestCount(StoreRequest.Method.GET)).isPositive();
  }

  @Test
  void sealsWriteOfWhichOneCopyIsReachable() {
    startAttachedGroup();
    dropSegments(third);
    scenario.saveWrites(holder, 3);

    disconnectBucket(first);
    killHolderAndWriter();

    scenario.saveWrites(successor, 1);
  }

  @Test
  void sealsStreamOfTwoBucketsWithOneOfThem() {
    disconnectBucket(third);
    startAttachedGroup();

    first.restoreObjects(Map.of());
    killHolderAndWriter();

    scenario.saveWrites(successor, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForThirdBucketAfterLossOfData(boolean keepsOldData) {
    startAttachedGroup();
    Map<String, Found> oldData = keepsOldData ? new TreeMap<>(first.getObjects()) : Map.of();
    long sequence = getRoot().getSequence();
    writeUntil(() -> getRoot().getSequence() > sequence);
    dropSegments(third);
    scenario.saveWrites(holder, 3);

    first.restoreObjects(oldData);
    Runnable reconnect = disconnectBucket(second);
    killHolderAndWriter();
    world.runFor(Duration.ofSeconds(5));

    assertThat(getRoot().getState()).isEqualTo(LogState.LOG_STATE_OPEN);
    reconnect.run();
    scenario.saveWrites(successor, 1);
  }

  @Test
  @ExpectedFailure(message = "state of the dead log")
  void sealsDeadLogWhileListingsOfTwoBucketsFail() {
    startAttachedGroup();
    scenario.saveWrites(holder, 3);
    for (SimulatedStore bucket : List.of(first, second)) {
      bucket.addRule(
          request -> request.method() == StoreRequest.Method.LIST, StoreFault.FAIL, Duration.ZERO);
    }

    killHolderAndWriter();
    world.runFor(Duration.ofMinutes(1));

    assertThat(getRoot().getState())
        .as("state of the dead log")
        .isNotEqualTo(LogState.LOG_STATE_OPEN);
  }

  /** The first bucket keeps its marker, so its lack of the writes counts. */
  @Test
  @ExpectedFailure(message = "rule 16")
  void keepsSavedWritesIfBothOfTheirBucketsFail() {
    startAttachedGroup();
    Map<String, Found> recentData = new TreeMap<>(first.getObjects());
    dropSegments(third);
    scenario.saveWrites(holder, 3);

    first.restoreObjects(recentData);
    disconnectBucket(second);
    killHolderAndWriter();

    scenario.saveWrites(successor, 1);
  }

  @Test
  void masksRollbackThatKeepsMarker() {
    startAttachedGroup();
    Map<String, Found> recentData = new TreeMap<>(first.getObjects());
    dropSegments(third);
    scenario.saveWrites(holder, 3);

    first.restoreObjects(recentData);
    second.addRule(request -> true, StoreFault.NONE, Duration.ofMillis(150));
    killHolderAndWriter();

    scenario.saveWrites(successor, 1);
  }

  @Test
  void readsWriteWhoseCopyIsRolledBackWhileThirdPutIsInFlight() {
    startAttachedGroup();
    Map<String, Found> recentData = new TreeMap<>(first.getObjects());
    third.addRule(ZonalScenarioTest::isSegmentPut, StoreFault.NONE, Duration.ofMillis(450));
    scenario.saveWrites(holder, 1);

    first.restoreObjects(recentData);

    assertStoreReadIsCurrent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsNoWriteAfterFenceIsLostWithItsBucket(boolean renewsMarker) {
    startAttachedGroup();
    third.disconnectClient(READER);
    cluster.sendSeal(holder.getLogId());
    scenario.waitForLogState(holder.getLogId(), LogState.LOG_STATE_SEALED);
    second.addRule(ZonalScenarioTest::isSegmentPut, StoreFault.TIME_OUT, Duration.ZERO);

    first.restoreObjects(Map.of());
    world.runFor(Duration.ofMillis(renewsMarker ? 700 : 0));
    Call write = scenario.submitWrite(holder);
    world.runFor(Duration.ofSeconds(2));

    assertThat(writer.getMetric("zonal_data_losses_total")).isEqualTo(1);
    assertThat(scenario.waitForResponse(write)).matches(Call::isAcknowledged);
  }

  @Test
  void sealsRootThatLandsAfterItsAttachmentIsUnpinned() {
    startGroup(StreamSettings.forZone(ZONE));
    String rootName = ObjectNames.getRootName(holder.getLogId());
    HeldRequest attachRoot =
        scenario.store.holdNext(request -> request.isPut(rootName) && hasAttachment(request));
    while (!attachRoot.isCaptured()) {
      scenario.submitWrite(holder);
      world.runFor(Duration.ofMillis(20));
    }
    Runnable allowSeal =
        scenario.store.addRule(request -> request.isPut(rootName), StoreFault.FAIL, Duration.ZERO);
    holder.getProcess().crash();
    long endNanos = world.getNanos() + SECONDS.toNanos(12);
    while (world.getNanos() < endNanos) {
      scenario.saveWrite(successor, scenario.createWrite(KEY_OF_B));
    }

    attachRoot.release();

    assertStoreReadIsCurrent();
    writer.getProcess().crash();
    allowSeal.run();
    scenario.saveWrites(successor, 1);
  }

  private boolean hasAttachment(StoreRequest rootPut) {
    try {
      return ObjectFormat.decodeRoot(holder.getLogId(), rootPut.body()).hasAttachment();
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void usesEmptiedBucketInNewStream() {
    startAttachedGroup(StreamSettings.forZone(ZONE));
    Root root = getRoot();

    first.restoreObjects(Map.of());
    writeUntil(
        () -> getRoot().hasAttachment() && !getRoot().getAttachment().equals(root.getAttachment()));
    writeFor(Duration.ofMillis(300));
    disconnectBucket(second);

    saveWritesWithin(20, Duration.ofMillis(60));
    killHolderAndWriter();
    scenario.saveWrites(successor, 1);
  }

  @Test
  void timesOutAndNamesEmptiedBucketIfReadCannotDecideSingleCopy() {
    startAttachedGroup();
    dropSegments(third);
    scenario.saveWrites(holder, 1);
    cluster.getLiveReplicas().forEach(replica -> replica.getProcess().crash());
    first.restoreObjects(Map.of());
    // The reader then spends most of its time in attempts without an answer.
    buckets.forEach(
        bucket -> bucket.addRule(request -> true, StoreFault.NONE, Duration.ofMillis(200)));
    HistoryReader reader = new SimulatedHistory(world, scenario.audit, "past-reader").getReader();

    var read = reader.scanChanges(KEY, ChangeRange.RETAINED, change -> true);
    world.waitUntil(read::isDone, Duration.ofSeconds(25));

    assertThatThrownBy(read::join)
        .cause()
        .hasFieldOrPropertyWithValue("reason", OrgledgerException.Reason.TIMEOUT)
        .hasMessageContaining("s3://zonal-0/ has lost data")
        .hasMessageNotContaining("does not answer");
  }

  @Test
  void reportsNoCorruptionWhileTakeoverCannotReadBuckets() {
    startAttachedGroup();
    scenario.saveWrites(holder, 1);
    cluster.getLiveReplicas().forEach(replica -> replica.getProcess().crash());
    disconnectBucket(first);
    disconnectBucket(second);
    // A replica that has seen the holder alive would wait for the seal, and read nothing.
    SimulatedReplica joiner = cluster.startReplica("d", "d");
    world.runFor(Duration.ofSeconds(5));

    Call write = cluster.submitWrite(joiner, scenario.createWrite(KEY), Duration.ofSeconds(90));
    world.runFor(Duration.ofSeconds(60));
    assertThat(write.isDone()).as("the write has a response").isFalse();
    buckets.forEach(SimulatedStore::heal);

    assertThat(scenario.waitForResponse(write)).matches(Call::isAcknowledged);
  }

  @Test
  void failsStoreReadThatCannotDecideSingleCopy() {
    startAttachedGroup();
    dropSegments(third);
    scenario.saveWrites(holder, 1);
    cluster.getLiveReplicas().forEach(replica -> replica.getProcess().crash());
    disconnectBucket(first);
    long putCount = third.getRequestCount(StoreRequest.Method.PUT);
    cluster.allowDamage();

    Call read = cluster.submitStoreRead(KEY);
    world.waitUntil(read::isDone, Duration.ofSeconds(20));

    assertThat(read.getStatus()).isNotEqualTo(Response.Status.STATUS_READ);
    assertThat(read.getResponse().getErrorMessage()).contains("s3://zonal-0/ does not answer");
    assertThat(third.getRequestCount(StoreRequest.Method.PUT))
        .as("rule 31: the puts of a reader")
        .isEqualTo(putCount);
  }

  @Test
  void completesStoreReadWhoseLogReadIsSlowerThanCheckpoints() {
    cluster.setReplicaSettings(settings -> ClusterSettings.TINY.withStream(RARE_ROOTS));
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    holder = scenario.startReplica("a");
    writeUntil(() -> listSlots(first).size() > 3);
    disconnectBucket(third);
    String rootName = ObjectNames.getRootName(holder.getLogId());
    scenario.store.addRule(
        request -> request.clientAddress().equals(READER) && request.isGet(rootName),
        StoreFault.NONE,
        Duration.ofMillis(700));
    long firstPutCount = scenario.getHead().getPutCount();

    Call read = cluster.submitStoreRead(KEY);
    writeFor(Duration.ofSeconds(5));

    assertThat(read.isDone()).isTrue();
    assertThat(scenario.getHead().getPutCount()).isGreaterThan(firstPutCount + 10);
  }

  @Test
  void enablesReplacesAndDisablesBucketsInRollingDeploys() {
    startReplicas(RARE_ROOTS);
    assertThat(listStoresOfSegments()).containsExactly(scenario.store);

    restartReplicasWith(SimulatedZones.FIRST_SET);
    assertThat(listStoresOfSegments()).containsExactly(first, second, third);

    restartReplicasWith(SimulatedZones.REPLACEMENT_SET);
    assertThat(listStoresOfSegments())
        .containsExactly(second, third, world.getZones().getBucket(3));

    restartReplicasWith(null);
    assertThat(listStoresOfSegments()).containsExactly(scenario.store);
    assertStoreReadIsCurrent();
    waitForCollection();
  }

  @Test
  void sealsLogWithoutTwoBucketsOnlyOnceTheyAreDeclaredDestroyed() {
    startAttachedGroup();
    second.restoreObjects(Map.of());
    third.restoreObjects(Map.of());
    killHolderAndWriter();
    declareDestroyed(1);
    world.runFor(Duration.ofSeconds(10));
    assertThat(getRoot().getState()).isEqualTo(LogState.LOG_STATE_OPEN);

    declareDestroyed(2);

    scenario.saveWrites(successor, 1);
  }

  @Test
  void sealsLogFromReplicaWithoutZonalBuckets() {
    startGroupWithOneZonalReplica(RARE_ROOTS);

    killHolderAndWriter();

    scenario.saveWrites(successor, 1);
    waitForCollection();
  }

  @Test
  void includesSegmentThatFirstListingOmits() {
    startAttachedGroup();
    List<String> earlierSlots = listSlots(first);
    scenario.saveWrites(holder, 1);
    world.runFor(Duration.ofMillis(50));
    String name =
        listSlots(first).stream()
            .filter(slot -> !earlierSlots.contains(slot))
            .findFirst()
            .orElseThrow();
    while (listSlots(first).size() < earlierSlots.size() + 2 * StreamFormat.WINDOW) {
      scenario.saveWrite(successor, scenario.createWrite(KEY_OF_B));
    }
    Found segment = first.getObjects().get(name);
    buckets.forEach(bucket -> bucket.getObjects().remove(name));
    // The sealer reads the first slot after its listing.
    for (SimulatedStore bucket : buckets) {
      bucket.setFaultSelector(
          request -> {
            if (request.isGet(earlierSlots.get(0))) {
              buckets.forEach(each -> each.getObjects().putIfAbsent(name, segment));
            }
            return StoreFault.NONE;
          });
    }

    cluster.sendSeal(holder.getLogId());

    scenario.waitForLogState(holder.getLogId(), LogState.LOG_STATE_SEALED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesErasureOnlyOnceBucketReturns(boolean writerCrashes) {
    startGroupWithOneZonalReplica(StreamSettings.forZone(ZONE));
    HeldRequest delayedPut = third.holdNext(ZonalScenarioTest::isSegmentPut);
    scenario.saveWrites(holder, 3);
    Runnable reconnect = disconnectBucket(third);
    long version = startPendingErasure(writerCrashes);

    reconnect.run();
    waitForErasure();
    delayedPut.release();

    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
    waitForCollection();
    assertThat(scenario.store.getObjects().keySet())
        .noneMatch(name -> name.startsWith(ZonalNames.UNCOLLECTED_LOG_PREFIX))
        .filteredOn(name -> name.startsWith(ObjectNames.getLogPrefix(writer.getLogId())))
        .noneMatch(name -> writerCrashes && name.contains("reservation"));
  }

  @Test
  void collectsReservationsWhoseTombstonesTakeLongerThanOneTimeout() {
    startGroupWithOneZonalReplica(StreamSettings.forZone(ZONE));
    scenario.saveWrites(holder, 3);
    writer.getProcess().crash();
    for (int block = 0; block < 100; block++) {
      scenario
          .store
          .getObjects()
          .put(
              ZonalNames.getReservationName(writer.getLogId(), /* streamNumber= */ 99, block),
              new Found(ByteString.EMPTY, "etag"));
    }
    // The 6,400 tombstones then take 80 s.
    third.addRule(request -> request.isPut(""), StoreFault.NONE, Duration.ofMillis(400));

    scenario.saveWrite(
        holder, cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true));
    world.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getErasures().findPendingErasure(List.of(KEY))).isNull();
    assertThat(scenario.store.getObjects().keySet())
        .filteredOn(name -> name.startsWith(ObjectNames.getLogPrefix(writer.getLogId())))
        .noneMatch(name -> name.contains("reservation"));
  }

  @Test
  void erasureWaitsForSegmentsOfLogThatIsNoLongerMember() {
    startGroupWithOneZonalReplica(StreamSettings.forZone(ZONE));
    scenario.saveWrites(holder, 3);
    Runnable reconnect = disconnectBucket(third);
    writer.getProcess().crash();
    String memberPrefix = ObjectNames.MEMBER_PREFIX + ObjectNames.formatLogId(writer.getLogId());
    world.waitUntil(
        () ->
            scenario.store.getObjects().keySet().stream()
                .noneMatch(name -> name.startsWith(memberPrefix)),
        Duration.ofMinutes(1));
    long version = startPendingErasure(/* writerCrashes= */ false);

    reconnect.run();
    waitForErasure();

    assertThat(cluster.getErasures().listObjectsWithContent(KEY, version)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesErasureOnceBucketIsDeclaredDestroyed(boolean writerCrashes) {
    startAttachedGroup(StreamSettings.forZone(ZONE));
    disconnectBucket(third);
    startPendingErasure(writerCrashes);

    cluster.getErasures().removeZonalBucket(third);
    declareDestroyed(2);

    waitForErasure();
  }

  @Test
  void keepsTombstoneOutsideReservedSlotsAndCollectsRestoredSegment() {
    startAttachedGroup();
    String segmentName = listSlots(first).get(0);
    Found segment = first.getObjects().get(segmentName);
    String tombstoneName = ObjectNames.getSlotName(writer.getLogId(), 1, 10_000);
    cluster
        .getReaderProcess()
        .getStore()
        .openZonalBucket(SimulatedZones.FIRST_SET, 0)
        .put(
            tombstoneName,
            ObjectFormat.SLOT.encode(
                Slot.newBuilder().setName(tombstoneName).setTombstone(true).build()),
            PutCondition.IF_ABSENT,
            result -> {});
    writer.getProcess().crash();
    waitForCollection();
    assertThat(first.getObjects()).containsKey(tombstoneName);
    assertThat(runFsck()).isEmpty();

    first.getObjects().put(segmentName, segment);

    assertThat(runFsck())
        .containsExactly(
            new Finding(
                Finding.Kind.COLLECTABLE,
                segmentName,
                "in s3://zonal-0/; no root names its stream"));
    assertThat(first.getObjects()).doesNotContainKey(segmentName);
    disconnectBucket(second);
    assertThat(runFsck())
        .singleElement()
        .matches(finding -> finding.kind() == Finding.Kind.UNREADABLE)
        .matches(finding -> finding.detail().contains("s3://zonal-1/"));
  }

  /** Erases the key while a bucket is unreachable, and returns the version of the erasure. */
  private long startPendingErasure(boolean writerCrashes) {
    if (writerCrashes) {
      writer.getProcess().crash();
    }
    var erasure = cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true);
    long version = scenario.saveWrite(holder, erasure).getResponse().getVersion();
    world.runFor(Duration.ofSeconds(40));
    assertThat(cluster.getErasures().findPendingErasure(List.of(KEY))).isNotNull();
    assertThat(scenario.store.getObjects().keySet())
        .filteredOn(name -> name.startsWith(ObjectNames.MEMBER_PREFIX))
        .hasSize(cluster.getLiveReplicas().size());
    return version;
  }

  private void waitForErasure() {
    world.waitUntil(
        () -> cluster.getErasures().findPendingErasure(List.of(KEY)) == null,
        Duration.ofSeconds(30));
  }

  private void waitForCollection() {
    GarbageCheck check = new GarbageCheck(cluster);
    for (int count = 0; count < 60 && check.findLogGarbage() != null; count++) {
      world.runFor(Duration.ofSeconds(1));
    }
    assertThat(check.findLogGarbage()).isNull();
  }

  private void declareDestroyed(int index) {
    SimulatedProcess process = cluster.getReaderProcess();
    boolean[] done = {false};
    ZonalSets.declareDestroyed(
        new StoreClient(process.getStore(), process, () -> true),
        SimulatedZones.FIRST_SET,
        index,
        Map.of(holder.getLogId(), getRoot().getSequence()),
        set -> done[0] = true);
    scenario.waitUntil(() -> done[0]);
  }

  private List<Finding> runFsck() {
    SimulatedProcess process = cluster.getReaderProcess();
    List<Finding> findings = new ArrayList<>();
    boolean[] done = {false};
    new BucketChecker(process, process.getStore(), 8, 64 << 20, /* collects= */ true, findings::add)
        .start(() -> done[0] = true);
    world.waitUntil(() -> done[0], Duration.ofSeconds(30));
    return findings.stream()
        .filter(
            finding ->
                finding.objectName().contains("/slot-") || finding.objectName().contains("zonal"))
        .toList();
  }

  private void startAttachedGroup() {
    startAttachedGroup(RARE_ROOTS);
  }

  private void startAttachedGroup(StreamSettings stream) {
    startGroup(stream);
    writeUntil(() -> listSlots(first).size() > 3);
    world.runFor(Duration.ofMillis(100));
    assertThat(getRoot().getAttachment().getWriterLogId()).isEqualTo(writer.getLogId());
  }

  private void startGroupWithOneZonalReplica(StreamSettings stream) {
    world.getZones().setSelector(address -> address.equals("c") ? SimulatedZones.FIRST_SET : null);
    startReplicas(stream);
    writeUntil(() -> listSlots(first).size() > 3);
  }

  private void startGroup(StreamSettings stream) {
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    startReplicas(stream);
  }

  private void startReplicas(StreamSettings stream) {
    cluster.setReplicaSettings(settings -> settings.withStream(stream));
    holder = scenario.startReplica("a");
    successor = scenario.startReplica("b");
    writer = scenario.startReplica("c");
  }

  /** Restarts one replica after another with {@code set}, while a running one gets writes. */
  private void restartReplicasWith(ZonalSet set) {
    world.getZones().setSelector(address -> set);
    for (SimulatedReplica old : cluster.getLiveReplicas()) {
      holder = cluster.getLiveReplicas().stream().filter(live -> live != old).findAny().get();
      old.drain(Duration.ofSeconds(8));
      writeUntil(() -> !old.getProcess().isAlive());
      writeUntil(cluster.startReplica(old.getAddress(), old.getAddress())::isReady);
      writeFor(Duration.ofSeconds(1));
    }
  }

  /** Returns the stores that get segments once the streams have settled. */
  private List<SimulatedStore> listStoresOfSegments() {
    writeFor(Duration.ofSeconds(5));
    List<SimulatedStore> stores =
        Stream.concat(Stream.of(scenario.store), world.getZones().getBuckets().stream()).toList();
    List<List<String>> earlierSlots = stores.stream().map(ZonalScenarioTest::listSlots).toList();
    scenario.saveWrites(holder, 10);
    return stores.stream()
        .filter(store -> !earlierSlots.get(stores.indexOf(store)).containsAll(listSlots(store)))
        .toList();
  }

  private void writeUntil(BooleanSupplier condition) {
    long deadlineNanos = world.getNanos() + SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(world.getNanos()).as("the time of the wait").isLessThan(deadlineNanos);
      scenario.saveWrites(holder, 1);
    }
  }

  private void writeFor(Duration duration) {
    long endNanos = world.getNanos() + duration.toNanos();
    writeUntil(() -> world.getNanos() > endNanos);
  }

  private void saveWritesWithin(int count, Duration timeout) {
    for (int index = 0; index < count; index++) {
      world.waitUntil(scenario.submitWrite(holder)::isAcknowledged, timeout);
    }
  }

  private void killHolderAndWriter() {
    holder.getProcess().crash();
    writer.getProcess().crash();
  }

  private void assertStoreReadIsCurrent() {
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(scenario.audit.getSavedVersion(KEY));
  }

  private Root getRoot() {
    return scenario.audit.getRoot(holder.getLogId());
  }

  private static Runnable disconnectBucket(SimulatedStore bucket) {
    return bucket.addRule(request -> true, StoreFault.TIME_OUT, Duration.ZERO);
  }

  private static void dropSegments(SimulatedStore bucket) {
    bucket.addRule(ZonalScenarioTest::isSegmentPut, StoreFault.TIME_OUT, Duration.ZERO);
  }

  private static List<String> listSlots(SimulatedStore bucket) {
    return bucket.getObjects().keySet().stream().filter(ObjectNames::isSlotName).toList();
  }

  private static boolean isTombstone(SimulatedStore bucket, String name) {
    try {
      return ObjectFormat.SLOT
          .decode(name, bucket.getObjects().get(name).body(), Slot.parser())
          .getTombstone();
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }

  private static boolean isSegmentPut(StoreRequest request) {
    return request.clientAddress().equals("c")
        && request.method() == StoreRequest.Method.PUT
        && ObjectNames.isSlotName(request.name());
  }

  private static boolean isMarker(String name) {
    return ObjectKind.fromName(name) == ObjectKind.ZONAL_MARKER;
  }
}
