package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RejectedException;
import io.orgledger.api.WriteResult;
import io.orgledger.harness.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockStepTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Outbox<Empty, Empty> NOTICES =
      Outbox.of("notices", Codec.EMPTY, Codec.EMPTY, (transaction, id, message, answer) -> {});
  private static final Command<Empty, Long> COUNT =
      Command.of(
          "count",
          1,
          Codec.EMPTY,
          Codec.LONG,
          (transaction, none) -> {
            if (transaction.get("broken") != null) {
              throw new IllegalStateException("broken");
            }
            return transaction.add("runs", 1);
          });

  private static final Command<Empty, Empty> EVERY_MINUTE =
      Command.of(
              "every_minute",
              1,
              Codec.EMPTY,
              Codec.EMPTY,
              (transaction, none) -> {
                transaction.add("runs", 1);
                transaction.setTimer(
                    "job",
                    transaction.getFiredTimer().dueTime().plusSeconds(60),
                    ClockStepTest.EVERY_MINUTE,
                    none);
                return none;
              })
          .withCatchUpLimit();

  private int attemptCount;
  private final RunnerFixture fixture =
      new RunnerFixture(
          Application.newBuilder()
              .addCommand(COUNT)
              .addCommand(EVERY_MINUTE)
              .addOutbox(
                  NOTICES,
                  delivery -> {
                    attemptCount++;
                    return CompletableFuture.failedFuture(new IOException("refused"));
                  }));

  @Test
  void deliversAnEntryThatWasEnqueuedWhileTheClockWasAhead() {
    fixture.stepClock(DAY);
    enqueueNotice();
    fixture.reopenCold();
    stepAndFire(DAY.negated());

    assertThat(attemptCount).isEqualTo(1);
  }

  @Test
  void endsABackoffOnTimeAfterTheClockWasAhead() {
    enqueueNotice();
    fixture.fireDueTimers();
    stepAndFire(Duration.ofHours(5));
    stepAndFire(Duration.ofHours(-5));
    advanceAndFire(SECOND);
    assertThat(attemptCount).isEqualTo(2);

    advanceAndFire(SECOND);
    assertThat(attemptCount).isEqualTo(3);
  }

  @Test
  void keepsAnEntryDueWhenItsErrorIsReportedAfterItsBackoff() {
    enqueueNotice();
    fixture.fireTimer().afterSave().run();
    fixture.stepClock(Duration.ofMinutes(5));
    advanceAndFire(Duration.ZERO);

    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  void unparksAnEntryThatAClockStepParked() {
    enqueueNotice();
    fixture.fireDueTimers();
    stepAndFire(DAY);
    assertThat(findNotice().isParked()).isTrue();

    stepAndFire(DAY.negated());
    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  void retriesAnEntryThatIsStillTooOldAfterTheStepBack() {
    fixture.stepClock(DAY.multipliedBy(3));
    enqueueNotice();
    fixture.fireDueTimers();
    stepAndFire(DAY.multipliedBy(50));
    fixture.stepClock(DAY.multipliedBy(-53));
    fixture.fireTimer();

    fixture.write(transaction -> transaction.retryOutboxEntry(NOTICES, "a"));
    fixture.fireDueTimers();
    assertThat(attemptCount).isEqualTo(2);
    assertThat(findNotice().isParked()).isFalse();
  }

  @Test
  void unparksAnEntryWhenTheClockReturnsInTwoSteps() {
    enqueueNotice();
    fixture.fireDueTimers();
    stepAndFire(DAY.multipliedBy(2));
    stepAndFire(DAY.negated());
    assertThat(findNotice().isParked()).isTrue();

    stepAndFire(DAY.negated());
    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  void goesOnDeliveringWhenTheClockStepsBackAndReturns() {
    enqueueNotice();
    fixture.fireDueTimers();
    stepAndFire(DAY.negated());
    advanceAndFire(SECOND);
    assertThat(attemptCount).isEqualTo(2);

    stepAndFire(DAY);
    assertThat(attemptCount).isEqualTo(3);
  }

  @Test
  void parksForGoodTwentyHoursAfterAFirstAttemptWhoseClockWasAhead() {
    fixture.stepClock(DAY);
    enqueueNotice();
    fixture.fireDueTimers();
    stepAndFire(DAY.negated());
    Instant start = fixture.getTime();
    while (!findNotice().isParked()) {
      advanceAndFire(Duration.between(fixture.getTime(), findNotice().nextAttemptTime()));
    }
    assertThat(Duration.between(start, fixture.getTime())).isEqualTo(Duration.ofHours(20));

    stepAndFire(Duration.ofHours(-10));
    assertThat(findNotice().isParked()).isTrue();
  }

  @Test
  void endsTheBackoffOfATimerOnTimeButNotBeforeItsDueTime() {
    Instant start = fixture.getTime();
    fixture.write(
        transaction -> {
          transaction.add("broken", 1);
          transaction.setTimer("due", start, COUNT, Empty.INSTANCE);
          transaction.setTimer("later", start.plusSeconds(60), COUNT, Empty.INSTANCE);
        });
    stepAndFire(DAY);
    fixture.write(transaction -> transaction.delete("broken"));
    stepAndFire(DAY.negated());

    advanceAndFire(SECOND);
    assertThat(readRunCount()).isEqualTo(1);
    advanceAndFire(Duration.ofSeconds(59));
    assertThat(readRunCount()).isEqualTo(2);
  }

  @Test
  void keepsTheDelayOfARelativeTimerAndTheTimeOfAFixedOne() {
    fixture.stepClock(DAY);
    fixture.write(
        transaction -> {
          transaction.setTimerAfter("relative", Duration.ofSeconds(2), COUNT, Empty.INSTANCE);
          transaction.setTimer("fixed", transaction.getTime(), COUNT, Empty.INSTANCE);
          transaction.setPaused(true);
        });
    stepAndFire(DAY.negated());
    fixture.write(transaction -> transaction.setPaused(false));
    fixture.fireDueTimers();

    advanceAndFire(SECOND);
    assertThat(readRunCount()).isZero();
    advanceAndFire(SECOND);
    assertThat(readRunCount()).isEqualTo(1);
    advanceAndFire(DAY);
    assertThat(readRunCount()).isEqualTo(2);
    assertThat(fixture.state.getDelayStartMillis()).isZero();
  }

  @Test
  void firesTenRunsOfALimitedTimerEarlyInEachSecondThatTheClockIsAhead() {
    fixture.write(
        transaction ->
            transaction.setTimer("job", transaction.getTime(), EVERY_MINUTE, Empty.INSTANCE));
    fixture.stepClock(DAY);
    for (int count = 0; count < 100; count++) {
      advanceAndFire(Duration.ofMillis(10));
    }
    assertThat(readRunCount()).isEqualTo(10);

    stepAndFire(DAY.negated());
    advanceAndFire(Duration.ofMinutes(10));
    assertThat(readRunCount()).isEqualTo(11);
  }

  @Test
  void catchesUpWithoutALimitToTheTimeOfTheStore() {
    fixture.write(
        transaction ->
            transaction.setTimer("job", transaction.getTime(), EVERY_MINUTE, Empty.INSTANCE));
    fixture.storeClockMillis = fixture.getTime().plus(Duration.ofMinutes(499)).toEpochMilli();
    stepAndFire(Duration.ofMinutes(510));
    assertThat(readRunCount()).isEqualTo(500);
  }

  @Test
  void neitherSendsNorParksAnEntryThatIsTooOldOnlyAtTheEndOfTheInterval() {
    stepBothClocksAndFire(Duration.ZERO);
    enqueueNotice();
    fixture.fireDueTimers();
    fixture.storeClockMillis += Duration.ofMinutes(20 * 60 + 5).toMillis();

    stepAndFire(Duration.ofMinutes(20 * 60 - 5));

    assertThat(attemptCount).isEqualTo(1);
    assertThat(findNotice().isParked()).isFalse();
  }

  @Test
  void rejectsByTheTimeOnlyIfBothClocksDo() {
    Instant start = fixture.getTime();
    fixture.storeClockMillis = start.minusSeconds(600).toEpochMilli();

    assertThat(tryWriteNotBefore(start).status()).isEqualTo(WriteResult.Status.UNAVAILABLE);
    assertThat(tryWriteNotBefore(start.plusSeconds(1)).status())
        .isEqualTo(WriteResult.Status.REJECTED);
  }

  @Test
  void acceptsTimestampInItsWindowWhileTheClocksDisagree() {
    Instant start = fixture.getTime();
    fixture.storeClockMillis = start.minusSeconds(1000).toEpochMilli();

    assertThat(tryWriteWithTimestamp(start).isSaved()).isTrue();
    assertThat(tryWriteWithTimestamp(start.plusSeconds(7200)).status())
        .isEqualTo(WriteResult.Status.UNAVAILABLE);
  }

  private WriteResult<Empty> tryWriteWithTimestamp(Instant timestamp) {
    return fixture.tryWrite(
        transaction -> {
          transaction.checkTimestampAge(timestamp);
          transaction.checkTimestampLead(timestamp);
        });
  }

  private WriteResult<Empty> tryWriteNotBefore(Instant time) {
    return fixture.tryWrite(
        transaction -> {
          if (transaction.getTime().isBefore(time)) {
            throw new RejectedException("too_early", "the time is before " + time);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsARelativeDelayWhenAClockThatWasBehindIsCorrected(boolean isBehindAtTheStart) {
    stepBothClocksAndFire(Duration.ZERO);
    Duration skew = Duration.ofMinutes(10);
    fixture.stepClock(isBehindAtTheStart ? skew.negated() : Duration.ZERO);
    fixture.write(
        transaction ->
            transaction.setTimerAfter("relative", Duration.ofSeconds(60), COUNT, Empty.INSTANCE));
    stepAndFire(isBehindAtTheStart ? Duration.ZERO : skew.negated());
    fixture.tryFireTimer();

    stepAndFire(skew);
    advanceBothClocksAndFire(Duration.ofSeconds(59));
    assertThat(readRunCount()).isZero();
    advanceBothClocksAndFire(SECOND);
    assertThat(readRunCount()).isEqualTo(1);
  }

  @Test
  void neitherSendsNorParksAnEntryThatOneClockShowsAsTooOld() {
    fixture.storeClockMillis = fixture.getTime().toEpochMilli();
    enqueueNotice();
    fixture.fireDueTimers();

    fixture.stepClock(DAY);
    advanceBothClocksAndFire(Duration.ofMinutes(1));
    assertThat(attemptCount).isEqualTo(1);
    assertThat(findNotice().isParked()).isFalse();

    fixture.stepClock(DAY.negated());
    advanceBothClocksAndFire(Duration.ofSeconds(2));
    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  @ExpectedFailure(message = "attempts during the step")
  void startsAndRetriesAnEntryThatPrecedesABackwardStepOfTheWallClock() {
    stepBothClocksAndFire(Duration.ZERO);
    enqueueNotice();
    fixture.stepClock(DAY.negated());
    fixture.fireDueTimers();
    assertThat(attemptCount).as("attempts during the step").isOne();

    stepAndFire(DAY);
    advanceBothClocksAndFire(Duration.ofMinutes(1));

    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  void startsAndRetriesAnEntryOnceAWallClockThatWasBehindIsCorrected() {
    stepBothClocksAndFire(Duration.ZERO);
    enqueueNotice();
    fixture.stepClock(DAY.negated());
    fixture.fireDueTimers();
    assertThat(attemptCount).isZero();

    stepAndFire(DAY);
    advanceBothClocksAndFire(Duration.ofMinutes(1));

    assertThat(attemptCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {901, 36_000, -901, -36_000})
  void startsNoAttemptBeyondTheMaxSkew(int storeSeconds) {
    enqueueNotice();
    fixture.storeClockMillis = fixture.getTime().plusSeconds(storeSeconds).toEpochMilli();

    fixture.fireDueTimers();
    assertThat(attemptCount).isZero();

    stepBothClocksAndFire(Duration.ZERO);
    assertThat(findNotice().firstAttemptTime()).isEqualTo(fixture.getTime());
  }

  @ParameterizedTest
  @ValueSource(ints = {45, 900, -45, -900})
  void startsAttemptAtTheEarlierTimeWithinTheMaxSkew(int storeSeconds) {
    fixture.storeClockMillis = fixture.getTime().plusSeconds(storeSeconds).toEpochMilli();
    enqueueNotice();

    fixture.fireTimer();

    assertThat(findNotice().firstAttemptTime())
        .isEqualTo(fixture.getTime().plusSeconds(Math.min(0, storeSeconds)));
  }

  @Test
  void keepsTheAgeOfAnEntryWhileTheWallClockIsBehindSinceTheStart() {
    enqueueNotice();
    fixture.fireDueTimers();
    fixture.storeClockMillis = fixture.getTime().toEpochMilli();

    stepAndFire(DAY.negated());
    advanceBothClocksAndFire(Duration.ofMinutes(5));
    stepBothClocksAndFire(DAY);

    assertThat(findNotice().isParked()).isFalse();
    assertThat(attemptCount).isEqualTo(2);
  }

  private void stepBothClocksAndFire(Duration step) {
    fixture.storeClockMillis = fixture.getTime().plus(step).toEpochMilli();
    stepAndFire(step);
    fixture.write(transaction -> {});
  }

  private void advanceBothClocksAndFire(Duration duration) {
    fixture.storeClockMillis += duration.toMillis();
    advanceAndFire(duration);
  }

  private void stepAndFire(Duration step) {
    fixture.stepClock(step);
    fixture.fireDueTimers();
  }

  private void advanceAndFire(Duration duration) {
    fixture.advance(duration);
    fixture.fireDueTimers();
  }

  private void enqueueNotice() {
    fixture.write(transaction -> transaction.enqueue(NOTICES, "a", Empty.INSTANCE));
  }

  private OutboxEntry findNotice() {
    return fixture.read(view -> view.findOutboxEntry("a"));
  }

  private long readRunCount() {
    return fixture.read(view -> view.getLong("runs"));
  }
}
