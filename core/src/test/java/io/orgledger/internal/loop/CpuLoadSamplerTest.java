package io.orgledger.internal.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuLoadSamplerTest {
  @Test
  void reportsAtLeastTheLoadOfItsOwnThread() {
    long busyNanos = Duration.ofMillis(100).toNanos();
    long startNanos = System.nanoTime();
    var sampler = new CpuLoadSampler();
    var threads = ManagementFactory.getThreadMXBean();
    long endCpuNanos = threads.getCurrentThreadCpuTime() + busyNanos;
    while (threads.getCurrentThreadCpuTime() < endCpuNanos) {
      Thread.onSpinWait();
    }

    double load = sampler.sampleLoad();

    assertThat(load).isBetween((double) busyNanos / (System.nanoTime() - startNanos), 1.5);
  }
}
