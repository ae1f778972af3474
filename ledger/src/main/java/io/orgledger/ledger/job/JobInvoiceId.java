package io.orgledger.ledger.job;

import static io.orgledger.ledger.invoice.InvoicePeriods.PERIOD_SUFFIX;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An invoice id or period id that names a run: {@code JOB-TIME} with a time in one of the job's
 * schedules, or {@code JOB-TIME_} with a period time.
 */
record JobInvoiceId(String jobId, Instant time, boolean hasPeriodSuffix) {
  private static final Pattern PATTERN =
      Pattern.compile(
          "(.+)-([0-9]{4}-[0-9-]{5}T[0-9:.]+Z)(" + PERIOD_SUFFIX + "?)", Pattern.DOTALL);

  static String formatId(String jobId, Instant time) {
    return jobId + "-" + time;
  }

  static Optional<JobInvoiceId> parseId(String id) {
    Matcher matcher = PATTERN.matcher(id);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    try {
      return Optional.of(Instant.parse(matcher.group(2)))
          // Runs have whole milliseconds.
          .filter(
              time ->
                  time.toString().equals(matcher.group(2))
                      && time.equals(time.truncatedTo(ChronoUnit.MILLIS)))
          .map(time -> new JobInvoiceId(matcher.group(1), time, !matcher.group(3).isEmpty()));
    } catch (DateTimeParseException e) {
      return Optional.empty();
    }
  }
}
