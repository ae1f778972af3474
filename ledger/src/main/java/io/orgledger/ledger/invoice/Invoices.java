package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Invoice.Status;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.PagedScan;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import io.orgledger.ledger.webhook.Deliveries;
import java.util.Locale;

/**
 * The operations on invoices. A {@code String} input is the invoice's id.
 *
 * <p>An invoice starts {@code OPEN}. {@link #PAY} makes it {@code PAID}, {@link #VOID} makes it
 * {@code VOID}, and {@link #COLLECT} makes it {@code COLLECTING}. Only the provider's answer, or
 * {@link #SETTLE}, leaves {@code COLLECTING}: to {@code PAID}, or back to {@code OPEN} if declined.
 */
public final class Invoices {
  /** Delivers the collection of an invoice to the payment provider. */
  public static final Outbox<Webhook, CollectionResult> COLLECTION_OUTBOX =
      Outbox.of(
          "collect",
          Deliveries.WEBHOOK_CODEC,
          Codec.of(
              result -> new byte[] {(byte) result.getNumber()},
              bytes -> CollectionResult.forNumber(bytes[0])),
          (transaction, id, webhook, result) ->
              applyAnswer(transaction, webhook.getInvoice().getId(), result));

  public static final Command<InvoiceRequest, Invoice> CREATE =
      Command.of(
          "invoice.create",
          1,
          Codecs.of(InvoiceRequest::parseFrom),
          Codecs.INVOICE,
          Invoices::createInvoice);

  public static final Command<String, Invoice> PAY =
      newClosingCommand("invoice.pay", Status.STATUS_PAID);

  public static final Command<String, Invoice> VOID =
      newClosingCommand("invoice.void", Status.STATUS_VOID);

  public static final Command<String, Invoice> COLLECT =
      Command.of(
          "invoice.collect",
          1,
          Codec.STRING,
          Codecs.INVOICE,
          (transaction, id) ->
              startCollection(transaction, editInvoice(transaction, id, Status.STATUS_OPEN)));

  /** Records the outcome of a collection that an operator has looked up at the provider. */
  public static final Command<Settlement, Invoice> SETTLE =
      Command.of(
          "invoice.settle",
          1,
          Codecs.of(Settlement::parseFrom),
          Codecs.INVOICE,
          Invoices::settleInvoice);

  public static final Query<String, Invoice> GET =
      Query.of("invoice.get", 1, Codec.STRING, Codecs.INVOICE, Invoices::getInvoice);

  /** Lists invoices, newest first. */
  public static final Query<PageRequest, Page> LIST =
      Query.of("invoice.list", 1, Codecs.PAGE_REQUEST, Codecs.PAGE, Invoices::listInvoices);

  private Invoices() {}

  /** Stores an invoice that another system has issued, and makes later numbers exceed its own. */
  public static Invoice importInvoice(
      Transaction transaction,
      InvoiceRequest request,
      long number,
      Status status,
      long createdAtMillis) {
    InvoiceDraft.checkRequest(request);
    checkNumber("number", number);
    Rejections.checkUnique(!hasInvoice(transaction, request.getId()), "invoice", request.getId());
    Rejections.checkUnique(
        transaction.get(EntryNames.ofInvoice(number)) == null,
        "invoice number",
        Long.toString(number));
    transaction.put(EntryNames.ofInvoiceId(request.getId()), Codec.LONG, number);
    long lastNumber = Math.max(number, transaction.getLong(EntryNames.LAST_INVOICE_NUMBER));
    transaction.put(EntryNames.LAST_INVOICE_NUMBER, Codec.LONG, lastNumber);
    return putInvoice(
        transaction,
        InvoiceDraft.buildInvoice(transaction, request)
            .setNumber(number)
            .setStatus(status)
            .setCreatedAtMillis(createdAtMillis));
  }

  /** Sets the number of the next invoice. Call it after the last {@link #importInvoice}. */
  public static void importNextNumber(Transaction transaction, long nextNumber) {
    checkNumber("next_invoice_number", nextNumber);
    long lastNumber = transaction.getLong(EntryNames.LAST_INVOICE_NUMBER);
    if (nextNumber <= lastNumber) {
      throw new InvalidInputException(
          "next_invoice_number",
          "exceed the highest invoice number " + lastNumber,
          Long.toString(nextNumber));
    }
    transaction.put(EntryNames.LAST_INVOICE_NUMBER, Codec.LONG, nextNumber - 1);
  }

  private static void checkNumber(String field, long number) {
    if (number < 1) {
      throw new InvalidInputException(field, "be positive", Long.toString(number));
    }
  }

  public static boolean hasInvoice(StateView view, String id) {
    return view.getLong(EntryNames.ofInvoiceId(id)) != 0;
  }

