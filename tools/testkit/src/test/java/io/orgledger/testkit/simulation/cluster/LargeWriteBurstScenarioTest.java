package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The soak test's latency bound, beside bursts of 12 MB that are spread over many keys. */
@Tag("slow")
class LargeWriteBurstScenarioTest {
  private static final int BURST_BYTES = 12_000_000;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedReplica replica = scenario.startReplica("a");

  @Test
  void savesSmallWritesWithinTheBoundBesideLargeRecords() {
    assertThat(measureSmallWriteP99Millis(200, 10)).isLessThanOrEqualTo(300);
  }

  @Test
  void savesSmallWritesWithinTwoSecondsBesideManySmallRecords() {
    assertThat(measureSmallWriteP99Millis(3200, 100)).isLessThan(2000);
  }

  @Test
  void savesSmallWritesWithinTheBoundBesideManySmallRecords() {
    assertThat(measureSmallWriteP99Millis(3200, 100))
        .as("p99 of small writes")
        .isLessThanOrEqualTo(300);
  }

  private long measureSmallWriteP99Millis(int keyCount, int smallWritesPerBurst) {
    scenario.store.setLatency(LatencyModel.S3_STANDARD);
    scenario.saveWrites(replica, 1);
    submitBurst(keyCount, 0, 10).forEach(scenario::waitForResponse);
    List<Call> calls = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      if (step % smallWritesPerBurst == 0) {
        submitBurst(keyCount, step / 100, BURST_BYTES / keyCount);
      }
      calls.add(scenario.submitWrite(replica));
      scenario.world.runFor(Duration.ofMillis(10));
    }
    calls.forEach(scenario::waitForResponse);
    assertThat(calls).allMatch(Call::isAcknowledged);
    List<Duration> latencies = calls.stream().map(Call::getLatency).sorted().toList();
    return latencies.get(calls.size() * 99 / 100).toMillis();
  }

  private List<Call> submitBurst(int keyCount, int entryIndex, int valueBytes) {
    return IntStream.range(0, keyCount)
        .mapToObj(
            index ->
                scenario.cluster.createWrite(
                    "burst-" + index,
                    Action.Kind.PUT,
                    entryIndex,
                    valueBytes,
                    /* timestamped= */ true))
        .map(write -> scenario.cluster.submitWrite(replica, write, Scenario.TIMEOUT))
        .toList();
  }
}
