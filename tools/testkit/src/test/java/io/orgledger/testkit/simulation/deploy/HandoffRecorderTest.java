package io.orgledger.testkit.simulation.deploy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HandoffRecorderTest {
  private final HandoffRecorder recorder =
      new HandoffRecorder(2, keyIndex -> keyIndex == 0 ? MoveCause.DRAIN : MoveCause.JOIN);
  private final PhaseStatistics phase = new PhaseStatistics();

  @Test
  void selectsWritesWithinOneSecondOfChangeAndBracketsOnlyAfterRecentAnswer() {
    addWrite(0, 1, 0, 50);
    addWrite(1, 1, 0, 50);
    addWrite(0, 1, 5000, 5050);
    addWrite(0, 2, 5500, 5900);
    addWrite(1, 2, 6000, 6070);
    addWrite(0, 2, 8000, 8050);
    recorder.classifyWritesBefore(Long.MAX_VALUE);

    assertThat(phase.getHandoffWrites().getCount()).isEqualTo(3);
    assertThat(phase.getHandoffWrites(MoveCause.JOIN).getPercentileMillis(100)).isEqualTo(70);
    assertThat(phase.getBracketedWrites(MoveCause.DRAIN).getCount()).isEqualTo(2);
    assertThat(phase.getBracketedWrites().getPercentileMillis(100)).isEqualTo(400);
    assertThat(phase.getBracketedWrites(MoveCause.JOIN).getCount()).isZero();
  }

  private void addWrite(int keyIndex, long round, long startMillis, long answerMillis) {
    recorder.addWrite(
        keyIndex,
        round,
        MILLISECONDS.toNanos(startMillis),
        MILLISECONDS.toNanos(answerMillis),
        phase);
  }
}
