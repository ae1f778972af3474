package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.job.RunInvoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import org.jspecify.annotations.Nullable;

/**
 * Carries invoices across a restore if their collection has advanced since its target. The payment
 * provider keeps what it has charged, so an earlier state of such an invoice could charge again.
 */
public final class CollectedInvoices {
  private CollectedInvoices() {}

  /** Returns whether a restore keeps {@code current} in place of {@code past}. */
  public static boolean isKept(@Nullable Invoice current, @Nullable Invoice past) {
    return current != null
        && !selectCollection(current)
            .equals(selectCollection(past == null ? Invoice.getDefaultInstance() : past));
  }

  private static Invoice selectCollection(Invoice invoice) {
    return Invoice.newBuilder()
        .setCollectionCount(invoice.getCollectionCount())
        .setCollectionId(invoice.getCollectionId())
        .setCollectionResult(invoice.getCollectionResult())
        .setCollectionRecord(invoice.getCollectionRecord())
        .addAllPayments(invoice.getPaymentsList())
        .build();
  }

  /**
   * Stores {@code current} again in a restored state, whose invoice of that number is {@code past}.
   */
  public static void keepInvoice(Transaction transaction, Invoice current, @Nullable Invoice past) {
    if (past != null) {
      InvoiceStore.putInvoice(transaction, current.toBuilder());
    } else if (InvoiceStore.findInvoice(transaction, current.getId()) != null) {
      throw new RejectedException(
          Rejections.ALREADY_EXISTS,
          "the id "
              + InvalidInputException.quoteText(current.getId())
              + " had another invoice at that point than the one that has been collected since");
    } else {
      // The claim keeps the run of a restored job from billing the period again.
      RunInvoices.issueCallerInvoice(
          transaction,
          current.getId(),
          InvoicePeriods.getPeriodId(current),
          periodId -> insertInvoice(transaction, current));
    }
    boolean wasBilled = past != null && !past.getIsUsageReturned();
    if (wasBilled && current.getIsUsageReturned()) {
      InvoiceUsage.returnLines(transaction, current.toBuilder());
    } else if (!wasBilled && !current.getIsUsageReturned()) {
      InvoiceUsage.takeLinesAgain(transaction, current);
    }
  }

  private static Invoice insertInvoice(Transaction transaction, Invoice invoice) {
    transaction.put(EntryNames.ofInvoiceId(invoice.getId()), Codec.LONG, invoice.getNumber());
    if (!invoice.getPeriodId().isEmpty()) {
      InvoicePeriods.reservePeriodId(transaction, invoice.getPeriodId(), invoice.getNumber());
    }
    return InvoiceStore.putInvoice(transaction, invoice.toBuilder());
  }
}
