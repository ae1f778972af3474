package io.orgledger.ledger.invoice;

import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Invoice.Status;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads and writes the entry of one invoice. */
public final class InvoiceStore {
  /** What 04821e5a adds to the stored status of an unsettled invoice with a period id. */
  private static final int STATUS_OFFSET = 100;

  private InvoiceStore() {}

  static Invoice decodeInvoice(byte[] value) {
    return decodeStatus(Codecs.INVOICE.decode(value));
  }

  static Invoice decodeStatus(Invoice stored) {
    return stored.getStatusValue() < STATUS_OFFSET
        ? stored
        : stored.toBuilder().setStatusValue(stored.getStatusValue() - STATUS_OFFSET).build();
  }

  public static @Nullable Invoice findInvoice(StateView view, long number) {
    byte[] value = view.get(EntryNames.ofInvoice(number));
    return value == null ? null : decodeInvoice(value);
  }

  /** Ignores an index entry with which 04821e5a only reserves a period id. */
  public static @Nullable Invoice findInvoice(StateView view, String id) {
    long number = view.getLong(EntryNames.ofInvoiceId(id));
    Invoice invoice = number == 0 ? null : findInvoice(view, number);
    return invoice != null && invoice.getId().equals(id) ? invoice : null;
  }

  static Invoice getInvoice(StateView view, String id) {
    Invoice invoice = findInvoice(view, id);
    if (invoice == null) {
      throw Rejections.newNotFound("invoice", id);
    }
    return invoice;
  }

  static Invoice.Builder editInvoice(StateView view, String id, Status expectedStatus) {
    Invoice invoice = getInvoice(view, id);
    if (invoice.getStatus() != expectedStatus) {
      throw newStatusError(
          id,
          "must be "
              + formatStatus(expectedStatus)
              + ", but is "
              + formatStatus(invoice.getStatus()));
    }
    return invoice.toBuilder();
  }

  static Invoice putInvoice(Transaction transaction, Invoice.Builder builder) {
    Invoice invoice = builder.build();
    transaction.put(EntryNames.ofInvoice(invoice.getNumber()), Codecs.INVOICE, invoice);
    return invoice;
  }

  static RejectedException newStatusError(String id, String reason) {
    return new RejectedException(
        Rejections.INVALID_STATUS, "invoice " + InvalidInputException.quoteText(id) + " " + reason);
  }

  static String formatStatus(Status status) {
    return status.name().substring("STATUS_".length()).toLowerCase(Locale.ROOT);
  }
}
