package io.orgledger.ledger.history;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;

/** A unit of local time. A day or month has the length that its time zone gives it. */
public enum WindowSize {
  /** A repeated hour is two windows. */
  HOUR,
  DAY,
  MONTH;

  /** Returns the start of the window that contains {@code time}. */
  Instant getStart(Instant time, ZoneId zone) {
    ZonedDateTime local = time.atZone(zone);
    return switch (this) {
      case HOUR -> {
        Instant start = local.toOffsetDateTime().truncatedTo(ChronoUnit.HOURS).toInstant();
        // An offset can change by half an hour.
        var transition = zone.getRules().previousTransition(time.plusNanos(1));
        yield transition != null && transition.getInstant().isAfter(start)
            ? transition.getInstant()
            : start;
      }
      case DAY -> local.toLocalDate().atStartOfDay(zone).toInstant();
      case MONTH -> local.toLocalDate().withDayOfMonth(1).atStartOfDay(zone).toInstant();
    };
  }

  /** Returns the start of the window after the one that contains {@code time}. */
  Instant getEnd(Instant time, ZoneId zone) {
    ZonedDateTime local = time.atZone(zone);
    return switch (this) {
      case HOUR -> {
        Instant end =
            local.toOffsetDateTime().truncatedTo(ChronoUnit.HOURS).plusHours(1).toInstant();
        var transition = zone.getRules().nextTransition(time);
        yield transition != null && transition.getInstant().isBefore(end)
            ? transition.getInstant()
            : end;
      }
      case DAY -> local.toLocalDate().plusDays(1).atStartOfDay(zone).toInstant();
      case MONTH ->
          local.toLocalDate().withDayOfMonth(1).plusMonths(1).atStartOfDay(zone).toInstant();
    };
  }
}
