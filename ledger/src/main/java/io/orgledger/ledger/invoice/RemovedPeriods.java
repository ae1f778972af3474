package io.orgledger.ledger.invoice;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import io.orgledger.api.EntryChange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.ArrayList;
import java.util.List;

/**
 * Records the usage invoices that a restore removes before a kept one. A later restore across this
 * one needs their lines.
 */
final class RemovedPeriods {
  private final Transaction transaction;
  private final List<Invoice> earlierRemoved = new ArrayList<>();

  /** Takes the entries that the restore has changed. */
  RemovedPeriods(Transaction transaction, List<EntryChange> changes) {
    this.transaction = transaction;
    for (EntryChange change : changes) {
      String name = NAMESPACE.findLocalName(change.name());
      byte[] undone = change.oldValue();
      if (name != null && undone != null && name.startsWith(EntryNames.REMOVED_INVOICE_PREFIX)) {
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
    for (Invoice invoice : removed) {
      if (invoice.hasUsageBeforeMillis() && invoice.getNumber() < lastKeptNumber) {
        String name = EntryNames.ofRemovedInvoice(invoice.getNumber());
        // Gives the change record the old value.
        transaction.get(name);
        transaction.put(
            name,
            Codecs.INVOICE,
            earlierRemoved.contains(invoice) ? invoice : markRemoved(invoice));
      }
    }
  }

  private Invoice markRemoved(Invoice invoice) {
    return invoice.toBuilder()
        .setLastNumberAtVoid(transaction.getLong(EntryNames.LAST_INVOICE_NUMBER))
        .build();
  }
}
