package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.internal.base.WriteStage;
import io.orgledger.internal.base.WriteTiming;
import io.orgledger.internal.routing.TimedWrite;
import io.orgledger.internal.routing.WriteTimer;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.HeldRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes enter at c for a key of a. A put takes 30 ms, a message 2 ms, and a GET no time. */
class StageTimingScenarioTest {
  private static final StreamSettings STREAMS =
      new StreamSettings("", 10_000_000, 5_000_000_000L, 6_000_000_000L, 0, 8000);

  private Scenario scenario = new Scenario(ClusterSettings.DEFAULT.withoutAttachments());

  private record Fleet(SimulatedReplica holder, SimulatedReplica entry, WriteTimer timer) {}

  @Test
  void dividesLatencyOfWriteThatRootSaves() {
    TimedWrite write = timeWrite(startFleet());

    assertThat(write.holder()).isEqualTo("a");
    assertThat(write.writer()).isEmpty();
    assertThat(write.timing().hasWaitedForKey()).isFalse();
    assertMillis(write, WriteStage.FORWARD, 4);
    assertMillis(write, WriteStage.ROOT_PUT, 30);
    assertMillis(write, WriteStage.SEGMENT_PUT, 0);
  }

  @Test
  void dividesLatencyOfWriteThatStreamSaves() {
    scenario = new Scenario(ClusterSettings.DEFAULT.withStream(STREAMS));
    Fleet fleet = startFleet();
    scenario.saveWrites(fleet.entry(), 50);

    TimedWrite write = timeWrite(fleet);

    assertThat(write.writer()).isIn("a", "b", "c");
    assertMillis(write, WriteStage.FORWARD, 4);
    assertMillis(write, WriteStage.STREAM_TRAVEL, write.writer().equals("a") ? 0 : 4);
    assertMillis(write, WriteStage.SEGMENT_PUT, 30);
    assertMillis(write, WriteStage.ROOT_PUT, 0);
  }

  @Test
  void showsWaitForHandoff() {
    // From level 4 on, a key without an unsaved write does not wait for its release (rule 65).
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_3);
    Fleet fleet = startFleet();
    boolean[] isReleasing = {false};
    scenario.runAtRequest(Scenario.matchCommits(fleet.holder()), 0, () -> isReleasing[0] = true);
    fleet.holder().drain(TIMEOUT);
    scenario.waitUntil(() -> isReleasing[0]);

    TimedWrite write = timeWrite(fleet);

    assertThat(write.holder()).isEqualTo("b");
    assertThat(write.timing().hasWaitedForKey()).isTrue();
    assertThat(getMillis(write, WriteStage.KEY_WAIT)).isGreaterThan(20);
    assertMillis(write, WriteStage.HEAD_PUT, 30);
  }

  @Test
  void showsWaitForHandoffOfKeyWithUnsavedWrite() {
    Fleet fleet = startFleet();
    HeldRequest commit = scenario.store.holdNext(Scenario.matchCommits(fleet.holder()));
    scenario.submitWrite(fleet.holder());
    scenario.waitUntil(commit::isCaptured);
    scenario.submitWrite(fleet.holder());
    fleet.holder().drain(TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(20));
    boolean[] isReleasing = {false};
    scenario.runAtRequest(Scenario.matchCommits(fleet.holder()), 0, () -> isReleasing[0] = true);
    commit.release();
    scenario.waitUntil(() -> isReleasing[0]);

    TimedWrite write = timeWrite(fleet);

    assertThat(write.holder()).isEqualTo("b");
    assertThat(write.timing().hasWaitedForKey()).isTrue();
    assertThat(getMillis(write, WriteStage.KEY_WAIT)).isGreaterThan(20);
    assertMillis(write, WriteStage.HEAD_PUT, 30);
  }

  @Test
  void countsAttemptAtSilentHolderAsRetry() {
    Fleet fleet = startFleet();
    scenario.isolateReplica(fleet.holder());

    TimedWrite write = timeWrite(fleet);

    assertThat(write.holder()).isEqualTo("b");
    assertThat(getMillis(write, WriteStage.RETRY)).isGreaterThan(500);
    assertThat(getMillis(write, WriteStage.FORWARD)).isLessThan(10);
  }

  @Test
  void weighsSamplesOfBurst() {
    Fleet fleet = startFleet();
    scenario.world.runFor(Duration.ofSeconds(2));
    long earlierCount = fleet.entry().getMetric("timed_writes_total");
    List<TimedWrite> unused = fleet.timer().takeWrites();

    // The sampling intervals 1, 2 and 4 cover this number.
    int writeCount = 7 * 512;
    for (int index = 0; index < writeCount; index++) {
      scenario.submitWrite(fleet.entry());
      scenario.world.runFor(Duration.ofNanos(200_000));
    }
    scenario.world.runFor(TIMEOUT);

    assertThat(fleet.timer().takeWrites()).hasSize(3 * 512);
    assertThat(fleet.entry().getMetric("timed_writes_total") - earlierCount).isEqualTo(writeCount);
  }

  private Fleet startFleet() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.startReplica("b");
    SimulatedReplica entry = scenario.startReplica("c");
    scenario.store.setLatency(new LatencyModel(new Lognormal(30, 30), Lognormal.ZERO, 0, 0));
    scenario.world.getNetwork().setLatency(new Lognormal(2, 2));
    scenario.saveWrites(entry, 1);
    scenario.world.runFor(Duration.ofSeconds(1));
    return new Fleet(holder, entry, entry.getEngine().getEngine(0).getWriteTimer());
  }

  /** Saves one write, whose stages must add up to the latency that its caller sees. */
  private TimedWrite timeWrite(Fleet fleet) {
    List<TimedWrite> unused = fleet.timer().takeWrites();
    long startNanos = scenario.world.getNanos();
    scenario.saveWrites(fleet.entry(), 1);
    List<TimedWrite> writes = fleet.timer().takeWrites();
    assertThat(writes).hasSize(1);
    WriteTiming timing = writes.get(0).timing();
    assertThat(timing.getTotalNanos())
        .isCloseTo(scenario.world.getNanos() - startNanos, within(1_000_000L));
    return writes.get(0);
  }

  private static void assertMillis(TimedWrite write, WriteStage stage, double expectedMillis) {
    assertThat(getMillis(write, stage)).as(stage.getLabel()).isCloseTo(expectedMillis, within(1.0));
  }

  private static double getMillis(TimedWrite write, WriteStage stage) {
    return write.timing().getNanos(stage) / 1e6;
  }
}
