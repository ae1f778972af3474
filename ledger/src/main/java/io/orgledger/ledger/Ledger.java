package io.orgledger.ledger;

import io.orgledger.api.Application;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.usage.Format1Conversion;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.webhook.Deliveries;
import io.orgledger.ledger.webhook.WebhookHandler;

/** Registers the ledger with a replica. The key of every operation is the organization. */
public final class Ledger {
  private Ledger() {}

  /** Returns the ledger without a webhook receiver: webhooks wait in the outbox. */
  public static Application newApplication() {
    return newApplication(WebhookHandler.UNCONFIGURED);
  }

  /** Returns all commands, queries and outboxes of the ledger. */
  public static Application newApplication(WebhookHandler webhooks) {
    return Application.newBuilder()
        .addCommand(Usage.RECORD)
        .addQuery(Usage.READ)
        .addCommand(Format1Conversion.CONVERT)
        .addCommand(Invoices.CREATE)
        .addCommand(Invoices.RECREATE)
        .addQuery(Invoices.PREVIEW)
        .addCommand(Invoices.PAY)
        .addCommand(Invoices.VOID)
        .addCommand(Invoices.WRITE_OFF)
        .addCommand(Invoices.VOID_CONFIRMED)
        .addCommand(Invoices.WRITE_OFF_CONFIRMED)
        .addCommand(Invoices.COLLECT)
        .addCommand(Invoices.COLLECT_CONFIRMED)
        .addCommand(Invoices.SETTLE)
        .addQuery(Invoices.GET)
        .addQuery(Invoices.LIST)
        .addOutbox(Invoices.COLLECTION_OUTBOX, webhooks::collectInvoice)
        .addCommand(Jobs.PUT)
        .addCommand(Jobs.CANCEL)
        .addCommand(Jobs.RETRY)
        .addCommand(Jobs.RETRY_CONFIRMED)
        .addCommand(Jobs.FIRE)
        .addQuery(Jobs.GET)
        .addQuery(Jobs.LIST)
        .addOutbox(Jobs.WEBHOOK_OUTBOX, webhooks::sendJobWebhook)
        .addCommand(Deliveries.RETRY)
        .addCommand(Deliveries.RETRY_CONFIRMED)
        .addCommand(Deliveries.CANCEL)
        .addQuery(Deliveries.LIST)
        .addCommand(Transactions.APPLY)
        .addCommand(Transactions.APPLY_WITH_EVENT)
        .addQuery(Entries.GET)
        .addQuery(Entries.LIST)
        .addCommand(Organizations.ERASE_AND_GET_PAUSED)
        .addCommand(Restoration.COMMAND)
        .addCommand(Organizations.PAUSE)
        .addCommand(Organizations.RESUME)
        .addQuery(Organizations.IS_PAUSED)
        .addQuery(Organizations.GET_ERASURE)
        .addQuery(Organizations.GET_ID_COLLISIONS)
        .build();
  }
}
