package io.orgledger.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HandoffClassifierTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long START_NANOS = 100_000 * MILLISECOND;

  private final KeyTable keyTable = new KeyTable(new KeySpace(2, 0, 1));
  private final Measurements measurements = new Measurements();
  private final HandoffClassifier classifier = new HandoffClassifier(keyTable, measurements);

  @Test
  void selectsWritesWhoseLifetimeOverlapsOneSecondAroundTheChange() {
    recordWrite(0, 3_000, 3_900, 1); // Ends 1.1 s before the change.
    recordWrite(0, 3_000, 4_100, 1);
    recordWrite(0, 4_500, 5_000, 2); // The change.
    recordWrite(1, 5_000, 5_100, 7); // Another key, and its first answer.
    recordWrite(0, 5_900, 9_000, 2);
    recordWrite(0, 6_100, 9_100, 2); // Starts 1.1 s after the change.

    assertThat(countWrites(Series.HANDOFF)).isEqualTo(3);
    assertThat(countWrites(Series.BRACKETED_HANDOFF)).isEqualTo(3);
    assertThat(countWrites(Series.UNMOVED_KEY)).isEqualTo(3);
  }

  @Test
  void doesNotBracketTheChangeOfKeyWithLittleTraffic() {
    recordWrite(0, 0, 50, 1);
    recordWrite(0, 13_000, 13_050, 2);

    assertThat(countWrites(Series.HANDOFF)).isEqualTo(1);
    assertThat(countWrites(Series.BRACKETED_HANDOFF)).isZero();
  }

  @Test
  void keepsEveryWriteAcrossChunks() {
    recordWrite(0, 0, 50, 1);
    for (int index = 0; index < 5_000; index++) {
      recordWrite(0, 2_000, 2_050, 2);
    }

    assertThat(countWrites(Series.HANDOFF)).isEqualTo(5_000);
  }

  private void recordWrite(int keyIndex, long scheduledMillis, long answerMillis, long round) {
    var operation = new Operation(keyIndex, null);
    operation.scheduledNanos = START_NANOS + scheduledMillis * MILLISECOND;
    long answerNanos = START_NANOS + answerMillis * MILLISECOND;
    classifier.classifyWrites(answerNanos);
    keyTable.recordAnswer(operation, new Answer(Answer.Status.SAVED, round, 1, null), answerNanos);
    classifier.addWrite(keyIndex, operation.scheduledNanos, answerNanos);
  }

  private long countWrites(Series series) {
    classifier.classifyWrites(Long.MAX_VALUE);
    return measurements.getHistogram(series, 0, Long.MAX_VALUE).getTotalCount();
  }
}
