package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitPacerTest {
  @ParameterizedTest
  @CsvSource({"50, 40000, 0", "50, 75000, 17", "50, 200000, 35", "10, 200000, 10"})
  void delaysAFullBatchOnlyOnABusyReplica(
      long intervalMillis, int writesPerSecond, long expectedMillis) {
    var pacer =
        new CommitPacer(
            LogSettings.DEFAULT.withCommitIntervalNanos(MILLISECONDS.toNanos(intervalMillis)), 0);
    for (int index = 0; index < 100; index++) {
      pacer.recordStart(writesPerSecond / 100, MILLISECONDS.toNanos(10L * index));
    }

    long delayNanos = pacer.getDelayNanos(1000, pacer.getLastStartNanos());

    assertThat(NANOSECONDS.toMillis(delayNanos)).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"false, 100", "true, 50"})
  void lengthensIntervalForSmallBatchesUnlessKeysMove(boolean movingKeys, long expectedMillis) {
    var pacer =
        new CommitPacer(LogSettings.DEFAULT.withCommitIntervalNanos(MILLISECONDS.toNanos(50)), 0);
    pacer.setMovingKeys(movingKeys);
    for (int index = 0; index < 100; index++) {
      pacer.recordStart(10, MILLISECONDS.toNanos(100L * index));
    }

    long delayNanos = pacer.getDelayNanos(1, pacer.getLastStartNanos());

    assertThat(NANOSECONDS.toMillis(delayNanos)).isEqualTo(expectedMillis);
  }

  @Test
  void postponesEachPutByOneIntervalAtMost() {
    long intervalNanos = MILLISECONDS.toNanos(50);
    var pacer = new CommitPacer(LogSettings.DEFAULT.withCommitIntervalNanos(intervalNanos), 0);

    pacer.postponeStart(0);
    pacer.postponeStart(intervalNanos / 2);

    assertThat(pacer.getDelayNanos(1, intervalNanos / 2)).isEqualTo(intervalNanos / 2);
    pacer.recordStart(1, intervalNanos);
    assertThat(pacer.getDelayNanos(1, intervalNanos)).isEqualTo(intervalNanos);
  }

  @Test
  void waitsOnlyForALargeSpillAndAtMost25MillisAfterTheLastPut() {
    var pacer = new CommitPacer(LogSettings.DEFAULT, 0);
    long endNanos = MILLISECONDS.toNanos(100);
    pacer.recordEnd(endNanos);

    assertThat(pacer.getSpillDelayNanos(100 << 10, endNanos)).isZero();
    assertThat(pacer.getSpillDelayNanos(200_000, endNanos)).isEqualTo(MILLISECONDS.toNanos(20));
    assertThat(pacer.getSpillDelayNanos(8 << 20, endNanos)).isEqualTo(MILLISECONDS.toNanos(25));
    assertThat(pacer.getSpillDelayNanos(8 << 20, endNanos + MILLISECONDS.toNanos(30))).isZero();
  }
}
