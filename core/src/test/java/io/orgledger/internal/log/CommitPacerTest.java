package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitPacerTest {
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
