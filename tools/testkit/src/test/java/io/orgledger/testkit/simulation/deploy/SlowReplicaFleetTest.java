package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SlowReplicaFleetTest {
  private static final int KEYS_PER_REPLICA = 500;

  private final FleetSimulation simulation =
      new FleetSimulation(1, new FleetSettings(5, KEYS_PER_REPLICA, 200, Duration.ZERO), 1);

  @AfterEach
  void checkTotals() {
    simulation.finish();
  }

  @Test
  void movesKeysAndStreamOffStarvedWriterAndReturnsKeysOnceItRecovers() {
    SimulatedReplica slow = findWriter();
    slow.getProcess().setContention(10);
    simulation.runSteadyLoad(Duration.ofSeconds(30));
    Phase phase = simulation.runSteadyLoad(Duration.ofSeconds(10));

    assertThat(phase.writes().getAllWrites().getPercentileMillis(99)).isLessThan(150);
    assertThat(slow.getHeldKeyCount()).isLessThan(KEYS_PER_REPLICA / 4);
    assertThat(slow.getMetric("stream_attachments")).isZero();
    assertThat(slow.isReady()).isFalse();

    slow.getProcess().setContention(1);
    simulation.setWritesPerReplicaSecond(10);
    simulation.runSteadyLoad(Duration.ofSeconds(150));

    assertThat(slow.getHeldKeyCount()).isGreaterThan(KEYS_PER_REPLICA * 9 / 10);
    assertThat(slow.isReady()).isTrue();
  }

  @Test
  @ExpectedFailure(message = "the p99 while the keys move")
  void keepsP99BelowOneSecondWhileStarvedReplicaShedsKeys() {
    findWriter().getProcess().setContention(60);

    Phase phase = simulation.runSteadyLoad(Duration.ofSeconds(10));

    assertThat(phase.writes().getAllWrites().getPercentileMillis(99))
        .as("the p99 while the keys move")
        .isLessThan(1000);
  }

  @Test
  void movesNoKeyWhileEveryReplicaIsOverloaded() {
    simulation.setContention(6);
    Phase phase = simulation.runSteadyLoad(Duration.ofSeconds(20));
    simulation.setContention(1);

    assertThat(phase.writes().getAllWrites().getPercentileMillis(99)).isGreaterThan(300);
    assertThat(phase.moveCount()).isZero();
    assertThat(simulation.sumMetric("weight_reductions_total")).isZero();
  }

  @Test
  void keepsFloodedKeyOnItsHolderWhileTheOtherKeysLeave() {
    simulation.setTraffic(new Traffic(Traffic.Entry.CLIENT, Traffic.Keys.ONE));
    simulation.setWritesPerReplicaSecond(1600);
    SimulatedReplica holder =
        simulation.getLiveReplicas().stream()
            .filter(replica -> replica.holdsKey(KeyNames.formatKey(0)))
            .findFirst()
            .orElseThrow();

    simulation.runSteadyLoad(Duration.ofSeconds(4));
    simulation.setWritesPerReplicaSecond(100);
    simulation.runSteadyLoad(Duration.ofSeconds(10));

    assertThat(holder.holdsKey(KeyNames.formatKey(0))).isTrue();
    assertThat(holder.getHeldKeyCount()).isLessThan(KEYS_PER_REPLICA * 2 / 3);
    assertThat(simulation.sumMetric("weight_reductions_total"))
        .isEqualTo(holder.getMetric("weight_reductions_total"));
  }

  private SimulatedReplica findWriter() {
    return simulation.getLiveReplicas().stream()
        .filter(replica -> replica.getMetric("stream_attachments") > 0)
        .findFirst()
        .orElseThrow();
  }
}
