package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Eight replicas that share a commit stream. Root commits alone need 190 puts a second, at a p99 of
 * 135 ms.
 */
@Tag("slow")
class StreamFleetTest {
  private static final Duration DURATION = Duration.ofSeconds(5);

  private final FleetSimulation simulation =
      new FleetSimulation(
          1, new FleetSettings(8, 200, 375, Duration.ZERO, /* commitStreamEnabled= */ true), 1);

  @Test
  void halvesPutsAndLowersTailLatency() {
    simulation.runSteadyLoad(Duration.ofSeconds(2));

    Phase phase = simulation.runSteadyLoad(DURATION);
    simulation.finish();

    assertThat(phase.putCount() / DURATION.toSeconds()).isLessThan(95);
    assertThat(phase.writes().getAllWrites().getPercentileMillis(99)).isLessThan(120);
  }

  /** A stream that waits for each put before the next has a p99 of about 150 ms. */
  @Test
  void overlapsPutsOfLargeSegments() {
    var settings =
        new FleetSettings(
            2,
            500,
            20_000,
            Duration.ZERO,
            /* commitStreamEnabled= */ true,
            HistorySettings.DEFAULT);
    var fleet = new FleetSimulation(1, settings, 1);
    fleet.setSlowdown(0.01);

    Phase phase = fleet.runSteadyLoad(Duration.ofSeconds(2));
    fleet.finish();

    assertThat(phase.writes().getAllWrites().getPercentileMillis(99)).isLessThan(110);
  }

  @Test
  void failsNoWriteOnLinkThatSufficesForRootCommits() {
    assertThat(countFailedWritesOnCappedLink(/* commitStreamEnabled= */ false)).isZero();
    assertThat(countFailedWritesOnCappedLink(/* commitStreamEnabled= */ true))
        .as("failed writes with the stream")
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"2, 500000", "3, 420000", "4, 350000"})
  void savesWritesFasterThanRootCommitsOnCappedLink(long seed, long uploadBytesPerSecond) {
    PhaseStatistics roots =
        runOnCappedLink(seed, uploadBytesPerSecond, /* commitStreamEnabled= */ false);
    PhaseStatistics stream =
        runOnCappedLink(seed, uploadBytesPerSecond, /* commitStreamEnabled= */ true);

    assertThat(stream.getFailedWriteCount()).isZero();
    assertThat(stream.getAllWrites().getPercentileMillis(50))
        .isLessThan(roots.getAllWrites().getPercentileMillis(50));
  }

  private static long countFailedWritesOnCappedLink(boolean commitStreamEnabled) {
    return runOnCappedLink(1, /* uploadBytesPerSecond= */ 600_000, commitStreamEnabled)
        .getFailedWriteCount();
  }

  private static PhaseStatistics runOnCappedLink(
      long seed, long uploadBytesPerSecond, boolean commitStreamEnabled) {
    var fleet =
        new FleetSimulation(
            seed, new FleetSettings(4, 200, 250, Duration.ZERO, commitStreamEnabled), 1);
    fleet.runSteadyLoad(Duration.ofSeconds(2));
    fleet.getStore().setRequestTimeout(Duration.ofSeconds(3));
    fleet.getStore().setLimits(new ServiceLimits(0, 0, 0, 0, uploadBytesPerSecond));
    return fleet.runSteadyLoad(Duration.ofSeconds(35)).writes();
  }

  @Test
  void failsNoWriteOnCappedLinkAndRecoversWithinFiveSeconds() {
    simulation.runSteadyLoad(Duration.ofSeconds(2));

    simulation
        .getStore()
        .setLimits(new ServiceLimits(0, 0, 0, 0, /* uploadBytesPerSecond= */ 1_200_000));
    Phase capped = simulation.runSteadyLoad(Duration.ofSeconds(15));
    simulation.getStore().setLimits(ServiceLimits.NONE);
    simulation.runSteadyLoad(DURATION);
    Phase recovered = simulation.runSteadyLoad(DURATION);
    simulation.finish();

    assertThat(capped.writes().getFailedWriteCount()).isZero();
    assertThat(capped.sealCount()).isZero();
    assertThat(recovered.writes().getAllWrites().getPercentileMillis(99)).isLessThan(170);
  }
}
