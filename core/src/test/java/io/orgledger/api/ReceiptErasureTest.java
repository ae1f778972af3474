package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The receipts of messages, which outlast an erasure, do not prevent it. */
@Tag("slow")
@Timeout(180)
class ReceiptErasureTest {
  private static final String RECEIVER = "receiver";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The receipts of these senders have over 16 MiB, the limit of a write. */
  private static final int SENDER_COUNT = 17_000;

  private static final int BATCH_SIZE = 200;
  private static final String REJECTION_CODE = "x".repeat(1000);

  private final Semaphore rejections = new Semaphore(0);
  private final Command<Empty, Empty> rejectMessage =
      Command.of(
          "reject",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            throw new RejectedException(REJECTION_CODE, "the receiver rejects every message");
          });
  private final Command<Empty, String> sendMessage =
      Command.of(
          "send",
          1,
          Codec.EMPTY,
          Codec.STRING,
          (transaction, none) -> transaction.send(RECEIVER, rejectMessage, none));
  private final Command<Empty, Long> putEntry =
      Command.of("put", 1, Codec.EMPTY, Codec.LONG, (transaction, none) -> transaction.add("n", 1));
  private final Command<Empty, Empty> eraseKey =
      Command.of(
          "erase",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            transaction.clearKey();
            return none;
          });

  @Test
  void erasesReceiverOfManySenders() throws InterruptedException {
    Set<String> completedSenders = ConcurrentHashMap.newKeySet();
    Application application =
        Application.newBuilder()
            .addCommand(sendMessage)
            .addCommand(eraseKey)
            .addCommand(putEntry)
            .addMessage(
                rejectMessage,
                (transaction, key, input, code) -> {
                  if (REJECTION_CODE.equals(code) && completedSenders.add(transaction.getKey())) {
                    rejections.release();
                  }
                })
            .build();
    try (InMemoryCluster cluster = InMemoryCluster.start(application, 1)) {
      Replica replica = cluster.getReplica(0);
      // A receiver stores a receipt of the first attempt only if it has an entry.
      assertThat(
              submitWithRetries(
                      replica, Write.of(RECEIVER, RequestId.random(), putEntry, Empty.INSTANCE))
                  .join()
                  .isSaved())
          .isTrue();
      for (int start = 0; start < SENDER_COUNT; start += BATCH_SIZE) {
        IntStream.range(start, start + BATCH_SIZE)
            .mapToObj(
                index ->
                    submitWithRetries(
                        replica,
                        Write.of(
                            "sender-" + index, RequestId.random(), sendMessage, Empty.INSTANCE)))
            .toList()
            .forEach(result -> assertThat(result.join().isSaved()).isTrue());
        rejections.acquire(BATCH_SIZE);
      }

      WriteResult<Empty> erasure =
          submitWithRetries(
                  replica, Write.of(RECEIVER, RequestId.random(), eraseKey, Empty.INSTANCE))
              .join();

      assertThat(erasure.errorCode()).as(erasure.errorMessage()).isEmpty();
    }
  }

  /** Resends {@code write} while a busy machine makes the replica refuse it or time it out. */
  private static <R> CompletableFuture<WriteResult<R>> submitWithRetries(
      Replica replica, Write<R> write) {
    return replica
        .submit(write, TIMEOUT)
        .thenComposeAsync(
            result ->
                result.isSaved() || result.status() == WriteResult.Status.REJECTED
                    ? CompletableFuture.completedFuture(result)
                    : submitWithRetries(replica, write));
  }
}
