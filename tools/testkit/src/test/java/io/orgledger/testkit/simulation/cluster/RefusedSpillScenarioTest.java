package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store refuses bodies above a size that only concurrent writes reach. */
class RefusedSpillScenarioTest {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int LARGE_VALUE_BYTES = 300_000;
  private static final List<String> KEYS =
      IntStream.range(0, 20).mapToObj(index -> "org-" + index).toList();

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedReplica holder = scenario.startReplica("a");
  private final List<String> refusedRunNames = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();

  @BeforeEach
  void limitBodySize() {
    scenario.store.setLatency(LatencyModel.S3_STANDARD);
    KEYS.forEach(key -> scenario.saveWrite(holder, scenario.createWrite(key)));
    scenario.store.setFaultSelector(
        request -> {
          if (request.body().size() <= MAX_BODY_BYTES) {
            return StoreFault.NONE;
          }
          if (ObjectNames.parseRunId(request.name()).isPresent()) {
            refusedRunNames.add(request.name());
          }
          return StoreFault.REFUSE_SIZE;
        });
  }

  @Test
  void splitsSpillAndCompletesErasure() {
    long logId = holder.getLogId();
    startSplitSpill();

    scenario.saveWrite(holder, cluster.createWrite(KEYS.get(0), Action.Kind.ERASE, 0, 0, true));
    scenario.world.waitUntil(
        () -> cluster.getErasures().findPendingErasure(KEYS) == null, Duration.ofMinutes(2));
    calls.forEach(scenario::waitForResponse);

    assertThat(holder.getLogId()).as("log after the refusals").isEqualTo(logId);
    assertThat(calls).allMatch(Call::isAcknowledged);
    assertThat(cluster.getErasures().listObjectsWithContent(KEYS.get(0), 3)).isEmpty();
    assertThat(refusedRunNames)
        .doesNotHaveDuplicates()
        .noneMatch(scenario.store.getObjects()::containsKey);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 300, 600, 900, 1200, 1500, 2000, 3000})
  void keepsAcknowledgedWritesIfHolderCrashesAfterRefusal(int crashDelayMillis) {
    startSplitSpill();
    submitWrites(KEYS, /* entryIndex= */ 2, /* valueBytes= */ 100);
    scenario.world.runFor(Duration.ofMillis(crashDelayMillis));

    holder.getProcess().crash();

    SimulatedReplica successor = scenario.startReplica("b");
    cluster.sendSeal(holder.getLogId());
    for (String key : KEYS) {
      long savedVersion = scenario.audit.getSavedVersion(key);
      Call call = scenario.saveWrite(successor, scenario.createWrite(key));
      assertThat(call.getResponse().getVersion()).isEqualTo(savedVersion + 1);
    }
  }

  @Test
  @ExpectedFailure(message = "log after the refusals")
  void savesConcurrentWritesOfOneKeyThatTogetherExceedTheLimit() {
    long logId = holder.getLogId();
    for (int entryIndex = 0; entryIndex < 8; entryIndex++) {
      submitWrites(KEYS.subList(0, 1), entryIndex, LARGE_VALUE_BYTES);
    }
    scenario.world.runFor(Scenario.TIMEOUT);

    assertThat(holder.getLogId()).as("log after the refusals").isEqualTo(logId);
  }

  @Test
  @ExpectedFailure(message = "writes after the refusal of a root")
  void savesSmallWritesThatTogetherExceedTheLimitInOneRoot() {
    scenario.store.setFaultSelector(
        request -> request.body().size() > 32 << 10 ? StoreFault.REFUSE_SIZE : StoreFault.NONE);
    submitWrites(KEYS, /* entryIndex= */ 0, /* valueBytes= */ 2_000);
    scenario.world.runFor(Scenario.TIMEOUT);

    assertThat(calls).as("writes after the refusal of a root").allMatch(Call::isAcknowledged);
  }

  /** Submits a small and a large write for each key, and runs until a spill is refused. */
  private void startSplitSpill() {
    submitWrites(KEYS, /* entryIndex= */ 0, /* valueBytes= */ 100);
    submitWrites(KEYS, /* entryIndex= */ 1, LARGE_VALUE_BYTES);
    scenario.waitUntil(() -> !refusedRunNames.isEmpty());
  }

  private void submitWrites(List<String> keys, int entryIndex, int valueBytes) {
    for (String key : keys) {
      var write = cluster.createWrite(key, Action.Kind.PUT, entryIndex, valueBytes, true);
      calls.add(cluster.submitWrite(holder, write, Scenario.TIMEOUT));
    }
  }
}
