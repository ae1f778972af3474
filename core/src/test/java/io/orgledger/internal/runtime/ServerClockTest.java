package io.orgledger.internal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ServerClockTest {
  @Test
  void ignoresJumpOfMonotonicClock() {
    var clock = new ServerClock();
    clock.recordDate("Thu, 07 Jan 2027 10:00:00 GMT", 0, 0);
    long dateMillis = Instant.parse("2027-01-07T10:00:00Z").toEpochMilli();

    assertThat(clock.getMillis(Duration.ofSeconds(2).toNanos())).isEqualTo(dateMillis + 2_000);
    assertThat(clock.getMillis(Duration.ofDays(400).toNanos())).isZero();
  }

  @Test
  void ignoresDateOfDelayedResponse() {
    var clock = new ServerClock();
    long receivedNanos = Duration.ofSeconds(30).toNanos();
    clock.recordDate("Thu, 07 Jan 2027 10:00:00 GMT", 0, receivedNanos);

    assertThat(clock.getMillis(receivedNanos)).isZero();
  }
}
