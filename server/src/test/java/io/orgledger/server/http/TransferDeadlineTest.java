package io.orgledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferDeadlineTest {
  private static final int MAX_SECONDS = 3600;

  @ParameterizedTest
  @CsvSource({
    "0, 0, 30",
    "1, 0, 31",
    "8000, 0, 3600",
    "0, 1000, 30",
    "0, 7000000, 1",
    "240000, 7000000, 3600"
  })
  void expiresByTheLagSinceAFastStart(int bytesPerSecond, int contendedBytes, int expectedSeconds) {
    var deadline = new TransferDeadline();
    deadline.recordProgress(7_000_000);

    int quarterCount = 0;
    for (; !deadline.isExpired() && quarterCount < 4 * MAX_SECONDS; quarterCount++) {
      deadline.recordProgress((bytesPerSecond + quarterCount % 4) / 4);
      deadline.recordWait(/* waitMillis= */ 250, contendedBytes);
    }

    assertThat((quarterCount + 3) / 4).isEqualTo(expectedSeconds);
  }

  @Test
  void creditsAnswerBytesThatClientHasBufferedUnlessMemoryIsContended() {
    var answerDeadline = new TransferDeadline();
    answerDeadline.recordSentBytes(2_000_000);
    answerDeadline.recordWait(100_000, 0);
    assertThat(answerDeadline.isExpired()).isFalse();

    answerDeadline.recordWait(1_000, 1 << 20);
    assertThat(answerDeadline.isExpired()).isTrue();
  }

  @Test
  void expiresClientThatHasNeverRead() {
    var answerDeadline = new TransferDeadline();
    answerDeadline.recordSentBytes(400_000);
    answerDeadline.recordWait(30_000, 0);

    assertThat(answerDeadline.isExpired()).isTrue();
  }
}
