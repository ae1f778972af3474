package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Scheduler;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExecutionClockTest implements Scheduler {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = 86_400_000;

  private long elapsedMillis;
  private long wallOffsetMillis;
  private long storeOffsetMillis;
  private boolean isStoreKnown = true;
  private int refreshCount;
  private Runnable poll;
  private final ExecutionClock clock =
      new ExecutionClock(this, () -> isStoreKnown ? getTrueMillis() + storeOffsetMillis : 0);

  @ParameterizedTest
  @CsvSource({"1, 0", "-1, 0", "0, 1", "0, -1"})
  void ignoresStepOfOneClock(int wallDays, int storeDays) {
    startClock();
    for (long factor : new long[] {1, 1, 0, 0}) {
      wallOffsetMillis = factor * wallDays * DAY_MILLIS;
      storeOffsetMillis = factor * storeDays * DAY_MILLIS;
      elapsedMillis += 250;
      assertThat(clock.getMillis()).isEqualTo(getTrueMillis());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "-1, 0", "0, -1"})
  void ignoresClockThatIsWrongAtTheStart(int wallDays, int storeDays) {
    wallOffsetMillis = wallDays * DAY_MILLIS;
    storeOffsetMillis = storeDays * DAY_MILLIS;
    startClock();

    assertThat(clock.getMillis()).isEqualTo(getTrueMillis());
    assertThat(getTimerMillis()).isGreaterThanOrEqualTo(getTrueMillis());
  }

  @ParameterizedTest
  @ValueSource(longs = {600_000, DAY_MILLIS})
  void limitsTimersWhileStoreIsAheadSinceTheStart(long offsetMillis) {
    storeOffsetMillis = offsetMillis;
    startClock();

    assertThat(getTimerMillis()).isEqualTo(getTrueMillis());
    assertThat(clock.streamConflictingTimes()).contains(getTrueMillis());
  }

  @ParameterizedTest
  @CsvSource({"-3, 0", "0, -4"})
  void ignoresClockThatIsBehindAfterStopOfThreeDays(int wallDays, int storeDays) {
    elapsedMillis = 3 * DAY_MILLIS;
    wallOffsetMillis = wallDays * DAY_MILLIS;
    storeOffsetMillis = storeDays * DAY_MILLIS;
    startClock();

    assertThat(clock.getMillis()).isEqualTo(getTrueMillis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsStepOfBothClocksInEitherOrder(boolean isStoreFirst) {
    startClock();
    wallOffsetMillis = isStoreFirst ? 0 : DAY_MILLIS;
    storeOffsetMillis = isStoreFirst ? DAY_MILLIS : 0;
    poll.run();
    assertThat(refreshCount).isEqualTo(isStoreFirst ? 0 : 1);

    wallOffsetMillis = DAY_MILLIS;
    storeOffsetMillis = DAY_MILLIS;
    assertThat(clock.getMillis()).isEqualTo(getWallMillis());
  }

  @ParameterizedTest
  @CsvSource({"0, 61, true", "61, 0, true", "0, 30, false", "30, 0, false"})
  void disputesTimeIfClocksDifferByOverAMinuteSinceTheStart(
      int wallSeconds, int storeSeconds, boolean isDisputed) {
    wallOffsetMillis = wallSeconds * 1_000L;
    storeOffsetMillis = storeSeconds * 1_000L;
    startClock();

    assertThat(clock.isDisputed(clock.getMillis())).isEqualTo(isDisputed);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void usesClockThatAPeerConfirms(int wallDays, int storeDays) {
    wallOffsetMillis = wallDays * DAY_MILLIS;
    storeOffsetMillis = storeDays * DAY_MILLIS;
    startClock();
    clock.setPeerClock(millis -> millis == getTrueMillis());

    for (int count = 0; count < 2; count++) {
      elapsedMillis += 250;
      assertThat(clock.getMillis()).isEqualTo(getTrueMillis());
      assertThat(clock.isDisputed(getTrueMillis())).isFalse();
      clock.setPeerClock(millis -> false);
    }
  }

  @Test
  @ExpectedFailure(message = "time of commands")
  void ignoresStoreThatIsAheadAtTheStart() {
    storeOffsetMillis = DAY_MILLIS;
    startClock();

    assertThat(clock.getMillis()).as("time of commands").isEqualTo(getTrueMillis());
  }

  @Test
  @ExpectedFailure(message = "time is disputed")
  void disputesJumpOfBothClocksThatPrecedesTheStart() {
    jumpClocks(DAY_MILLIS);
    clock.limitTimersAtStart(() -> START_MILLIS);
    startClock();

    assertThat(clock.isDisputed(clock.getMillis())).as("time is disputed").isTrue();
  }

  @Test
  void limitsTimersToThePartOfAJumpThatHasLasted() {
    startClock();
    jumpClocks(600_000);
    elapsedMillis += 59_000;
    jumpClocks(DAY_MILLIS);
    assertThat(getTimerMillis()).isEqualTo(getTrueMillis());

    elapsedMillis += 1_000;
    assertThat(getTimerMillis()).isEqualTo(getTrueMillis() + 600_000);
    elapsedMillis += 60_000;
    assertThat(getTimerMillis()).isEqualTo(getWallMillis());
  }

  @Test
  void doesNotAddUpSeparateJumps() {
    startClock();
    for (int count = 0; count < 3; count++) {
      jumpClocks(DAY_MILLIS);
      elapsedMillis += 40_000;
      assertThat(getTimerMillis()).isEqualTo(getTrueMillis());
      jumpClocks(-DAY_MILLIS);
    }
  }

  @Test
  void limitsTimersUntilAMinuteAfterTheStart() {
    jumpClocks(DAY_MILLIS);
    clock.limitTimersAtStart(() -> START_MILLIS);
    assertThat(clock.getStartLimitMillis()).isEqualTo(START_MILLIS);

    poll.run();
    assertThat(clock.getStartLimitMillis()).isGreaterThan(getWallMillis());
  }

  @Test
  void followsStepOfStoreWhileWallClockIsWrong() {
    wallOffsetMillis = -DAY_MILLIS;
    startClock();

    storeOffsetMillis = 70_000;

    assertThat(clock.getMillis()).isEqualTo(START_MILLIS + storeOffsetMillis);
  }

  @Test
  void ignoresStepOfWallClockDuringStoreOutage() {
    startClock();
    isStoreKnown = false;
    wallOffsetMillis = DAY_MILLIS;
    elapsedMillis += 250;

    assertThat(clock.getMillis()).isEqualTo(getTrueMillis());
  }

  @Test
  void waitsForStoreAfterJumpOfBothLocalClocks() {
    startClock();
    elapsedMillis += DAY_MILLIS;
    storeOffsetMillis = -DAY_MILLIS;
    isStoreKnown = false;
    assertThat(clock.isConfirmed()).isFalse();

    isStoreKnown = true;
    assertThat(clock.isConfirmed()).isTrue();
    assertThat(clock.getMillis()).isEqualTo(START_MILLIS);
  }

  private void startClock() {
    clock.startPolling(() -> START_MILLIS, () -> refreshCount++);
  }

  private long getTimerMillis() {
    return clock.getEarliestPossibleMillis(clock.getMillis());
  }

  private void jumpClocks(long offsetMillis) {
    wallOffsetMillis += offsetMillis;
    storeOffsetMillis += offsetMillis;
    assertThat(clock.getMillis()).isEqualTo(getWallMillis());
  }

  private long getTrueMillis() {
    return START_MILLIS + elapsedMillis;
  }

  @Override
  public long getNanos() {
    return MILLISECONDS.toNanos(elapsedMillis);
  }

  @Override
  public long getWallMillis() {
    return getTrueMillis() + wallOffsetMillis;
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    poll = task;
    return () -> {};
  }
}
