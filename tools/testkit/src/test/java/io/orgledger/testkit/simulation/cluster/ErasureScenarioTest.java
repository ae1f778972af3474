package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an erasure the key gets no request, and every object is searched for its content. */
@Tag("slow")
class ErasureScenarioTest {
  private static final Duration STATED_TIME = Duration.ofMinutes(2);

  private final List<ClientWrite> writes = new ArrayList<>();
  private Scenario scenario;
  private SimulatedReplica a;
  private SimulatedReplica b;
  private SimulatedReplica c;
  private long erasedVersion;

  /** Leaves content in pages, in orphans of a crash, and in the logs of three live replicas. */
  private void spreadContent(ClusterSettings settings) {
    scenario = new Scenario(settings);
    writes.clear();
    SimulatedReplica d = scenario.startReplica("d");
    scenario.saveWrites(d, 1);
    scenario.injectFault(request -> request.isPut(HEAD_NAME), Integer.MAX_VALUE, StoreFault.FAIL);
    saveLargeWrites(d);
    d.getProcess().crash();
    scenario.healAll();
    c = takeKey("c");
    b = takeKey("b");
    a = takeKey("a");
  }

  /** Leaves the orphans of a crash to the erasure. */
  private static ClusterSettings disableRandomPageCollection(ClusterSettings settings) {
    EngineSettings engine = settings.engine();
    StateSettings state = engine.state();
    var rareCollection =
        new StateSettings(
            state.cacheBytes(),
            state.headBufferBytes(),
            state.pageBytes(),
            state.idBlockCount(),
            state.idPageCount(),
            state.maxStateBytes(),
            /* collectionPeriod= */ Integer.MAX_VALUE);
    return new ClusterSettings(
        new EngineSettings(engine.log(), engine.ownership(), rareCollection),
        settings.listInterval(),
        settings.maxViewDelay());
  }

  private SimulatedReplica takeKey(String name) {
    SimulatedReplica replica = scenario.startReplica(name);
    scenario.waitUntil(() -> replica.holdsKey(KEY));
    saveLargeWrites(replica);
    scenario.saveWrites(replica, 5);
    return replica;
  }

  private void saveLargeWrites(SimulatedReplica replica) {
    for (int index = 0; index < 16; index++) {
      ClientWrite write = scenario.cluster.createWrite(KEY, Action.Kind.PUT, index, 40_000, true);
      scenario.saveWrite(replica, write);
      writes.add(write);
    }
  }

