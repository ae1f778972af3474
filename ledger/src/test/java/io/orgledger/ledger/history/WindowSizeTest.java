package io.orgledger.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowSizeTest {
  @ParameterizedTest
  @CsvSource({
    // Both passes of a repeated hour, and the day that has them.
    "HOUR, Europe/Berlin, 2027-10-31T00:30:00Z, 2027-10-31T00:00:00Z, 2027-10-31T01:00:00Z",
    "HOUR, Europe/Berlin, 2027-10-31T01:30:00Z, 2027-10-31T01:00:00Z, 2027-10-31T02:00:00Z",
    "DAY, Europe/Berlin, 2027-10-31T01:30:00Z, 2027-10-30T22:00:00Z, 2027-10-31T23:00:00Z",
    "MONTH, Europe/Berlin, 2027-02-28T23:00:00Z, 2027-02-28T23:00:00Z, 2027-03-31T22:00:00Z",
    "HOUR, Asia/Kolkata, 2027-01-07T10:00:00Z, 2027-01-07T09:30:00Z, 2027-01-07T10:30:00Z",
    // A repeated half hour.
    "HOUR, Australia/Lord_Howe, 2027-04-03T15:10:00Z, 2027-04-03T15:00:00Z, 2027-04-03T15:30:00Z",
    // A day without a midnight.
    "DAY, America/Havana, 2027-03-14T12:00:00Z, 2027-03-14T05:00:00Z, 2027-03-15T04:00:00Z"
  })
  void windowFollowsLocalTime(
      WindowSize size, ZoneId zone, Instant time, Instant start, Instant end) {
    assertThat(size.getStart(time, zone)).isEqualTo(start);
    assertThat(size.getEnd(time, zone)).isEqualTo(end);
  }
}
