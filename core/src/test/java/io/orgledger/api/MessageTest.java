package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class MessageTest {
  private static final String SENDER = "sender";
  private static final String RECEIVER = "receiver";

  /** An entry with this name makes the key's credits reject, or its completions throw. */
  private static final String BLOCKED = "blocked";

  private static final Command<Long, Long> CREDIT =
      Command.of(
          "credit",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> {
            long balance = transaction.add("balance", amount);
            if (transaction.get(BLOCKED) != null) {
              throw new RejectedException(BLOCKED, "the key is blocked");
            }
            return balance;
          });

  private volatile Function<Transaction, String> nextWrite = transaction -> "";
  private final Command<Empty, String> runWrite =
      Command.of(
          "run", 1, Codec.EMPTY, Codec.STRING, (transaction, none) -> nextWrite.apply(transaction));
  private final Query<String, Long> getCounter =
      Query.of("counter", 1, Codec.STRING, Codec.LONG, StateView::getLong);
  private final Query<String, String> getLastError =
      Query.of(
          "error",
          1,
          Codec.STRING,
          Codec.STRING,
          (view, id) -> {
            OutboxEntry message = view.findPendingMessage(id);
            return message == null ? "completed" : message.lastError();
          });
  private final InMemoryCluster cluster =
      InMemoryCluster.start(
          Application.newBuilder()
              .addCommand(runWrite)
              .addQuery(getCounter)
              .addQuery(getLastError)
              .addMessage(CREDIT, MessageTest::completeCredit)
              .build(),
          2);

  private static void completeCredit(
      Transaction transaction, String key, long amount, String code) {
    if (transaction.get(BLOCKED) != null && amount == 1) {
      throw new IllegalStateException("the sender is blocked");
    }
    transaction.add(code == null ? "applied" : "rejected/" + code, amount);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void appliesEachMessageOfOneWriteOnce() throws Exception {
    saveWrite(
        SENDER,
        transaction ->
            LongStream.rangeClosed(1, 500)
                .forEach(amount -> transaction.send(RECEIVER, CREDIT, amount)));

    waitUntil(() -> readCounter(SENDER, "applied") == 125_250);

    assertThat(readCounter(RECEIVER, "balance")).isEqualTo(125_250);
  }

  @Test
  void sendsNothingFromRejectedWrite() throws Exception {
    WriteResult<String> result =
        submitWrite(
            SENDER,
            transaction -> {
              transaction.send(RECEIVER, CREDIT, 7L);
              return transaction.send("", CREDIT, 7L);
            });
    waitForError(sendCredit(2), "completed");

    assertThat(result.errorCode()).isEqualTo(ErrorCodes.INVALID);
    assertThat(readCounter(RECEIVER, "balance")).isEqualTo(2);
  }

  @Test
  void keepsRejectionAcrossErasureOfReceiver() throws Exception {
    blockKey(SENDER);
    blockKey(RECEIVER);
    String id = sendCredit(1);
    waitForError(id, "the sender is blocked");

    saveWrite(RECEIVER, Transaction::clear);
    saveWrite(SENDER, transaction -> transaction.delete(BLOCKED));
    waitForError(id, "completed");

    assertThat(
            submitWrite(RECEIVER, transaction -> "" + (transaction.findErasure() != null)).value())
        .as("clear() erases a key that has only receipts beside its entries")
        .isEqualTo("true");
    assertThat(readCounter(RECEIVER, "balance")).isZero();
    assertThat(readCounter(SENDER, "rejected/blocked")).isEqualTo(1);
  }

  @Test
  void refusesErasureOfSenderUntilItsMessagesComplete() throws Exception {
    saveWrite(SENDER, transaction -> transaction.setPaused(true));
    String id = sendCredit(2);

    for (Consumer<Transaction> erase :
        List.<Consumer<Transaction>>of(Transaction::clear, Transaction::clearKey)) {
      assertThat(submitAction(SENDER, erase).errorCode()).isEqualTo(ErrorCodes.MESSAGE_CONFLICT);
    }
    saveWrite(SENDER, transaction -> transaction.setPaused(false));
    waitForError(id, "completed");
    saveWrite(SENDER, Transaction::clearKey);
    waitForError(sendCredit(3), "completed");

    assertThat(readCounter(RECEIVER, "balance")).isEqualTo(5);
  }

  @Test
  void restoresNeitherKeyToVersionBeforeItsMessage() throws Exception {
    waitForError(sendCredit(2), "completed");

    try (HistoryReader history = cluster.getHistoryReader()) {
      for (String key : List.of(SENDER, RECEIVER)) {
        long version = submitAction(key, transaction -> transaction.add("other", 1)).version();
        assertThat(history.planRestore(key, PastPoint.ofVersion(version - 1)).join().entries())
            .extracting(EntryChange::name)
            .containsExactly("other");
        assertThatThrownBy(() -> history.planRestore(key, PastPoint.ofVersion(0)).join())
            .cause()
            .isInstanceOfSatisfying(
                RejectedException.class,
                e -> assertThat(e.getCode()).isEqualTo(ErrorCodes.MESSAGE_CONFLICT));
      }
    }
  }

  @Test
  void boundsReceiptsWhileEarliestMessageIsPending() throws Exception {
    // From level 4 on, the receiver drops the receipts after a pending message.
    cluster.setFeatureLevel(3);
    blockKey(SENDER);
    String firstId = sendCredit(1);
    waitForError(firstId, "the sender is blocked");
    saveWrite(
        SENDER,
        transaction ->
            LongStream.range(0, 1023).forEach(index -> transaction.send(RECEIVER, CREDIT, 2L)));
    waitUntil(() -> readCounter(SENDER, "applied") == 2 * 1023);

    String lastId = sendCredit(2);
    waitForError(lastId, "must first complete its message 1");
    saveWrite(SENDER, transaction -> transaction.delete(BLOCKED));
    waitForError(lastId, "completed");

    assertThat(readCounter(RECEIVER, "balance")).isEqualTo(1 + 2 * 1024);
  }

  @Test
  void keepsMessageWithUnregisteredCommandPending() throws Exception {
    Command<Long, Long> unknown = Command.of("credit", 2, Codec.LONG, Codec.LONG, CREDIT::execute);

    String id =
        submitWrite(SENDER, transaction -> transaction.send(RECEIVER, unknown, 2L)).requireValue();
    waitForError(id, ErrorCodes.UNSUPPORTED_COMMAND);

    assertThat(readCounter(RECEIVER, "balance")).isZero();
  }

  @Test
  void refusesMessageBelowFeatureLevel3() {
    cluster.setFeatureLevel(2);

    assertThat(
            submitWrite(SENDER, transaction -> transaction.send(RECEIVER, CREDIT, 1L))
                .errorMessage())
        .contains("feature level 3");
  }

  private String sendCredit(long amount) {
    return submitWrite(SENDER, transaction -> transaction.send(RECEIVER, CREDIT, amount))
        .requireValue();
  }

  private void blockKey(String key) {
    saveWrite(key, transaction -> transaction.add(BLOCKED, 1));
  }

  private void saveWrite(String key, Consumer<Transaction> action) {
    submitAction(key, action).requireValue();
  }

  private WriteResult<String> submitAction(String key, Consumer<Transaction> action) {
    return submitWrite(
        key,
        transaction -> {
          action.accept(transaction);
          return "";
        });
  }

  private WriteResult<String> submitWrite(String key, Function<Transaction, String> function) {
    nextWrite = function;
    return cluster
        .getReplica(0)
        .submit(Write.of(key, RequestId.random(), runWrite, Empty.INSTANCE), Duration.ofMinutes(1))
        .join();
  }

  private long readCounter(String key, String name) {
    return runQuery(key, getCounter, name);
  }

  private <R> R runQuery(String key, Query<String, R> query, String input) {
    return cluster
        .getReplica(1)
        .query(key, query, input, Duration.ofMinutes(1))
        .join()
        .requireValue();
  }

  private void waitForError(String id, String expected) throws Exception {
    waitUntil(() -> runQuery(SENDER, getLastError, id).contains(expected));
  }

  /** The timeout of the test bounds the wait. */
  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
