package io.orgledger.ledger.invoice;

import static io.orgledger.ledger.invoice.InvoiceStore.editInvoice;
import static io.orgledger.ledger.invoice.InvoiceStore.newStatusError;
import static io.orgledger.ledger.invoice.InvoiceStore.putInvoice;
import static io.orgledger.ledger.storage.LedgerOperations.newCompletion;

import io.orgledger.api.Outbox;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Invoice.Status;
import io.orgledger.ledger.proto.Payment;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.webhook.Deliveries;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Starts and ends the collection of an invoice. */
final class InvoiceCollection {
  /** The code in the {@code last_error} of a delivery whose "paid" was not accepted. */
  private static final String AMOUNT_MISMATCH = "amount_mismatch";

  static final Outbox<Webhook, CollectionAnswer> OUTBOX =
      Outbox.of(
              "collect",
              Deliveries.WEBHOOK_CODEC,
              Codecs.of(CollectionAnswer::parseFrom),
              newCompletion(InvoiceCollection::applyAnswer))
          .withLateCompletion(newCompletion(InvoiceCollection::applyLateAnswer));

  private InvoiceCollection() {}

  /** A provider refuses any other total, so its collection would never end. */
  static boolean isCollectable(Invoice.Builder invoice) {
    return invoice.getTotal() > 0;
  }

  static Invoice startCollection(Transaction transaction, Invoice.Builder invoice) {
    if (!isCollectable(invoice)) {
      throw newStatusError(
          invoice.getId(), "has nothing to collect: its total is " + invoice.getTotal());
    }
    int count = invoice.getCollectionCount() + 1;
    // A new id for each collection, or the provider would repeat its earlier "declined".
    String webhookId = Deliveries.deriveId(transaction, "collect " + count + " " + invoice.getId());
    invoice
        .setStatus(Status.STATUS_COLLECTING)
        .setCollectionCount(count)
        .setCollectionId(webhookId)
        .clearCollectionResult();
    transaction.enqueue(
        OUTBOX,
        webhookId,
        Webhook.newBuilder()
            .setTimeMillis(transaction.getTime().toEpochMilli())
            .setInvoice(
                invoice
                    .clone()
                    .clearLines()
                    .clearUnpricedMeters()
                    .clearDeferredUsage()
                    .clearPayments())
            .build());
    return putInvoice(transaction, invoice);
  }

  static Invoice settleInvoice(Transaction transaction, Settlement settlement) {
    Invoice.Builder invoice =
        editInvoice(transaction, settlement.getInvoiceId(), Status.STATUS_COLLECTING);
    Instant deadline = transaction.findAttemptDeadline(OUTBOX, invoice.getCollectionId());
    if (settlement.getResult() == CollectionResult.COLLECTION_RESULT_DECLINED && deadline != null) {
      throw newStatusError(
          invoice.getId(),
          "has an attempt in flight, which the provider may answer until "
              + deadline
              + "; settle it as declined after that, as a new request");
    }
    transaction.cancelOutboxEntry(OUTBOX, invoice.getCollectionId());
    return endCollection(transaction, invoice, settlement.getResult());
  }

  /** Throws, and so leaves the delivery to an operator, if "paid" may be for another amount. */
  private static void applyAnswer(
      Transaction transaction, String webhookId, Webhook webhook, CollectionAnswer answer) {
    Invoice.Builder invoice =
        editInvoice(transaction, webhook.getInvoice().getId(), Status.STATUS_COLLECTING);
    if (answer.getResult() == CollectionResult.COLLECTION_RESULT_PAID) {
      String mismatch = findMismatch(invoice, answer);
      if (mismatch != null) {
        throw new RejectedException(AMOUNT_MISMATCH, mismatch);
      }
      invoice.addPayments(Payment.newBuilder().setWebhookId(webhookId).setAnswer(answer));
    }
    endCollection(transaction, invoice, answer.getResult());
  }

  /** Records a charge that is reported after its collection has ended. */
  private static void applyLateAnswer(
      Transaction transaction, String webhookId, Webhook webhook, CollectionAnswer answer) {
    // By number, since an erased invoice's id may have been used again.
    Invoice stored = InvoiceStore.findInvoice(transaction, webhook.getInvoice().getNumber());
    if (answer.getResult() != CollectionResult.COLLECTION_RESULT_PAID
        || stored == null
        || stored.getPaymentsList().stream()
            .anyMatch(payment -> payment.getWebhookId().equals(webhookId))) {
      return;
    }
    Invoice.Builder invoice = stored.toBuilder();
    invoice.addPayments(
        Payment.newBuilder().setWebhookId(webhookId).setAnswer(answer).setIsLate(true));
    // A void invoice stays void, since another one may bill its usage by now.
    if (invoice.getStatus() == Status.STATUS_VOID || findMismatch(invoice, answer) != null) {
      putInvoice(transaction, invoice);
      return;
    }
    // A later collection would charge again.
    transaction.cancelOutboxEntry(OUTBOX, invoice.getCollectionId());
    endCollection(transaction, invoice, answer.getResult());
  }

  private static @Nullable String findMismatch(Invoice.Builder invoice, CollectionAnswer answer) {
    String expected = invoice.getTotal() + " " + invoice.getCurrency();
    if (!answer.hasAmount() && invoice.getRequiresAmount()) {
      return "the provider answered paid without an amount, which an invoice created after a"
          + " restore requires; the total is "
          + expected;
    }
    String actual =
        (answer.hasAmount() ? answer.getAmount() : invoice.getTotal())
            + " "
            + (answer.hasCurrency() ? answer.getCurrency() : invoice.getCurrency());
    return actual.equals(expected)
        ? null
        : "the provider answered paid for " + actual + ", but the total is " + expected;
  }

  private static Invoice endCollection(
      Transaction transaction, Invoice.Builder invoice, CollectionResult result) {
    Status status =
        switch (result) {
          case COLLECTION_RESULT_PAID -> Status.STATUS_PAID;
          case COLLECTION_RESULT_DECLINED -> Status.STATUS_OPEN;
          default ->
              throw new InvalidInputException("result", "be paid or declined", result.name());
        };
    return putInvoice(transaction, invoice.setStatus(status).setCollectionResult(result));
  }
}
