package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * One key's large change records must not delay or refuse the writes of its holder's other keys.
 */
class LargeRecordIsolationScenarioTest {
  private static final String OTHER_KEY = "other";
  private static final String OTHER_WRITE = "error code of the other key's write";

  /** Stores each half of its input in one entry. */
  private static final Command<byte[], Empty> PUT_HALVES =
      Command.of(
          "put-halves",
          1,
          Codec.BYTES,
          Codec.EMPTY,
          (transaction, input) -> {
            // The record then has the old value too.
            byte[] unused = transaction.get("first");
            transaction.put("first", Arrays.copyOf(input, input.length / 2));
            transaction.put("second", Arrays.copyOfRange(input, input.length / 2, input.length));
            return Empty.INSTANCE;
          });

  private static final Command<byte[], Empty> REJECT =
      Command.of(
          "reject",
          1,
          Codec.BYTES,
          Codec.EMPTY,
          (transaction, input) -> {
            throw new RejectedException("rejected", "this command always fails");
          });

  /** The timer's first failure moves its input to an entry of its own, with a large record. */
  private static final Command<Empty, Empty> SET_FAILING_TIMER =
      Command.of(
          "set-failing-timer",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, input) -> {
            transaction.setTimer(
                "failing", transaction.getTime().plusSeconds(6), REJECT, new byte[200_000]);
            return Empty.INSTANCE;
          });

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));
  private final SimulatedReplica holder;

  LargeRecordIsolationScenarioTest() {
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(PUT_HALVES)
            .addCommand(REJECT)
            .addCommand(SET_FAILING_TIMER)
            .build());
    holder = scenario.startReplica("a");
    scenario.saveWrite(holder, scenario.createWrite(OTHER_KEY));
  }

  @Test
  void savesLargeWriteWhileRecordPutsOfAnotherKeyFail() {
    scenario.saveWrites(holder, 1);
    scenario.store.addRule(
        request -> request.name().contains("/large/" + ObjectNames.encodeText(KEY)),
        StoreFault.FAIL,
        Duration.ZERO);
    Call blocked = scenario.cluster.submitWrite(holder, createLargeWrite(KEY), TIMEOUT);
    scenario.world.runFor(Duration.ofSeconds(2));
    assertThat(blocked.isDone()).as("the write without a record is done").isFalse();

    Call other = scenario.sendWrite(holder, createLargeWrite(OTHER_KEY));

    assertThat(other.getResponse().getErrorCode()).as(OTHER_WRITE).isEmpty();
  }

  @Test
  void savesSmallWriteWhileAnotherKeyReplacesLargeValues() {
    assertThat(scenario.waitForResponse(submitLargeValues(1)).getResponse().getErrorCode())
        .isEmpty();
    scenario.world.runFor(TIMEOUT);
    HeldRequest recordPut =
        scenario.store.holdNext(request -> request.isPut("") && request.name().contains("/large/"));
    submitLargeValues(2);
    scenario.waitUntil(recordPut::isCaptured);

    Call other = scenario.cluster.submitWrite(holder, scenario.createWrite(OTHER_KEY), TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(50));
    recordPut.release();

    assertThat(scenario.waitForResponse(other).getResponse().getErrorCode())
        .as(OTHER_WRITE)
        .isEmpty();
  }

  @Test
  void savesLargeWriteWhileRecordOfAnotherKeyExceedsLimit() {
    failRecordPuts("large");
    submitLargeValues(1);
    submitLargeValues(2);
    scenario.world.runFor(Duration.ofSeconds(2));

    Call other = scenario.sendWrite(holder, createLargeWrite(OTHER_KEY));

    assertThat(other.getResponse().getErrorCode()).as(OTHER_WRITE).isEmpty();
  }

  @Test
  void firesTimerWhileRecordsOfTwoOtherKeysExceedLimit() {
    exceedLargeRecordLimit();
    Call refused = scenario.cluster.submitWrite(holder, createLargeWrite("third"), TIMEOUT);
    scenario.saveWrite(
        holder, scenario.cluster.createWrite(OTHER_KEY, Action.Kind.SET_TIMER, 0, 1_000, false));
    assertThat(scenario.audit.getSavedDueMillis(OTHER_KEY)).isPositive();

    scenario.world.runFor(Duration.ofSeconds(5));

    assertThat(refused.isDone() && refused.isAcknowledged()).as("a large write is saved").isFalse();
    assertThat(scenario.audit.getSavedDueMillis(OTHER_KEY)).as("the timer's due time").isZero();
  }

  @Test
  void delaysLargeRecordOfFailedTimerWhileLimitIsExceeded() {
    Request request =
        Messages.encodeWrite(
            Write.of("timer", RequestId.of("set"), SET_FAILING_TIMER, Empty.INSTANCE));
    Call call =
        scenario.cluster.submitRequest(
            holder, request.getOperation(), request, TIMEOUT, response -> {});
    assertThat(scenario.waitForResponse(call).isAcknowledged()).isTrue();
    List<Runnable> ruleRemovers = exceedLargeRecordLimit();

    scenario.world.runFor(Duration.ofSeconds(5));

    assertThat(holder.getMetric("timer_failures_total")).as("the recorded failures").isZero();
    ruleRemovers.forEach(Runnable::run);
    scenario.waitUntil(() -> holder.getMetric("timer_failures_total") > 0);
  }

  /** Returns the tasks that end the failures of the puts. */
  private List<Runnable> exceedLargeRecordLimit() {
    List<Runnable> ruleRemovers = new ArrayList<>();
    for (String key : List.of("failing-1", "failing-2")) {
      ruleRemovers.add(failRecordPuts(key));
      submitLargeValues(key, 1);
      scenario.world.runFor(Duration.ofSeconds(2));
    }
    return ruleRemovers;
  }

  @Test
  void keepsEarlierWritesOfKeyWhoseRunsAreRewrittenWhileItsRecordPutsFail() {
    SimulatedReplica successor = scenario.startReplica("b");
    String otherKey =
        Scenario.findKeys("a", "b").filter(key -> !key.equals(KEY)).findFirst().orElseThrow();
    scenario.saveWrites(holder, 3);
    scenario.saveWrite(holder, createLargeWrite(KEY));
    failRecordPuts(KEY);
    scenario.cluster.submitWrite(holder, createLargeWrite(KEY), TIMEOUT);
    scenario.submitWrite(holder);
    long mergeCount = holder.getMetric("log_merges_total");

    for (int count = 0; count < 20; count++) {
      scenario.saveWrite(holder, createLargeWrite(otherKey));
    }
    assertThat(holder.getMetric("log_merges_total")).isGreaterThan(mergeCount);
    assertThat(scenario.audit.getSavedVersion(KEY)).isEqualTo(4);
    holder.getProcess().crash();
    scenario.world.runFor(TIMEOUT.multipliedBy(2));

    assertThat(scenario.saveWrite(successor, scenario.createWrite(KEY)).getResponse().getVersion())
        .isEqualTo(5);
  }

  @Test
  void savesWriteWhoseRecordIsStoredBeforeThatOfLaterWrite() {
    HeldRequest firstPut = holdRecordPut();
    Call first = scenario.cluster.submitWrite(holder, createLargeWrite(KEY), TIMEOUT);
    scenario.waitUntil(firstPut::isCaptured);
    HeldRequest secondPut = holdRecordPut();
    Call small = scenario.submitWrite(holder);
    scenario.world.runFor(Duration.ofMillis(50));
    Call second = scenario.cluster.submitWrite(holder, createLargeWrite(KEY), TIMEOUT);
    scenario.waitUntil(secondPut::isCaptured);

    firstPut.release();

    assertThat(scenario.waitForResponse(first).isAcknowledged()).isTrue();
    assertThat(scenario.waitForResponse(small).isAcknowledged()).isTrue();
    assertThat(scenario.audit.getSavedVersion(KEY)).isEqualTo(2);
    secondPut.release();
    assertThat(scenario.waitForResponse(second).isAcknowledged()).isTrue();
  }

  private HeldRequest holdRecordPut() {
    return scenario.store.holdNext(
        request -> request.isPut("") && request.name().contains("/large/"));
  }

  private Runnable failRecordPuts(String key) {
    return scenario.store.addRule(
        request -> request.name().contains("/large/" + ObjectNames.encodeText(key)),
        StoreFault.FAIL,
        Duration.ZERO);
  }

  private SimulatedCluster.ClientWrite createLargeWrite(String key) {
    return scenario.cluster.createWrite(key, Action.Kind.PUT, 0, 200_000, /* timestamped= */ false);
  }

  private Call submitLargeValues(int seed) {
    return submitLargeValues("large", seed);
  }

  private Call submitLargeValues(String key, int seed) {
    byte[] input = new byte[8_000_000];
    new Random(seed).nextBytes(input);
    Request request =
        Messages.encodeWrite(Write.of(key, RequestId.of("put-" + seed), PUT_HALVES, input));
    return scenario.cluster.submitRequest(
        holder, request.getOperation(), request, TIMEOUT, response -> {});
  }
}
