package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LateCompletionTest {
  private static final String ADDRESS = "ada@example.com";
  private static final Outbox<String, Empty> MAIL =
      Outbox.of("mail", Codec.STRING, Codec.EMPTY, (transaction, id, address, answer) -> {})
          .withLateCompletion(
              (transaction, id, address, answer) -> transaction.put("late", Codec.STRING, address));

  private final CompletableFuture<Empty> answer = new CompletableFuture<>();
  private final RunnerFixture fixture =
      new RunnerFixture(Application.newBuilder().addOutbox(MAIL, delivery -> answer));

  @Test
  void completesEntryWhoseMessageAndAnswerTogetherExceedTheInputLimit() {
    assertThat(echoMessage(7_000_000, /* isCancelled= */ false)).containsExactly(7_000_000L, 0L);
  }

  @Test
  void runsOnceForALargeCancelledMessage() {
    assertThat(echoMessage(2_000_000, /* isCancelled= */ true)).containsExactly(0L, 2_000_000L);
  }

  @Test
  void runsForACancelledMessageThatExceedsTheInputLimitWithItsAnswer() {
    assertThat(echoMessage(7_000_000, /* isCancelled= */ true).get(1))
        .as("bytes of the late completion")
        .isEqualTo(7_000_000);
  }

  @Test
  void storesNoMessageFromBeforeAnErasure() {
    fixture.write(transaction -> transaction.enqueue(MAIL, "a", ADDRESS));

    assertThat(readLateMessageAfter(Transaction::clearKey)).isNull();
  }

  @Test
  void runsForACancelledMessageThatTheErasingWriteEnqueued() {
    fixture.write(
        transaction -> {
          transaction.clearKey();
          transaction.enqueue(MAIL, "a", ADDRESS);
        });

    assertThat(readLateMessageAfter(transaction -> transaction.cancelOutboxEntry(MAIL, "a")))
        .isEqualTo(ADDRESS);
  }

  /** Returns the message bytes that the completion and the late completion have received. */
  private List<Long> echoMessage(int messageBytes, boolean isCancelled) {
    Outbox<byte[], byte[]> outbox =
        Outbox.of(
                "echo",
                Codec.BYTES,
                Codec.BYTES,
                (transaction, id, message, echo) -> transaction.add("completed", message.length))
            .withLateCompletion(
                (transaction, id, message, echo) -> transaction.add("late", message.length));
    var echo = new CompletableFuture<byte[]>();
    fixture.deploy(
        Application.newBuilder().addOutbox(outbox, delivery -> echo), ExecutionSettings.DEFAULT);
    fixture.write(transaction -> transaction.enqueue(outbox, "a", new byte[messageBytes]));
    fixture.fireDueTimers();
    if (isCancelled) {
      fixture.write(transaction -> transaction.cancelOutboxEntry(outbox, "a"));
    }
    echo.complete(new byte[messageBytes]);
    fixture.advance(Duration.ofMillis(100));
    long lateBytes = fixture.read(view -> view.getLong("late"));
    for (int second = 0; second < 10; second++) {
      fixture.advance(Duration.ofSeconds(1));
    }
    assertThat(lateBytes)
        .as("late bytes after 100 ms, since a drain may end then")
        .isEqualTo(fixture.<Long>read(view -> view.getLong("late")));
    return fixture.read(view -> List.of(view.getLong("completed"), view.getLong("late")));
  }

  /** Applies {@code removal} during an attempt, which then gets its answer. */
  private String readLateMessageAfter(Consumer<Transaction> removal) {
    fixture.fireDueTimers();
    fixture.write(removal);
    answer.complete(Empty.INSTANCE);
    fixture.advance(Duration.ofSeconds(1));
    return fixture.read(view -> view.get("late", Codec.STRING));
  }
}
