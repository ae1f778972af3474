package io.orgledger.ledger.usage;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.UndonePeriods;
import io.orgledger.ledger.proto.UndonePeriods.Period;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.List;
import java.util.OptionalLong;

/**
 * Recognizes a late event that is sent again after a restore: an invoice that the restore has kept
 * has billed it, but it is in the period of a removed one. In a slot, the repetition of the removed
 * invoice would bill it again.
 */
public final class ResentUsage {
  public static final Codec<UndonePeriods> CODEC = Codecs.of(UndonePeriods::parseFrom);

  private ResentUsage() {}

  /** Returns the time with which such an {@code event} must be billed, or nothing for any other. */
  static OptionalLong findBillingTime(Transaction transaction, UsageEvent event) {
    List<Long> versions = transaction.listUndoneRequestVersions();
    UndonePeriods stored =
        versions.isEmpty() ? null : transaction.get(EntryNames.UNDONE_PERIODS, CODEC);
    return stored == null
        ? OptionalLong.empty()
        : versions.stream()
            .flatMapToLong(
                version ->
                    findBillingTime(stored, version, event.timestamp().toEpochMilli()).stream())
            .findFirst();
  }

  private static OptionalLong findBillingTime(
      UndonePeriods stored, long version, long eventMillis) {
    Period billing =
        stored.getPeriodsList().stream()
            .filter(
                period -> period.getVersion() > version && eventMillis < period.getBeforeMillis())
            .findFirst()
            .orElse(null);
    if (billing == null || billing.getLastNumberAtRemoval() != 0) {
      return OptionalLong.empty();
    }
    long removedBeforeMillis =
        stored.getPeriodsList().stream()
            .filter(
                period ->
                    period.getVersion() < billing.getVersion()
                        && period.getLastNumberAtRemoval() >= billing.getInvoiceNumber())
            .mapToLong(Period::getBeforeMillis)
            .max()
            .orElse(Long.MIN_VALUE);
    return eventMillis < removedBeforeMillis
        ? OptionalLong.of(Math.max(billing.getBeforeMillis() - 1, removedBeforeMillis))
        : OptionalLong.empty();
  }
}
