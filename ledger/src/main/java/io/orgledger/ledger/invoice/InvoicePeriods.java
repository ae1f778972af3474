package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.job.JobPeriods;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import org.jspecify.annotations.Nullable;

/**
 * Gives each period id to one invoice. An invoice's webhook ids derive from its period id, which is
 * its own id unless an edit has moved its run.
 */
final class InvoicePeriods {
  private InvoicePeriods() {}

  /** Returns the invoice whose webhook ids derive from {@code periodId}. */
  static @Nullable Invoice findInvoice(StateView view, String periodId) {
    long number = view.getLong(EntryNames.ofPeriodId(periodId));
    if (number != 0) {
      return InvoiceStore.findInvoice(view, number);
    }
    Invoice invoice = InvoiceStore.findInvoice(view, periodId);
    if (invoice == null || invoice.getPeriodId().isEmpty()) {
      return invoice;
    }
    // An earlier release collects an invoice under its own id.
    String webhookId =
        InvoiceCollection.deriveWebhookId(view, periodId, invoice.getCollectionCount());
    return webhookId.equals(invoice.getCollectionId()) ? invoice : null;
  }

  /** Returns the period id for a caller's invoice {@code id}, unless that period is invoiced. */
  static String selectPeriodId(StateView view, String id) {
    String periodId =
        JobPeriods.listPeriodIds(view, id).stream()
            .filter(candidate -> findInvoice(view, candidate) == null)
            .findFirst()
            .orElse(id);
    Invoice other = findInvoice(view, periodId);
    if (other != null) {
      throw new RejectedException(
          Rejections.ALREADY_EXISTS,
          "the period of invoice "
              + InvalidInputException.quoteText(id)
              + " already has the invoice "
              + InvalidInputException.quoteText(other.getId()));
    }
    return periodId;
  }

  /** Gives the unused {@code periodId} to the invoice {@code number}, which has another id. */
  static void reservePeriodId(Transaction transaction, String periodId, long number) {
    transaction.put(EntryNames.ofPeriodId(periodId), Codec.LONG, number);
    Invoice sameId = InvoiceStore.findInvoice(transaction, periodId);
    if (sameId == null) {
      // An earlier release then refuses an invoice with that id too.
      transaction.put(EntryNames.ofInvoiceId(periodId), Codec.LONG, number);
    } else {
      // Its stored collection count depends on the reservation.
      InvoiceStore.putInvoice(transaction, sameId.toBuilder());
    }
  }

  /** Lets {@code invoice} replace a run. Returns false if it is null, or has replaced another. */
  static boolean replaceRun(Transaction transaction, @Nullable Invoice invoice) {
    return invoice != null
        && transaction.add(EntryNames.ofMatchedRunCount(invoice.getNumber()), 1) == 1;
  }
}
