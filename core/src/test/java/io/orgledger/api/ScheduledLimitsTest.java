package io.orgledger.api;

import static io.orgledger.api.Counters.readStoredSum;
import static io.orgledger.api.Counters.save;
import static io.orgledger.api.Counters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Timers and outbox entries work at their documented limits, and not one byte above. */
class ScheduledLimitsTest {
  private static final Namespace NAMESPACE = new Namespace("n".repeat(128));
  private static final Command<String, Long> ADD_LENGTH =
      Command.of(
          "add_length",
          1,
          Codec.STRING,
          Codec.LONG,
          (transaction, text) -> transaction.add("sum", text.length()));
  private static final Outbox<Empty, Empty> OUTBOX =
      Outbox.of(
          "mail",
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, id, message, answer) -> ADD_LENGTH.execute(transaction, id));

  @Test
  void firesTimerWithLargestInput() {
    checkLimit(
        Limits.MAX_VALUE_BYTES,
        (transaction, text) -> transaction.setTimerAfter("id", Duration.ZERO, ADD_LENGTH, text));
  }

  @Test
  void firesTimerWithLongestId() {
    checkLimit(
        Limits.MAX_NAME_BYTES,
        (transaction, text) -> transaction.setTimerAfter(text, Duration.ZERO, ADD_LENGTH, text));
  }

  @Test
  void deliversOutboxEntryWithLongestId() {
    checkLimit(
        Limits.MAX_NAME_BYTES,
        (transaction, text) -> transaction.enqueue(OUTBOX, text, Empty.INSTANCE));
  }

  private static void checkLimit(long maxBytes, BiConsumer<Transaction, String> scheduleItem) {
    Command<Long, Empty> schedule =
        Command.of(
            "schedule",
            1,
            Codec.LONG,
            Codec.EMPTY,
            (transaction, byteCount) ->
                transaction.callInNamespace(
                    NAMESPACE,
                    () -> {
                      scheduleItem.accept(transaction, "x".repeat(byteCount.intValue()));
                      return Empty.INSTANCE;
                    }));
    Application application =
        Application.newBuilder()
            .addCommand(schedule)
            .addCommand(ADD_LENGTH)
            .addOutbox(OUTBOX, delivery -> CompletableFuture.completedFuture(Empty.INSTANCE))
            .build();
    try (InMemoryCluster cluster = InMemoryCluster.start(application, 1)) {
      Replica replica = cluster.getReplica(0);
      assertThat(
              replica.submit("acme", RequestId.random(), schedule, maxBytes + 1).join().errorCode())
          .isEqualTo(ErrorCodes.LIMIT_EXCEEDED);

      save(replica, "acme", schedule, maxBytes);

      waitUntil("the item has run", () -> readStoredSum(cluster, "acme") == maxBytes);
    }
  }
}
