package io.orgledger.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SweepSourceTest {
  private static final int WINDOW = 2;
  private static final long MAX_AGE_NANOS = 700;

  private final KeySpace keys = new KeySpace(100, 0, 1);
  private final List<Operation> sent = new ArrayList<>();
  private BiConsumer<Operation, Answer> onAnswer;

  @Test
  void pausesWhileOneWriteIsSlow() {
    LoadWorker worker = createWorker();
    var source = new SweepSource(keys, new AtomicInteger(), WINDOW, MAX_AGE_NANOS);
    source.submitOperations(worker, 0);
    acknowledgeWrite(1);
    source.submitOperations(worker, MAX_AGE_NANOS);
    assertThat(sent).hasSize(3);

    acknowledgeWrite(2);
    source.submitOperations(worker, MAX_AGE_NANOS + 1);
    assertThat(sent).hasSize(3);

    acknowledgeWrite(0);
    source.submitOperations(worker, MAX_AGE_NANOS + 2);
    assertThat(sent).hasSize(5);
  }

  @Test
  void continuesUntilOverOneSixteenthOfWindowIsSlow() {
    LoadWorker worker = createWorker();
    var source = new SweepSource(keys, new AtomicInteger(), 32, MAX_AGE_NANOS);
    source.submitOperations(worker, 0);
    IntStream.range(3, 32).forEach(this::acknowledgeWrite);
    source.submitOperations(worker, MAX_AGE_NANOS + 1);
    assertThat(sent).hasSize(32);

    acknowledgeWrite(1);
    source.submitOperations(worker, MAX_AGE_NANOS + 2);
    assertThat(sent).hasSize(62);
  }

  private void acknowledgeWrite(int index) {
    onAnswer.accept(sent.get(index), new Answer(Answer.Status.SAVED, 1, 1, null));
  }

  private LoadWorker createWorker() {
    var settings = new LoadSettings(keys, "calls", 1, 1, Duration.ofMinutes(1), keyIndex -> null);
    var recorder = new AnswerRecorder(settings, new KeyTable(keys), AttemptListener.NONE);
    return new LoadWorker(
        new EmbeddedChannel().eventLoop(),
        settings,
        recorder,
        (eventLoop, meter, callback) -> {
          onAnswer = callback;
          return sent::addAll;
        });
  }
}
