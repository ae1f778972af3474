package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The logs of a replica with several engines open, serve and end together. */
class SeveralEnginesScenarioTest {
  private static final List<String> KEYS =
      IntStream.range(0, 60).mapToObj(index -> "key-" + index).toList();

  private final Scenario scenario =
      new Scenario(
          ClusterSettings.DEFAULT
              .withDefaultStandby()
              .withStream(
                  new StreamSettings(
                      "",
                      MILLISECONDS.toNanos(15),
                      MILLISECONDS.toNanos(150),
                      SECONDS.toNanos(2),
                      /* minWritesPerSecond= */ 0,
                      /* groupWritesPerSecond= */ 8000)));

  @Test
  void placesEachKeyOnOneEngineOfItsPreferredReplica() {
    SimulatedReplica a = startReplica("a", 3);
    SimulatedReplica b = startReplica("b", 2);
    SimulatedReplica c = startReplica("c", 1);

    saveToAllKeys(a);

    for (SimulatedReplica replica : List.of(a, b, c)) {
      assertThat(replica.getMetric("live_members")).isEqualTo(3);
      assertThat(listHolderLogIds()).containsAll(replica.getLogIds());
    }
    assertThat(listHolderLogIds()).hasSize(6);
    assertThat(Scenario.findKeys("b", "a", "c").limit(4)).allMatch(b::holdsKey);
  }

  @Test
  @ExpectedFailure(message = "the reductions of the weight")
  void reducesWeightWhileSecondaryEngineIsBehind() {
    SimulatedReplica slow = startReplica("a", 2);
    List.of("b", "c", "d").forEach(name -> startReplica(name, 2));
    saveToAllKeys(slow);

    for (int count = 0; count < 100; count++) {
      Runnable endStall = slow.getSecondaryThreads().get(0).stall();
      scenario.world.runFor(Duration.ofMillis(300));
      endStall.run();
      scenario.world.runFor(Duration.ofMillis(1));
    }

    assertThat(slow.getMetric("weight_reductions_total"))
        .as("the reductions of the weight")
        .isPositive();
  }

  @Test
  void attachesAllLogsToStreamOfPrimary() {
    SimulatedReplica a = startReplica("a", 3);

    for (int round = 0; round < 20; round++) {
      saveToAllKeys(a);
    }

    assertThat(a.getLogIds())
        .hasSize(3)
        .allMatch(
            logId ->
                scenario.audit.getRoot(logId).getAttachment().getWriterLogId() == a.getLogId());
  }

  @Test
  void movesKeysOfAllEnginesInJoinAndDrain() {
    SimulatedReplica a = startReplica("a", 3);
    saveToAllKeys(a);
    SimulatedReplica b = startReplica("b", 2);
    assertThat(listHolderLogIds()).containsAll(b.getLogIds());

    a.drain(TIMEOUT);
    scenario.waitUntil(() -> !a.getProcess().isAlive());

    assertThat(listHolderLogIds()).containsExactlyInAnyOrderElementsOf(b.getLogIds());
    assertThat(a.getLogIds()).noneMatch(this::isOpen);
    waitForGarbageCollection();
  }

  @Test
  void sealsSecondaryLogsBesidePrimaryAfterCrash() {
    SimulatedReplica a = startReplica("a", 4);
    SimulatedReplica b = startReplica("b", 2);
    saveToAllKeys(b);

    a.getProcess().crash();
    scenario.waitUntil(() -> !isOpen(a.getLogId()));
    scenario.world.runFor(Duration.ofMillis(80));

    assertThat(a.getLogIds()).noneMatch(this::isOpen);
    saveToAllKeys(b);
    waitForGarbageCollection();
  }

  @Test
  void sealsSecondaryLogsThatSealerOfPrimaryHasLeftOpen() {
    SimulatedReplica a = startReplica("a", 3);
    SimulatedReplica b = startReplica("b", 1);
    saveToAllKeys(b);

    a.getProcess().powerOff();
    scenario.cluster.sendSeal(a.getLogId());

    saveToAllKeys(b);
    waitForGarbageCollection();
  }

