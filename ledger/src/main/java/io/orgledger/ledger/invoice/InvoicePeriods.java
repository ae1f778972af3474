package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceOrBuilder;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import org.jspecify.annotations.Nullable;

/**
 * Gives each period id to one invoice. An invoice's webhook ids derive from its period id, which is
 * its own id unless an edit has moved its run.
 */
public final class InvoicePeriods {
  /**
   * Marks the time in an invoice id as a period, and distinguishes an id from one that is taken.
   */
  public static final String PERIOD_SUFFIX = "_";

  private InvoicePeriods() {}

  public static String getPeriodId(InvoiceOrBuilder invoice) {
    return invoice.getPeriodId().isEmpty() ? invoice.getId() : invoice.getPeriodId();
  }

  /** Returns the invoice that has or has reserved {@code periodId}. */
  public static @Nullable Invoice findInvoice(StateView view, String periodId) {
    long number = view.getLong(EntryNames.ofPeriodId(periodId));
    if (number != 0) {
      return InvoiceStore.findInvoice(view, number);
    }
    Invoice invoice = InvoiceStore.findInvoice(view, periodId);
    return invoice != null && invoice.getPeriodId().isEmpty() ? invoice : null;
  }

  /** Rejects the new invoice {@code id} if another one has {@code periodId}. */
  public static void checkUnused(StateView view, String id, String periodId) {
    Invoice other = findInvoice(view, periodId);
    if (other != null) {
      throw newConflict(id, other);
    }
  }

  public static RejectedException newConflict(String id, Invoice other) {
    return new RejectedException(
        Rejections.ALREADY_EXISTS,
        "the period of invoice "
            + InvalidInputException.quoteText(id)
            + " already has the invoice "
            + InvalidInputException.quoteText(other.getId()));
  }

  /** Gives {@code periodId} to the invoice {@code number}, unless an invoice has it. */
  public static void reservePeriodId(Transaction transaction, String periodId, long number) {
    if (findInvoice(transaction, periodId) == null) {
      transaction.put(EntryNames.ofPeriodId(periodId), Codec.LONG, number);
    }
  }
}
