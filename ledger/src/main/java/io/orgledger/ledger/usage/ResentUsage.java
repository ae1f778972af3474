package io.orgledger.ledger.usage;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.UndonePeriods;
import io.orgledger.ledger.proto.UndonePeriods.Period;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Recognizes an event that is sent again after a restore, and that a kept invoice has billed. It is
 * added to the negative sum that the restore has stored for that invoice's line. In a slot, an
 * invoice whose period ends between the two would bill the event again.
 */
public final class ResentUsage {
  public static final Codec<UndonePeriods> CODEC = Codecs.of(UndonePeriods::parseFrom);

  private ResentUsage() {}

  /** Returns the time with which such an {@code event} must be billed, or nothing for any other. */
  static OptionalLong findBillingTime(Transaction transaction, UsageEvent event) {
    // The run of a job has no request id, and is assumed to precede every invoice of its time.
    boolean isJobRun = transaction.getFiredTimer() != null;
    List<Long> versions = isJobRun ? List.of(0L) : transaction.listUndoneRequestVersions();
    UndonePeriods stored =
        versions.isEmpty()
            ? null
            : transaction.get(EntryNames.UNDONE_PERIODS_PREFIX + event.meter(), CODEC);
    if (stored == null) {
      return OptionalLong.empty();
    }
    long eventMillis = event.timestamp().toEpochMilli();
    Period billing = null;
    for (long version : versions.stream().sorted().toList()) {
      Period period =
          findPeriod(stored, version, eventMillis).filter(Period::hasDifferenceMillis).orElse(null);
      if (period != null && (billing == null || hasTakenResentEvent(period, billing, version))) {
        billing = period;
      }
    }
    return billing == null || (isJobRun && !hasOutstandingSum(transaction, event.meter(), billing))
        ? OptionalLong.empty()
        : OptionalLong.of(billing.getDifferenceMillis());
  }

  /** Returns whether {@code period} has an undone quantity that is neither resent nor credited. */
  private static boolean hasOutstandingSum(Transaction transaction, String meter, Period period) {
    List<UsageSum> sums =
        ReturnedUsage.decodeSums(transaction.get(EntryNames.RETURNED_USAGE_PREFIX + meter));
    return sums.stream()
        .filter(sum -> sum.latestMillis() == period.getDifferenceMillis())
        .anyMatch(sum -> sum.quantity().signum() != 0);
  }

  /**
   * Returns whether {@code later} has taken the event that {@code version} added to the sum of
   * {@code earlier}. If a restore has computed that sum after {@code version}, it lacks the event.
   */
  private static boolean hasTakenResentEvent(Period later, Period earlier, long version) {
    return earlier.getRestoreVersion() < version
        && earlier.getDifferenceMillis() <= later.getDifferenceMillis();
  }

  private static Optional<Period> findPeriod(UndonePeriods stored, long version, long eventMillis) {
    return stored.getPeriodsList().stream()
        .filter(
            period -> period.getVersion() > version && eventMillis < period.getEventsEndMillis())
        .findFirst();
  }
}
