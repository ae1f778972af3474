package io.orgledger.api;

import static io.orgledger.api.Counters.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Late completions of the largest messages, with the memory budget of a heap of 128 MB. */
class LargeLateCompletionTest {
  private static final long MEMORY_BUDGET_BYTES = 80 << 20;

  private final CompletableFuture<Integer> lateBytes = new CompletableFuture<>();
  private final Outbox<byte[], byte[]> outbox =
      Outbox.of("large", Codec.BYTES, Codec.BYTES, (transaction, id, message, answer) -> {})
          .withLateCompletion(
              (transaction, id, message, answer) ->
                  lateBytes.complete(message.length + answer.length));
  private final Command<String, Empty> enqueue =
      Command.of(
          "enqueue",
          1,
          Codec.STRING,
          Codec.EMPTY,
          (transaction, id) -> {
            transaction.enqueue(outbox, id, new byte[Limits.MAX_VALUE_BYTES]);
            return Empty.INSTANCE;
          });
  private final Command<String, Empty> cancel =
      Command.of(
          "cancel",
          1,
          Codec.STRING,
          Codec.EMPTY,
          (transaction, id) -> {
            transaction.cancelOutboxEntry(outbox, id);
            return Empty.INSTANCE;
          });

  private final Command<Boolean, Empty> pause =
      Command.of(
          "pause",
          1,
          Codec.of(isPaused -> new byte[isPaused ? 1 : 0], bytes -> bytes.length > 0),
          Codec.EMPTY,
          (transaction, isPaused) -> {
            transaction.setPaused(isPaused);
            return Empty.INSTANCE;
          });

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "12000000, false", "12000000, true"})
  void runsForCancelledMessage(int answerBytes, boolean hasUnansweredEntry) throws Exception {
    var answer = new CompletableFuture<byte[]>();
    var attempts = new Semaphore(0);
    Application application =
        Application.newBuilder()
            .addCommand(enqueue)
            .addCommand(cancel)
            .addCommand(pause)
            .addOutbox(
                outbox,
                delivery -> {
                  attempts.release();
                  return delivery.id().equals("cancelled") ? answer : new CompletableFuture<>();
                })
            .build();
    try (var cluster = new InMemoryCluster()) {
      Replica replica =
          cluster.addReplica(
              builder ->
                  builder.addApplication(application).setMemoryBudgetBytes(MEMORY_BUDGET_BYTES));
      saveWrite(replica, pause, true);
      saveWrite(replica, enqueue, "cancelled");
      if (hasUnansweredEntry) {
        saveWrite(replica, enqueue, "unanswered");
      }
      saveWrite(replica, pause, false);
      assertThat(attempts.tryAcquire(20, SECONDS)).isTrue();
      saveWrite(replica, cancel, "cancelled");

      answer.complete(new byte[answerBytes]);

      assertThat(lateBytes)
          .succeedsWithin(20, SECONDS)
          .isEqualTo(Limits.MAX_VALUE_BYTES + answerBytes);
    }
  }

  private static <I> void saveWrite(Replica replica, Command<I, Empty> command, I input) {
    RequestId requestId = RequestId.random();
    waitUntil(
        "the write is saved",
        () ->
            replica.submit("acme", requestId, command, input).join().status()
                != WriteResult.Status.UNAVAILABLE);
  }
}
