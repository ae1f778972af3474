package io.orgledger.api;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The application of this package's tests, and their helpers. */
final class Counters {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final List<String> KEYS =
      IntStream.range(0, 40).mapToObj(index -> "key-" + index).toList();

  static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> transaction.add("sum", amount));

  /** Sets a timer that adds 1 at the given epoch milliseconds. */
  static final Command<Long, Long> SCHEDULE =
      Command.of(
          "schedule",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, dueMillis) -> {
            transaction.setTimer("timer", Instant.ofEpochMilli(dueMillis), ADD, 1L);
            return dueMillis;
          });

  static final Command<Empty, Empty> RESUME =
      Command.of(
          "resume",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, input) -> {
            transaction.setPaused(false);
            return input;
          });

  static final Query<Empty, Long> SUM =
      Query.of("sum", 1, Codec.EMPTY, Codec.LONG, (view, input) -> view.getLong("sum"));

  static final Application APPLICATION =
      Application.newBuilder()
          .addCommand(ADD)
          .addCommand(SCHEDULE)
          .addCommand(RESUME)
          .addQuery(SUM)
          .build();

  private Counters() {}

  static <I, R> R save(Replica replica, String key, Command<I, R> command, I input) {
    return replica
        .submit(Write.of(key, RequestId.random(), command, input), TIMEOUT)
        .join()
        .requireValue();
  }

  static <I> void saveToAllKeys(Replica replica, Command<I, ?> command, I input) {
    KEYS.stream()
        .map(key -> replica.submit(Write.of(key, RequestId.random(), command, input), TIMEOUT))
        .toList()
        .forEach(future -> future.join().requireValue());
  }

  /** Reads from the store, so that the read wakes no key. */
  static long readStoredSum(InMemoryCluster cluster, String key) {
    return cluster.getStoreReader().query(key, SUM, Empty.INSTANCE).join().requireValue();
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() - deadlineNanos < 0, "timed out waiting until " + description);
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }
}