  @Test
  void sealsOwnLogsWithoutTombstones() {
    SimulatedReplica a = startReplica("a", 3);
    saveToAllKeys(a);
    SimulatedReplica b = startReplica("b", 3);
    List<Long> joinerLogIds = b.getLogIds();
    for (int round = 0; round < 10; round++) {
      saveToAllKeys(b);
    }
    assertThat(joinerLogIds)
        .allMatch(
            logId ->
                scenario.audit.getRoot(logId).getAttachment().getWriterLogId() == a.getLogId());

    scenario.world.getNetwork().partition(List.of("a"), List.of("b"));
    b.abandonLog();
    scenario.world.runFor(Duration.ofMillis(250));

    assertThat(joinerLogIds).noneMatch(this::isOpen);
    assertThat(b.getMetric("stream_tombstone_fences_total")).isZero();
  }

  @Test
  void retiresUnopenedSecondaryLogAfterItsSealerHasCrashed() {
    scenario.cluster.setEngineCountSampler(() -> 2);
    SimulatedReplica unopened = scenario.cluster.startReplica("a", "a");
    scenario.runAtRequest(
        request -> request.name().startsWith(ObjectNames.MEMBER_PREFIX),
        0,
        unopened.getProcess()::crash);
    scenario.waitUntil(() -> !unopened.getProcess().isAlive());
    scenario.world.runFor(Duration.ofSeconds(1));
    SimulatedReplica sealer = scenario.cluster.startReplica("b", "b");
    scenario.waitUntil(
        () ->
            scenario.audit.getRoots().stream()
                    .filter(root -> root.getState() != LogState.LOG_STATE_OPEN)
                    .count()
                == 2);
    sealer.getProcess().crash();

    assertThat(scenario.store.getObjects().keySet())
        .filteredOn(name -> name.startsWith(ObjectNames.MEMBER_PREFIX))
        .hasSize(4);
    startReplica("c", 1);
    waitForGarbageCollection();
  }

