package io.orgledger.testkit.check;

import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.Outcome;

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

  /** Checks the events that were sent after {@code stableMicros}. */
  static void checkAvailability(KeyRecords records, long stableMicros) {
    records.addChecked(Property.AVAILABILITY, 1);
    boolean hasAcceptedWrite = false;
    for (Attempt attempt : records.attempts) {
      if (attempt.getKind() == Kind.EVENT && attempt.getStartMicros() >= stableMicros) {
        hasAcceptedWrite |= RecordedWrite.isAcknowledgement(attempt);
        // A failed connection is no violation: the URL may be that of a replica that is gone.
        if (attempt.getOutcome() == Outcome.UNAVAILABLE
            || attempt.getOutcome() == Outcome.UNKNOWN) {
          records.addViolation(Property.AVAILABILITY, "%s in a stable cluster", attempt);
        }
      }
    }
    if (!hasAcceptedWrite) {
      records.addViolation(Property.AVAILABILITY, "no write was accepted in the stable cluster");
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
