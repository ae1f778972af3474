package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A successor reads a key while its holder is suspected, and takes it over after the seal. */
class PrefetchScenarioTest {
  /** With this many writes, some are in a run. */
  private static final int WRITE_COUNT = 1200;

  private static final int MAX_TOMBSTONE_BYTES = 64;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedReplica holder = scenario.startReplica("a");
  private final SimulatedReplica successor = scenario.startReplica("b");
  private final SimulatedReplica entryPoint = scenario.startReplica("c");
  private final long holderLogId = holder.getLogId();

  PrefetchScenarioTest() {
    scenario.saveWrites(entryPoint, WRITE_COUNT);
    assertThat(scenario.audit.getRoot(holderLogId).getRunsCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsNoHeadOrRunBetweenSealAndHeadPut(boolean holderAnswersPings) {
    if (holderAnswersPings) {
      scenario.store.disconnectClient(holder.getAddress());
      // A stream writer would otherwise save the write for the holder, and no request would wait.
      scenario.store.addRule(
          request ->
              ObjectNames.isSlotName(request.name()) && request.body().size() > MAX_TOMBSTONE_BYTES,
          StoreFault.TIME_OUT,
          Duration.ZERO);
    } else {
      scenario.isolateReplica(holder);
    }
    Call call = scenario.submitWrite(entryPoint);
    scenario.waitForLogState(holderLogId, LogState.LOG_STATE_SEALED);
    List<String> requestedNames = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (isKeyRequest(request)) {
            requestedNames.add(request.name());
          }
          return StoreFault.NONE;
        });

    scenario.waitUntil(() -> scenario.getHead().getLogId() == successor.getLogId());

    assertThat(requestedNames).as("only the head put, twice").containsExactly(HEAD_NAME, HEAD_NAME);
    assertThat(scenario.waitForResponse(call)).matches(Call::isAcknowledged);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(WRITE_COUNT + 1);
  }

