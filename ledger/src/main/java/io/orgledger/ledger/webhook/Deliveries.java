package io.orgledger.ledger.webhook;

import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.NameRange;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Delivery;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.PagedScan;
import io.orgledger.ledger.value.Rejections;
import io.orgledger.ledger.value.WorkStatuses;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.HexFormat;

/** The operations on unanswered webhooks. A {@code String} input is the webhook's id. */
public final class Deliveries {
  public static final Codec<Webhook> WEBHOOK_CODEC = Codecs.of(Webhook::parseFrom);

  private static final Codec<Delivery> DELIVERY_CODEC = Codecs.of(Delivery::parseFrom);

  /**
   * Makes a webhook due now, with the same id. A job's parked webhook gets another 20 hours. A
   * collection that is parked, or as old as that, is refused.
   */
  public static final Command<String, Delivery> RETRY =
      newCommand(
              "delivery.retry_unexpired",
              1,
              Codec.STRING,
              DELIVERY_CODEC,
              (transaction, id) -> retryDelivery(transaction, id, /* isConfirmed= */ false))
          // A holder that knows only this name would not check the age.
          .withAlias("delivery.retry");

  /**
   * Like {@link #RETRY}, also for such a collection: an operator has found no charge under its id.
   */
  public static final Command<String, Delivery> RETRY_CONFIRMED =
      newCommand(
          "delivery.retry_confirmed",
          1,
          Codec.STRING,
          DELIVERY_CODEC,
          (transaction, id) -> retryDelivery(transaction, id, /* isConfirmed= */ true));

  /** Gives up a job's webhook. A collection is ended by {@code Invoices.SETTLE} instead. */
  public static final Command<String, Delivery> CANCEL =
      newCommand("delivery.cancel", 1, Codec.STRING, DELIVERY_CODEC, Deliveries::cancelDelivery);

  public static final Query<PageRequest, Page> LIST =
      newQuery("delivery.list", 1, Codecs.PAGE_REQUEST, Codecs.PAGE, Deliveries::listDeliveries);

  private Deliveries() {}

  /**
   * Returns the webhook id of {@code cause}. It depends only on that, the organization and its
   * erasure count, so a bucket restored from a backup repeats the id, and an id that is reused
   * after an erasure does not. It is a cryptographic hash because clients choose both texts, and a
   * collision would give one organization another's payment result.
   */
  public static String deriveId(StateView view, String cause) {
    String org = view.getKey();
    long erasureCount = view.getLong(EntryNames.ERASURE_COUNT);
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256")
              .digest((org.length() + " " + org + erasureCount + " " + cause).getBytes(UTF_8));
      return "msg_" + HexFormat.of().formatHex(digest, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  private static Delivery retryDelivery(Transaction transaction, String id, boolean isConfirmed) {
    OutboxEntry entry = transaction.findOutboxEntry(id);
    if (entry != null && isExpiredCollection(transaction, entry)) {
      if (!isConfirmed) {
        throw DeduplicationWindow.newConfirmationError(id);
      }
      transaction.setFirstAttemptTime(id, null);
    }
    transaction.retryOutboxEntry(id);
    return getDelivery(transaction, id);
  }

  private static boolean isExpiredCollection(StateView view, OutboxEntry entry) {
    Instant firstAttemptTime = entry.firstAttemptTime();
    return WEBHOOK_CODEC.decode(entry.message()).hasInvoice()
        && (entry.isParked()
            || (firstAttemptTime != null && DeduplicationWindow.hasEnded(view, firstAttemptTime)));
  }

  private static Delivery cancelDelivery(Transaction transaction, String id) {
    Delivery delivery = getDelivery(transaction, id);
    if (!delivery.getInvoiceId().isEmpty()) {
      throw new RejectedException(
          Rejections.INVALID_STATUS,
          "delivery " + id + " collects an invoice; settle the invoice as paid or declined");
    }
    transaction.cancelOutboxEntry(id);
    return delivery.toBuilder()
        .setStatus(WorkStatus.WORK_STATUS_CANCELLED)
        .clearNextAttemptAtMillis()
        .build();
  }

  private static Delivery getDelivery(StateView view, String id) {
    OutboxEntry entry = view.findOutboxEntry(id);
    if (entry == null) {
      throw Rejections.newNotFound("unanswered delivery", id);
    }
    return toDelivery(view, entry);
  }

  private static Page listDeliveries(StateView view, PageRequest request) {
    Page.Builder page = Page.newBuilder();
    String cursor =
        new PagedScan<OutboxEntry>(
                view::listOutboxEntries,
                OutboxEntry::id,
                entry -> entry.message().length,
                /* descending= */ false)
            .readPage(
                NameRange.ALL,
                request,
                entry -> {
                  Delivery delivery = toDelivery(view, entry);
                  return WorkStatuses.isRequested(request, delivery.getStatus()) ? delivery : null;
                },
                (Delivery delivery) -> page.addDeliveries(delivery));
    return page.setNextCursor(cursor).build();
  }

  private static Delivery toDelivery(StateView view, OutboxEntry entry) {
    Webhook webhook = WEBHOOK_CODEC.decode(entry.message());
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setId(entry.id())
            .setStatus(WorkStatus.WORK_STATUS_PARKED)
            .setInvoiceId(webhook.getInvoice().getId())
            .setJobId(webhook.getJobId())
            .setEnqueuedAtMillis(entry.enqueueTime().toEpochMilli())
            .setAttemptCount(entry.attemptCount())
            .setLastError(entry.lastError());
    Instant nextAttempt = entry.nextAttemptTime();
    if (nextAttempt != null) {
      delivery
          .setNextAttemptAtMillis(nextAttempt.toEpochMilli())
          .setStatus(
              WorkStatuses.getPendingStatus(view, nextAttempt.toEpochMilli(), entry.lastError()));
    }
    return delivery.build();
  }
}
