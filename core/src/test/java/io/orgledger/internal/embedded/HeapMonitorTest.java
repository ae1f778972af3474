package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class HeapMonitorTest {
  private static final long POLL_MILLIS = HeapMonitor.POLL_INTERVAL.toMillis();

  private long nowNanos = -1_000_000_000;
  private long totalCollectionMillis = 60_000;
  private double liveFraction = 0.8;
  private final HeapMonitor monitor =
      new HeapMonitor(() -> nowNanos, () -> totalCollectionMillis, () -> liveFraction);

  @Test
  void keepsLimitsWithoutFullCollection() {
    runSeconds(60, /* collectionFraction= */ 0);

    assertThat(monitor.getMemoryScale()).isEqualTo(1);
  }

  @Test
  void keepsLimitsIfFullCollectionsFreeEnough() {
    liveFraction = 0.5;

    runSeconds(60, /* collectionFraction= */ 0.1);

    assertThat(monitor.getMemoryScale()).isEqualTo(1);
  }

  @Test
  void subtractsExcessOnceForConsecutiveCollections() {
    runSeconds(1, /* collectionFraction= */ 0.4);

    assertThat(monitor.getMemoryScale()).isCloseTo(0.7, within(0.001));
  }

  @Test
  void restoresLimitsGraduallyFromTheirMinimum() {
    runSeconds(60, /* collectionFraction= */ 0.4);
    assertThat(monitor.getMemoryScale()).isEqualTo(0.25);
    assertThat(monitor.isThrashing()).isFalse();

    runSeconds(60, /* collectionFraction= */ 0);
    assertThat(monitor.getMemoryScale()).isBetween(0.3, 0.4);

    runSeconds(360, /* collectionFraction= */ 0);
    assertThat(monitor.getMemoryScale()).isEqualTo(1);
  }

  @Test
  void reportsThrashingOnlyAfterFifteenConsecutiveSeconds() {
    runSeconds(10, /* collectionFraction= */ 0.9);
    runSeconds(5, /* collectionFraction= */ 0.1);
    runSeconds(14, /* collectionFraction= */ 0.7);
    assertThat(monitor.isThrashing()).isFalse();

    runSeconds(1, /* collectionFraction= */ 0.7);
    assertThat(monitor.isThrashing()).isTrue();
  }

  @Test
  void reportsNoThrashingAfterSuspensionDuringCollection() {
    pollAfter(600_000, /* collectionFraction= */ 1);

    assertThat(monitor.isThrashing()).isFalse();
  }

  private void runSeconds(int secondCount, double collectionFraction) {
    for (long millis = 0; millis < secondCount * 1000L; millis += POLL_MILLIS) {
      pollAfter(POLL_MILLIS, collectionFraction);
    }
  }

  private void pollAfter(long elapsedMillis, double collectionFraction) {
    nowNanos += MILLISECONDS.toNanos(elapsedMillis);
    totalCollectionMillis += (long) (elapsedMillis * collectionFraction);
    monitor.pollCollections();
  }
}