  @Test
  void readsNoPageBetweenSealAndHeadPut() {
    while (scenario.getHead().getSnapshot().getIdRunsCount() == 0) {
      submitWrites(holder, Collections.nCopies(200, KEY)).forEach(scenario::waitForResponse);
    }
    List<LogState> statesAtPageRead = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.isGet(ObjectNames.getPagePrefix(KEY))) {
            statesAtPageRead.add(scenario.audit.getRoot(holderLogId).getState());
          }
          return StoreFault.NONE;
        });
    scenario.isolateReplica(holder);

    scenario.saveWrites(entryPoint, 1);

    assertThat(statesAtPageRead).containsOnly(LogState.LOG_STATE_OPEN);
  }

  @Test
  void readsHeadBeforeKilledHolderIsSealed() {
    List<LogState> statesAtHeadRead = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.isGet(HEAD_NAME)) {
            statesAtHeadRead.add(scenario.audit.getRoot(holderLogId).getState());
          }
          return StoreFault.NONE;
        });
    holder.getProcess().crash();

    scenario.saveWrites(entryPoint, 1);

    assertThat(statesAtHeadRead).startsWith(LogState.LOG_STATE_OPEN);
    assertThat(successor.getMetric("takeover_prefetch_hits_total")).isEqualTo(1);
  }

  @Test
  void prefetchesKeysOfKilledHolderOnBusyMachine() {
    List<String> keys = Scenario.findKeys("a", "b", "c").limit(50).toList();
    submitWrites(holder, keys).forEach(scenario::waitForResponse);
    successor.getProcess().setExternalCpuLoad(0.9);
    holder.getProcess().crash();

    submitWrites(entryPoint, keys).forEach(scenario::waitForResponse);

    assertThat(successor.getMetric("takeover_prefetch_hits_total")).isEqualTo(keys.size());
  }

  @Test
  void sendsNoHintToSuccessorThatIsSuspectedToo() {
    SimulatedReplica nextInRank = scenario.startReplica("d");
    scenario.startReplica("e");
    List<String> keys = Scenario.findKeys("a", "d", "b", "c", "e").limit(5).toList();
    String otherKey = Scenario.findKeys("d", "b", "a", "c", "e").findFirst().orElseThrow();
    submitWrites(entryPoint, keys).forEach(scenario::waitForResponse);
    scenario.saveWrite(entryPoint, scenario.createWrite(otherKey));
    holder.getProcess().crash();
    nextInRank.getProcess().crash();
    Call call = submitWrites(entryPoint, List.of(otherKey)).get(0);
    scenario.world.runFor(Duration.ofMillis(5));

    submitWrites(entryPoint, keys).forEach(scenario::waitForResponse);

    assertThat(scenario.waitForResponse(call)).matches(Call::isAcknowledged);
    assertThat(successor.getMetric("takeover_prefetch_hits_total")).isEqualTo(keys.size() + 1);
  }

  @Test
  void prefetchesAttachedLogWithoutReadingSlots() {
    scenario.isolateReplica(holder);
    List<String> requestedNames = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.isGet("") && request.clientAddress().equals(successor.getAddress())) {
            requestedNames.add(request.name());
          }
          return StoreFault.NONE;
        });
    Call call = scenario.submitWrite(entryPoint);

    waitForPrefetch();

    assertThat(scenario.audit.getRoot(holderLogId).hasAttachment()).isTrue();
    assertThat(requestedNames)
        .noneMatch(ObjectNames::isSlotName)
        .anyMatch(name -> name.startsWith(ObjectNames.getRunPrefix(holderLogId)));
    assertThat(scenario.waitForResponse(call)).matches(Call::isAcknowledged);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(WRITE_COUNT + 1);
  }

  @Test
  void keepsWritesThatHolderSavesAfterPrefetch() {
    scenario.world.getNetwork().partition(List.of("a"), List.of("b", "c"));
    Call call = scenario.submitWrite(entryPoint);
    waitForPrefetch();
    // The partition ends before the holder yields, and the holder then saves further writes.
    scenario.healAll();
    scenario.waitForResponse(call);
    scenario.saveWrites(holder, 3);
    holder.getProcess().crash();

    scenario.saveWrites(entryPoint, 1);

    assertThat(successor.getMetric("takeover_prefetch_hits_total")).isEqualTo(1);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(WRITE_COUNT + 5);
  }

  @Test
  void readsHeadAgainIfHolderCheckpointsAfterPrefetch() {
    scenario.world.getNetwork().partition(List.of("a"), List.of("b", "c"));
    Call call = scenario.submitWrite(entryPoint);
    waitForPrefetch();
    scenario.healAll();
    scenario.waitForResponse(call);
    long prefetchedPutCount = scenario.getHead().getPutCount();
    while (scenario.getHead().getPutCount() == prefetchedPutCount) {
      submitWrites(holder, Collections.nCopies(500, KEY)).forEach(scenario::waitForResponse);
    }
    long savedVersion = scenario.audit.getSavedVersion(KEY);
    holder.getProcess().crash();

    scenario.saveWrites(entryPoint, 1);

    assertThat(successor.getMetric("takeover_prefetches_total")).isEqualTo(1);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(savedVersion + 1);
  }

  @Test
  void leavesKeyAtHolderThatRecovers() {
    long round = scenario.getHead().getRound();
    scenario.isolateReplica(holder);
    Call call = scenario.submitWrite(entryPoint);
    waitForPrefetch();
    scenario.healAll();
    assertThat(scenario.waitForResponse(call)).matches(Call::isAcknowledged);
    scenario.world.runFor(Duration.ofSeconds(11));
    assertThat(scenario.getHead().getRound()).isEqualTo(round);

    holder.getProcess().crash();
    scenario.saveWrites(entryPoint, 1);

    assertThat(successor.getMetric("takeover_prefetches_total"))
        .as("the first has expired")
        .isEqualTo(2);
  }

  @Test
  void cancelsRemainingReadsOnceSuspectSavesWrites() {
    assertThat(countPrefetchesOfFalseSuspicion(1000)).isLessThan(1000);
  }

  @Test
  void prefetchesFewKeysOnBusyMachineAfterFalseSuspicion() {
    successor.getProcess().setExternalCpuLoad(0.9);
    assertThat(countPrefetchesOfFalseSuspicion(1000)).isLessThan(200);
  }

  private long countPrefetchesOfFalseSuspicion(int keyCount) {
    List<String> keys = Scenario.findKeys("a", "b", "c").limit(keyCount).toList();
    submitWrites(entryPoint, keys).forEach(scenario::waitForResponse);
    holder.getProcess().pause();
    List<Call> calls = submitWrites(entryPoint, keys);
    scenario.waitUntil(() -> successor.getMetric("takeover_prefetches_total") > 0);

    holder.getProcess().resume();
    scenario.saveWrites(successor, 1);
    calls.forEach(scenario::waitForResponse);
    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(scenario.getHead().getLogId()).isEqualTo(holderLogId);
    return successor.getMetric("takeover_prefetches_total");
  }

  @Test
  void takesOverWithoutHintWhenEntryPointIsOverloaded() {
    List<String> hintSenders = new ArrayList<>();
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              message
                  .getOwnership()
                  .getPrefetchHintsList()
                  .forEach(hint -> hintSenders.add(source));
              return false;
            });
    scenario.isolateReplica(holder);
    List<Call> calls = submitWrites(entryPoint, Collections.nCopies(3001, KEY));

    calls.forEach(scenario::waitForResponse);

    assertThat(calls).allMatch(Call::isAcknowledged);
    assertThat(scenario.getHead().getLogId()).isEqualTo(successor.getLogId());
    assertThat(hintSenders).isEmpty();
  }

  @Test
  void prefetchesNothingInStoreOutage() {
    // An idle entry point would notice the outage only after its first hint.
    String localKey = Scenario.findKeys("c", "a", "b").findFirst().orElseThrow();
    scenario.saveWrite(entryPoint, scenario.createWrite(localKey));
    scenario.store.setFaultSelector(request -> StoreFault.TIME_OUT);
    scenario.cluster.submitWrite(entryPoint, scenario.createWrite(localKey), Scenario.TIMEOUT);
    scenario.submitWrite(entryPoint);

    scenario.world.runFor(Duration.ofSeconds(5));

    assertThat(successor.getMetric("takeover_prefetches_total")).isZero();
  }

  private List<Call> submitWrites(SimulatedReplica replica, List<String> keys) {
    return keys.stream()
        .map(
            key ->
                scenario.cluster.submitWrite(replica, scenario.createWrite(key), Scenario.TIMEOUT))
        .toList();
  }

  private void waitForPrefetch() {
    scenario.waitUntil(() -> successor.getMetric("takeover_prefetches_total") > 0);
    scenario.world.runFor(Duration.ofMillis(100));
  }

  private boolean isKeyRequest(StoreRequest request) {
    return request.clientAddress().equals(successor.getAddress())
        && (request.name().equals(HEAD_NAME)
            || request.name().startsWith(ObjectNames.getRunPrefix(holderLogId)));
  }
}
