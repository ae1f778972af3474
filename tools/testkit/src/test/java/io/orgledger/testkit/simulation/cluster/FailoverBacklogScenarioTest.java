package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes wait for many keys of a killed holder. */
class FailoverBacklogScenarioTest {
  private static final int KEYS_PER_SURVIVOR = 100;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedReplica holder = scenario.startReplica("a");
  private final SimulatedReplica survivor = scenario.startReplica("b");
  private final long holderLogId = holder.getLogId();
  private final List<String> keys =
      Stream.concat(
              Scenario.findKeys("a", "b", "c").limit(KEYS_PER_SURVIVOR),
              Scenario.findKeys("a", "c", "b").limit(KEYS_PER_SURVIVOR))
          .toList();
  private int offerCount;
  private int runReadCount;

  FailoverBacklogScenarioTest() {
    scenario.startReplica("c");
    while (scenario.audit.getRoot(holderLogId).getRunsCount() == 0) {
      submitWrites(keys).forEach(scenario::waitForResponse);
    }
  }

  @Test
  void readsEachRunAFewTimesForAllKeys() {
    long version = scenario.readStoredVersion(keys.get(0));
    scenario.store.setFaultSelector(
        request -> {
          runReadCount += request.isGet(ObjectNames.getRunPrefix(holderLogId)) ? 1 : 0;
          return StoreFault.NONE;
        });
    holder.getProcess().crash();

    List<Call> calls = submitWrites(keys);
    calls.forEach(scenario::waitForResponse);

    assertThat(runReadCount).isBetween(1, keys.size() / 10);
    assertThat(calls).allMatch(call -> call.getResponse().getVersion() == version + 1);
  }

  @Test
  void delaysOffersByOneSecondWhileWritesWaitForManyKeys() {
    crashHolderWhileHeadPutsAreLost(keys);

    scenario.world.runFor(Duration.ofMillis(800));
    assertThat(offerCount).isZero();
    scenario.world.runFor(Duration.ofMillis(600));
    assertThat(offerCount).isEqualTo(KEYS_PER_SURVIVOR);
  }

  @Test
  void offersAtOnceWhileWritesWaitForFewKeys() {
    crashHolderWhileHeadPutsAreLost(keys.subList(KEYS_PER_SURVIVOR - 10, KEYS_PER_SURVIVOR + 10));

    scenario.world.runFor(Duration.ofMillis(400));

    assertThat(offerCount).isEqualTo(KEYS_PER_SURVIVOR);
  }

  /** Returns at the seal. Only the offers to the survivor that is not the recoverer are counted. */
  private void crashHolderWhileHeadPutsAreLost(List<String> writtenKeys) {
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              offerCount += message.getOwnership().getOffersCount();
              return false;
            });
    scenario.store.setFaultSelector(
        request -> request.isPut(ObjectNames.HEAD_PREFIX) ? StoreFault.TIME_OUT : StoreFault.NONE);
    holder.getProcess().crash();
    submitWrites(writtenKeys);
    scenario.waitForLogState(holderLogId, LogState.LOG_STATE_SEALED);
  }

  private List<Call> submitWrites(List<String> writtenKeys) {
    return writtenKeys.stream()
        .map(
            key ->
                scenario.cluster.submitWrite(survivor, scenario.createWrite(key), Scenario.TIMEOUT))
        .toList();
  }
}
