package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Three replicas, which without limits and with root commits alone send about 70 puts and 1.3 MB a
 * second.
 */
@Tag("slow")
class LimitedStoreTest {
  private static final Duration DURATION = Duration.ofSeconds(30);

  @Test
  void sendsFewerRootsToThrottlingStore() {
    checkThrottlingStore(/* commitStreamEnabled= */ false);
  }

  @Test
  void sendsFewerPutsToThrottlingStore() {
    checkThrottlingStore(/* commitStreamEnabled= */ true);
  }

  @Test
  void keepsUpWithRootsOnLinkWithHalfOfUsualBandwidth() {
    checkCappedLink(/* commitStreamEnabled= */ false);
  }

  @Test
  void keepsUpOnLinkWithHalfOfUsualBandwidth() {
    checkCappedLink(/* commitStreamEnabled= */ true);
  }

  private static void checkThrottlingStore(boolean commitStreamEnabled) {
    Phase phase =
        runWithLimits(
            new ServiceLimits(/* writesPerSecond= */ 20, 0, 0, 0, 0), commitStreamEnabled);

    assertThat(phase.putCount() / DURATION.toSeconds()).as("puts a second").isLessThan(40);
    assertThat(phase.writes().getAllWrites().getPercentileMillis(99)).isLessThan(1000);
  }

  private static void checkCappedLink(boolean commitStreamEnabled) {
    Phase phase =
        runWithLimits(
            new ServiceLimits(0, 0, 0, 0, /* uploadBytesPerSecond= */ 700_000),
            commitStreamEnabled);

    assertThat(phase.writes().getAllWrites().getPercentileMillis(50)).isLessThan(500);
  }

  /** Also checks that no write fails, and that the latency returns to normal afterwards. */
  private static Phase runWithLimits(ServiceLimits limits, boolean commitStreamEnabled) {
    var simulation =
        new FleetSimulation(
            1, new FleetSettings(3, 300, 375, Duration.ZERO, commitStreamEnabled), 1);
    simulation.getStore().setLimits(limits);
    Phase limited = simulation.runSteadyLoad(DURATION);
    simulation.getStore().setLimits(ServiceLimits.NONE);
    simulation.runSteadyLoad(Duration.ofSeconds(10));
    Phase recovered = simulation.runSteadyLoad(Duration.ofSeconds(10));
    simulation.finish();
    assertThat(limited.writes().getFailedWriteCount()).as("failed writes").isZero();
    assertThat(limited.sealCount()).isZero();
    assertThat(recovered.writes().getAllWrites().getPercentileMillis(99)).isLessThan(170);
    return limited;
  }
}
