package io.orgledger.internal.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerClockTest {
  @Test
  void ignoresJumpOfMonotonicClock() {
    var clock = new ServerClock();
    clock.recordDate("Thu, 07 Jan 2027 10:00:00 GMT", 0, 0);
    long dateMillis = Instant.parse("2027-01-07T10:00:00Z").toEpochMilli();

    assertThat(clock.getMillis(Duration.ofSeconds(2).toNanos(), 0)).isEqualTo(dateMillis + 2_000);
    assertThat(clock.getMillis(Duration.ofDays(400).toNanos(), 0)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"30, false", "10, false", "600, true", "-7200, true"})
  void usesDateOfDelayedResponseOnlyIfItContradictsWallClock(
      long wallOffsetSeconds, boolean usesDate) {
    var clock = new ServerClock();
    long receivedNanos = Duration.ofSeconds(30).toNanos();
    clock.recordDate("Thu, 07 Jan 2027 10:00:00 GMT", 0, receivedNanos);
    long dateMillis = Instant.parse("2027-01-07T10:00:00Z").toEpochMilli();

    assertThat(clock.getMillis(receivedNanos, dateMillis + 1000 * wallOffsetSeconds))
        .isEqualTo(usesDate ? dateMillis : 0);
  }
}
