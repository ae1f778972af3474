package io.orgledger.testkit.simulation.recovery;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * A payment provider that outlives all regions. It charges each webhook id once, and sends no
 * amount, so the ledger alone must notice an id that a lost invoice has used.
 */
final class PaymentProvider implements WebhookHandler {
  private final Map<String, Long> amountsByWebhookId = new HashMap<>();
  private final Map<String, String> webhookIdsByInvoice = new HashMap<>();
  private final List<Outbox.Delivery<Webhook>> uncheckedDeliveries = new ArrayList<>();
  private final Map<String, String> invoiceIdsByNumber = new HashMap<>();

  @Override
  public CompletionStage<CollectionAnswer> collectInvoice(Outbox.Delivery<Webhook> delivery) {
    Invoice invoice = delivery.message().getInvoice();
    amountsByWebhookId.putIfAbsent(invoice.getCollectionId(), invoice.getTotal());
    // The replica would take a violation that is thrown here for a failed delivery.
    uncheckedDeliveries.add(delivery);
    return CompletableFuture.completedStage(
        CollectionAnswer.newBuilder().setResult(CollectionResult.COLLECTION_RESULT_PAID).build());
  }

  @Override
  public CompletionStage<Empty> sendJobWebhook(Outbox.Delivery<Webhook> delivery) {
    return CompletableFuture.completedStage(Empty.INSTANCE);
  }

  int getChargeCount() {
    return amountsByWebhookId.size();
  }

  void checkDeliveries() {
    for (Outbox.Delivery<Webhook> delivery : uncheckedDeliveries) {
      Invoice invoice = delivery.message().getInvoice();
      checkInvoice(delivery.key(), invoice);
      String name = delivery.key() + "/" + invoice.getId();
      String firstId = webhookIdsByInvoice.computeIfAbsent(name, n -> invoice.getCollectionId());
      check(firstId.equals(invoice.getCollectionId()), "invoice %s is charged twice", name);
    }
    uncheckedDeliveries.clear();
  }

  /** Checks an invoice that any response or webhook has shown. */
  void checkInvoice(String org, Invoice invoice) {
    String firstId =
        invoiceIdsByNumber.computeIfAbsent(org + "/" + invoice.getNumber(), n -> invoice.getId());
    check(
        firstId.equals(invoice.getId()),
        "key=%s: invoice number %d names %s and %s",
        org,
        invoice.getNumber(),
        firstId,
        invoice.getId());
    Long amount = amountsByWebhookId.get(invoice.getCollectionId());
    check(
        amount == null
            || invoice.getStatus() != Invoice.Status.STATUS_PAID
            || amount == invoice.getTotal(),
        "key=%s: invoice %s is paid at %d, but the charge was %s",
        org,
        invoice.getId(),
        invoice.getTotal(),
        amount);
  }
}
