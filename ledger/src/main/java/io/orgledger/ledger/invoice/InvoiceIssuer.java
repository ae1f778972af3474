package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.storage.EntryNames;

/** Stores a new invoice, whose id and period id are unused, and starts its collection. */
public final class InvoiceIssuer {
  private InvoiceIssuer() {}

  public static Invoice issueInvoice(
      Transaction transaction, InvoiceRequest request, String periodId) {
    return issueInvoice(transaction, request, periodId, InvoiceNumbers.takeNextNumber(transaction));
  }

  static Invoice issueInvoice(
      Transaction transaction, InvoiceRequest request, String periodId, long number) {
    transaction.put(EntryNames.ofInvoiceId(request.getId()), Codec.LONG, number);
    Invoice.Builder invoice =
        InvoiceDraft.buildInvoice(transaction, request, number)
            .setRequiresAmount(transaction.isRestored());
    if (!periodId.equals(request.getId())) {
      invoice.setPeriodId(periodId);
      InvoicePeriods.reservePeriodId(transaction, periodId, number);
    }
    return request.getCollect() && InvoiceCollection.isCollectable(invoice)
        ? InvoiceCollection.startCollection(transaction, invoice, /* isConfirmed= */ false)
        : InvoiceStore.putInvoice(transaction, invoice);
  }
}
