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
    // The repeated run of a job has no request id, and preceded every invoice of its time.
    List<Long> versions =
        transaction.getFiredTimer() != null ? List.of(0L) : transaction.listUndoneRequestVersions();
    UndonePeriods stored =
        versions.isEmpty()
            ? null
            : transaction.get(EntryNames.UNDONE_PERIODS_PREFIX + event.meter(), CODEC);
    if (stored == null) {
      return OptionalLong.empty();
    }
    long eventMillis = event.timestamp().toEpochMilli();
    return versions.stream()
        .sorted()
        .flatMap(version -> findPeriod(stored, version, eventMillis).stream())
        .filter(Period::hasDifferenceMillis)
        .mapToLong(Period::getDifferenceMillis)
        .findFirst();
  }

  private static Optional<Period> findPeriod(UndonePeriods stored, long version, long eventMillis) {
    return stored.getPeriodsList().stream()
        .filter(
            period -> period.getVersion() > version && eventMillis < period.getEventsEndMillis())
        .findFirst();
  }
}
