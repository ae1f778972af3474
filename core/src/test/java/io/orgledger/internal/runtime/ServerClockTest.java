package io.orgledger.internal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ServerClockTest {
  @Test
  void ignoresJumpOfMonotonicClock() {
    var clock = new ServerClock();
    clock.recordDate("Thu, 07 Jan 2027 10:00:00 GMT", 0);
    long dateMillis = Instant.parse("2027-01-07T10:00:00Z").toEpochMilli();

    assertThat(clock.getMillis(Duration.ofSeconds(2).toNanos())).isEqualTo(dateMillis + 2_000);
    assertThat(clock.getMillis(Duration.ofDays(400).toNanos())).isLessThan(dateMillis + 60_000);
  }
}
