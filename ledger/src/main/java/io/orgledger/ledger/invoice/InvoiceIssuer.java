package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.storage.EntryNames;

/** Stores a new invoice, whose id and period id are unused, and starts its collection. */
public final class InvoiceIssuer {
  private static final int ISSUER_FEATURE_LEVEL = 4;

  private InvoiceIssuer() {}

  /** Issues the invoice of a job's run. */
  public static Invoice issueRunInvoice(
      Transaction transaction, InvoiceRequest request, String periodId) {
    return issueInvoice(
        transaction,
        request,
        periodId,
        InvoiceNumbers.takeNextNumber(transaction),
        /* isIssuedByRun= */ transaction.getFeatureLevel() >= ISSUER_FEATURE_LEVEL);
  }

  static Invoice issueInvoice(
      Transaction transaction,
      InvoiceRequest request,
      String periodId,
      long number,
      boolean isIssuedByRun) {
    transaction.put(EntryNames.ofInvoiceId(request.getId()), Codec.LONG, number);
    Invoice.Builder invoice =
        InvoiceDraft.buildInvoice(transaction, request, number)
            .setRequiresAmount(transaction.isRestored())
            .setIsIssuedByRun(isIssuedByRun);
    if (!periodId.equals(request.getId())) {
      invoice.setPeriodId(periodId);
      InvoicePeriods.reservePeriodId(transaction, periodId, number);
    }
    return request.getCollect() && InvoiceCollection.isCollectable(invoice)
        ? InvoiceCollection.startCollection(transaction, invoice, /* isConfirmed= */ false)
        : InvoiceStore.putInvoice(transaction, invoice);
  }
}
