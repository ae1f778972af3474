package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Keys are erased while the takeovers of their sealed log's other keys advance slowly. */
@Tag("slow")
class SlowRecoveryErasureTest {
  private static final int WRITE_BATCH_SIZE = 2_000;
  private static final Duration ERASURE_TIMEOUT = Duration.ofSeconds(30);

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedReplica crashed = scenario.startReplica("a");

  /** A recoverer has at most 32,768 outstanding offers, in the order of the hashes. */
  @Test
  void completesErasureOfKeyThatWasNotOfferedYet() {
    List<String> keys = writeKeysAndCrash(36_000);
    SimulatedReplica successor = startBusySuccessor();

    eraseKey(successor, keys.get(keys.size() - 1));

    waitForErasures(successor, 1);
  }

  @Test
  void completesSuccessiveErasuresBeforeOtherKeysAreTakenOver() {
    List<String> keys = writeKeysAndCrash(8_000);
    scenario.store.addRule(
        request -> request.isPut(ObjectNames.HEAD_PREFIX), StoreFault.NONE, Duration.ofSeconds(1));
    SimulatedReplica successor = startBusySuccessor();

    for (int count = 1; count <= 2; count++) {
      eraseKey(
          successor,
          keys.stream().filter(key -> !successor.holdsKey(key)).findFirst().orElseThrow());
      waitForErasures(successor, count);
    }

    assertThat(successor.getHeldKeyCount()).isLessThan(keys.size());
    scenario.world.runFor(Duration.ofSeconds(40));
    assertThat(scenario.audit.getRoot(crashed.getLogId()).getState())
        .isEqualTo(LogState.LOG_STATE_RETIRED);
    assertThat(successor.getHeldKeyCount()).isEqualTo(keys.size());
  }

  @Test
  void firesTimerOfSealedLogDuringItsTrim() {
    String timerKey = "timer";
    scenario.saveWrite(
        crashed, scenario.cluster.createWrite(timerKey, Action.Kind.SET_TIMER, 0, 36_000, false));
    List<String> keys = writeKeysAndCrash(4_000);
    SimulatedReplica successor = startBusySuccessor();
    String runPrefix = ObjectNames.getRunPrefix(crashed.getLogId());
    scenario.store.setRequestTimeout(Duration.ofMinutes(1));
    var runPut = scenario.store.holdNext(request -> request.isPut(runPrefix));
    eraseKey(successor, keys.get(0));

    scenario.world.waitUntil(runPut::isCaptured, ERASURE_TIMEOUT);
    assertThat(successor.holdsKey(timerKey)).isFalse();
    scenario.world.runFor(Duration.ofSeconds(17));

    assertThat(scenario.audit.getSavedVersion(timerKey)).as("version after the timer").isEqualTo(2);
    runPut.release();
    waitForErasures(successor, 1);
  }

  /** Its idle keys move at the lowest pace until their deadlines. */
  private SimulatedReplica startBusySuccessor() {
    SimulatedReplica successor = scenario.cluster.startReplica("a", "a");
    successor.getProcess().setExternalCpuLoad(0.9);
    scenario.waitUntil(successor::isReady);
    return successor;
  }

  private void waitForErasures(SimulatedReplica replica, int expectedCount) {
    scenario.world.waitUntil(
        () -> replica.getMetric("erasures_completed_total") == expectedCount, ERASURE_TIMEOUT);
  }

  private void eraseKey(SimulatedReplica replica, String key) {
    scenario.saveWrite(replica, scenario.cluster.createWrite(key, Action.Kind.ERASE, 0, 0, false));
  }

  /** Returns the keys in the order of their hashes. */
  private List<String> writeKeysAndCrash(int keyCount) {
    List<String> keys =
        IntStream.range(0, keyCount)
            .mapToObj(index -> "key-" + index)
            .sorted(Comparator.comparingLong(Text::computeHash))
            .toList();
    for (int start = 0; start < keyCount; start += WRITE_BATCH_SIZE) {
      List<Call> calls =
          keys.subList(start, start + WRITE_BATCH_SIZE).stream()
              .map(key -> scenario.cluster.submitWrite(crashed, scenario.createWrite(key), TIMEOUT))
              .toList();
      calls.forEach(scenario::waitForResponse);
      assertThat(calls).allMatch(Call::isAcknowledged);
    }
    crashed.getProcess().crash();
    return keys;
  }
}
