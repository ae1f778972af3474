package io.orgledger.ledger.invoice;

import static io.orgledger.ledger.invoice.InvoiceStore.editInvoice;
import static io.orgledger.ledger.invoice.InvoiceStore.putInvoice;
import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.job.RunInvoices;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Invoice.Status;
import io.orgledger.ledger.proto.InvoiceRecreation;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.PagedScan;
import io.orgledger.ledger.usage.UsageSum;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * The operations on invoices. A {@code String} input is the invoice's id.
 *
 * <p>An invoice starts {@code OPEN}. {@link #PAY} makes it {@code PAID}, {@link #VOID} and {@link
 * #WRITE_OFF} make it {@code VOID}, and {@link #COLLECT} makes it {@code COLLECTING}. Only the
 * provider's answer, or {@link #SETTLE}, leaves {@code COLLECTING}: to {@code PAID}, or back to
 * {@code OPEN} if declined. A "paid" that arrives after that still makes it {@code PAID}, unless it
 * is {@code VOID}.
 */
public final class Invoices {
  private static final int VOID_ORDER_FEATURE_LEVEL = 4;

  /** Delivers the collection of an invoice to the payment provider. */
  public static final Outbox<Webhook, CollectionAnswer> COLLECTION_OUTBOX =
      InvoiceCollection.OUTBOX;

  public static final Command<InvoiceRequest, Invoice> CREATE =
      newCommand(
          "invoice.create",
          1,
          Codecs.of(InvoiceRequest::parseFrom),
          InvoiceDraft.RESULT_CODEC,
          Invoices::createInvoice);

  /**
   * Like {@link #CREATE}, for an invoice that a restore has lost: it can keep its number, and its
   * period id, which determines its webhook ids and the run that it replaces.
   */
  public static final Command<InvoiceRecreation, Invoice> RECREATE =
      newCommand(
          "invoice.recreate",
          1,
          Codecs.of(InvoiceRecreation::parseFrom),
          InvoiceDraft.RESULT_CODEC,
          Invoices::recreateInvoice);

  /**
   * Returns the result or the rejection that {@link #RECREATE} would have now, and writes nothing.
   * The invoice's number is not reserved.
   */
  public static final Query<InvoiceRecreation, Invoice> PREVIEW =
      newQuery(
          "invoice.preview",
          1,
          RECREATE.getInputCodec(),
          InvoiceDraft.RESULT_CODEC,
          (view, input) -> view.callInDryRun(transaction -> RECREATE.execute(transaction, input)));

  public static final Command<String, Invoice> PAY =
      newOpenInvoiceCommand(
          "invoice.pay",
          (transaction, invoice) -> putInvoice(transaction, invoice.setStatus(Status.STATUS_PAID)));

  /**
   * Voids the invoice, and makes the usage on its lines unbilled again. Refused if the provider has
   * not answered the last webhook id. A holder that knows only the alias lacks that check.
   */
  public static final Command<String, Invoice> VOID =
      newOpenInvoiceCommand(
              "invoice.void_if_answered",
              (transaction, invoice) ->
                  voidInvoice(transaction, InvoiceCollection.requireAnswer(invoice)))
          .withAlias("invoice.void");

  /** Like {@link #VOID}, but leaves the usage billed, so that no later invoice has it. */
  public static final Command<String, Invoice> WRITE_OFF =
      newOpenInvoiceCommand(
              "invoice.write_off_if_answered",
              (transaction, invoice) ->
                  writeOffInvoice(transaction, InvoiceCollection.requireAnswer(invoice)))
          .withAlias("invoice.write_off");

  /** Like {@link #VOID}, without an answer: an operator has looked up the last webhook id. */
  public static final Command<String, Invoice> VOID_CONFIRMED =
      newOpenInvoiceCommand("invoice.void_confirmed", Invoices::voidInvoice);

  /** Like {@link #WRITE_OFF}, without an answer: an operator has looked up the last webhook id. */
  public static final Command<String, Invoice> WRITE_OFF_CONFIRMED =
      newOpenInvoiceCommand("invoice.write_off_confirmed", Invoices::writeOffInvoice);

  /**
   * Starts a collection. The total must be positive. If the provider has not answered the last
   * webhook id, this sends that id again, or is refused if the provider may have forgotten it.
   */
  public static final Command<String, Invoice> COLLECT =
      newOpenInvoiceCommand(
              "invoice.collect_or_resend",
              (transaction, invoice) ->
                  InvoiceCollection.startCollection(transaction, invoice, /* isConfirmed= */ false))
          // A holder that knows only this name would use a new id.
          .withAlias("invoice.collect")
          .asIrreversible();

  /** Like {@link #COLLECT}, at any age: an operator has found no charge under the last id. */
  public static final Command<String, Invoice> COLLECT_CONFIRMED =
      newOpenInvoiceCommand(
              "invoice.collect_confirmed",
              (transaction, invoice) ->
                  InvoiceCollection.startCollection(transaction, invoice, /* isConfirmed= */ true))
          .asIrreversible();

  /**
   * Records the outcome of a collection that an operator has looked up at the provider. "Declined"
   * is refused while an attempt is in flight.
   */
  public static final Command<Settlement, Invoice> SETTLE =
      newCommand(
              "invoice.settle",
              1,
              Codecs.of(Settlement::parseFrom),
              InvoiceDraft.RESULT_CODEC,
              InvoiceCollection::settleInvoice)
          .asIrreversible();

  public static final Query<String, Invoice> GET =
      newQuery("invoice.get", 1, Codec.STRING, Codecs.INVOICE, InvoiceStore::getInvoice);

  /** Lists invoices, newest first. */
  public static final Query<PageRequest, Page> LIST =
      newQuery("invoice.list", 1, Codecs.PAGE_REQUEST, Codecs.PAGE, Invoices::listInvoices);

  private Invoices() {}

  /** Stores an invoice that another system has issued, and makes later numbers exceed its own. */
  public static Invoice importInvoice(
      Transaction transaction,
      InvoiceRequest request,
      long number,
      Status status,
      long createdAtMillis) {
    return transaction.callInNamespace(
        NAMESPACE,
        () -> {
          InvoiceDraft.checkRequest(request);
          checkNumber("number", number);
          Rejections.checkUnique(
              !hasInvoice(transaction, request.getId()), "invoice", request.getId());
          InvoiceNumbers.checkUnused(transaction, number);
          transaction.put(EntryNames.ofInvoiceId(request.getId()), Codec.LONG, number);
          long lastNumber = Math.max(number, transaction.getLong(EntryNames.LAST_INVOICE_NUMBER));
          transaction.put(EntryNames.LAST_INVOICE_NUMBER, Codec.LONG, lastNumber);
          return putInvoice(
              transaction,
              InvoiceDraft.buildInvoice(transaction, request, number)
                  .setStatus(status)
                  .setCreatedAtMillis(createdAtMillis));
        });
  }

  /** Sets the number of the next invoice. Call it after the last {@link #importInvoice}. */
  public static void importNextNumber(Transaction transaction, long nextNumber) {
    transaction.runInNamespace(
        NAMESPACE,
        () -> {
          checkNumber("next_invoice_number", nextNumber);
          long lastNumber = transaction.getLong(EntryNames.LAST_INVOICE_NUMBER);
          if (nextNumber <= lastNumber) {
            throw new InvalidInputException(
                "next_invoice_number",
                "exceed the highest invoice number " + lastNumber,
                Long.toString(nextNumber));
          }
          transaction.put(EntryNames.LAST_INVOICE_NUMBER, Codec.LONG, nextNumber - 1);
        });
  }

  private static void checkNumber(String field, long number) {
    if (number < 1) {
      throw new InvalidInputException(field, "be positive", Long.toString(number));
    }
  }

  public static boolean hasInvoice(StateView view, String id) {
    return view.callInNamespace(NAMESPACE, () -> InvoiceStore.findInvoice(view, id) != null);
  }

  /** Returns whether the last collection ended as declined without an answer of the provider. */
  public static boolean hasUnansweredCollection(Invoice invoice) {
    return InvoiceCollection.hasUnansweredCollection(invoice);
  }

  /** Returns the usage that the lines of {@code invoice} bill, by meter. */
  public static Map<String, UsageSum> getUsageSums(Invoice invoice) {
    return invoice.hasUsageBeforeMillis() ? InvoiceUsage.getUsageSums(invoice) : Map.of();
  }

  /** Corrects the status of an invoice as it is stored, or as an earlier release returns it. */
  public static Invoice decodeStatus(Invoice stored) {
    return InvoiceStore.decodeStatus(stored);
  }

  /** Returns the name of {@code status} in the HTTP API and in messages. */
  public static String formatStatus(Status status) {
    return InvoiceStore.formatStatus(status);
  }

  private static Command<String, Invoice> newOpenInvoiceCommand(
      String name, BiFunction<Transaction, Invoice.Builder, Invoice> function) {
    return newCommand(
        name,
        1,
        Codec.STRING,
        InvoiceDraft.RESULT_CODEC,
        (transaction, id) ->
            function.apply(transaction, editInvoice(transaction, id, Status.STATUS_OPEN)));
  }

  private static Invoice voidInvoice(Transaction transaction, Invoice.Builder invoice) {
    markVoid(transaction, invoice);
    InvoiceUsage.returnLines(transaction, invoice);
    return putInvoice(transaction, invoice);
  }

  private static Invoice writeOffInvoice(Transaction transaction, Invoice.Builder invoice) {
    return putInvoice(transaction, markVoid(transaction, invoice));
  }

  private static Invoice.Builder markVoid(Transaction transaction, Invoice.Builder invoice) {
    if (transaction.getFeatureLevel() >= VOID_ORDER_FEATURE_LEVEL) {
      invoice.setLastNumberAtVoid(transaction.getLong(EntryNames.LAST_INVOICE_NUMBER));
    }
    return invoice.setStatus(Status.STATUS_VOID);
  }

  private static Invoice createInvoice(Transaction transaction, InvoiceRequest request) {
    return recreateInvoice(transaction, InvoiceRecreation.newBuilder().setRequest(request).build());
  }

  private static Invoice recreateInvoice(Transaction transaction, InvoiceRecreation input) {
    InvoiceRequest request = InvoiceDraft.checkRequest(input.getRequest());
    if (hasInvoice(transaction, request.getId())) {
      throw new RejectedException(
          Rejections.ALREADY_EXISTS,
          "invoice " + InvalidInputException.quoteText(request.getId()) + " already exists");
    }
    if (transaction.getFiredTimer() == null) {
      InvoiceDraft.checkFeatureLevel(transaction, request);
      InvoiceDraft.checkCurrency(request.getCurrency());
      InvoiceDraft.checkPeriodEnd(request);
    }
    if ((input.hasNumber() || input.hasPeriodId()) && !transaction.isRestored()) {
      throw new InvalidInputException("number and period_id are only accepted after a restore");
    }
    return RunInvoices.issueCallerInvoice(
        transaction,
        request.getId(),
        input.hasPeriodId() ? Identifiers.checkIdentifier("period_id", input.getPeriodId()) : null,
        periodId ->
            InvoiceIssuer.issueInvoice(
                transaction,
                request,
                periodId,
                input.hasNumber()
                    ? InvoiceNumbers.checkSkippedNumber(transaction, input.getNumber())
                    : InvoiceNumbers.takeNextNumber(transaction),
                /* isIssuedByRun= */ false));
  }

  private static Page listInvoices(StateView view, PageRequest request) {
    Page.Builder page = Page.newBuilder();
    String cursor =
        PagedScan.ofEntries(view, /* descending= */ true)
            .readPage(
                NameRange.ofPrefix(EntryNames.INVOICE_PREFIX),
                request,
                entry -> InvoiceStore.decodeInvoice(entry.value()),
                (Invoice invoice) -> page.addInvoices(invoice));
    return page.setNextCursor(cursor).build();
  }
}
