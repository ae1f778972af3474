package io.orgledger.internal.time;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.http.ServerClock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeSourceTest implements Scheduler {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = 86_400_000;

  private long elapsedMillis;
  private long wallOffsetMillis;
  private long storeOffsetMillis;
  private boolean isStoreKnown = true;
  private int refreshCount;
  private Runnable poll;
  private final TimeSource source =
      new TimeSource(this, () -> isStoreKnown ? getTrueMillis() + storeOffsetMillis : 0);

  @ParameterizedTest
  @ValueSource(longs = {-5_000, -900, 0, 5_000})
  void returnsHostTimeWhileClocksAgree(long offsetMillis) {
    storeOffsetMillis = offsetMillis;

    assertThat(source.readTime()).isEqualTo(TimeInterval.ofInstant(getWallMillis()));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "-1, 0", "0, 1", "0, -1"})
  void containsTrueTimeAfterStepOfOneClock(int wallSign, int storeSign) {
    startPolling();
    for (long errorMillis : new long[] {5_001, 900_000, 900_001, DAY_MILLIS, 0}) {
      wallOffsetMillis = wallSign * errorMillis;
      storeOffsetMillis = storeSign * errorMillis;
      elapsedMillis += 250;
      assertInterval(wallOffsetMillis + storeOffsetMillis, errorMillis <= 900_000);
    }
  }

  @Test
  void containsTrueTimeWhenOneClockReturnsFromJointJump() {
    startPolling();
    wallOffsetMillis = DAY_MILLIS;
    storeOffsetMillis = DAY_MILLIS;
    poll.run();

    wallOffsetMillis = 0;

    assertInterval(DAY_MILLIS, /* isBounded= */ false);
  }

  @Test
  void containsTrueTimeWhileHostClockDriftsWithMonotonicClock() {
    startPolling();
    for (int second = 0; second < 60; second++) {
      elapsedMillis += 1_000;
      storeOffsetMillis -= 100;
      poll.run();
    }

    assertInterval(-6_000, /* isBounded= */ true);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "-1, 0", "0, 1", "0, -1", "-3, 0", "0, -4"})
  void trustsNeitherClockIfOneIsDaysWrongAtTheStart(int wallDays, int storeDays) {
    elapsedMillis = 3 * DAY_MILLIS;
    wallOffsetMillis = wallDays * DAY_MILLIS;
    storeOffsetMillis = storeDays * DAY_MILLIS;
    startPolling();

    assertInterval(wallOffsetMillis + storeOffsetMillis, /* isBounded= */ false);
  }

  @ParameterizedTest
  @CsvSource({"0, 61, false", "61, 0, false", "0, 30, true", "30, 0, true"})
  void appliesConfiguredMaxSkew(int wallSeconds, int storeSeconds, boolean isBounded) {
    wallOffsetMillis = wallSeconds * 1_000L;
    var strictSource =
        new TimeSource(this, () -> getTrueMillis() + storeSeconds * 1_000L, Duration.ofMinutes(1));

    assertThat(strictSource.readTime().isBounded()).isEqualTo(isBounded);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsStepOfBothClocksInEitherOrder(boolean isStoreFirst) {
    startPolling();
    wallOffsetMillis = isStoreFirst ? 0 : DAY_MILLIS;
    storeOffsetMillis = isStoreFirst ? DAY_MILLIS : 0;
    poll.run();
    assertThat(refreshCount).isEqualTo(1);

    wallOffsetMillis = DAY_MILLIS;
    storeOffsetMillis = DAY_MILLIS;
    assertThat(source.readTime()).isEqualTo(TimeInterval.ofInstant(getWallMillis()));
    assertThat(source.findTimeBeforeJump()).hasValue(getTrueMillis());
    elapsedMillis += 60_000;
    assertThat(source.findTimeBeforeJump()).isEmpty();
  }

  @Test
  void letsNoSlowResponseConfirmHostClock() {
    wallOffsetMillis = 8_000;
    var serverClock = new ServerClock();
    var slowSource = new TimeSource(this, () -> serverClock.getMillis(getNanos(), getWallMillis()));

    for (int roundTripMillis : new int[] {4_000, 0}) {
      elapsedMillis += 4_000;
      serverClock.recordDate(
          RFC_1123_DATE_TIME.format(Instant.ofEpochMilli(getTrueMillis()).atOffset(ZoneOffset.UTC)),
          getNanos() - MILLISECONDS.toNanos(roundTripMillis),
          getNanos());
      slowSource.readTime();
    }

    assertThat(slowSource.readTime().earliestMillis()).isEqualTo(getTrueMillis());
  }

  @Test
  void requestsDatesOnlyForTenSecondsOfALastingSkew() {
    startPolling();
    storeOffsetMillis = DAY_MILLIS;
    for (int count = 0; count < 100; count++) {
      elapsedMillis += 250;
      poll.run();
    }

    assertThat(refreshCount).isEqualTo(40);
  }

  @Test
  void detectsStepOfWallClockDuringStoreOutage() {
    startPolling();
    isStoreKnown = false;
    elapsedMillis += 250;
    assertInterval(0, /* isBounded= */ true);

    wallOffsetMillis = DAY_MILLIS;
    assertInterval(DAY_MILLIS, /* isBounded= */ false);
  }

  @Test
  void waitsForStoreAfterJumpOfBothLocalClocks() {
    startPolling();
    elapsedMillis += DAY_MILLIS;
    storeOffsetMillis = -DAY_MILLIS;
    isStoreKnown = false;
    assertThat(source.readTime().isBounded()).isFalse();

    isStoreKnown = true;
    assertThat(source.readTime())
        .isEqualTo(new TimeInterval(START_MILLIS, START_MILLIS + DAY_MILLIS, false));
  }

  @Test
  void resumesAtFirstDateAfterPause() {
    startPolling();
    elapsedMillis += 30_000;
    isStoreKnown = false;
    poll.run();
    assertThat(source.readTime().isBounded()).isFalse();
    assertThat(refreshCount).isEqualTo(1);

    isStoreKnown = true;
    assertInterval(0, /* isBounded= */ true);
  }

  private void assertInterval(long errorMillis, boolean isBounded) {
    assertThat(source.readTime())
        .isEqualTo(
            new TimeInterval(
                getTrueMillis() + Math.min(0, errorMillis),
                getTrueMillis() + Math.max(0, errorMillis),
                isBounded));
  }

  private void startPolling() {
    source.startPolling(() -> refreshCount++);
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
