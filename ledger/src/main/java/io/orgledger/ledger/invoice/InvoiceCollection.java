package io.orgledger.ledger.invoice;

import static io.orgledger.ledger.invoice.InvoiceStore.editInvoice;
import static io.orgledger.ledger.invoice.InvoiceStore.newStatusError;
import static io.orgledger.ledger.invoice.InvoiceStore.putInvoice;
import static io.orgledger.ledger.storage.LedgerOperations.newCompletion;
import static java.util.Objects.requireNonNullElse;

import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionRecord;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Invoice.Status;
import io.orgledger.ledger.proto.InvoiceOrBuilder;
import io.orgledger.ledger.proto.Payment;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import io.orgledger.ledger.value.Timestamps;
import io.orgledger.ledger.webhook.DeduplicationWindow;
import io.orgledger.ledger.webhook.Deliveries;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the collection of an invoice.
 *
 * <p>An invoice gets a new webhook id only after the provider has declined the previous one. An
 * operator's settlement does not count: a paused sender can still deliver that id at any time, and
 * only the provider's deduplication then prevents a second charge.
 */
final class InvoiceCollection {
  /** The code in the {@code last_error} of a delivery whose "paid" was not accepted. */
  private static final String AMOUNT_MISMATCH = "amount_mismatch";

  static final Outbox<Webhook, CollectionAnswer> OUTBOX =
      Outbox.of(
              "collect",
              Deliveries.WEBHOOK_CODEC,
              Codecs.of(CollectionAnswer::parseFrom),
              newCompletion(InvoiceCollection::applyAnswer))
          .withLateCompletion(newCompletion(InvoiceCollection::applyLateAnswer))
          .withExternalReceiver();

  private InvoiceCollection() {}

  /** A provider refuses any other total, so its collection would never end. */
  static boolean isCollectable(Invoice.Builder invoice) {
    return invoice.getTotal() > 0;
  }

  /** {@code isConfirmed} is an operator's statement that the last webhook id has no charge. */
  static Invoice startCollection(
      Transaction transaction, Invoice.Builder invoice, boolean isConfirmed) {
    if (!isCollectable(invoice)) {
      throw newStatusError(
          invoice.getId(), "has nothing to collect: its total is " + invoice.getTotal());
    }
    return invoice.getCollectionCount() == 0 || getRecord(invoice).getIsDeclined()
        ? collectUnderNewId(transaction, invoice)
        : resendCollection(transaction, invoice, isConfirmed);
  }

  static boolean hasUnansweredCollection(Invoice invoice) {
    return invoice.getCollectionResult() == CollectionResult.COLLECTION_RESULT_DECLINED
        && !getRecord(invoice).getIsDeclined()
        && !hasPayment(invoice, invoice.getCollectionId());
  }

  /**
   * Returns {@code invoice}, unless the provider may charge or have charged its last webhook id.
   */
  static Invoice.Builder requireAnswer(Invoice.Builder invoice) {
    if (invoice.getPaymentsCount() > 0) {
      throw new RejectedException(
          Rejections.CONFIRMATION_REQUIRED,
          "collection "
              + invoice.getPayments(0).getWebhookId()
              + " has a payment that may differ from the total, so a replacement invoice would"
              + " charge twice; pay the invoice, or refund the charge and send a new request with"
              + " confirm_not_charged=true");
    }
    if (isCollectable(invoice) && hasUnansweredCollection(invoice.build())) {
      throw new RejectedException(
          Rejections.CONFIRMATION_REQUIRED,
          "collection "
              + invoice.getCollectionId()
              + " has no recorded answer, so a replacement invoice could charge twice; collect the"
              + " invoice to get the answer, or look the id up at the provider, and if it has no"
              + " charge, send a new request with confirm_not_charged=true");
    }
    return invoice;
  }

  /** Without a stored record, the outcome is unknown, and no attempt precedes the invoice. */
  private static CollectionRecord.Builder getRecord(InvoiceOrBuilder invoice) {
    return invoice.getCollectionRecord().getWebhookId().equals(invoice.getCollectionId())
        ? invoice.getCollectionRecord().toBuilder()
        : newRecord(invoice.getCollectionId(), invoice.getCreatedAtMillis())
            .setIsInferred(invoice.getStatus() != Status.STATUS_COLLECTING);
  }

  private static CollectionRecord.Builder newRecord(String webhookId, long timeMillis) {
    return CollectionRecord.newBuilder()
        .setWebhookId(webhookId)
        .setTimeMillis(timeMillis)
        .setFirstAttemptMillis(timeMillis);
  }

  private static String deriveWebhookId(StateView view, String periodId, int collectionCount) {
    return Deliveries.deriveId(view, "collect " + collectionCount + " " + periodId);
  }

  private static Invoice collectUnderNewId(Transaction transaction, Invoice.Builder invoice) {
    int count = invoice.getCollectionCount() + 1;
    String periodId = InvoicePeriods.getPeriodId(invoice);
    String webhookId = deriveWebhookId(transaction, periodId, count);
    return enqueueCollection(
        transaction,
        invoice.setCollectionCount(count),
        newRecord(webhookId, transaction.getTime().toEpochMilli()));
  }

