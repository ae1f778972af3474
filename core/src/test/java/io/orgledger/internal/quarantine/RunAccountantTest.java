package io.orgledger.internal.quarantine;

import static io.orgledger.internal.quarantine.RunAccountant.SAMPLE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.quarantine.RunAccountant.ThreadUsage;
import org.junit.jupiter.api.Test;

class RunAccountantTest {
  private static final Run RUN = new Run(1, "acme", "charge");

  private ThreadUsage usage = new ThreadUsage(0, 0, false);
  private final RunAccountant accountant = new RunAccountant(() -> usage);

  @Test
  void chargesCpuTimeAndWaits() {
    recordSamples(RUN, 11, SAMPLE_INTERVAL_NANOS, /* isWaiting= */ false);
    recordSamples(RUN, 30, 0, /* isWaiting= */ true);

    assertThat(accountant.getBlockedNanos()).isEqualTo(40 * SAMPLE_INTERVAL_NANOS);
    assertThat(accountant.getAllocatedBytes()).isEqualTo(40);
  }

  @Test
  void chargesOnlyCpuTimeOfRunThatSpansManyCollections() {
    recordSamples(RUN, 1001, 1_000, /* isWaiting= */ false);

    assertThat(accountant.getBlockedNanos()).isEqualTo(1_000_000);
  }

  @Test
  void chargesNothingToShortRunsOfBusyKey() {
    for (int index = 0; index < 1000; index++) {
      recordSamples(new Run(index, "acme", "charge"), 1, SAMPLE_INTERVAL_NANOS, false);
    }
    recordSamples(RUN, 2, 7, /* isWaiting= */ false);

    assertThat(accountant.getBlockedNanos()).isEqualTo(7);
  }

  @Test
  void addsSlowRunsOfOneKeyWithinOneEvent() {
    recordSamples(RUN, 5, 0, /* isWaiting= */ true);
    recordSamples(new Run(3, "other", "charge"), 20, 0, /* isWaiting= */ true);
    recordSamples(new Run(5, "acme", "charge"), 5, 0, /* isWaiting= */ true);
    assertThat(accountant.getBlockedNanos()).isEqualTo(8 * SAMPLE_INTERVAL_NANOS);

    accountant.startEvent();
    recordSamples(new Run(7, "acme", "charge"), 5, 0, /* isWaiting= */ true);
    assertThat(accountant.getBlockedNanos()).isEqualTo(4 * SAMPLE_INTERVAL_NANOS);
  }

  private void recordSamples(Run run, int count, long cpuNanosPerSample, boolean isWaiting) {
    for (int index = 0; index < count; index++) {
      usage =
          new ThreadUsage(
              usage.cpuNanos() + cpuNanosPerSample, usage.allocatedBytes() + 1, isWaiting);
      accountant.recordSample(run);
    }
  }
}
