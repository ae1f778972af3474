package io.orgledger.testkit.check;

import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.Outcome;
import io.orgledger.testkit.history.proto.StablePeriod;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Checks each total that was read against the events up to the read's version. */
final class UsageCheck {
  private UsageCheck() {}

  static void checkTotals(KeyRecords records, RunningSum usage) {
    for (Attempt read : records.attempts) {
      if (read.getOutcome() == Outcome.READ) {
        records.addChecked(KeyRecords.getProperty(read), 1);
        if (!usage.allowsSum(read.getVersion(), read.getResult(), KeyRecords.getEndMicros(read))) {
          records.addViolation(
              KeyRecords.getProperty(read),
              "%s has total=%d, expected %d",
              read,
              read.getResult(),
              usage.getAcknowledgedSum(read.getVersion()));
        }
      }
    }
    for (FinalState state : records.finalStates) {
      records.addChecked(Property.DURABILITY, 1);
      if (!usage.allowsSum(Long.MAX_VALUE, state.getTotal(), Long.MAX_VALUE)) {
        long expected = usage.getAcknowledgedSum(Long.MAX_VALUE);
        records.addViolation(
            classifyDifference(records, state.getTotal() - expected),
            "the store has total=%d, but the acknowledged events sum to %d",
            state.getTotal(),
            expected);
      }
    }
  }

  /** Checks the events that were sent during {@code period}. */
  static void checkAvailability(KeyRecords records, StablePeriod period) {
    records.addChecked(Property.AVAILABILITY, 1);
    boolean hasAcceptedWrite = false;
    for (Attempt attempt : records.attempts) {
      if (attempt.getKind() == Kind.EVENT
          && attempt.getStartMicros() >= period.getStartMicros()
          && attempt.getStartMicros() < period.getEndMicros()) {
        hasAcceptedWrite |= RecordedWrite.isAcknowledgement(attempt);
        // A failed connection is no violation: the URL may be that of a replica that is gone.
        if (attempt.getOutcome() == Outcome.UNAVAILABLE
            || attempt.getOutcome() == Outcome.UNKNOWN) {
          records.addViolation(Property.AVAILABILITY, "%s in a stable cluster", attempt);
        }
      }
    }
    if (!hasAcceptedWrite) {
      records.addViolation(
          Property.AVAILABILITY,
          "no write was accepted in the stable period from %s",
          Instant.ofEpochMilli(TimeUnit.MICROSECONDS.toMillis(period.getStartMicros())));
    }
  }

  private static Property classifyDifference(KeyRecords records, long difference) {
    if (difference < 0) {
      return Property.DURABILITY;
    }
    boolean matchesRefusal =
        records.getWrites(Kind.EVENT).stream()
            .anyMatch(write -> write.isRefused() && write.getRequest().getAmount() == difference);
    return matchesRefusal ? Property.REFUSALS : Property.EXACTLY_ONCE;
  }
}
