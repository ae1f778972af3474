package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Outbox;
import io.orgledger.api.Outbox.Delivery;
import io.orgledger.api.OutboxEntry;
import io.orgledger.internal.execution.OperationRunner.Completed;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxExecutionTest {
  private static final Duration ATTEMPT_TIMEOUT = Outbox.RetryPolicy.DEFAULT.attemptTimeout();
  private static final Outbox<String, Long> PAYMENTS =
      Outbox.of(
          "payments",
          Codec.STRING,
          Codec.LONG,
          (transaction, id, message, cents) -> transaction.add("paid", Math.absExact(cents)));
  private static final Command<Long, Long> ADD =
      Command.of("add", 1, Codec.LONG, Codec.LONG, (tx, amount) -> tx.add("sum", amount));

  private final List<Delivery<String>> deliveries = new ArrayList<>();
  private final List<CompletableFuture<Long>> answers = new ArrayList<>();
  private final RunnerFixture fixture = new RunnerFixture(createApplication());

  @Test
  void callsHandlerOnlyAfterAttemptIsSaved() {
    enqueue("invoice-1");
    fixture.reopenCold();

    Completed attempt = fixture.fireTimer();
    assertThat(deliveries).isEmpty();
    attempt.afterSave().run();
    assertThat(deliveries)
        .containsExactly(
            new Delivery<>(RunnerFixture.KEY, "invoice-1", RunnerFixture.ROUND, 1, "charge"));

    answer(0, 500);
    assertThat(readPaid()).isEqualTo(500);
    assertThat(findEntry("invoice-1")).isNull();
    assertThat(fixture.state.getVersion()).isEqualTo(3);
    assertThat(fixture.state.getNextDueMillis()).isZero();
  }

  @Test
  void startsAttemptWhileTimersCatchUp() {
    fixture.write(
        transaction -> {
          for (int index = 0; index < 100; index++) {
            transaction.setTimer("timer-" + index, transaction.getTime().minusSeconds(60), ADD, 1L);
          }
        });
    enqueue("a");

    for (int index = 0; index < 30; index++) {
      fixture.fireTimer();
    }

    assertThat(findEntry("a").attemptCount()).isEqualTo(1);
  }

  @Test
  void keepsFirstMessageWhenIdIsEnqueuedTwice() {
    enqueue("a");
    fixture.write(transaction -> assertThat(transaction.enqueue(PAYMENTS, "a", "other")).isFalse());
    fixture.fireDueTimers();

    assertThat(deliveries).extracting(Delivery::message).containsExactly("charge");
  }

  @Test
  void completesOnceWhenOverlappingAttemptsBothAnswer() {
    enqueue("a");
    fixture.fireDueTimers();
    fixture.advance(ATTEMPT_TIMEOUT);
    assertThat(findEntry("a").lastError()).isEqualTo("no answer within 30000 ms");
    fixture.advance(Duration.ofSeconds(1));
    fixture.fireDueTimers();

    answer(0, 500);
    answer(1, 500);

    assertThat(deliveries).extracting(Delivery::attempt).containsExactly(1, 2);
    assertThat(readPaid()).isEqualTo(500);
  }

  @Test
  void ignoresAnswerToEarlierEntryWithSameId() {
    enqueue("a");
    fixture.fireDueTimers();
    fixture.write(transaction -> transaction.cancelOutboxEntry("a"));
    enqueue("a");

    answer(0, 500);

    assertThat(readPaid()).isZero();
    assertThat(findEntry("a").lastError()).isEmpty();
  }

  @Test
  void backsOffThenParksThenRetries() {
    enqueue("a");
    List<Long> delaySeconds = new ArrayList<>();
    while (fixture.fireDueTimers() == 1 && !findEntry("a").isParked()) {
      answers.get(answers.size() - 1).completeExceptionally(new IOException("refused"));
      fixture.advance(Duration.ZERO);
      Duration delay = Duration.between(fixture.getTime(), findEntry("a").nextAttemptTime());
      delaySeconds.add(delay.toSeconds());
      fixture.advance(delay);
    }

    assertThat(delaySeconds).startsWith(1L, 2L, 4L).contains(600L).allMatch(delay -> delay <= 600);
    OutboxEntry parked = findEntry("a");
    assertThat(parked.isParked()).isTrue();
    assertThat(parked.lastError()).isEqualTo("java.io.IOException: refused");
    assertThat(Duration.between(parked.firstAttemptTime(), fixture.getTime())).hasHours(20);
    assertThat(fixture.state.getNextDueMillis()).isZero();

    fixture.write(transaction -> transaction.retryOutboxEntry("a"));
    fixture.fireDueTimers();
    answer(parked.attemptCount(), 500);
    assertThat(readPaid()).isEqualTo(500);
  }

  @Test
  void keepsEntryWhenCompletionThrows() {
    enqueue("a");
    fixture.fireDueTimers();

    answer(0, Long.MIN_VALUE);

    assertThat(findEntry("a").lastError()).startsWith(ErrorCodes.COMMAND_FAILED);
    assertThat(findEntry("a").nextAttemptTime()).isEqualTo(fixture.getTime().plusSeconds(1));
  }

  @Test
  void boundsConcurrentAttemptsWithoutBlockingTimers() {
    // One key gets half of the permits.
    fixture.deploy(createApplication(), new ExecutionSettings(Long.MAX_VALUE, 4));
    List.of("a", "b", "c").forEach(this::enqueue);
    fixture.write(tx -> tx.setTimer("timer", fixture.getTime().plusSeconds(1), ADD, 1L));
    fixture.advance(Duration.ofSeconds(1));

    fixture.fireDueTimers();
    assertThat(deliveries).extracting(Delivery::id).containsExactly("a", "b");
    assertThat(fixture.<Long>read(view -> view.getLong("sum"))).isEqualTo(1);

    answer(0, 1);
    fixture.fireDueTimers();
    assertThat(deliveries).extracting(Delivery::id).containsExactly("a", "b", "c");
  }

  @Test
  void skipsAttemptThatIsSavedAfterItsTimeout() {
    fixture.deploy(createApplication(), new ExecutionSettings(Long.MAX_VALUE, 1));
    enqueue("a");
    Completed delayed = fixture.fireTimer();
    fixture.advance(ATTEMPT_TIMEOUT.plusSeconds(1));

    delayed.afterSave().run();
    fixture.fireDueTimers();

    assertThat(deliveries).extracting(Delivery::attempt).containsExactly(2);
  }

  @Test
  void countsTimeoutFromHandlerCallAfterSlowSave() {
    enqueue("a");
    Completed delayed = fixture.fireTimer();
    fixture.advance(Duration.ofSeconds(27));
    delayed.afterSave().run();
    fixture.advance(Duration.ZERO);
    Instant expectedDeadline = fixture.getTime().plus(ATTEMPT_TIMEOUT);

    fixture.advance(Duration.ofSeconds(29));
    fixture.fireDueTimers();

    assertThat(fixture.<Instant>read(view -> view.findAttemptDeadline(PAYMENTS, "a")))
        .isEqualTo(expectedDeadline);
    assertThat(deliveries).extracting(Delivery::attempt).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "erase", "cancel", "timeout"})
  void skipsDelayedAttemptThatHasEndedMeanwhile(String cause) {
    enqueue("a");
    Completed delayed = fixture.fireTimer();
    fixture.advance(Duration.ofSeconds(5));
    switch (cause) {
      case "pause" -> fixture.write(transaction -> transaction.setPaused(true));
      case "erase" -> fixture.write(transaction -> transaction.clearKey());
      case "cancel" -> fixture.write(transaction -> transaction.cancelOutboxEntry("a"));
      // No timer runs, as in a process that has just resumed.
      default -> fixture.stepClock(ATTEMPT_TIMEOUT);
    }

    delayed.afterSave().run();
    fixture.advance(Duration.ZERO);

    assertThat(deliveries).isEmpty();
  }

  @Test
  void savesLateAnswerOnFullKey() {
    fixture.maxStateBytes = 1000;
    fixture.reopenCold();
    CompletableFuture<Long> answer = startAndCancelAttempt();
    int freeBytes = 1000 - StoredNames.DELIVERY_VERSION.length() - Long.BYTES;
    fixture.write(transaction -> transaction.put("x", new byte[freeBytes - 1]));
    assertThat(fixture.tryWrite(transaction -> transaction.add("paid", 1)).errorCode())
        .isEqualTo(ErrorCodes.LIMIT_EXCEEDED);

    answer.complete(500L);
    fixture.advance(Duration.ZERO);

    assertThat(readPaid()).isEqualTo(500);
  }

  @Test
  void resubmitsLateAnswerUntilItIsSaved() {
    CompletableFuture<Long> answer = startAndCancelAttempt();

    fixture.isCutOff = true;
    answer.complete(500L);
    for (int second = 0; second < 600; second++) {
      fixture.advance(Duration.ofSeconds(1));
    }
    fixture.isCutOff = false;
    fixture.advance(Duration.ofSeconds(3));

    assertThat(readPaid()).isEqualTo(500);
  }

  @Test
  void resubmitsRefusedAnswerWithoutAnotherAttempt() {
    enqueue("a");
    fixture.fireDueTimers();

    fixture.isCutOff = true;
    answer(0, 500);
    fixture.isCutOff = false;
    fixture.advance(Duration.ofSeconds(3));

    assertThat(readPaid()).isEqualTo(500);
    assertThat(deliveries).hasSize(1);
  }

  @Test
  void keepsEntryUntilItsOutboxIsRegistered() {
    enqueue("a");
    fixture.deploy(Application.newBuilder(), ExecutionSettings.DEFAULT);
    assertThat(fixture.fireDueTimers()).isEqualTo(1);
    assertThat(findEntry("a").lastError()).startsWith(ErrorCodes.UNSUPPORTED_COMMAND);

    fixture.advance(Duration.ofDays(2));
    fixture.deploy(createApplication(), ExecutionSettings.DEFAULT);
    fixture.fireDueTimers();

    assertThat(deliveries).extracting(Delivery::attempt).containsExactly(1);
  }

  private Application.Builder createApplication() {
    return Application.newBuilder()
        .addCommand(ADD)
        .addOutbox(
            PAYMENTS,
            delivery -> {
              deliveries.add(delivery);
              answers.add(new CompletableFuture<>());
              return answers.get(answers.size() - 1);
            });
  }

  /** Returns the attempt's answer, which goes to a late completion. */
  private CompletableFuture<Long> startAndCancelAttempt() {
    var answer = new CompletableFuture<Long>();
    fixture.deploy(
        Application.newBuilder()
            .addOutbox(PAYMENTS.withLateCompletion(PAYMENTS.completion()), delivery -> answer),
        ExecutionSettings.DEFAULT);
    enqueue("a");
    fixture.fireDueTimers();
    fixture.write(transaction -> transaction.cancelOutboxEntry("a"));
    return answer;
  }

  private void enqueue(String id) {
    fixture.write(transaction -> transaction.enqueue(PAYMENTS, id, "charge"));
  }

  private void answer(int deliveryIndex, long cents) {
    answers.get(deliveryIndex).complete(cents);
    fixture.advance(Duration.ZERO);
  }

  private OutboxEntry findEntry(String id) {
    return fixture.read(view -> view.findOutboxEntry(id));
  }

  private long readPaid() {
    return fixture.read(view -> view.getLong("paid"));
  }
}
