package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A head is deleted from outside while a log lists its key. */
class DeletedHeadScenarioTest {
  private static final String OTHER_KEY = "other";

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void refusesKeyOfSealedLogBeforeAndAfterItsOffer() {
    SimulatedReplica a = scenario.startReplica("a");
    scenario.saveWrites(a, 3);
    deleteHead();

    a.getProcess().crash();

    assertWritesAreRefused(scenario.startReplica("a"));
  }

  @Test
  void refusesKeyThatAnOpenLogHasReleased() {
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 3);
    deleteHead();

    SimulatedReplica a = scenario.startReplica("a");
    scenario.waitUntil(() -> a.getMetric("corrupt_objects_total") > 0);

    assertWritesAreRefused(a);
    a.getProcess().crash();
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_RETIRED);
    assertWritesAreRefused(b);
  }

  @Test
  void releasesRoundWhoseHeadIsDeletedBeforeItsReadBackAndThenRestored() {
    SimulatedReplica c = scenario.startReplica("c");
    scenario.saveWrites(c, 3);
    List<Found> deletedHeads = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.isGet(HEAD_NAME)
              && deletedHeads.isEmpty()
              && scenario.getHead().getLogId() != c.getLogId()) {
            deletedHeads.add(deleteHead());
          }
          return request.isPut(HEAD_NAME) && deletedHeads.isEmpty()
              ? StoreFault.DROP_RESPONSE
              : StoreFault.NONE;
        });
    SimulatedReplica b = scenario.startReplica("b");
    scenario.waitUntil(() -> b.getMetric("corrupt_objects_total") > 0);
    SimulatedReplica a = scenario.startReplica("a");
    scenario.world.runFor(Duration.ofSeconds(20));

    scenario.store.getObjects().put(HEAD_NAME, deletedHeads.get(0));

    assertThat(scenario.saveWrite(a, scenario.createWrite(KEY)).getResponse().getVersion())
        .isEqualTo(4);
  }

  @Test
  void completesErasureOfOtherKeyAndKeepsRecordsForRestoredHead() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY, OTHER_KEY));
    Found head = deleteHead();
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");

    assertErasureOfOtherKeyCompletes(b);

    scenario.store.getObjects().put(HEAD_NAME, head);
    assertThat(scenario.saveWrite(b, scenario.createWrite(KEY)).getResponse().getVersion())
        .isEqualTo(7);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(7);
    scenario.world.waitUntil(
        () -> scenario.audit.getRoot(a.getLogId()).getState() == LogState.LOG_STATE_RETIRED,
        Duration.ofSeconds(20));
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 55})
  void completesErasureWhileRecovererIsReplacedRepeatedly(int intervalSeconds) {
    crashWithDeletedHead();
    SimulatedReplica recoverer = scenario.startReplica("b");
    scenario.saveWrite(recoverer, cluster.createWrite(OTHER_KEY, Action.Kind.ERASE, 0, 0, false));

    for (int index = 0; index < 110 / intervalSeconds; index++) {
      scenario.world.runFor(Duration.ofSeconds(intervalSeconds - 1));
      SimulatedReplica replacement = scenario.startReplica("replacement-" + index);
      recoverer.drain(Scenario.TIMEOUT);
      recoverer = replacement;
    }
    scenario.world.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getErasures().findPendingErasure(List.of(OTHER_KEY)))
        .as("pending erasure")
        .isNull();
  }

  /** The erased key's next holder lists the logs again, and so waits for the second one too. */
  @ParameterizedTest
  @ValueSource(strings = {"e", "f", "g", "h"})
  void completesErasureWhileSecondLogIsSealedWithDeletedHead(String survivorName) {
    SimulatedReplica survivor = scenario.startReplica(survivorName);
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    SimulatedReplica c = scenario.startReplica("c");
    String firstKey = Scenario.findKeys("a", survivorName, "b", "c").findFirst().orElseThrow();
    String secondKey = Scenario.findKeys("b", survivorName, "a", "c").findFirst().orElseThrow();
    String erasedKey = Scenario.findKeys("c", survivorName, "a", "b").findFirst().orElseThrow();
    saveLargeWrites(survivor, List.of(firstKey, secondKey, erasedKey));
    scenario.store.getObjects().remove(ObjectNames.getHeadName(firstKey));
    a.drain(Scenario.TIMEOUT);
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_SEALED);
    scenario.saveWrite(survivor, cluster.createWrite(erasedKey, Action.Kind.ERASE, 0, 0, false));
    long startNanos = scenario.world.getNanos();

    scenario.world.runFor(Duration.ofSeconds(55));
    scenario.store.getObjects().remove(ObjectNames.getHeadName(secondKey));
    b.drain(Duration.ofSeconds(1));
    scenario.waitForLogState(b.getLogId(), LogState.LOG_STATE_SEALED);
    c.drain(Scenario.TIMEOUT);
    scenario.world.runFor(Duration.ofMinutes(2).minusNanos(scenario.world.getNanos() - startNanos));

    assertThat(cluster.getErasures().findPendingErasure(List.of(erasedKey))).isNull();
  }

  /** The name decides whether the restarted replica is the key's successor, or the recoverer. */
  @ParameterizedTest
  @ValueSource(strings = {"c", "d", "e", "f", "g", "h"})
  void trimsWhileAnotherReplicaRestartsRepeatedly(String name) {
    scenario.startReplica("b");
    SimulatedReplica a = crashWithDeletedHead();

    for (int index = 0; index < 9; index++) {
      scenario.world.runFor(Duration.ofSeconds(2));
      SimulatedReplica restarted = scenario.startReplica(name);
      scenario.world.runFor(Duration.ofSeconds(8));
      restarted.drain(Scenario.TIMEOUT);
    }

    assertThat(listTrimRuns(a)).isNotEmpty();
  }

  @Test
  void trimsOnlyAfterOffersAreOverdueIfRecovererObservedSeal() {
    scenario.startReplica("b");
    SimulatedReplica a = crashWithDeletedHead();

    scenario.world.runFor(Duration.ofSeconds(65));
    assertThat(listTrimRuns(a)).isEmpty();

    scenario.world.runFor(Duration.ofSeconds(15));
    assertThat(listTrimRuns(a)).hasSize(1);
  }

  @Test
  void retriesTrimAfterFailedRead() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY, OTHER_KEY));
    deleteHead();
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");
    runUntilShortlyBeforeTrim(a);
    Map<String, Found> runs = new TreeMap<>(scenario.store.getObjects());
    runs.keySet().removeIf(name -> !name.startsWith(ObjectNames.getRunPrefix(a.getLogId())));
    scenario.store.getObjects().keySet().removeAll(runs.keySet());
    scenario.world.runFor(Duration.ofMinutes(1));

    scenario.store.getObjects().putAll(runs);

    assertErasureOfOtherKeyCompletes(b);
  }

  @Test
  void completesErasureWhileUnavailableKeysHaveOver8Megabytes() {
    SimulatedReplica a = scenario.startReplica("a");
    List<String> keys = Scenario.findKeys("a").limit(40).toList();
    saveLargeWrites(a, keys);
    saveLargeWrites(a, List.of(OTHER_KEY));
    keys.forEach(key -> scenario.store.getObjects().remove(ObjectNames.getHeadName(key)));
    a.getProcess().crash();

    assertErasureOfOtherKeyCompletes(scenario.startReplica("b"));
  }

  @Test
  void refusesKeyOfOpenLogBeforeItsFirstOffer() {
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 3);
    deleteHead();
    scenario
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getOffersCount() > 0);
    SimulatedReplica a = scenario.startReplica("a");
    scenario.waitUntil(() -> !b.holdsKey(KEY));

    assertWritesAreRefused(a);
  }

  @Test
  void keepsRecordsOfSeveralRunsAcrossTwoTrims() {
    SimulatedReplica a = scenario.startReplica("a");
    List<String> keys = Scenario.findKeys("a").limit(24).toList();
    saveLargeWrites(a, keys);
    saveLargeWrites(a, List.of(OTHER_KEY));
    Map<String, Found> heads = new TreeMap<>(scenario.store.getObjects());
    heads.keySet().removeIf(name -> !name.startsWith(ObjectNames.HEAD_PREFIX));
    scenario.store.getObjects().keySet().removeAll(heads.keySet());
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_SEALED);
    long sealedSequence = scenario.audit.getRoot(a.getLogId()).getSequence();
    scenario.world.runFor(Duration.ofMinutes(2));

    String otherHeadName = ObjectNames.getHeadName(OTHER_KEY);
    scenario.store.getObjects().put(otherHeadName, heads.remove(otherHeadName));
    assertErasureOfOtherKeyCompletes(b);

    assertThat(scenario.audit.getRoot(a.getLogId()).getSequence()).isEqualTo(sealedSequence + 2);
    assertThat(scenario.audit.getRoot(a.getLogId()).getRunsCount()).isGreaterThan(1);
    scenario.store.getObjects().putAll(heads);
    assertThat(keys).allSatisfy(key -> assertThat(scenario.readStoredVersion(key)).isEqualTo(6));
  }

  @Test
  void deletesRunsOfEachFailedTrim() {
    SimulatedReplica a = scenario.startReplica("a");
    List<String> keys = Scenario.findKeys("a").limit(40).toList();
    saveLargeWrites(a, keys);
    keys.forEach(key -> scenario.store.getObjects().remove(ObjectNames.getHeadName(key)));
    a.getProcess().crash();
    scenario.startReplica("b");
    Set<String> uploadedNames = new LinkedHashSet<>();
    scenario.store.setFaultSelector(
        request -> {
          boolean isUpload = request.isPut(ObjectNames.getRunPrefix(a.getLogId()));
          boolean isSecondRun =
              isUpload && uploadedNames.add(request.name()) && uploadedNames.size() % 2 == 0;
          if (isSecondRun) {
            scenario.store.addRule(
                other -> other.isPut(request.name()), StoreFault.FAIL, Duration.ZERO);
          }
          return isSecondRun ? StoreFault.FAIL : StoreFault.NONE;
        });

    scenario.world.waitUntil(() -> uploadedNames.size() == 7, Duration.ofMinutes(5));

    assertThat(listTrimRuns(a)).isEmpty();
  }

  @Test
  void uploadsRunsOnceWhileRootPutFails() {
    SimulatedReplica a = crashWithDeletedHead();
    SimulatedReplica b = scenario.startReplica("b");
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_SEALED);
    String rootName = ObjectNames.getRootName(a.getLogId());
    scenario.injectFault(request -> request.isPut(rootName), Integer.MAX_VALUE, StoreFault.FAIL);

    scenario.world.runFor(Duration.ofMinutes(3));

    assertThat(listTrimRuns(a)).hasSize(1);
    scenario.store.setFaultSelector(request -> StoreFault.NONE);
    assertErasureOfOtherKeyCompletes(b);
  }

  @Test
  void trimsWhileOtherWorkHoldsMostMemory() {
    SimulatedReplica a = crashWithDeletedHead();
    MemoryBudget budget = scenario.startReplica("b").getMemoryBudget();
    runUntilShortlyBeforeTrim(a);
    budget
        .getAccount("other", MemoryBudget.Priority.LOAD)
        .createReservation()
        .resize(budget.getWorkLimitBytes() / 100 * 99);

    scenario.world.runFor(Duration.ofMinutes(1));

    assertThat(listTrimRuns(a))
        .singleElement()
        .matches(name -> scenario.audit.referencesRun(a.getLogId(), name));
  }

  @Test
  void keepsErasurePendingWhileRetiredLogHasTrimmedRuns() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY, OTHER_KEY));
    Found head = deleteHead();
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");
    assertErasureOfOtherKeyCompletes(b);
    // The retirement lands between the erasure's two reads of the root, and its deletion fails.
    String rootName = ObjectNames.getRootName(a.getLogId());
    int[] readCount = {0};
    scenario.store.setFaultSelector(
        request -> {
          boolean isSealed =
              scenario.audit.getRoot(a.getLogId()).getState() == LogState.LOG_STATE_SEALED;
          boolean fails =
              (request.isGet(rootName) && ++readCount[0] > 1 && isSealed)
                  || (request.isPut(rootName) && readCount[0] < 2)
                  || (request.method() == StoreRequest.Method.DELETE
                      && request.name().startsWith(ObjectNames.getRunPrefix(a.getLogId())));
          return fails ? StoreFault.FAIL : StoreFault.NONE;
        });
    scenario.store.getObjects().put(HEAD_NAME, head);

    scenario.saveWrite(b, cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, false));
    scenario.world.runFor(Duration.ofMinutes(1));

    assertThat(scenario.audit.getRoot(a.getLogId()).getState())
        .isEqualTo(LogState.LOG_STATE_RETIRED);
    assertThat(cluster.getErasures().findPendingErasure(List.of(KEY))).isNotNull();
    scenario.store.setFaultSelector(request -> StoreFault.NONE);
    scenario.waitUntil(() -> cluster.getErasures().findPendingErasure(List.of(KEY)) == null);
  }

  @Test
  void retiresLogFromWhichAnotherRecovererHasDroppedTheRemainingKeys() {
    SimulatedReplica a = scenario.startReplica("a");
    Map<String, String> keysBySuccessor =
        Map.of("b", KEY, "c", Scenario.findKeys("a", "c", "b").findFirst().orElseThrow());
    saveLargeWrites(a, List.of(KEY, keysBySuccessor.get("c")));
    scenario.startReplica("b");
    scenario.startReplica("c");
    Set<String> recovererNames = new HashSet<>();
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              boolean isDropped =
                  message.getOwnership().getAcquiredCount() > 0 && !source.equals(target);
              if (isDropped) {
                recovererNames.add(target);
              }
              return isDropped;
            });
    a.getProcess().crash();
    scenario.world.runFor(Duration.ofSeconds(65));

    assertThat(recovererNames).hasSize(1);
    trimLog(a.getLogId(), keysBySuccessor.get(recovererNames.iterator().next()));
    scenario.world.runFor(Duration.ofMinutes(1));

    assertThat(scenario.audit.getRoot(a.getLogId()).getState())
        .isEqualTo(LogState.LOG_STATE_RETIRED);
  }

  @Test
  void refusesKeyOfUnreadableLog() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY));
    deleteHead();
    a.getProcess().crash();
    // A put in flight would otherwise replace a placeholder that this test has damaged.
    scenario.world.runFor(Duration.ofSeconds(1));
    String runPrefix = ObjectNames.getRunPrefix(a.getLogId());
    scenario
        .store
        .getObjects()
        .replaceAll(
            (name, found) ->
                name.startsWith(runPrefix)
                    ? new Found(found.body().substring(1), found.etag())
                    : found);

    assertWritesAreRefused(scenario.startReplica("a"));
  }

  private SimulatedReplica crashWithDeletedHead() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY, OTHER_KEY));
    deleteHead();
    a.getProcess().crash();
    return a;
  }

  private void runUntilShortlyBeforeTrim(SimulatedReplica holder) {
    scenario.waitForLogState(holder.getLogId(), LogState.LOG_STATE_SEALED);
    scenario.world.runFor(Duration.ofSeconds(3));
    assertThat(listTrimRuns(holder)).isEmpty();
  }

  /** Trims as a second recoverer would that has only {@code keptKey} left. */
  private void trimLog(long logId, String keptKey) {
    var process = cluster.getReaderProcess();
    var store = new StoreClient(process.getStore(), process, () -> true);
    var memory = new MemoryBudget(1 << 30).getAccount("trim", MemoryBudget.Priority.LOAD);
    List<Boolean> results = new ArrayList<>();
    new LogReader(logId, store)
        .readRecords(
            List.of(),
            read ->
                new LogTrim(
                        process,
                        store,
                        memory,
                        ((LogReader.Records) read).image(),
                        () -> true,
                        results::add)
                    .start(List.of(keptKey)));
    scenario.waitUntil(() -> results.contains(true));
  }

  private List<String> listTrimRuns(SimulatedReplica holder) {
    return scenario.store.getObjects().keySet().stream()
        .filter(name -> name.startsWith(ObjectNames.getRunPrefix(holder.getLogId())))
        .filter(name -> LogTrim.getGeneration(ObjectNames.parseRunId(name).orElseThrow()) > 0)
        .toList();
  }

  private void saveLargeWrites(SimulatedReplica replica, List<String> keys) {
    for (int index = 0; index < 6; index++) {
      for (String key : keys) {
        scenario.saveWrite(replica, cluster.createWrite(key, Action.Kind.PUT, index, 40_000, true));
      }
    }
  }

  private void assertErasureOfOtherKeyCompletes(SimulatedReplica replica) {
    ClientWrite erasure = cluster.createWrite(OTHER_KEY, Action.Kind.ERASE, 0, 0, false);
    scenario.saveWrite(replica, erasure);
    scenario.world.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getErasures().findPendingErasure(List.of(OTHER_KEY))).isNull();
  }

  private Found deleteHead() {
    return requireNonNull(scenario.store.getObjects().remove(HEAD_NAME));
  }

  private void assertWritesAreRefused(SimulatedReplica replica) {
    for (int count = 0; count < 100; count++) {
      assertThat(
              scenario.sendWrite(replica, scenario.createWrite(KEY)).getResponse().getErrorCode())
          .isEqualTo(ErrorCodes.CORRUPT_STATE);
    }
    assertThat(scenario.store.getObjects()).doesNotContainKey(HEAD_NAME);
  }
}
