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
    assertThat(clock.getTimerLimitMillis()).isGreaterThanOrEqualTo(getTrueMillis());
  }

  @ParameterizedTest
  @ValueSource(longs = {600_000, DAY_MILLIS})
  void limitsTimersWhileStoreIsAheadSinceTheStart(long offsetMillis) {
    storeOffsetMillis = offsetMillis;
    startClock();

    assertThat(clock.getTimerLimitMillis()).isEqualTo(getTrueMillis());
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
  @CsvSource({"0, 61, true", "61, 0, false", "0, 30, false", "30, 0, false"})
  void disputesTimeIfStoreIsOverAMinuteAheadSinceTheStart(
      int wallSeconds, int storeSeconds, boolean exceedsClockSkew) {
    wallOffsetMillis = wallSeconds * 1_000L;
    storeOffsetMillis = storeSeconds * 1_000L;
    startClock();

    assertThat(clock.exceedsClockSkew(clock.getMillis())).isEqualTo(exceedsClockSkew);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "-1, 0", "0, 1", "0, -1"})
  void usesClockThatAPeerConfirms(int wallDays, int storeDays) {
    elapsedMillis = 3 * DAY_MILLIS;
    wallOffsetMillis = wallDays * DAY_MILLIS;
    storeOffsetMillis = storeDays * DAY_MILLIS;
    startClock();
    clock.setPeerClock(millis -> millis == getTrueMillis());

    for (int count = 0; count < 2; count++) {
      elapsedMillis += 250;
      assertThat(clock.getMillis()).isEqualTo(getTrueMillis());
      assertThat(clock.exceedsClockSkew(getTrueMillis())).isFalse();
      clock.setPeerClock(millis -> false);
    }
  }

  @Test
  @ExpectedFailure(message = "time of commands")
  void ignoresStoreThatIsBehindByLessThanTheStop() {
    elapsedMillis = 3 * DAY_MILLIS;
    storeOffsetMillis = -DAY_MILLIS;
    startClock();

    assertThat(clock.getMillis()).as("time of commands").isEqualTo(getTrueMillis());
  }

  @Test
  @ExpectedFailure(message = "time of commands")
  void ignoresStoreThatIsAheadAtTheStart() {
    storeOffsetMillis = DAY_MILLIS;
    startClock();

    assertThat(clock.getMillis()).as("time of commands").isEqualTo(getTrueMillis());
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
