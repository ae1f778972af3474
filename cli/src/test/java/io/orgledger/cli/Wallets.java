package io.orgledger.cli;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A replica whose outbox moves random amounts between keys. All balances start at 0. */
final class Wallets implements AutoCloseable {
  static final int KEY_COUNT = 40;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** The message is the amount, which also selects the receiver. */
  private static final Outbox<Long, Empty> TRANSFERS =
      Outbox.of("transfers", Codec.LONG, Codec.EMPTY, (transaction, id, amount, answer) -> {})
          .withRetryPolicy(
              new Outbox.RetryPolicy(
                  Duration.ofSeconds(5), RETRY_DELAY, RETRY_DELAY, Duration.ofHours(1)));

  private static final Command<Long, Long> DEBIT =
      Command.of(
          "debit",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> {
            transaction.enqueue(TRANSFERS, "transfer-" + transaction.add("count", 1), amount);
            return transaction.add("balance", -amount);
          });
  private static final Command<Long, Long> CREDIT =
      Command.of(
          "credit",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> transaction.add("balance", amount));
  private static final Query<Empty, Long> BALANCE =
      Query.of("balance", 1, Codec.EMPTY, Codec.LONG, (view, none) -> view.getLong("balance"));
  private static final Query<Empty, Long> PENDING_COUNT =
      Query.of(
          "pending",
          1,
          Codec.EMPTY,
          Codec.LONG,
          (view, none) -> (long) view.listOutboxEntries(NameRange.ALL, 1).size());

  final Replica replica;
  private final Random random = new Random(1);
  private volatile boolean isStopped;
  private CompletableFuture<Void> load = CompletableFuture.completedFuture(null);

  Wallets(StoreLocation location) {
    replica =
        Replica.newBuilder()
            .setStore(location)
            .addCommand(DEBIT)
            .addCommand(CREDIT)
            .addQuery(BALANCE)
            .addQuery(PENDING_COUNT)
            .addOutbox(TRANSFERS, this::deliverTransfer)
            .build();
    replica.start();
  }

  /** Debits every key once, and continues in the background. */
  void startTransfers() {
    debitAllKeys();
    load =
        CompletableFuture.runAsync(
            () -> {
              while (!isStopped) {
                debitAllKeys();
              }
            },
            task -> new Thread(task).start());
  }

  void stopTransfers() {
    isStopped = true;
    load.join();
  }

  boolean isSettled() {
    return queryAllKeys(PENDING_COUNT).sum() == 0;
  }

  long sumBalances() {
    return queryAllKeys(BALANCE).sum();
  }

  @Override
  public void close() {
    stopTransfers();
    replica.close();
  }

  private void debitAllKeys() {
    IntStream.range(0, KEY_COUNT)
        .mapToObj(
            index ->
                replica.submit(
                    getKey(index), RequestId.random(), DEBIT, random.nextLong(1, 1L << 40)))
        .toList()
        .forEach(result -> result.join().requireValue());
  }

  private CompletionStage<Empty> deliverTransfer(Outbox.Delivery<Long> delivery) {
    long amount = delivery.message();
    return replica
        .submit(getKey(amount), RequestId.of(delivery.key() + "/" + delivery.id()), CREDIT, amount)
        .thenApply(
            result -> {
              result.requireValue();
              return Empty.INSTANCE;
            });
  }

  private LongStream queryAllKeys(Query<Empty, Long> query) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> replica.query(getKey(index), query, Empty.INSTANCE))
        .toList()
        .stream()
        .mapToLong(result -> result.join().requireValue());
  }

  private static String getKey(long number) {
    return "wallet-" + number % KEY_COUNT;
  }
}
