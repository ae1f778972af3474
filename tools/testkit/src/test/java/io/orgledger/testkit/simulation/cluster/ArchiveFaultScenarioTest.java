package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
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
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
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

/** The feed, fsck, erasures and expiry after the archive has lost an object or has stood still. */
class ArchiveFaultScenarioTest {
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(2);
  private static final int PARTITION = HistoryNames.getPartition(KEY);
  private static final String MANIFEST_NAME = HistoryNames.getManifestName(PARTITION);
  private static final String FEED_VERSIONS = "versions in the feed";
  private static final String FSCK_DAMAGE = "damage that fsck reports";
  private static final String PENDING_ERASURE = "pending erasure of the intact key";
  private static final String EXPIRED_RECORDS = "records after their retention";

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
  @ExpectedFailure(message = FEED_VERSIONS)
  void returnsEachChangeOrFailsAfterEndMarkerIsDeleted() {
    SimulatedReplica successor = replaceHolderBeforeIngest();
    deleteIntervalObjects(interval -> interval.getKind() == Interval.Kind.KIND_END);

    assertFeedHasAllVersionsOrFails(successor);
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
  @ExpectedFailure(message = PENDING_ERASURE)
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
  void expiresRecordsAfterRestartOfFleet() {
    assertRecordExpiresAfterStop(Duration.ZERO);
  }

  @Test
  @ExpectedFailure(message = EXPIRED_RECORDS)
  void expiresRecordsAfterLongStopOfFleet() {
    assertRecordExpiresAfterStop(Duration.ofHours(1));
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

  private ArchiveResult readFeed() {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    List<ArchiveResult> results = new ArrayList<>();
    process.execute(
        () ->
            new ArchiveReader(process, new StoreClient(process.getStore(), process, () -> true))
                .readPartition(
                    PARTITION, PartitionCursor.OLDEST, Long.MAX_VALUE, 1 << 20, results::add));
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
