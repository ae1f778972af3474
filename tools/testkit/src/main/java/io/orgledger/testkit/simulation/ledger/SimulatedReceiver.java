package io.orgledger.testkit.simulation.ledger;

import io.orgledger.api.Empty;
import io.orgledger.api.Outbox.Delivery;
import io.orgledger.api.Outbox.RetryPolicy;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.webhook.WebhookHandler;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * The payment provider and webhook receiver. It decides each charge once per webhook id. An attempt
 * can be lost before it arrives, and one that has arrived can fail or get no answer.
 */
final class SimulatedReceiver implements WebhookHandler {
  private static final double DECLINE_PROBABILITY = 0.2;

  /** No attempt times out this soon after its enqueuing, also if the clocks differ by seconds. */
  private static final Duration MIN_ATTEMPT_TIMEOUT =
      RetryPolicy.DEFAULT.attemptTimeout().dividedBy(2);

  private final SimulatedWorld world;
  private final Sampler sampler;
  private final StoreInspector inspector;
  private final List<HistoryRecord> history;
  private final Map<String, Boolean> chargesByWebhookId = new HashMap<>();
  private final List<OpenAttempt> attempts = new ArrayList<>();
  private final List<Runnable> heldAnswers = new ArrayList<>();
  private String heldInvoiceId = "";
  private double failureProbability;

  private record OpenAttempt(
      Delivery<Webhook> delivery, long arrivalNanos, CompletableFuture<?> result) {}

  SimulatedReceiver(
      SimulatedWorld world,
      Sampler sampler,
      StoreInspector inspector,
      List<HistoryRecord> history) {
    this.world = world;
    this.sampler = sampler;
    this.inspector = inspector;
    this.history = history;
    failureProbability = sampler.random().nextDouble(0.6);
  }

  void stopFailures() {
    failureProbability = 0;
  }

  /** Answers no attempt to collect {@code invoiceId} until {@link #releaseAnswers}. */
  void holdAnswers(String invoiceId) {
    heldInvoiceId = invoiceId;
  }

  boolean hasHeldAnswer() {
    return !heldAnswers.isEmpty();
  }

  void releaseAnswers() {
    heldInvoiceId = "";
    heldAnswers.forEach(Runnable::run);
    heldAnswers.clear();
  }

  /** Returns whether an attempt that arrived before {@code nanos} is open, within its timeout. */
  boolean isInFlightSince(String webhookId, long nanos) {
    long minEnqueueMillis = world.getWallMillis() - MIN_ATTEMPT_TIMEOUT.toMillis();
    return attempts.stream()
        .anyMatch(
            attempt ->
                attempt.delivery().id().equals(webhookId)
                    && attempt.arrivalNanos() <= nanos
                    && !attempt.result().isDone()
                    && attempt.delivery().message().getTimeMillis() > minEnqueueMillis);
  }

  @Override
  public CompletionStage<CollectionAnswer> collectInvoice(Delivery<Webhook> delivery) {
    Invoice invoice = delivery.message().getInvoice();
    boolean isCharged =
        chargesByWebhookId.computeIfAbsent(
            delivery.id(), id -> !sampler.sampleBoolean(DECLINE_PROBABILITY));
    return receiveAttempt(
        delivery,
        WebhookDelivery.newBuilder()
            .setSubjectId(invoice.getId())
            .setInvoiceNumber(invoice.getNumber())
            .setInvoiceTotal(invoice.getTotal())
            .setIsCharged(isCharged),
        CollectionAnswer.newBuilder()
            .setResult(
                isCharged
                    ? CollectionResult.COLLECTION_RESULT_PAID
                    : CollectionResult.COLLECTION_RESULT_DECLINED)
            .setAmount(invoice.getTotal())
            .build());
  }

  @Override
  public CompletionStage<Empty> sendJobWebhook(Delivery<Webhook> delivery) {
    return receiveAttempt(
        delivery,
        WebhookDelivery.newBuilder().setSubjectId(delivery.message().getJobId()),
        Empty.INSTANCE);
  }

  private <A> CompletionStage<A> receiveAttempt(
      Delivery<Webhook> delivery, WebhookDelivery.Builder record, A answer) {
    world.traceEvent(
        () ->
            "webhook %s of %s, attempt %d"
                .formatted(delivery.id(), delivery.key(), delivery.attempt()));
    // The runner would take a violation that is thrown here for a failed delivery.
    world.schedule(0, () -> checkSaved(delivery));
    boolean isHeld = record.getSubjectId().equals(heldInvoiceId);
    boolean fails = sampler.sampleBoolean(failureProbability);
    if (!fails || sampler.sampleBoolean(0.5)) {
      int keyIndex = Integer.parseInt(delivery.key().substring(KeySpace.KEY_PREFIX.length()));
      history.add(
          HistoryRecord.newBuilder()
              .setWebhook(record.setKeyIndex(keyIndex).setWebhookId(delivery.id()))
              .build());
    }
    CompletableFuture<A> result = new CompletableFuture<>();
    long delayNanos = sampler.sampleMillis(1, 1000).toNanos();
    attempts.add(new OpenAttempt(delivery, world.getNanos(), result));
    if (isHeld) {
      heldAnswers.add(() -> result.complete(answer));
    } else if (!fails) {
      world.schedule(delayNanos, () -> result.complete(answer));
    } else if (sampler.sampleBoolean(0.7)) {
      world.schedule(delayNanos, () -> result.completeExceptionally(new IOException("refused")));
    }
    return result;
  }

  /** Reads the invoice or job, since an overlapping attempt may have removed the outbox entry. */
  private void checkSaved(Delivery<Webhook> delivery) {
    Webhook webhook = delivery.message();
    boolean isSaved;
    if (webhook.hasInvoice()) {
      Invoice saved =
          inspector.runQuery(delivery.key(), Invoices.GET, webhook.getInvoice().getId()).value();
      isSaved =
          saved != null
              && (saved.getCollectionId().equals(delivery.id())
                  || saved.getCollectionCount() > webhook.getInvoice().getCollectionCount());
    } else {
      Job saved = inspector.runQuery(delivery.key(), Jobs.GET, webhook.getJobId()).value();
      isSaved = saved != null && saved.getLastRunAtMillis() >= webhook.getTimeMillis();
    }
    Violation.check(
        isSaved,
        "key=%s: webhook %s left before the write that enqueued it was saved",
        delivery.key(),
        delivery.id());
  }
}