  /** Returns the name of {@code status} in the HTTP API and in messages. */
  public static String formatStatus(Status status) {
    return status.name().substring("STATUS_".length()).toLowerCase(Locale.ROOT);
  }

  private static Command<String, Invoice> newClosingCommand(String name, Status newStatus) {
    return Command.of(
        name,
        1,
        Codec.STRING,
        Codecs.INVOICE,
        (transaction, id) ->
            putInvoice(
                transaction,
                editInvoice(transaction, id, Status.STATUS_OPEN).setStatus(newStatus)));
  }

  private static Invoice createInvoice(Transaction transaction, InvoiceRequest request) {
    InvoiceDraft.checkRequest(request);
    if (hasInvoice(transaction, request.getId())) {
      throw new RejectedException(
          Rejections.ALREADY_EXISTS,
          "invoice " + InvalidInputException.quoteText(request.getId()) + " already exists");
    }
    long number = transaction.add(EntryNames.LAST_INVOICE_NUMBER, 1);
    transaction.put(EntryNames.ofInvoiceId(request.getId()), Codec.LONG, number);
    Invoice.Builder invoice = InvoiceDraft.buildInvoice(transaction, request).setNumber(number);
    return request.getCollect()
        ? startCollection(transaction, invoice)
        : putInvoice(transaction, invoice);
  }

  private static Invoice startCollection(Transaction transaction, Invoice.Builder invoice) {
    int count = invoice.getCollectionCount() + 1;
    // A new id for each collection, or the provider would repeat its earlier "declined".
    String webhookId =
        Deliveries.deriveId(
            transaction.getKey(),
            "invoice " + invoice.getNumber() + " " + count + " " + invoice.getId());
    invoice
        .setStatus(Status.STATUS_COLLECTING)
        .setCollectionCount(count)
        .setCollectionId(webhookId)
        .clearCollectionResult();
    transaction.enqueue(
        COLLECTION_OUTBOX,
        webhookId,
        Webhook.newBuilder()
            .setTimeMillis(transaction.getTime().toEpochMilli())
            .setInvoice(invoice.clone().clearLines().clearUnpricedMeters())
            .build());
    return putInvoice(transaction, invoice);
  }

  private static Invoice settleInvoice(Transaction transaction, Settlement settlement) {
    Invoice invoice = applyAnswer(transaction, settlement.getInvoiceId(), settlement.getResult());
    transaction.cancelOutboxEntry(invoice.getCollectionId());
    return invoice;
  }

  private static Invoice applyAnswer(Transaction transaction, String id, CollectionResult result) {
    Status status =
        switch (result) {
          case COLLECTION_RESULT_PAID -> Status.STATUS_PAID;
          case COLLECTION_RESULT_DECLINED -> Status.STATUS_OPEN;
          default ->
              throw new InvalidInputException("result", "be paid or declined", result.name());
        };
    return putInvoice(
        transaction,
        editInvoice(transaction, id, Status.STATUS_COLLECTING)
            .setStatus(status)
            .setCollectionResult(result));
  }

  private static Invoice.Builder editInvoice(StateView view, String id, Status expectedStatus) {
    Invoice invoice = getInvoice(view, id);
    if (invoice.getStatus() != expectedStatus) {
      throw new RejectedException(
          Rejections.INVALID_STATUS,
          "invoice "
              + InvalidInputException.quoteText(id)
              + " must be "
              + formatStatus(expectedStatus)
              + ", but is "
              + formatStatus(invoice.getStatus()));
    }
    return invoice.toBuilder();
  }

  private static Invoice getInvoice(StateView view, String id) {
    long number = view.getLong(EntryNames.ofInvoiceId(id));
    Invoice invoice = number == 0 ? null : view.get(EntryNames.ofInvoice(number), Codecs.INVOICE);
    if (invoice == null) {
      throw Rejections.newNotFound("invoice", id);
    }
    return invoice;
  }

  private static Invoice putInvoice(Transaction transaction, Invoice.Builder builder) {
    Invoice invoice = builder.build();
    transaction.put(EntryNames.ofInvoice(invoice.getNumber()), Codecs.INVOICE, invoice);
    return invoice;
  }

  private static Page listInvoices(StateView view, PageRequest request) {
    Page.Builder page = Page.newBuilder();
    String cursor =
        new PagedScan<>(view::scanReverse, Entry::name, /* descending= */ true)
            .readPage(
                NameRange.ofPrefix(EntryNames.INVOICE_PREFIX),
                request,
                entry -> Codecs.INVOICE.decode(entry.value()),
                (Invoice invoice) -> page.addInvoices(invoice));
    return page.setNextCursor(cursor).build();
  }
}
