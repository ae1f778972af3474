package io.orgledger.ledger.invoice;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static java.util.Objects.requireNonNullElse;

import io.orgledger.api.EntryChange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.UndonePeriods;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.ResentUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Records the usage invoices that a restore removes before one that it keeps. Resent events need
 * their periods, and a later restore across this one needs their lines.
 */
final class RemovedPeriods {
  private final Transaction transaction;
  private final Map<Long, Long> versionsByNumber = new HashMap<>();
  private final List<Invoice> earlierRemoved = new ArrayList<>();

  /** Takes the entries that the restore has changed. */
  RemovedPeriods(Transaction transaction, List<EntryChange> changes) {
    this.transaction = transaction;
    for (EntryChange change : changes) {
      String name = NAMESPACE.findLocalName(change.name());
      byte[] undone = change.oldValue();
      if (name == null || undone == null) {
        continue;
      }
      if (name.startsWith(EntryNames.USAGE_MOVE_PREFIX)) {
        UsageMove move = UsageMoves.CODEC.decode(undone);
        if (move.getKind() == UsageMove.Kind.KIND_CREATION) {
          versionsByNumber.put(move.getInvoiceNumber(), move.getVersion());
        }
      } else if (name.equals(EntryNames.UNDONE_PERIODS)) {
        for (UndonePeriods.Period period : ResentUsage.CODEC.decode(undone).getPeriodsList()) {
          versionsByNumber.put(period.getInvoiceNumber(), period.getVersion());
        }
      } else if (name.startsWith(EntryNames.REMOVED_INVOICE_PREFIX)) {
        earlierRemoved.add(Codecs.INVOICE.decode(undone));
      }
    }
  }

  /**
   * Returns the invoices that an undone restore has removed, and that the target lacks. Their
   * {@code last_number_at_void} is that of the removal.
   */
  List<Invoice> listEarlierRemoved() {
    return earlierRemoved.stream()
        .filter(invoice -> InvoiceStore.findInvoice(transaction, invoice.getNumber()) == null)
        .toList();
  }

  void storePeriods(List<Invoice> kept, List<Invoice> removed) {
    long lastKeptNumber =
        kept.stream()
            .filter(Invoice::hasUsageBeforeMillis)
            .mapToLong(Invoice::getNumber)
            .max()
            .orElse(0);
    List<Invoice> preceding =
        removed.stream()
            .filter(
                invoice -> invoice.hasUsageBeforeMillis() && invoice.getNumber() < lastKeptNumber)
            .map(invoice -> earlierRemoved.contains(invoice) ? invoice : markRemoved(invoice))
            .toList();
    if (preceding.isEmpty()) {
      return;
    }
    for (Invoice invoice : preceding) {
      String name = EntryNames.ofRemovedInvoice(invoice.getNumber());
      // Gives the change record the old value.
      transaction.get(name);
      transaction.put(name, Codecs.INVOICE, invoice);
    }
    UndonePeriods past =
        requireNonNullElse(
            transaction.get(EntryNames.UNDONE_PERIODS, ResentUsage.CODEC),
            UndonePeriods.getDefaultInstance());
    List<UndonePeriods.Period> periods =
        Stream.of(past.getPeriodsList(), listPeriods(kept, true), listPeriods(preceding, false))
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(UndonePeriods.Period::getVersion))
            .toList();
    transaction.put(
        EntryNames.UNDONE_PERIODS,
        ResentUsage.CODEC,
        UndonePeriods.newBuilder().addAllPeriods(periods).build());
  }

  private Invoice markRemoved(Invoice invoice) {
    return invoice.toBuilder()
        .setLastNumberAtVoid(transaction.getLong(EntryNames.LAST_INVOICE_NUMBER))
        .build();
  }

  /** Omits the invoices from below feature level 4, whose versions are not known. */
  private List<UndonePeriods.Period> listPeriods(List<Invoice> invoices, boolean isKept) {
    List<UndonePeriods.Period> periods = new ArrayList<>();
    for (Invoice invoice : invoices) {
      Long version = versionsByNumber.get(invoice.getNumber());
      if (version != null) {
        periods.add(
            UndonePeriods.Period.newBuilder()
                .setInvoiceNumber(invoice.getNumber())
                .setVersion(version)
                .setBeforeMillis(invoice.getUsageBeforeMillis())
                .setLastNumberAtRemoval(isKept ? 0 : invoice.getLastNumberAtVoid())
                .build());
      }
    }
    return periods;
  }
}
