package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.SimulatedApplication;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Objects of the history that a delayed put stores after their deletion. */
class ArchiveSweepScenarioTest {
  private static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration FIRST_SWEEP_DELAY = Duration.ofSeconds(70);
  private static final int PARTITION = HistoryNames.getPartition(KEY);

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));

  @Test
  void sweepsInboxOfPromotedStandby() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LATEST);
    SimulatedReplica holder = scenario.startReplica("a");
    ClusterRecord.Builder record = scenario.world.getFeatureLevels().getClusterRecord().toBuilder();
    record.getOriginBuilder().setRole(StandbyOrigin.Role.ROLE_PROMOTED);
    holder.setClusterRecord(record.build());
    scenario.saveWrites(holder, 1);
    scenario.saveWrite(holder, createLargeWrite());
    scenario.world.runFor(Duration.ofMinutes(2));
    Map<String, Found> inbox = new TreeMap<>();
    copyObjects(HistoryNames.getPartitionPrefix(PARTITION))
        .forEach((name, found) -> inbox.put(ObjectNames.STANDBY_PREFIX + name, found));
    assertThat(inbox.keySet())
        .anyMatch(name -> name.contains("/large/"))
        .anyMatch(name -> name.matches("standby/history/./\\d+/.*"));
    eraseKey(holder);

    scenario.store.getObjects().putAll(inbox);
    scenario.world.runFor(FIRST_SWEEP_DELAY);

    assertThat(copyObjects(ObjectNames.STANDBY_PREFIX))
        .containsOnlyKeys(
            ObjectNames.STANDBY_PREFIX + HistoryNames.getManifestName(PARTITION),
            ObjectNames.STANDBY_PREFIX + HistoryNames.getManifestCopyName(PARTITION));
  }

  @Test
  void sweepsUnsavedLargeRecordWhoseVersionAndTimeFollowErasure() {
    SimulatedReplica fenced = scenario.startReplica("a");
    SimulatedReplica successor = scenario.startReplica("b");
    scenario.saveWrites(fenced, 1);
    scenario.store.addRule(
        put ->
            put.clientAddress().equals(fenced.getAddress())
                && put.isPut("")
                && !put.name().contains("/large/"),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    SimulatedCluster.ClientWrite write = createLargeWrite();
    Request request =
        new SimulatedApplication(scenario.cluster.getModel(), null)
            .encodeWrite(KEY, write.requestId(), write.action()).toBuilder()
                .setCausalTime(MILLISECONDS.toMicros(scenario.world.getWallMillis() + 30_000))
                .build();
    scenario.cluster.submitRequest(fenced, "late write", request, Scenario.TIMEOUT, unused -> {});
    scenario.waitUntil(
        () -> copyLargeRecords().values().stream().anyMatch(found -> found.body().size() > 100));
    Map<String, Found> unsaved = copyLargeRecords();
    fenced.getProcess().crash();
    eraseKey(successor);
    String[] position = unsaved.keySet().iterator().next().replaceFirst(".*/", "").split("-");
    assertThat(Long.parseLong(position[1])).isEqualTo(scenario.audit.getSavedVersion(KEY));
    assertThat(Long.parseLong(position[2]))
        .isGreaterThan(scenario.audit.getArchive().getTime(KEY, 2));
    scenario.saveWrite(successor, createLargeWrite());
    Map<String, Found> saved = copyLargeRecords();
    assertThat(saved).hasSize(1);

    scenario.store.getObjects().putAll(unsaved);
    scenario.world.runFor(FIRST_SWEEP_DELAY);

    assertThat(copyLargeRecords()).containsOnlyKeys(saved.keySet());
  }

  @Test
  @ExpectedFailure(message = "files that no manifest references")
  void deletesFileThatDelayedPutStoresWithoutErasure() {
    var scenario =
        new Scenario(ClusterSettings.DEFAULT.withHistory(ArchiveScenarioTest.SMALL_FILES));
    SimulatedReplica holder = scenario.startReplica("a");
    Map<String, Found> objects = scenario.store.getObjects();
    Map<String, Found> mergedFiles = new TreeMap<>();
    for (int count = 0; count < 10; count++) {
      scenario.saveWrites(holder, 1);
      scenario.world.runFor(Duration.ofSeconds(10));
      mergedFiles.putAll(objects);
    }
    mergedFiles
        .keySet()
        .removeIf(name -> !name.matches("history/./\\d+/.*") || objects.containsKey(name));
    assertThat(mergedFiles).isNotEmpty();

    objects.putAll(mergedFiles);
    scenario.world.runFor(Duration.ofMinutes(35));

    assertThat(objects.keySet())
        .as("files that no manifest references")
        .doesNotContainAnyElementsOf(mergedFiles.keySet());
  }

  @Test
  void keepsDroppedFilesUntilManifestCopyIsStored() {
    var scenario =
        new Scenario(ClusterSettings.DEFAULT.withHistory(ArchiveScenarioTest.SMALL_FILES));
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LATEST);
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 1);
    scenario.saveWrite(
        holder,
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    scenario.world.waitUntil(
        () -> scenario.cluster.getErasures().findPendingErasure(List.of(KEY)) == null,
        ERASURE_TIMEOUT);
    Supplier<HistoryManifest> manifest = () -> scenario.audit.getArchive().getManifest(PARTITION);
    long erasureSequence = manifest.get().getSequence();
    BooleanSupplier hasMerged =
        () ->
            manifest.get().getSequence() > erasureSequence
                && manifest.get().getDroppedNamesCount() > 0;
    var isCopyFailing = new AtomicBoolean(true);
    scenario.store.addRule(
        put ->
            put.isPut(HistoryNames.getManifestCopyName(PARTITION))
                && hasMerged.getAsBoolean()
                && isCopyFailing.get(),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    for (int count = 0; count < 10 && !hasMerged.getAsBoolean(); count++) {
      scenario.saveWrites(holder, 1);
      scenario.world.runFor(Duration.ofSeconds(5));
    }
    List<String> droppedNames =
        manifest.get().getDroppedNamesList().stream()
            .map(name -> HistoryNames.getPartitionPrefix(PARTITION) + name)
            .toList();
    assertThat(droppedNames).isNotEmpty();

    scenario.world.runFor(FIRST_SWEEP_DELAY);
    assertThat(scenario.store.getObjects().keySet()).containsAll(droppedNames);

    isCopyFailing.set(false);
    scenario.world.runFor(FIRST_SWEEP_DELAY);
    assertThat(scenario.store.getObjects().keySet()).doesNotContainAnyElementsOf(droppedNames);
  }

  private SimulatedCluster.ClientWrite createLargeWrite() {
    return scenario.cluster.createWrite(KEY, Action.Kind.PUT, 0, 200_000, /* timestamped= */ false);
  }

  private void eraseKey(SimulatedReplica replica) {
    scenario.saveWrite(
        replica,
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    scenario.world.waitUntil(
        () -> scenario.cluster.getErasures().findPendingErasure(List.of(KEY)) == null,
        ERASURE_TIMEOUT);
  }

  private Map<String, Found> copyLargeRecords() {
    return copyObjects(HistoryNames.getPartitionPrefix(PARTITION) + "large/");
  }

  private Map<String, Found> copyObjects(String prefix) {
    return new TreeMap<>(scenario.store.getObjects().subMap(prefix, prefix + "~"));
  }
}
