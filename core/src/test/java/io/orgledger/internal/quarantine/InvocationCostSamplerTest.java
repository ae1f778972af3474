package io.orgledger.internal.quarantine;

import static io.orgledger.internal.quarantine.InvocationCostSampler.SAMPLE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.quarantine.InvocationCostSampler.ThreadUsage;
import org.junit.jupiter.api.Test;

class InvocationCostSamplerTest {
  private static final Invocation RUN = new Invocation(1, "acme", "charge");

  private ThreadUsage usage = new ThreadUsage(0, 0, false);
  private final InvocationCostSampler costSampler = new InvocationCostSampler(() -> usage);

  @Test
  void chargesCpuTimeAndWaits() {
    recordSamples(RUN, 11, SAMPLE_INTERVAL_NANOS, /* isWaiting= */ false);
    recordSamples(RUN, 30, 0, /* isWaiting= */ true);

    assertThat(costSampler.getBlockedNanos()).isEqualTo(40 * SAMPLE_INTERVAL_NANOS);
    assertThat(costSampler.getAllocatedBytes()).isEqualTo(40);
  }

  @Test
  void chargesOnlyCpuTimeOfRunThatSpansManyCollections() {
    recordSamples(RUN, 1001, 1_000, /* isWaiting= */ false);

    assertThat(costSampler.getBlockedNanos()).isEqualTo(1_000_000);
  }

  @Test
  void chargesNothingToShortRunsOfBusyKey() {
    for (int index = 0; index < 1000; index++) {
      recordSamples(new Invocation(index, "acme", "charge"), 1, SAMPLE_INTERVAL_NANOS, false);
    }
    recordSamples(RUN, 2, 7, /* isWaiting= */ false);

    assertThat(costSampler.getBlockedNanos()).isEqualTo(7);
  }

  @Test
  void addsSlowRunsOfOneKeyWithinOneEvent() {
    recordSamples(RUN, 5, 0, /* isWaiting= */ true);
    recordSamples(new Invocation(3, "other", "charge"), 20, 0, /* isWaiting= */ true);
    recordSamples(new Invocation(5, "acme", "charge"), 5, 0, /* isWaiting= */ true);
    assertThat(costSampler.getBlockedNanos()).isEqualTo(8 * SAMPLE_INTERVAL_NANOS);

    costSampler.startEvent();
    recordSamples(new Invocation(7, "acme", "charge"), 5, 0, /* isWaiting= */ true);
    assertThat(costSampler.getBlockedNanos()).isEqualTo(4 * SAMPLE_INTERVAL_NANOS);
  }

  private void recordSamples(Invocation run, int count, long cpuNanosPerSample, boolean isWaiting) {
    for (int index = 0; index < count; index++) {
      usage =
          new ThreadUsage(
              usage.cpuNanos() + cpuNanosPerSample, usage.allocatedBytes() + 1, isWaiting);
      costSampler.recordSample(run);
    }
  }
}
