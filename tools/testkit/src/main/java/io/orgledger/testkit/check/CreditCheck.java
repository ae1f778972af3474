package io.orgledger.testkit.check;

import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.Outcome;
import java.util.List;

/** Replays a key's transactions in version order, and checks each answer against the balance. */
final class CreditCheck {
  private CreditCheck() {}

  static void checkKey(KeyRecords records) {
    List<RecordedWrite> transactions = records.getWrites(Kind.TRANSACTION);
    records.addChecked(Property.CREDIT_LIMITS, transactions.size());
    RunningSum balance = new RunningSum(transactions);
    boolean isExact = transactions.stream().noneMatch(RecordedWrite::isUncertain);
    for (RecordedWrite transaction : transactions) {
      for (Attempt attempt : transaction.attempts) {
        long expected = balance.getAcknowledgedSum(attempt.getVersion());
        if (RecordedWrite.isAcknowledgement(attempt)) {
          long actual = attempt.getResult();
          if (!isWithinLimits(actual)
              || !balance.allowsSum(
                  attempt.getVersion(), actual, KeyRecords.getEndMicros(attempt))) {
            records.addViolation(
                Property.CREDIT_LIMITS,
                "%s has balance=%d, expected %d and a value in [0, %d]",
                attempt,
                actual,
                expected,
                RunNames.CREDIT_LIMIT);
          }
        } else if (attempt.getOutcome() == Outcome.REJECTED
            && isExact
            && isWithinLimits(expected + attempt.getAmount())) {
          records.addViolation(
              Property.CREDIT_LIMITS,
              "%s, but amount=%d fits balance=%d",
              attempt,
              attempt.getAmount(),
              expected);
        }
      }
    }
    long finalBalance = records.getLastState().getBalance();
    if (!isWithinLimits(finalBalance)
        || !balance.allowsSum(Long.MAX_VALUE, finalBalance, Long.MAX_VALUE)) {
      records.addViolation(
          Property.CREDIT_LIMITS,
          "the store has balance=%d, but the acknowledged transactions sum to %d",
          finalBalance,
          balance.getAcknowledgedSum(Long.MAX_VALUE));
    }
  }

  private static boolean isWithinLimits(long balance) {
    return balance >= 0 && balance <= RunNames.CREDIT_LIMIT;
  }
}
