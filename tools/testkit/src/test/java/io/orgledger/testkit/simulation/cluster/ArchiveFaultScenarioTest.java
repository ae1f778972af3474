package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.history.ArchiveReader;
import io.orgledger.internal.history.ArchiveResult;
import io.orgledger.internal.history.ArchiveResult.PartitionRecords;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.history.PartitionCursor;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed, fsck, erasures and expiry after the archive has lost an object or has stood still. */
class ArchiveFaultScenarioTest {
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(2);
  private static final int PARTITION = HistoryNames.getPartition(KEY);
  private static final String MANIFEST_NAME = HistoryNames.getManifestName(PARTITION);
  private static final String FEED_VERSIONS = "versions in the feed";
  private static final String FSCK_DAMAGE = "damage that fsck reports";
  private static final String PENDING_ERASURE = "pending erasure of the intact key";
  private static final String EXPIRED_RECORDS = "records after their retention";

  private static final String HISTORY_PROBLEMS = "problems{kind=\"history\"}";

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));
  private final SimulatedWorld world = scenario.world;
  private final Map<String, Found> objects = scenario.store.getObjects();

  @Test
  void returnsEachChangeOfReplacedReplica() {
    SimulatedReplica successor = replaceHolderBeforeIngest();

    assertFeedHasAllVersionsOrFails(successor);
  }

  @Test
  void returnsEachChangeOrFailsAfterEndMarkerIsDeleted() {
    SimulatedReplica successor = replaceHolderBeforeIngest();
    deleteIntervalObjects(interval -> interval.getKind() == Interval.Kind.KIND_END);

    assertFeedHasAllVersionsOrFails(successor);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 12})
  void returnsEachChangeOfCrashedReplicaWhoseMemberObjectIsDeleted(int delaySeconds) {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 10);
    world.runFor(Duration.ofSeconds(delaySeconds));
    holder.getProcess().crash();
    world.runFor(Duration.ofSeconds(1));
    scenario.cluster.allowDamage();
    assertThat(objects.keySet().removeIf(name -> name.startsWith(ObjectNames.MEMBER_PREFIX)))
        .isTrue();

    SimulatedReplica successor = scenario.startReplica("b");
    world.runFor(Duration.ofMinutes(10));
    scenario.saveWrites(successor, 1);
    world.runFor(Duration.ofSeconds(20));

    assertThat(listFeedVersions()).isEqualTo(LongStream.rangeClosed(1, 11).boxed().toList());
  }

  @Test
  void closesTimeAfterDelayedPutOfRetiredLog() {
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica successor = scenario.startReplica("b");
    scenario.saveWrites(holder, 1);
    HeldRequest latePut =
        scenario.store.holdNext(
            request ->
                request.isPut(ObjectNames.INTERVAL_PREFIX)
                    && request.body().isEmpty()
                    && requireNonNull(HistoryNames.parseIntervalName(request.name())).getLogId()
                        == holder.getLogId());
    world.waitUntil(latePut::isCaptured, ARCHIVE_TIMEOUT);
    holder.getProcess().crash();
    world.runFor(Duration.ofMinutes(20));

    latePut.release();
    scenario.saveWrites(successor, 1);
    world.runFor(Duration.ofSeconds(20));

    assertThat(listFeedVersions()).containsExactly(1L, 2L);
  }

  @Test
  void completesErasureAfterDelayedPutOfSealedObject() {
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica successor = scenario.startReplica("b");
    scenario.saveWrites(holder, 1);
    HeldRequest latePut =
        scenario.store.holdNext(
            request ->
                request.isPut(ObjectNames.INTERVAL_PREFIX)
                    && requireNonNull(HistoryNames.parseIntervalName(request.name())).getKind()
                        == Interval.Kind.KIND_SEALED);
    holder.getProcess().crash();
    world.waitUntil(latePut::isCaptured, ARCHIVE_TIMEOUT);
    world.runFor(Duration.ofMinutes(20));

    latePut.release();
    assertThat(objects).containsKey(latePut.getRequest().name());
    scenario.saveWrite(
        successor,
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    world.runFor(ARCHIVE_TIMEOUT);

    assertThat(scenario.cluster.getErasures().findPendingErasure(List.of(KEY))).isNull();
    assertThat(objects).doesNotContainKey(latePut.getRequest().name());
  }

  @Test
  void reportsDeletedIntervalObjectInFsck() {
    SimulatedReplica holder = scenario.startReplica("a");
    blockIngest();
    scenario.saveWrites(holder, 3);
    world.runFor(Duration.ofSeconds(20));
    // This commit drops the archived records from the root.
    scenario.saveWrites(holder, 1);
    deleteIntervalObjects(interval -> interval.getSectionLengthsCount() > 0);
    scenario.store.heal();
    world.runFor(ARCHIVE_TIMEOUT);

    assertThat(listDamage()).as(FSCK_DAMAGE).isNotEmpty();
  }

  @Test
  void reportsDeletedManifestInFsck() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 3);
    world.runFor(ARCHIVE_TIMEOUT);
    scenario.cluster.allowDamage();
    assertThat(objects.remove(MANIFEST_NAME)).isNotNull();
    world.runFor(Duration.ofSeconds(10));

    assertThat(listDamage()).as(FSCK_DAMAGE).isNotEmpty();
  }

  @Test
  void completesErasureAfterRiseWithHeadThatWasDamagedAtLevel2() {
    String intactKey = Scenario.findKeys("b", "a").findFirst().orElseThrow();
    world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    scenario.cluster.setReleaseSampler(() -> SimulatedRelease.HOLDING);
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica survivor = scenario.startReplica("b");
    scenario.saveWrites(holder, 3);
    scenario.saveWrite(survivor, scenario.createWrite(intactKey));
    holder.getProcess().crash();
    scenario.cluster.allowDamage();
    objects.put(HEAD_NAME, new Found(ByteString.copyFromUtf8("x"), "damaged"));
    world.runFor(ARCHIVE_TIMEOUT);
    assertThat(scenario.audit.getRoot(holder.getLogId()))
        .matches(root -> root.getRunsCount() > 0 && LogTrim.isTrimmed(root));
    world.getFeatureLevels().raiseLevel(Duration.ZERO);
    world.runFor(Duration.ofSeconds(10));

    scenario.saveWrite(
        survivor,
        scenario.cluster.createWrite(intactKey, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    world.runFor(ARCHIVE_TIMEOUT);

    assertThat(scenario.cluster.getErasures().findPendingErasure(List.of(intactKey)))
        .as(PENDING_ERASURE)
        .isNull();
  }

  @Test
  void failsFeedAfterManifestIsDeletedUntilItsCopyIsRestored() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 10);
    world.runFor(ARCHIVE_TIMEOUT);
    drainReplica(holder);
    scenario.cluster.allowDamage();
    assertThat(objects.remove(MANIFEST_NAME)).isNotNull();

    assertThat(readFeed())
        .isInstanceOf(ArchiveResult.Corrupt.class)
        .asString()
        .contains(MANIFEST_NAME);

    SimulatedReplica successor = scenario.startReplica("a");
    scenario.saveWrites(successor, 1);
    world.runFor(ARCHIVE_TIMEOUT);
    assertThat(listFeedVersions()).isEqualTo(LongStream.rangeClosed(1, 11).boxed().toList());
    assertThat(listDamage()).isEmpty();
  }

  @Test
  void restoresManifestThatIsRolledBack() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 5);
    world.runFor(ARCHIVE_TIMEOUT);
    Found earlier = objects.get(MANIFEST_NAME);
    scenario.saveWrites(holder, 5);
    world.runFor(ARCHIVE_TIMEOUT);
    drainReplica(holder);
    scenario.cluster.allowDamage();
    objects.put(MANIFEST_NAME, earlier);

    scenario.saveWrites(scenario.startReplica("a"), 1);
    world.runFor(ARCHIVE_TIMEOUT.multipliedBy(2));

    assertThat(listFeedVersions()).isEqualTo(LongStream.rangeClosed(1, 11).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsFeedAndFsckForIntervalObjectWithoutItsContent(boolean isPlaceholder) {
    SimulatedReplica holder = scenario.startReplica("a");
    blockIngest();
    scenario.saveWrites(holder, 3);
    world.runFor(Duration.ofSeconds(12));
    scenario.cluster.allowDamage();
    String name =
        objects.keySet().stream()
            .filter(
                each ->
                    each.startsWith(ObjectNames.INTERVAL_PREFIX)
                        && !objects.get(each).body().isEmpty())
            .findFirst()
            .orElseThrow();
    ByteString body =
        isPlaceholder
            ? ByteString.copyFromUtf8("?0001")
            : objects.get(name).body().substring(0, 20);
    objects.put(name, new Found(body, "damaged"));

    assertThat(readFeed()).isInstanceOf(ArchiveResult.Corrupt.class).asString().contains(name);
    assertThat(listDamage()).as(FSCK_DAMAGE).isNotEmpty();
  }

  @Test
  void reportsProblemWhileClosedTimeDoesNotAdvance() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.store.addRule(
        request -> request.isPut(ObjectNames.INTERVAL_PREFIX), StoreFault.FAIL, Duration.ZERO);
    scenario.saveWrites(holder, 1);

    world.runFor(Duration.ofSeconds(90));
    assertThat(holder.getMetric(HISTORY_PROBLEMS)).isOne();

    scenario.store.heal();
    world.runFor(Duration.ofSeconds(30));
    assertThat(holder.getMetric(HISTORY_PROBLEMS)).isZero();
  }

  @Test
  void reportsProblemWhileManifestPutsFail() {
    SimulatedReplica holder = scenario.startReplica("a");
    blockIngest();
    scenario.saveWrites(holder, 1);

    world.runFor(ARCHIVE_TIMEOUT.multipliedBy(2));

    assertThat(holder.getMetric(HISTORY_PROBLEMS)).isOne();
  }

  @Test
  void expiresRecordsAfterRestartOfFleet() {
    assertRecordExpiresAfterStop(Duration.ZERO);
  }

  @Test
  void expiresRecordsAfterLongStopOfFleet() {
    assertRecordExpiresAfterStop(Duration.ofHours(1));
  }

  @Test
  @ExpectedFailure(message = EXPIRED_RECORDS)
  void expiresRecordsFromBeforeLongStopOfFleet() {
    scenario.cluster.setReplicaSettings(
        settings ->
            settings.withHistory(
                HistorySettings.DEFAULT.withRetentionMillis(Duration.ofHours(1).toMillis())));
    SimulatedReplica first = scenario.startReplica("a");
    scenario.saveWrites(first, 1);
    world.runFor(ARCHIVE_TIMEOUT);
    assertThat(((PartitionRecords) readFeed()).records()).hasSize(1);

    drainReplica(first);
    world.runFor(Duration.ofHours(2));
    scenario.startReplica("a");
    world.runFor(Duration.ofMinutes(30));

    assertThat(((PartitionRecords) readFeed()).records()).as(EXPIRED_RECORDS).isEmpty();
  }

  private void assertRecordExpiresAfterStop(Duration stopDuration) {
    SimulatedReplica first = scenario.startReplica("a");
    world.runFor(ARCHIVE_TIMEOUT);
    drainReplica(first);
    world.runFor(stopDuration);
    SimulatedReplica second = scenario.startReplica("a");
    scenario.saveWrites(second, 1);
    world.runFor(ARCHIVE_TIMEOUT);
    assertThat(((PartitionRecords) readFeed()).records()).hasSize(1);

    drainReplica(second);
    scenario.cluster.setReplicaSettings(
        settings -> settings.withHistory(HistorySettings.DEFAULT.withRetentionMillis(0)));
    scenario.startReplica("a");
    world.runFor(Duration.ofMinutes(30));

    assertThat(((PartitionRecords) readFeed()).records()).as(EXPIRED_RECORDS).isEmpty();
  }

  /** Returns the successor of a holder whose log is retired, with 10 records in no manifest. */
  private SimulatedReplica replaceHolderBeforeIngest() {
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica successor = scenario.startReplica("b");
    blockIngest();
    scenario.saveWrites(holder, 10);
    drainReplica(holder);
    world.runFor(Duration.ofSeconds(30));
    return successor;
  }

  private void assertFeedHasAllVersionsOrFails(SimulatedReplica holder) {
    scenario.saveWrites(holder, 1);
    world.runFor(Duration.ofSeconds(20));

    ArchiveResult result = readFeed();
    if (!(result instanceof ArchiveResult.Corrupt)) {
      assertThat(((PartitionRecords) result).records().stream().map(ChangeRecord::getVersion))
          .as(FEED_VERSIONS)
          .isEqualTo(LongStream.rangeClosed(1, 11).boxed().toList());
    }
  }

  private void blockIngest() {
    scenario.store.addRule(request -> request.isPut(MANIFEST_NAME), StoreFault.FAIL, Duration.ZERO);
  }

  private void drainReplica(SimulatedReplica replica) {
    replica.drain(Scenario.TIMEOUT);
    world.waitUntil(() -> !replica.getProcess().isAlive(), ARCHIVE_TIMEOUT);
  }

  private void deleteIntervalObjects(Predicate<Interval> filter) {
    scenario.cluster.allowDamage();
    List<String> names =
        objects.keySet().stream()
            .filter(
                name -> {
                  Interval interval = HistoryNames.parseIntervalName(name);
                  return interval != null && filter.test(interval);
                })
            .toList();
    assertThat(names).isNotEmpty();
    names.forEach(objects::remove);
  }

  private List<Long> listFeedVersions() {
    List<Long> versions = new ArrayList<>();
    PartitionRecords page =
        new PartitionRecords(List.of(), PartitionCursor.OLDEST, /* hasMore= */ true);
    while (page.hasMore()) {
      page = (PartitionRecords) readFeed(page.cursor());
      page.records().forEach(record -> versions.add(record.getVersion()));
    }
    return versions;
  }

  private ArchiveResult readFeed() {
    return readFeed(PartitionCursor.OLDEST);
  }

  private ArchiveResult readFeed(PartitionCursor cursor) {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    List<ArchiveResult> results = new ArrayList<>();
    process.execute(
        () ->
            new ArchiveReader(process, new StoreClient(process.getStore(), process, () -> true))
                .readPartition(PARTITION, cursor, Long.MAX_VALUE, 1 << 20, results::add));
    world.waitUntil(() -> !results.isEmpty(), ARCHIVE_TIMEOUT);
    return results.get(0);
  }

  private List<Finding> listDamage() {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    List<Finding> findings = new ArrayList<>();
    boolean[] isDone = {false};
    var checker =
        new BucketChecker(
            process, process.getStore(), 16, 64 << 20, /* collects= */ false, findings::add);
    process.execute(() -> checker.start(() -> isDone[0] = true));
    world.waitUntil(() -> isDone[0], ARCHIVE_TIMEOUT);
    return findings.stream().filter(finding -> finding.kind().isDamage()).toList();
  }
}
