package io.orgledger.ledger.webhook;

import io.orgledger.api.Empty;
import io.orgledger.api.Outbox.Delivery;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.Webhook;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Sends the ledger's webhooks. A stage that fails leads to another attempt with the same id. */
public interface WebhookHandler {
  /** Fails every attempt, so that webhooks wait in the outbox and show this as their error. */
  WebhookHandler UNCONFIGURED =
      new WebhookHandler() {
        @Override
        public CompletionStage<CollectionAnswer> collectInvoice(Delivery<Webhook> delivery) {
          return failAttempt();
        }

        @Override
        public CompletionStage<Empty> sendJobWebhook(Delivery<Webhook> delivery) {
          return failAttempt();
        }

        private <T> CompletionStage<T> failAttempt() {
          return CompletableFuture.failedFuture(
              new IllegalStateException("the organization's owner has no --webhook-url"));
        }
      };

  /**
   * Asks the payment provider to charge the message's invoice, and returns its answer. An answer of
   * "paid" should have the amount that was charged under this delivery's id.
   */
  CompletionStage<CollectionAnswer> collectInvoice(Delivery<Webhook> delivery);

  CompletionStage<Empty> sendJobWebhook(Delivery<Webhook> delivery);
}
