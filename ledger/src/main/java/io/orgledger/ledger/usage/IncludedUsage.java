package io.orgledger.ledger.usage;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import io.orgledger.api.Codec;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.IncludedSums;
import io.orgledger.ledger.proto.IncludedSums.Sum;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Timestamps;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Puts the usage of an application's own command into its change record. The meter's entries do not
 * show that usage if the same write bills it.
 */
public final class IncludedUsage {
  private static final Codec<IncludedSums> CODEC = Codecs.of(IncludedSums::parseFrom);
  private static final int MIN_FEATURE_LEVEL = 4;

  /** The records of these commands show their event. Their classes depend on this package. */
  private static final Set<String> LEDGER_COMMAND_NAMES =
      Set.of("usage", "job.fire", "transaction");

  private IncludedUsage() {}

  static void recordEvent(Transaction transaction, UsageEvent event) {
    if (LEDGER_COMMAND_NAMES.contains(transaction.getCommandName())
        || transaction.getFeatureLevel() < MIN_FEATURE_LEVEL
        || transaction instanceof ImportTransaction) {
      return;
    }
    String name = EntryNames.INCLUDED_SUMS_PREFIX + event.meter();
    IncludedSums stored = transaction.get(name, CODEC);
    IncludedSums.Builder included =
        stored != null && stored.getVersion() == transaction.getVersion()
            ? stored.toBuilder()
            : IncludedSums.newBuilder().setVersion(transaction.getVersion());
    long invoiceNumber = transaction.getLong(EntryNames.LAST_INVOICE_NUMBER);
    long millis = event.timestamp().toEpochMilli();
    Sum.Builder sum =
        included.getSumsBuilderList().stream()
            .filter(
                other ->
                    other.getLastInvoiceNumber() == invoiceNumber
                        && Timestamps.toQuarterHour(other.getLatestMillis())
                            == Timestamps.toQuarterHour(millis))
            .findAny()
            .orElseGet(
                () ->
                    included
                        .addSumsBuilder()
                        .setLastInvoiceNumber(invoiceNumber)
                        .setLatestMillis(millis)
                        .setQuantity("0"));
    sum.setLatestMillis(Math.max(sum.getLatestMillis(), millis))
        .setQuantity(
            Decimals.formatDecimal(new BigDecimal(sum.getQuantity()).add(event.quantity())));
    transaction.put(name, CODEC, included.build());
  }

  /**
   * Returns the recorded usage of {@code meter} in one write, or null if it has none.
   *
   * @param entriesByName all changes of the write, by their qualified names
   */
  public static @Nullable List<Sum> findSums(String meter, Map<String, EntryChange> entriesByName) {
    EntryChange entry =
        entriesByName.get(NAMESPACE.qualifyName(EntryNames.INCLUDED_SUMS_PREFIX + meter));
    byte[] value = entry == null ? null : entry.newValue();
    return value == null ? null : CODEC.decode(value).getSumsList();
  }
}