  private Call submitErasure(SimulatedReplica replica) {
    erasedVersion = scenario.audit.getSavedVersion(KEY) + 1;
    ClientWrite write = scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, false);
    return scenario.cluster.submitWrite(replica, write, Scenario.TIMEOUT);
  }

  private void erase(SimulatedReplica replica) {
    assertThat(scenario.waitForResponse(submitErasure(replica))).matches(Call::isAcknowledged);
  }

  private boolean isComplete() {
    return scenario.getHead().getSnapshot().getCompletedErasure().getVersion() == erasedVersion;
  }

  private List<String> listContent() {
    return scenario.cluster.getErasures().listObjectsWithContent(KEY, erasedVersion);
  }

  private void assertErasedInTime() {
    scenario.world.waitUntil(this::isComplete, STATED_TIME);
    assertThat(listContent()).isEmpty();
  }

  @Test
  void deletesContentFromHeadPagesAndAllLogsButKeepsIds() {
    spreadContent(disableRandomPageCollection(ClusterSettings.DEFAULT));
    Call erasure = submitErasure(a);
    assertThat(listContent())
        .anyMatch(name -> name.startsWith(ObjectNames.getPagePrefix(KEY) + "1-"))
        .anyMatch(name -> name.contains(ObjectNames.formatLogId(a.getLogId())))
        .anyMatch(name -> name.contains(ObjectNames.formatLogId(b.getLogId())))
        .anyMatch(name -> name.contains(ObjectNames.formatLogId(c.getLogId())));

    scenario.waitForResponse(erasure);
    assertErasedInTime();

    for (ClientWrite write : writes) {
      Call retry = scenario.sendWrite(b, write);
      assertThat(retry.getStatus())
          .isEqualTo(
              write.requestId().timestampMillis() == null
                  ? Status.STATUS_DUPLICATE
                  : Status.STATUS_REJECTED);
      assertThat(retry.getResponse().getErrorCode()).isEqualTo(ErrorCodes.ERASED);
    }
    assertThat(scenario.audit.getSavedVersion(KEY)).isEqualTo(erasedVersion);
    // The metrics follow the head at the next tick.
    scenario.world.runFor(Duration.ofSeconds(1));
    assertThat(a.getMetric("erasures_completed_total")).isEqualTo(1);
    assertThat(a.getMetric("erasures_pending")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesAfterHolderCrashesAtAnyStoreRequest(boolean hasTinyPages) {
    assertThat(crashAtEachRequest(hasTinyPages ? ClusterSettings.TINY : ClusterSettings.DEFAULT))
        .as("crash points")
        .isGreaterThan(10);
  }

  @Test
  void completesAfterHolderCrashesBeforeItsCheckpoint() {
    spreadContent(ClusterSettings.DEFAULT);
    erase(a);
    a.getProcess().crash();

    assertErasedInTime();
  }

  private int crashAtEachRequest(ClusterSettings settings) {
    for (int index = 0; ; index++) {
      spreadContent(settings);
      erase(a);
      scenario.runAtRequest(
          request -> request.clientAddress().equals("a"), index, a.getProcess()::crash);
      assertErasedInTime();
      if (a.getProcess().isAlive()) {
        return index;
      }
    }
  }

  @Test
  void completesAfterWholeFleetRestarts() {
    spreadContent(ClusterSettings.DEFAULT);
    erase(a);
    List.of(a, b, c).forEach(replica -> replica.getProcess().crash());
    scenario.world.runFor(Duration.ofHours(1));
    scenario.startReplica("e");

    assertErasedInTime();
  }

  @Test
  void storesNoFurtherBatchOfRunningCheckpoint() {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    var engine = new EngineSettings(defaults.log(), defaults.ownership(), StateSettings.TINY);
    scenario =
        new Scenario(
            new ClusterSettings(engine, ClusterSettings.DEFAULT.listInterval(), Duration.ZERO));
    a = scenario.startReplica("a");
    saveLargeWrites(a);
    scenario.world.runFor(Duration.ofSeconds(10));
    String pagePrefix = ObjectNames.getPagePrefix(KEY);
    scenario.injectFault(
        request -> request.name().startsWith(pagePrefix) && request.isPut(request.name()),
        Integer.MAX_VALUE,
        StoreFault.FAIL);
    saveLargeWrites(a);
    erase(a);
    scenario.world.runFor(Duration.ofSeconds(1));

    Set<String> valuePageNames = new HashSet<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.name().startsWith(pagePrefix) && request.body().size() > 10_000) {
            valuePageNames.add(request.name());
          }
          return StoreFault.NONE;
        });
    assertErasedInTime();

    assertThat(valuePageNames).hasSize(1);
    saveLargeWrites(a);
  }

  @Test
  void completesAfterHandoff() {
    spreadContent(ClusterSettings.DEFAULT);
    erase(a);
    a.drain(Scenario.TIMEOUT);

    assertErasedInTime();
  }

  @Test
  void waitsForEarlierHolderThatCannotDeleteItsRuns() {
    spreadContent(ClusterSettings.DEFAULT);
    String runPrefix = ObjectNames.getRunPrefix(c.getLogId());
    scenario.injectFault(
        request -> request.name().startsWith(runPrefix), Integer.MAX_VALUE, StoreFault.FAIL);
    erase(a);

    scenario.world.runFor(STATED_TIME);
    assertThat(isComplete()).isFalse();
    assertThat(a.getMetric("erasures_pending")).isEqualTo(1);
    scenario.healAll();

    assertErasedInTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesWhileReplicaCannotOpenItsLog(boolean losesStore) {
    spreadContent(ClusterSettings.DEFAULT);
    long firstLogId = c.getLogId();
    scenario.store.disconnectClient("c");
    scenario.waitForLogState(firstLogId, LogState.LOG_STATE_RETIRED);
    scenario.store.reconnectClient("c");
    HeldRequest memberPut =
        scenario.store.holdNext(request -> request.isPut(ObjectNames.MEMBER_PREFIX));
    scenario.waitUntil(memberPut::isCaptured);
    scenario.store.addRule(
        request ->
            request.clientAddress().equals("c")
                && (losesStore || request.isPut(ObjectNames.LOG_PREFIX)),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    memberPut.release();

    erase(a);

    assertErasedInTime();
    scenario.healAll();
    scenario.world.waitUntil(c::isReady, Duration.ofSeconds(20));
  }

  /** Each shard is a bucket, so versioning may cover only the key or only an earlier log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysPendingAndNamesCauseOncePutCreatesVersion(boolean isInEarlierLog) {
    spreadContent(ClusterSettings.DEFAULT);
    String prefix = isInEarlierLog ? ObjectNames.getLogPrefix(c.getLogId()) : HEAD_NAME;
    scenario.store.enableVersioning(name -> name.startsWith(prefix));

    erase(a);
    scenario.world.runFor(STATED_TIME);

    assertThat(isComplete()).as("erasure is complete").isFalse();
    assertThat((isInEarlierLog ? c : a).getMetric("problems{kind=\"bucket_versioning\"}"))
        .isEqualTo(1);
    scenario.saveWrites(a, 1);
  }

  @Test
  void deletesProbeObjectAmongPages() {
    spreadContent(ClusterSettings.DEFAULT);
    String name = ObjectNames.getPageName(KEY, 1, 1) + ".probe";
    scenario.store.getObjects().put(name, new Found(ByteString.copyFromUtf8("0"), "probe"));

    erase(a);

    assertErasedInTime();
    assertThat(scenario.store.getObjects().keySet()).doesNotContain(name);
  }

  @Test
  void waitsForRetirementOfEarlierHoldersLog() {
    spreadContent(ClusterSettings.DEFAULT);
    c.getProcess().powerOff();
    erase(a);

    assertErasedInTime();
  }

  @ParameterizedTest
  @ValueSource(strings = {ObjectNames.PAGE_PREFIX, "/run-"})
  void rejectsPutOfPausedHolderAfterCompletion(String namePart) {
    HeldRequest put = pauseHolderDuringPut(namePart);
    scenario.world.runFor(Duration.ofSeconds(1));
    erase(b);
    assertErasedInTime();

    put.release();
    assertThat(listContent()).isEmpty();
    a.getProcess().resume();
    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(listContent()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {ObjectNames.PAGE_PREFIX, "/run-"})
  void rejectsTimedOutPutOfHealthyHolderAfterCompletion(String namePart) {
    HeldRequest put = holdContentPut(namePart);
    scenario.world.runFor(Duration.ofSeconds(5));
    erase(a);
    assertErasedInTime();

    put.release();

    assertThat(listContent()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {ObjectNames.PAGE_PREFIX, "/run-"})
  void deletesPutOfPausedHolderIfStoreIgnoresItsCondition(String namePart) {
    var put = pauseHolderDuringPut(namePart).getRequest();
    scenario.world.runFor(Duration.ofSeconds(1));
    erase(b);
    assertErasedInTime();

    // MinIO accepts If-Match for an absent object.
    scenario.store.getObjects().put(put.name(), new Found(put.body(), "late-put"));
    assertThat(listContent()).containsExactly(put.name());
    a.getProcess().resume();
    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(listContent()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"pages/, false", "pages/, true", "/run-, false", "/run-, true"})
  void sweepsDelayedPutIfStoreIgnoresItsCondition(String namePart, boolean isWriterDead) {
    var put = holdContentPut(namePart).getRequest();
    if (isWriterDead) {
      a.getProcess().crash();
    }
    scenario.world.runFor(Duration.ofSeconds(5));
    erase(b);
    assertErasedInTime();

    // MinIO accepts If-Match for an absent object.
    scenario.store.getObjects().put(put.name(), new Found(put.body(), "late-put"));
    assertThat(listContent()).containsExactly(put.name());
    scenario.world.runFor(Duration.ofSeconds(70));

    assertThat(listContent()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pages/", "/run-"})
  void sweepsDelayedPutThatLandsWhileFleetIsStopped(String namePart) {
    var put = holdContentPut(namePart).getRequest();
    a.getProcess().crash();
    scenario.world.runFor(Duration.ofSeconds(5));
    erase(b);
    assertErasedInTime();
    scenario.cluster.getLiveReplicas().forEach(replica -> replica.getProcess().crash());
    scenario.store.getObjects().put(put.name(), new Found(put.body(), "late-put"));
    scenario.world.runFor(Duration.ofHours(3));

    scenario.startReplica("e");
    scenario.world.runFor(Duration.ofSeconds(70));

    assertThat(listContent()).isEmpty();
    assertThat(scenario.getHead().getSnapshot().getCompletedErasure().getSweptVersion())
        .isEqualTo(erasedVersion);
    assertThat(scenario.store.getObjects().keySet())
        .noneMatch(
            name ->
                name.startsWith(ObjectNames.SWEEP_MARKER_PREFIX)
                    && name.contains(ObjectNames.formatLogId(a.getLogId())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pages/", "/run-"})
  void sweepsPutThatLandsJustBeforeItsSignatureExpires(String namePart) {
    var put = holdContentPut(namePart).getRequest();
    a.getProcess().crash();
    erase(b);
    assertErasedInTime();
    scenario.cluster.getLiveReplicas().forEach(replica -> replica.getProcess().crash());
    scenario.startReplica("e");
    scenario.world.runFor(Duration.ofMinutes(29));

    scenario.store.getObjects().put(put.name(), new Found(put.body(), "late-put"));
    scenario.world.runFor(Duration.ofSeconds(70));

    assertThat(listContent()).isEmpty();
  }

  @Test
  void sweepKeepsPagesOfCheckpointWhoseHeadPutIsPending() {
    spreadContent(ClusterSettings.DEFAULT);
    erase(a);
    assertErasedInTime();
    scenario.world.runFor(Duration.ofSeconds(50));
    scenario.injectFault(request -> request.isPut(HEAD_NAME), Integer.MAX_VALUE, StoreFault.FAIL);
    saveLargeWrites(a);
    scenario.world.runFor(Duration.ofSeconds(3));
    List<String> pageNames =
        scenario.store.getObjects().keySet().stream()
            .filter(name -> name.startsWith(ObjectNames.getPagePrefix(KEY)))
            .toList();
    assertThat(pageNames).isNotEmpty();

    scenario.world.runFor(Duration.ofSeconds(20));

    assertThat(scenario.store.getObjects().keySet()).containsAll(pageNames);
  }

  @Test
  void rejectsPagePutOfDeadHolderAfterCompletion() {
    assertPutOfDeadHolderIsRejected(ObjectNames.PAGE_PREFIX);
  }

  @Test
  void rejectsRunPutOfDeadHolderAfterCompletion() {
    assertPutOfDeadHolderIsRejected("/run-");
  }

  private void assertPutOfDeadHolderIsRejected(String namePart) {
    HeldRequest put = holdContentPut(namePart);
    a.getProcess().crash();
    erase(b);
    assertErasedInTime();

    put.release();

    assertThat(listContent()).isEmpty();
  }

  @Test
  void deletesRunOfRetiredLogBeforeLaterErasureCompletes() {
    HeldRequest put = pauseHolderDuringPut("/run-");
    scenario.saveWrites(b, 1);
    scenario.world.runFor(Duration.ofSeconds(5));
    put.release();
    a.getProcess().resume();
    scenario.world.runFor(Duration.ofSeconds(1));

    erase(b);

    assertErasedInTime();
  }

  @ParameterizedTest
  @ValueSource(strings = {ObjectNames.PAGE_PREFIX, "/run-"})
  void startsNoUploadWhenFormerHolderResumes(String namePart) {
    // The held put is never released, so the holder resumes with an attempt that has timed out.
    pauseHolderDuringPut(namePart);
    // Neither a peer nor its root tells the holder of its seal.
    scenario.world.getNetwork().partition(List.of("a"), List.of("b", "c"));
    scenario.world.runFor(Duration.ofSeconds(10));
    erase(b);
    assertErasedInTime();

    String rootName = ObjectNames.getRootName(a.getLogId());
    scenario.injectFault(
        request -> request.name().equals(rootName), Integer.MAX_VALUE, StoreFault.TIME_OUT);
    a.getProcess().resume();
    for (int millis = 0; millis < 2000; millis += 100) {
      scenario.world.runFor(Duration.ofMillis(100));
      assertThat(listContent()).as("content %d ms after the pause", millis).isEmpty();
    }
  }

  private HeldRequest pauseHolderDuringPut(String namePart) {
    HeldRequest put = holdContentPut(namePart);
    a.getProcess().pause();
    return put;
  }

  private HeldRequest holdContentPut(String namePart) {
    spreadContent(ClusterSettings.DEFAULT);
    HeldRequest put =
        scenario.store.holdNext(
            request ->
                request.clientAddress().equals("a")
                    && request.isPut("")
                    && request.name().contains(namePart)
                    // Excludes placeholders, and pages that have only request ids.
                    && request.body().size() >= 40_000);
    while (!put.isCaptured()) {
      ClientWrite write = scenario.cluster.createWrite(KEY, Action.Kind.PUT, 0, 40_000, true);
      scenario.saveWrite(a, write);
    }
    return put;
  }

  @Test
  void completesEachErasureWhileLaterOnesKeepComing() {
    spreadContent(ClusterSettings.TINY);
    // An erasure takes about 5 s, however fast the writes are.
    long endNanos = scenario.world.getNanos() + Duration.ofSeconds(25).toNanos();
    Set<Long> completedVersions = new HashSet<>();
    while (scenario.world.getNanos() < endNanos) {
      erase(a);
      scenario.saveWrites(a, 1);
      completedVersions.add(scenario.getHead().getSnapshot().getCompletedErasure().getVersion());
    }
    erase(a);

    assertThat(completedVersions).filteredOn(version -> version > 0).hasSizeGreaterThanOrEqualTo(4);
    assertErasedInTime();
  }

  @Test
  void datesCompletionCorrectlyWhileWallClockIsWrong() {
    spreadContent(ClusterSettings.TINY);
    a.getProcess().jumpClock(Duration.ofMinutes(-10));

    erase(a);
    assertErasedInTime();

    var snapshot = scenario.getHead().getSnapshot();
    long startMillis = snapshot.getBuffer().getErasure().getTimeMillis();
    assertThat(snapshot.getCompletedErasure().getTimeMillis() - startMillis)
        .isBetween(0L, STATED_TIME.toMillis());
  }
}