  @Test
  void deletesRunsOfRetiredSecondaryLogWhoseRootIsReadBeforeThatOfPrimary() {
    SimulatedReplica crashed = startReplica("a", 2);
    long primaryId = crashed.getLogId();
    long secondaryId = crashed.getLogIds().get(1);
    while (scenario.audit.getRoot(secondaryId).getRunsCount() == 0) {
      saveToAllKeys(crashed);
    }
    crashed.getProcess().crash();
    scenario.store.addRule(
        request -> request.clientAddress().equals("b") && request.method() == Method.DELETE,
        StoreFault.TIME_OUT,
        Duration.ZERO);
    SimulatedReplica recoverer = startReplica("b", 1);
    scenario.waitUntil(
        () -> scenario.audit.getRoot(secondaryId).getState() == LogState.LOG_STATE_RETIRED);
    recoverer.getProcess().crash();

    // The join of the next generation reads both roots, while its table has only the primary log.
    HeldRequest primaryRead =
        scenario.store.holdNext(request -> request.isGet(ObjectNames.getRootName(primaryId)));
    scenario.cluster.startReplica("a", "a");
    scenario.waitUntil(primaryRead::isCaptured);
    scenario.world.runFor(Duration.ofMillis(100));
    primaryRead.release();

    waitForGarbageCollection();
    assertThat(scenario.store.getObjects().keySet())
        .noneMatch(name -> name.startsWith(ObjectNames.getRunPrefix(secondaryId)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void replacesAllLogsOnceOneIsSealed(int engineIndex) {
    SimulatedReplica a = startReplica("a", 3);
    List<Long> logIds = a.getLogIds();
    saveToAllKeys(a);

    scenario.cluster.sendSeal(logIds.get(engineIndex));
    scenario.waitUntil(() -> !isOpen(logIds.get(engineIndex)));
    saveToAllKeys(a);

    assertThat(logIds).noneMatch(this::isOpen);
    waitForGarbageCollection();
  }

  @Test
  void keepsKeysDuringShortStallOfSecondaryEngine() {
    SimulatedReplica a = startReplica("a", 2);
    startReplica("b", 2);
    saveToAllKeys(a);
    List<Long> logIds = a.getLogIds();

    Runnable resume = a.getSecondaryThreads().get(0).stall();
    scenario.world.runFor(Duration.ofMillis(1500));
    resume.run();

    saveToAllKeys(a);
    assertThat(logIds).allMatch(this::isOpen);
  }

  @Test
  void refusesRequestsThatExceedTheMemoryOfStalledSecondaryEngine() {
    SimulatedReplica a = startReplica("a", 2);
    String key =
        KEYS.stream()
            .filter(name -> a.getEngine().selectEngine(name) == 1)
            .findFirst()
            .orElseThrow();
    Request request =
        Request.newBuilder().setKey(key).setInput(ByteString.copyFrom(new byte[1 << 20])).build();
    MemoryBudget memory = a.getMemoryBudgets().get(1);
    List<Response> responses = new ArrayList<>();
    a.getSecondaryThreads().get(0).stall();

    for (int count = 0; count < 1000; count++) {
      a.getProcess()
          .execute(() -> a.getEngine().submit(request, TIMEOUT.toNanos(), responses::add));
    }
    scenario.world.runFor(Duration.ofMillis(500));

    assertThat(responses)
        .allMatch(response -> response.getErrorCode().equals(ErrorCodes.OVERLOADED));
    assertThat((1000L - responses.size()) << 20)
        .isPositive()
        .isLessThan(memory.getWorkLimitBytes());
  }

  @Test
  void givesUpKeysWhileSecondaryEngineIsStalled() {
    SimulatedReplica a = startReplica("a", 2);
    SimulatedReplica b = startReplica("b", 2);
    saveToAllKeys(b);

    Runnable resume = a.getSecondaryThreads().get(0).stall();
    saveToAllKeys(b);
    assertThat(a.isReady()).isFalse();

    resume.run();
    scenario.waitUntil(a::isReady);
  }

  @Test
  void givesUpKeysIfRootOfSecondaryLogFails() {
    var roots = new Scenario(ClusterSettings.DEFAULT.withoutAttachments());
    roots.cluster.setEngineCountSampler(() -> 2);
    SimulatedReplica a = roots.startReplica("a");
    roots.startReplica("b");
    String key =
        Scenario.findKeys("a", "b")
            .filter(candidate -> a.getEngine().selectEngine(candidate) == 1)
            .findFirst()
            .orElseThrow();
    roots.saveWrite(a, roots.createWrite(key));
    String rootName = ObjectNames.getRootName(a.getLogIds().get(1));

    roots.store.addRule(
        request -> request.isPut(rootName) && request.clientAddress().equals("a"),
        StoreFault.THROTTLE,
        Duration.ZERO);

    Call write = roots.cluster.submitWrite(a, roots.createWrite(key), Duration.ofSeconds(20));
    roots.world.waitUntil(write::isDone, Duration.ofSeconds(21));
    assertThat(write).matches(Call::isAcknowledged);
  }

  private SimulatedReplica startReplica(String name, int engineCount) {
    scenario.cluster.setEngineCountSampler(() -> engineCount);
    SimulatedReplica replica = scenario.startReplica(name);
    scenario.waitUntil(
        () ->
            replica.getEngine().getView().findMember(replica.getLogId()).state()
                == Member.State.JOINED);
    scenario.world.runFor(Duration.ofSeconds(1));
    return replica;
  }

  private void saveToAllKeys(SimulatedReplica replica) {
    List<Call> calls =
        KEYS.stream()
            .map(key -> scenario.cluster.submitWrite(replica, scenario.createWrite(key), TIMEOUT))
            .toList();
    calls.forEach(scenario::waitForResponse);
    assertThat(calls).allMatch(Call::isAcknowledged);
  }

  private List<Long> listHolderLogIds() {
    return KEYS.stream().map(key -> scenario.audit.getHead(key).getLogId()).distinct().toList();
  }

  private boolean isOpen(long logId) {
    return scenario.audit.getRoot(logId).getState() == LogState.LOG_STATE_OPEN;
  }

  private void waitForGarbageCollection() {
    var garbage = new GarbageCheck(scenario.cluster);
    scenario.world.waitUntil(
        () -> garbage.findGarbageExceptSegments() == null, Duration.ofMinutes(2));
  }
}