  private static Invoice resendCollection(
      Transaction transaction, Invoice.Builder invoice, boolean isConfirmed) {
    CollectionRecord.Builder record = getRecord(invoice).setIsResent(true);
    Instant firstAttemptTime = Instant.ofEpochMilli(record.getFirstAttemptMillis());
    if (isConfirmed) {
      // A provider may refuse an inferred body. But once resent, that id can still be charged.
      return record.getIsInferred() && !getRecord(invoice).getIsResent()
          ? collectUnderNewId(transaction, invoice)
          : enqueueCollection(transaction, invoice, record);
    }
    // After the export, the earlier release may have charged the next id.
    if ((record.getIsInferred() && transaction.isRestored())
        || isInFuture(transaction, firstAttemptTime)
        || DeduplicationWindow.hasEnded(transaction, firstAttemptTime)) {
      throw DeduplicationWindow.newConfirmationError(record.getWebhookId());
    }
    Invoice collecting = enqueueCollection(transaction, invoice, record);
    transaction.setFirstAttemptTime(record.getWebhookId(), firstAttemptTime);
    return collecting;
  }

  /** If so, one of two clocks was wrong, and {@code time} gives no age. */
  private static boolean isInFuture(Transaction transaction, Instant time) {
    return time.isAfter(transaction.getTime().plus(Timestamps.MAX_CLOCK_LAG));
  }

  private static Invoice enqueueCollection(
      Transaction transaction, Invoice.Builder invoice, CollectionRecord.Builder record) {
    invoice
        .setStatus(Status.STATUS_COLLECTING)
        .setCollectionId(record.getWebhookId())
        .clearCollectionRecord()
        .clearCollectionResult();
    transaction.enqueue(
        OUTBOX,
        record.getWebhookId(),
        Webhook.newBuilder()
            .setTimeMillis(record.getTimeMillis())
            .setInvoice(
                invoice
                    .clone()
                    .clearLines()
                    .clearUnpricedMeters()
                    .clearDeferredUsage()
                    .clearPayments())
            .build());
    return putInvoice(transaction, invoice.setCollectionRecord(record));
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
    cancelDelivery(transaction, invoice);
    return endCollection(transaction, invoice, settlement.getResult());
  }

  /** Removes the outbox entry, and keeps on {@code invoice} what a resend needs. */
  private static void cancelDelivery(Transaction transaction, Invoice.Builder invoice) {
    OutboxEntry entry = transaction.findOutboxEntry(OUTBOX, invoice.getCollectionId());
    if (entry != null) {
      Instant firstAttemptTime = requireNonNullElse(entry.firstAttemptTime(), entry.enqueueTime());
      CollectionRecord.Builder record = getRecord(invoice);
      if (!invoice.hasCollectionRecord() && transaction.isRestored() && transaction.isPaused()) {
        // This repeats a settlement after which an earlier release went on to the next id.
        record.setIsInferred(true);
      }
      invoice.setCollectionRecord(
          record
              .setTimeMillis(Deliveries.WEBHOOK_CODEC.decode(entry.message()).getTimeMillis())
              .setFirstAttemptMillis(
                  isInFuture(transaction, firstAttemptTime) ? 0 : firstAttemptTime.toEpochMilli()));
      transaction.cancelOutboxEntry(OUTBOX, entry.id());
    }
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
      if (!hasPayment(invoice, webhookId)) {
        invoice.addPayments(Payment.newBuilder().setWebhookId(webhookId).setAnswer(answer));
      }
    } else if (getRecord(invoice).getIsResent()) {
      // This may repeat a decision that precedes the request to collect, which is due a new one.
      collectUnderNewId(transaction, invoice);
      return;
    } else {
      markDeclined(invoice);
    }
    endCollection(transaction, invoice, answer.getResult());
  }

  private static Invoice.Builder markDeclined(Invoice.Builder invoice) {
    return invoice.setCollectionRecord(getRecord(invoice).setIsDeclined(true));
  }

  private static boolean hasPayment(InvoiceOrBuilder invoice, String webhookId) {
    return invoice.getPaymentsList().stream()
        .anyMatch(payment -> payment.getWebhookId().equals(webhookId));
  }

  /** Records an answer that is reported after its collection has ended. */
  private static void applyLateAnswer(
      Transaction transaction, String webhookId, Webhook webhook, CollectionAnswer answer) {
    // By number, since an erased invoice's id may have been used again.
    Invoice stored = InvoiceStore.findInvoice(transaction, webhook.getInvoice().getNumber());
    if (stored == null || hasPayment(stored, webhookId)) {
      return;
    }
    Invoice.Builder invoice = stored.toBuilder();
    if (answer.getResult() != CollectionResult.COLLECTION_RESULT_PAID) {
      if (answer.getResult() == CollectionResult.COLLECTION_RESULT_DECLINED
          && webhookId.equals(stored.getCollectionId())
          && hasUnansweredCollection(stored)) {
        putInvoice(transaction, markDeclined(invoice));
      }
      return;
    }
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
