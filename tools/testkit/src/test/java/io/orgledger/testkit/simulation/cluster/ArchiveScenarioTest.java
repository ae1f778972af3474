package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.history.ArchiveReader;
import io.orgledger.internal.history.ArchiveResult;
import io.orgledger.internal.history.ArchiveResult.Cause;
import io.orgledger.internal.history.ArchiveResult.Gap;
import io.orgledger.internal.history.ArchiveResult.KeyRecords;
import io.orgledger.internal.history.ArchiveResult.PartitionRecords;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.history.KeyPosition;
import io.orgledger.internal.history.KeyRange;
import io.orgledger.internal.history.PartitionCursor;
import io.orgledger.internal.history.RetentionCache;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.SimulatedApplication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveScenarioTest {
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(2);
  private static final int PARTITION = HistoryNames.getPartition(KEY);
  static final HistorySettings SMALL_FILES =
      new HistorySettings(
          true,
          Duration.ofDays(35).toMillis(),
          SECONDS.toNanos(1),
          40_000,
          1500,
          300,
          900,
          1800,
          3,
          SECONDS.toNanos(2),
          /* savesRecordsInHeads= */ false);

  private Scenario scenario;

  private SimulatedReplica startCluster(HistorySettings history) {
    scenario = new Scenario(ClusterSettings.DEFAULT.withHistory(history));
    return scenario.startReplica("a");
  }

  @Test
  void readsRangesOfVersionsAndTimesAfterMerges() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    for (int count = 0; count < 10; count++) {
      scenario.saveWrites(holder, 6);
      waitForIngest();
    }

    List<ChangeRecord> records = readRecords(KeyRange.ofVersions(0, Long.MAX_VALUE));

    assertThat(getManifest().getRunsList()).anyMatch(run -> !run.getCatalogName().isEmpty());
    assertThat(records).extracting(ChangeRecord::getVersion).isEqualTo(listVersions(1, 60));
    assertThat(records)
        .allMatch(record -> record.getOperation().equals("act") && !record.getIdText().isEmpty());
    assertThat(readRecords(KeyRange.ofVersions(20, 30))).isEqualTo(records.subList(20, 30));
    assertThat(
            readRecords(
                KeyRange.ofTimes(records.get(9).getTime() + 1, records.get(41).getTime() - 1)))
        .isEqualTo(records.subList(10, 41));
    // The inputs of a merge are collectable from its commit until its sweep.
    scenario.world.runFor(Duration.ofSeconds(10));
    assertThat(runFsck()).isEmpty();
  }

  @Test
  void answersOnceIfPrefetchFailsAfterTheResult() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    for (int count = 0; count < 2; count++) {
      scenario.saveWrites(holder, 1);
      waitForIngest();
    }
    String secondFileName =
        HistoryNames.getPartitionPrefix(PARTITION) + getManifest().getRuns(1).getFiles(0).getName();
    scenario.store.getObjects().remove(secondFileName);
    scenario.store.addRule(
        request -> request.name().equals(secondFileName), StoreFault.NONE, Duration.ofSeconds(1));
    KeyPosition latest = loadPosition();
    List<ArchiveResult> results = new ArrayList<>();

    this.<ArchiveResult>runOnReader(
        (store, callback) ->
            new ArchiveReader(scenario.cluster.getReaderProcess(), store)
                .readKey(
                    latest, KeyRange.ofVersions(0, 1), 1 << 20, callback.andThen(results::add)));
    scenario.world.runFor(Duration.ofSeconds(3));

    assertThat(results).singleElement().isInstanceOf(ArchiveResult.KeyRecords.class);
  }

  @Test
  void archivesWritesOfCrashedHolderFromItsRoot() {
    SimulatedReplica holder = startCluster(HistorySettings.DEFAULT);
    scenario.startReplica("b");
    scenario.store.addRule(matchIntervalPuts(holder), StoreFault.FAIL, Duration.ZERO);
    scenario.saveWrites(holder, 5);

    holder.getProcess().crash();

    assertThat(readRecords(KeyRange.ofVersions(0, 5))).hasSize(5);
  }

  @Test
  void archivesSealedRootAfterDelayWhileItsKeyHasNoSuccessor() {
    SimulatedReplica holder = startCluster(HistorySettings.DEFAULT);
    scenario.startReplica("b");
    scenario.saveWrites(holder, 5);
    scenario.store.addRule(
        request -> request.isPut(Scenario.HEAD_NAME), StoreFault.FAIL, Duration.ZERO);
    long logId = holder.getLogId();

    holder.getProcess().crash();

    scenario.world.runFor(Duration.ofMillis(1900));
    assertThat(hasEndMarker(logId)).isFalse();
    scenario.world.runFor(Duration.ofMillis(2100));
    assertThat(hasEndMarker(logId)).isTrue();
  }

  private boolean hasEndMarker(long logId) {
    return scenario.store.getObjects().keySet().stream()
        .map(HistoryNames::parseIntervalName)
        .anyMatch(
            interval ->
                interval != null
                    && interval.getLogId() == logId
                    && interval.getKind() == Interval.Kind.KIND_END);
  }

  @Test
  void carriesRecordOfHeadIfSuccessorCrashesBeforeItsAcquire() {
    SimulatedReplica holder = startCluster(HistorySettings.DEFAULT.withRecordsInHeads());
    SimulatedReplica successor = scenario.startReplica("b");
    SimulatedReplica entryPoint = scenario.startReplica("c");
    scenario.saveWrites(holder, 1);
    scenario.store.addRule(
        request -> Scenario.matchCommits(successor).test(request) && successor.holdsKey(KEY),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    holder.getProcess().crash();
    scenario.saveWrites(entryPoint, 1);
    assertThat(scenario.getHead().getNewWriteCount()).isEqualTo(1);
    assertThat(scenario.audit.isListed(successor.getLogId(), KEY)).isFalse();
    long savedTime = MILLISECONDS.toMicros(entryPoint.getProcess().getWallMillis() + 1000);

    successor.getProcess().crash();
    scenario.store.heal();
    scenario.store.addRule(
        request -> request.isPut(Scenario.HEAD_NAME), StoreFault.FAIL, Duration.ZERO);
    scenario.world.runFor(Duration.ofSeconds(12));
    assertThat(readKey(KeyRange.ofVersions(1, 2))).isInstanceOf(ArchiveResult.NotArchived.class);
    scenario.store.heal();
    scenario.saveWrites(entryPoint, 1);

    assertThat(readRecords(KeyRange.ofVersions(0, 3)))
        .extracting(ChangeRecord::getRound)
        .containsExactly(1L, 2L, 3L);
    assertThat(readRecords(KeyRange.ofTimes(0, savedTime)))
        .extracting(ChangeRecord::getVersion)
        .containsExactly(1L, 2L);
    assertThat(readRecords(KeyRange.ofTimes(savedTime, Long.MAX_VALUE)))
        .extracting(ChangeRecord::getVersion)
        .containsExactly(3L);
  }

  @Test
  void savesNoRecordedWriteInHead() {
    SimulatedReplica holder = startCluster(HistorySettings.DEFAULT);
    SimulatedReplica successor = scenario.startReplica("b");
    scenario.saveWrites(holder, 1);

    holder.getProcess().crash();
    scenario.saveWrites(successor, 1);

    assertThat(scenario.getHead().getNewWriteCount()).as("rule 53: writes in the head").isZero();
  }

  @Test
  void omitsRecordOfLargeWriteThatNoRunHasSaved() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    SimulatedReplica successor = scenario.startReplica("b");
    scenario.saveWrites(holder, 1);
    scenario.store.addRule(
        request -> request.name().contains("/large/"), StoreFault.FAIL, Duration.ZERO);
    scenario.cluster.submitWrite(holder, createLargeWrite(5000), TIMEOUT);
    scenario.world.runFor(Duration.ofSeconds(4));
    assertThat(scenario.audit.getSavedVersion(KEY)).as("the write needs its record").isEqualTo(1);

    holder.getProcess().crash();
    scenario.store.heal();
    scenario.world.runFor(Duration.ofSeconds(2));
    scenario.saveWrite(successor, createLargeWrite(6000));

    ChangeRecord second = readRecords(KeyRange.ofVersions(1, 2)).get(0);
    assertThat(second.getEntriesList()).anyMatch(entry -> entry.getNewValue().size() == 6000);
  }

  @Test
  void omitsLoggedRecordOfLargeWriteWhoseRunIsNotStored() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    SimulatedReplica successor = scenario.startReplica("b");
    String otherKey =
        Scenario.findKeys("a", "b").filter(key -> !key.equals(KEY)).findFirst().orElseThrow();
    scenario.saveWrites(holder, 1);
    scenario.store.addRule(
        request -> request.isPut(ObjectNames.getRunPrefix(holder.getLogId())),
        StoreFault.FAIL,
        Duration.ZERO);
    scenario.cluster.submitWrite(holder, createLargeWrite(5000), TIMEOUT);
    scenario.world.runFor(Duration.ofSeconds(1));
    // This commit has the reference to the large record.
    scenario.saveWrite(holder, scenario.createWrite(otherKey));
    scenario.world.runFor(Duration.ofSeconds(2));
    assertThat(scenario.audit.getSavedVersion(KEY)).as("the write needs its run").isEqualTo(1);

    holder.getProcess().crash();
    scenario.store.heal();
    scenario.world.runFor(Duration.ofSeconds(2));
    scenario.saveWrite(successor, createLargeWrite(6000));

    ChangeRecord second = readRecords(KeyRange.ofVersions(1, 2)).get(0);
    assertThat(second.getEntriesList()).anyMatch(entry -> entry.getNewValue().size() == 6000);
  }

  @Test
  void refusesWritesWhileArchiveCannotBeWrittenAndLosesNoRecord() {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    var engine =
        new EngineSettings(
            defaults.log(),
            defaults.ownership(),
            defaults.state(),
            8 << 20,
            HistorySettings.DEFAULT);
    scenario = new Scenario(new ClusterSettings(engine, Duration.ofMinutes(1), Duration.ZERO));
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.store.addRule(matchIntervalPuts(holder), StoreFault.FORBID, Duration.ZERO);

    Call call = scenario.sendWrite(holder, createLargeWrite(3000));
    for (int count = 0; count < 1000 && call.isAcknowledged(); count++) {
      call = scenario.sendWrite(holder, createLargeWrite(3000));
    }

    assertThat(call.getResponse().getErrorCode()).isEqualTo(ErrorCodes.OVERLOADED);
    assertThat(holder.getMetric("history_unarchived_bytes"))
        .as("a sixth of the work limit, and the body of one interval object")
        .isLessThan(holder.getMemoryBudget().getWorkLimitBytes() / 3);
    scenario.store.heal();
    long savedCount = scenario.audit.getSavedVersion(KEY);
    assertThat(readRecords(KeyRange.ofVersions(0, savedCount))).hasSize((int) savedCount);
    scenario.saveWrites(holder, 1);
  }

  @Test
  void erasesRecordsInRunsIntervalObjectsAndLargeRecords() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    scenario.saveWrites(holder, 8);
    scenario.saveWrite(holder, createLargeWrite(5000));
    waitForIngest();
    scenario.saveWrites(holder, 2);
    assertThat(scenario.cluster.getErasures().listObjectsWithContent(KEY, 12))
        .anyMatch(name -> name.contains("/large/"))
        .anyMatch(name -> name.matches("history/./\\d+/.*"));

    eraseKey(holder);

    assertThat(readKey(KeyRange.ofVersions(0, 12)))
        .isInstanceOfSatisfying(Gap.class, gap -> assertThat(gap.cause()).isEqualTo(Cause.ERASED));
    assertThat(readRecords(KeyRange.ofVersions(11, 12)))
        .singleElement()
        .matches(ChangeRecord::getCleared);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 29})
  void sweepsArchiveObjectsThatDuplicatedPutsStoreAfterErasure(int delayMinutes) {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    scenario.saveWrites(holder, 8);
    scenario.saveWrite(holder, createLargeWrite(5000));
    waitForIngest();
    Map<String, Found> copies = copyArchiveObjects(10);
    assertThat(copies.keySet())
        .anyMatch(name -> name.contains("/large/"))
        .anyMatch(name -> name.matches("history/./\\d+/.*"));
    eraseKey(holder);
    scenario.saveWrite(holder, createLargeWrite(6000));
    scenario.world.runFor(Duration.ofMinutes(delayMinutes));

    scenario.store.getObjects().putAll(copies);
    scenario.world.runFor(Duration.ofSeconds(70));

    assertThat(scenario.store.getObjects().keySet()).doesNotContainAnyElementsOf(copies.keySet());
    assertThat(readRecords(KeyRange.ofVersions(9, 11)).get(1).getEntriesList())
        .anyMatch(entry -> entry.getNewValue().size() == 6000);
    assertThat(runFsck()).isEmpty();
  }

  @Test
  void deletesDuplicatedIntervalObjectInIdleCluster() {
    SimulatedReplica holder = startCluster(HistorySettings.DEFAULT);
    scenario.saveWrites(holder, 1);
    scenario.world.runFor(Duration.ofSeconds(7));
    Map<String, Found> copies = copyArchiveObjects(2);
    assertThat(copies.keySet()).anyMatch(name -> name.startsWith(ObjectNames.INTERVAL_PREFIX));
    eraseKey(holder);
    scenario.world.runFor(Duration.ofSeconds(20));

    scenario.store.getObjects().putAll(copies);
    scenario.world.runFor(Duration.ofSeconds(10));

    assertThat(scenario.store.getObjects().keySet()).doesNotContainAnyElementsOf(copies.keySet());
  }

  @Test
  void continuesPendingErasureOfCrashedMaintainer() {
    SimulatedReplica holder = startCluster(HistorySettings.DEFAULT);
    scenario.saveWrite(holder, createLargeWrite(200_000));
    scenario.saveWrites(holder, 1);
    waitForIngest();
    scenario.saveWrite(
        holder,
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    scenario.store.addRule(
        request -> request.name().contains("/large/"), StoreFault.FAIL, Duration.ZERO);
    scenario.world.waitUntil(() -> getManifest().getPendingErasuresCount() > 0, ARCHIVE_TIMEOUT);
    scenario.world.runFor(Duration.ofSeconds(30));
    holder.getProcess().crash();
    // As the collector does once all partitions have ingested the erasure.
    scenario
        .store
        .getObjects()
        .keySet()
        .removeIf(
            name -> {
              Interval interval = HistoryNames.parseIntervalName(name);
              return interval != null && interval.getSectionLengthsCount() > 0;
            });
    scenario.store.heal();

    scenario.startReplica("b");
    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(getManifest().getPendingErasuresList()).isEmpty();
  }

  private Map<String, Found> copyArchiveObjects(long beforeVersion) {
    return scenario.cluster.getErasures().listObjectsWithContent(KEY, beforeVersion).stream()
        .filter(
            name ->
                name.startsWith(ObjectNames.HISTORY_PREFIX)
                    || name.startsWith(ObjectNames.INTERVAL_PREFIX))
        .collect(toMap(name -> name, scenario.store.getObjects()::get));
  }

  @Test
  void reportsGapOfReplicaWithoutRetentionWhichStillErasesEarlierRecords() {
    SimulatedReplica first = startCluster(SMALL_FILES);
    scenario.startReplica("b");
    scenario.saveWrites(first, 2);
    first.getProcess().crash();
    scenario.cluster.setReplicaSettings(
        settings -> settings.withHistory(SMALL_FILES.withRetentionMillis(0)));
    SimulatedReplica second = scenario.startReplica("a");
    scenario.world.runFor(Duration.ofSeconds(20));
    scenario.saveWrites(second, 2);
    scenario.world.runFor(Duration.ofSeconds(20));

    assertThat(readRecords(KeyRange.ofVersions(0, 2)))
        .as("the other member's retention holds")
        .hasSize(2);
    KeyRange range = KeyRange.ofVersions(0, 4);
    var page = (KeyRecords) readKey(range);
    assertThat(page.isComplete()).isFalse();
    assertThat(page.records()).extracting(ChangeRecord::getVersion).containsExactly(1L, 2L);
    assertThat(readKey(range.skipRecord(page.records().get(1))))
        .isInstanceOfSatisfying(
            Gap.class, gap -> assertThat(gap.cause()).isEqualTo(Cause.NOT_RECORDED));
    eraseKey(second);
  }

  @Test
  void expiresNothingWhileAMemberHasNoIntervalObject() {
    SimulatedReplica keeper = startCluster(SMALL_FILES);
    scenario.saveWrites(keeper, 2);
    waitForIngest();
    scenario.cluster.setReplicaSettings(
        settings -> settings.withHistory(SMALL_FILES.withRetentionMillis(0)));
    List.of("b", "c", "d", "e").forEach(scenario::startReplica);
    scenario.world.runFor(Duration.ofSeconds(20));

    scenario.store.addRule(
        request ->
            request.isPut(ObjectNames.INTERVAL_PREFIX)
                && request.clientAddress().equals(keeper.getAddress()),
        StoreFault.FAIL,
        Duration.ZERO);
    scenario.world.runFor(Duration.ofSeconds(20));
    // Release 0.3.0 deletes a log's last object too, once it is ingested.
    scenario
        .store
        .getObjects()
        .keySet()
        .removeIf(
            name -> {
              Interval interval = HistoryNames.parseIntervalName(name);
              return interval != null && interval.getLogId() == keeper.getLogId();
            });
    scenario.world.runFor(Duration.ofMinutes(5));
    OptionalLong readersRetention =
        runOnReader(
            (store, callback) ->
                new RetentionCache(scenario.cluster.getReaderProcess(), store)
                    .readRetention(callback));
    scenario.store.heal();
    scenario.world.runFor(Duration.ofSeconds(20));

    assertThat(readersRetention).isEmpty();
    assertThat(getManifest().getRunsList()).isNotEmpty();
    assertThat(readRecords(KeyRange.ofVersions(0, 2))).hasSize(2);
  }

  @Test
  void deletesExpiredRecordsAndReportsThem() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    scenario.saveWrites(holder, 3);
    scenario.saveWrite(holder, createLargeWrite(5000));
    waitForIngest();
    scenario.skipTime(holder, Duration.ofDays(34));
    scenario.saveWrites(holder, 1);
    waitForIngest();
    List<ChangeRecord> records = readRecords(KeyRange.ofVersions(0, 5));

    scenario.skipTime(holder, Duration.ofDays(2));
    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(readKey(KeyRange.ofVersions(0, 5)))
        .isInstanceOfSatisfying(
            Gap.class,
            gap ->
                assertThat(gap)
                    .extracting(Gap::cause, Gap::nextVersion)
                    .containsExactly(Cause.EXPIRED, 5L));
    assertThat(readRecords(KeyRange.ofVersions(4, 5))).isEqualTo(records.subList(4, 5));
    assertThat(readPartition(PartitionCursor.afterTime(records.get(0).getTime())))
        .isInstanceOf(Gap.class);
    assertThat(((PartitionRecords) readPartition(PartitionCursor.OLDEST)).records())
        .isEqualTo(records.subList(4, 5));
    assertThat(listPartitionObjects()).as("the manifest, its copy and one file").hasSize(3);
  }

  @Test
  void reportsDeletedFileAndGoesOnIngesting() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    scenario.saveWrites(holder, 1);
    waitForIngest();
    String name =
        HistoryNames.getPartitionPrefix(PARTITION) + getManifest().getRuns(0).getFiles(0).getName();
    Found file = scenario.store.getObjects().get(name);
    Runnable restore = scenario.store.hideObject(name);
    for (int count = 0; count < 4; count++) {
      scenario.saveWrites(holder, 1);
      waitForIngest();
    }

    assertThat(readKey(KeyRange.ofVersions(0, 5))).isInstanceOf(ArchiveResult.Corrupt.class);
    assertThat(readRecords(KeyRange.ofVersions(1, 5))).hasSize(4);
    assertThat(runFsck())
        .extracting(Finding::kind, Finding::objectName)
        .containsExactly(tuple(Finding.Kind.MISSING, name));

    restore.run();
    String orphan = HistoryNames.getPartitionPrefix(PARTITION) + "1/0000000000000000";
    scenario.store.getObjects().put(orphan, file);
    assertThat(runFsck())
        .extracting(Finding::kind, Finding::objectName)
        .containsExactly(tuple(Finding.Kind.COLLECTABLE, orphan));
  }

  @Test
  void erasesKeyInDamagedFileAndKeepsItsIntactBlocks() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    String earlierKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "earlier-" + index)
            .filter(
                key ->
                    HistoryNames.getPartition(key) == PARTITION
                        && Text.computeHash(key) < Text.computeHash(KEY))
            .findFirst()
            .orElseThrow();
    scenario.cluster.submitWrite(holder, scenario.createWrite(earlierKey), TIMEOUT);
    scenario.saveWrites(holder, 2);
    waitForIngest();
    ChangeFile file = getManifest().getRuns(0).getFiles(0);
    assertThat(file.getOnlyKey()).as("the file has both keys").isEmpty();
    String name = HistoryNames.getPartitionPrefix(PARTITION) + file.getName();
    damageByte(name, file.getBlocksLength() - 1);

    eraseKey(holder);

    assertThat(scenario.store.getObjects()).doesNotContainKey(name);
    assertThat(getManifest().getRuns(0).getFiles(0).getOnlyKey()).isEqualTo(earlierKey);
    assertThat(readPartition(PartitionCursor.OLDEST))
        .isInstanceOfSatisfying(
            ArchiveResult.Corrupt.class,
            corrupt -> assertThat(corrupt.reason()).contains("were lost with a damaged file"));
    assertThat(readRecords(KeyRange.ofVersions(2, 3)))
        .singleElement()
        .matches(ChangeRecord::getCleared);
  }

  @Test
  void erasesKeyOfRunWithDamagedCatalog() {
    SimulatedReplica holder = startCluster(SMALL_FILES);
    for (int count = 0; count < 10; count++) {
      scenario.saveWrites(holder, 6);
      waitForIngest();
    }
    scenario.world.runFor(Duration.ofSeconds(30));
    String name =
        getManifest().getRunsList().stream()
            .map(run -> run.getCatalogName())
            .filter(catalogName -> !catalogName.isEmpty())
            .map(HistoryNames.getPartitionPrefix(PARTITION)::concat)
            .findFirst()
            .orElseThrow();
    damageByte(name, 10);

    assertThat(readRecords(KeyRange.ofVersions(0, Long.MAX_VALUE))).hasSize(60);
    eraseKey(holder);
    assertThat(scenario.store.getObjects()).doesNotContainKey(name);
  }

  @Test
  void completesErasureWhoseRewriteOutlastsEachMaintainer() {
    var withoutMerges =
        new HistorySettings(
            true,
            SMALL_FILES.retentionMillis(),
            SMALL_FILES.intervalNanos(),
            SMALL_FILES.flushBytes(),
            SMALL_FILES.maxInlineBytes(),
            SMALL_FILES.blockBytes(),
            /* fileBytes= */ 900,
            /* stepBytes= */ 900,
            /* mergeRunCount= */ 1000,
            SMALL_FILES.ingestDelayNanos(),
            /* savesRecordsInHeads= */ false);
    SimulatedReplica holder = startCluster(withoutMerges);
    String otherKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "other-" + index)
            .filter(key -> HistoryNames.getPartition(key) == PARTITION)
            .findFirst()
            .orElseThrow();
    for (int count = 0; count < 200; count++) {
      scenario.saveWrite(holder, scenario.createWrite(otherKey));
      scenario.saveWrites(holder, 2);
      waitForIngest();
    }
    // Each of the 200 runs then takes 0.5 s, and a maintainer lives for 45 s.
    scenario.store.addRule(
        request ->
            request.isGet(HistoryNames.getPartitionPrefix(PARTITION))
                && request.name().matches(".*/[0-9]+/.*"),
        StoreFault.NONE,
        Duration.ofMillis(500));
    scenario.saveWrite(
        holder,
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));

    for (int count = 0; count < 10; count++) {
      scenario.world.runFor(Duration.ofSeconds(45));
      holder = replaceReplica(holder);
    }

    assertThat(getManifest().getPendingErasuresList()).isEmpty();
    assertThat(getManifest().getRunsList().subList(0, 200))
        .allMatch(
            run ->
                run.getFilesList().stream().allMatch(file -> file.getOnlyKey().equals(otherKey)));
  }

  private SimulatedReplica replaceReplica(SimulatedReplica replica) {
    replica.drain(TIMEOUT);
    scenario.world.waitUntil(() -> !replica.getProcess().isAlive(), ARCHIVE_TIMEOUT);
    return scenario.startReplica("a");
  }

  @Test
  void erasesOnlyTheKeysThatASealedLogWithADamagedRunLacks() {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    var withoutMerges =
        new LogSettings(
            MILLISECONDS.toNanos(10),
            0.1,
            400,
            /* maxAbsorbedBytes= */ 0,
            1000,
            MINUTES.toNanos(60));
    var engine =
        new EngineSettings(
            withoutMerges,
            defaults.ownership(),
            defaults.state(),
            defaults.memoryBytes(),
            HistorySettings.DEFAULT);
    scenario =
        new Scenario(
            new ClusterSettings(engine, Duration.ofMinutes(1), Duration.ZERO).withoutAttachments());
    String otherKey = Scenario.findKeys("c", "b", "a").findFirst().orElseThrow();
    String movedKey = Scenario.findKeys("c", "a", "b").findFirst().orElseThrow();
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica survivor = scenario.startReplica("b");
    scenario.saveWrite(survivor, scenario.createWrite(otherKey));
    // The log's only merge precedes the key that moves, and so never drops its records.
    scenario.saveWrites(holder, 8);
    assertThat(holder.getMetric("log_merges_total")).isEqualTo(1);
    scenario.saveWrite(holder, scenario.createWrite(movedKey));
    SimulatedReplica joiner = scenario.startReplica("c");
    scenario.waitUntil(() -> joiner.holdsKey(movedKey));
    // Only runs have the moved key after these writes, and the root has one change record.
    scenario.world.runFor(Duration.ofSeconds(2));
    scenario.saveWrites(holder, 6);
    scenario.world.runFor(Duration.ofSeconds(6));
    scenario.saveWrites(holder, 1);
    assertThat(scenario.cluster.getErasures().listObjectsWithContent(movedKey, 2))
        .anyMatch(name -> name.startsWith(ObjectNames.getRunPrefix(holder.getLogId())));
    for (RunReference run : scenario.audit.getRoot(holder.getLogId()).getRunsList()) {
      damageByte(ObjectNames.getRunName(holder.getLogId(), run.getRunId()), 0);
    }
    holder.getProcess().crash();
    scenario.world.runFor(Duration.ofSeconds(5));

    for (String key : List.of(movedKey, otherKey)) {
      scenario.saveWrite(
          survivor,
          scenario.cluster.createWrite(key, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    }
    scenario.world.runFor(ARCHIVE_TIMEOUT);

    assertThat(scenario.audit.getRoot(holder.getLogId()).getState())
        .isEqualTo(LogState.LOG_STATE_SEALED);
    assertThat(scenario.cluster.getErasures().findPendingErasure(List.of(otherKey))).isNull();
    assertThat(scenario.cluster.getErasures().findPendingErasure(List.of(movedKey))).isNotNull();
  }

  private void damageByte(String name, int offset) {
    byte[] bytes = scenario.store.getObjects().get(name).body().toByteArray();
    bytes[offset] ^= 1;
    scenario.store.getObjects().put(name, new Found(ByteString.copyFrom(bytes), "damaged"));
  }

  @Test
  void ordersWriteAndDuplicateAfterTheirCause() {
    SimulatedReplica holder = startCluster(HistorySettings.DEFAULT);
    scenario.saveWrites(holder, 1);
    long causeTime = MILLISECONDS.toMicros(scenario.world.getWallMillis()) + MINUTES.toMicros(1);
    SimulatedCluster.ClientWrite write = scenario.createWrite(KEY);
    Request request =
        new SimulatedApplication(scenario.cluster.getModel(), null)
            .encodeWrite(KEY, write.requestId(), write.action()).toBuilder()
                .setCausalTime(causeTime)
                .build();
    List<Response> responses = new ArrayList<>();

    for (int count = 1; count <= 2; count++) {
      holder
          .getProcess()
          .execute(() -> holder.getEngine().submit(request, TIMEOUT.toNanos(), responses::add));
      scenario.world.runFor(Duration.ofSeconds(1));
    }

    long time = readRecords(KeyRange.ofVersions(1, 2)).get(0).getTime();
    assertThat(time).isGreaterThan(causeTime);
    assertThat(responses).extracting(Response::getCausalTime).containsExactly(time, time);
  }

  private static Predicate<StoreRequest> matchIntervalPuts(SimulatedReplica replica) {
    return request ->
        request.clientAddress().equals(replica.getAddress())
            && request.isPut(ObjectNames.INTERVAL_PREFIX);
  }

  private static List<Long> listVersions(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }

  private SimulatedCluster.ClientWrite createLargeWrite(int valueBytes) {
    return scenario.cluster.createWrite(
        KEY, Action.Kind.PUT, 0, valueBytes, /* timestamped= */ false);
  }

  /** The cluster's erasure check searches all objects at the completion. */
  private void eraseKey(SimulatedReplica replica) {
    scenario.store.addRule(
        request -> request.isPut(HistoryNames.getManifestName(PARTITION)),
        StoreFault.FAIL,
        Duration.ZERO);
    scenario.saveWrite(
        replica,
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    scenario.world.runFor(Duration.ofSeconds(30));
    scenario.store.heal();
    scenario.world.waitUntil(
        () -> scenario.cluster.getErasures().findPendingErasure(List.of(KEY)) == null,
        ARCHIVE_TIMEOUT);
  }

  private HistoryManifest getManifest() {
    return scenario.audit.getArchive().getManifest(PARTITION);
  }

  private Set<String> listPartitionObjects() {
    String prefix = HistoryNames.getPartitionPrefix(PARTITION);
    return scenario.store.getObjects().subMap(prefix, prefix + "~").keySet();
  }

  private void waitForIngest() {
    long version = scenario.audit.getSavedVersion(KEY);
    scenario.world.waitUntil(
        () -> {
          long time = scenario.audit.getArchive().getTime(KEY, version);
          return time > 0 && getManifest().getEndTime() >= time;
        },
        ARCHIVE_TIMEOUT);
  }

  private <T> T runOnReader(BiConsumer<StoreClient, Consumer<T>> operation) {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    List<T> results = new ArrayList<>();
    process.execute(
        () ->
            operation.accept(
                new StoreClient(process.getStore(), process, () -> true), results::add));
    scenario.world.waitUntil(() -> !results.isEmpty(), ARCHIVE_TIMEOUT);
    return results.get(0);
  }

  private ArchiveResult readKey(KeyRange range) {
    KeyPosition latest = loadPosition();
    return runOnReader(
        (store, callback) ->
            new ArchiveReader(scenario.cluster.getReaderProcess(), store)
                .readKey(latest, range, Long.MAX_VALUE, callback));
  }

  private KeyPosition loadPosition() {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    var memory = new MemoryBudget(1 << 30).getAccount("read", MemoryBudget.Priority.LOAD);
    StoredKeyLoader.Result loaded =
        runOnReader(
            (store, callback) ->
                new StoredKeyLoader(
                        store,
                        new PagedStateStore(
                            process, store, store, new Metrics(), StateSettings.DEFAULT))
                    .load(KEY, new ReadReservation(memory, process), callback));
    var key = (StoredKeyLoader.Loaded) loaded;
    return KeyPosition.of(KEY, key.state(), key.isLastChangeInHead());
  }

  private ArchiveResult readPartition(PartitionCursor cursor) {
    return runOnReader(
        (store, callback) ->
            new ArchiveReader(scenario.cluster.getReaderProcess(), store)
                .readPartition(PARTITION, cursor, Long.MAX_VALUE, 1 << 20, callback));
  }

  /** Waits until the whole range is archived. */
  private List<ChangeRecord> readRecords(KeyRange range) {
    ArchiveResult result = readKey(range);
    for (int count = 0;
        count < 60 && !(result instanceof KeyRecords page && page.isComplete());
        count++) {
      scenario.world.runFor(Duration.ofSeconds(1));
      result = readKey(range);
    }
    assertThat(result)
        .as("the records of %s", range)
        .matches(last -> last instanceof KeyRecords page && page.isComplete());
    return ((KeyRecords) result).records();
  }

  private List<Finding> runFsck() {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    List<Finding> findings = new ArrayList<>();
    this.<Boolean>runOnReader(
        (store, callback) ->
            new BucketChecker(
                    process, process.getStore(), 16, 64 << 20, /* collects= */ false, findings::add)
                .start(() -> callback.accept(true)));
    return findings.stream()
        .filter(finding -> finding.objectName().startsWith(ObjectNames.HISTORY_PREFIX))
        .toList();
  }
}
