package io.orgledger.ledger.job;

import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoiceDraft;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.JsonTexts;
import io.orgledger.ledger.value.Rejections;
import io.orgledger.ledger.webhook.Deliveries;
import java.time.Instant;

/** What a job does in the write that fires it. */
final class JobActions {
  static final Outbox<Webhook, Empty> WEBHOOK_OUTBOX =
      Outbox.of(
              "webhook",
              Deliveries.WEBHOOK_CODEC,
              Codec.EMPTY,
              (transaction, id, webhook, none) -> {})
          .withExternalReceiver();

  private static final int MAX_PAYLOAD_BYTES = 256 << 10;

  /** Leaves room for the scheduled time, which the id of each invoice appends. */
  private static final int MAX_INVOICE_JOB_ID_BYTES = 230;

  private JobActions() {}

  /** Refuses an action that would fail in every run. */
  static void checkAction(JobDefinition job) {
    switch (job.getActionCase()) {
      case EVENT -> toEvent(job.getEvent(), Instant.EPOCH);
      case INVOICE -> {
        Identifiers.checkText("the id of an invoice job", job.getId(), MAX_INVOICE_JOB_ID_BYTES);
        InvoiceDraft.checkRequest(toInvoiceRequest(job, Instant.EPOCH));
      }
      case WEBHOOK_PAYLOAD_JSON -> {
        Rejections.checkLimit(
            "payload", job.getWebhookPayloadJsonBytes().size(), MAX_PAYLOAD_BYTES, "bytes");
        JsonTexts.checkJson("payload", job.getWebhookPayloadJson());
      }
      case ACTION_NOT_SET -> throw new InvalidInputException("action is required");
    }
  }

  static void applyNextAction(Transaction transaction, Job state) {
    JobDefinition job = JobActionStore.getNextAction(transaction, state);
    Instant scheduledTime = Instant.ofEpochMilli(state.getNextRunAtMillis());
    if (job.hasEvent()) {
      if (JobRestores.isUnconfirmed(transaction, job.getId())) {
        throw new RejectedException(
            Rejections.CONFIRMATION_REQUIRED,
            "the run at %s needs confirmation: %s, so other usage may replace it; cancel the job, or %s"
                .formatted(scheduledTime, JobRestores.REASON, JobRestores.REMEDY));
      }
      Usage.RECORD.execute(transaction, toEvent(job.getEvent(), scheduledTime));
    } else if (job.hasInvoice()) {
      RunInvoices.issueRunInvoice(transaction, state, toInvoiceRequest(job, scheduledTime));
    } else {
      enqueueWebhook(transaction, job, scheduledTime, state);
    }
  }

  private static void enqueueWebhook(
      Transaction transaction, JobDefinition job, Instant scheduledTime, Job state) {
    String payload = job.getWebhookPayloadJson();
    String cause = "job " + JobPeriods.getNextPeriodTime(state) + " " + job.getId();
    String id = Deliveries.deriveId(transaction, cause);
    boolean isEnqueued =
        transaction.enqueue(
            WEBHOOK_OUTBOX,
            id,
            Webhook.newBuilder()
                .setTimeMillis(scheduledTime.toEpochMilli())
                .setJobId(job.getId())
                .setPayloadJson(payload)
                .build());
    if (isEnqueued
        && (JobRestores.isUnconfirmed(transaction, job.getId())
            || RepeatedEdits.isNextPeriodMissing(state))) {
      // It may have been sent with another id or body. Beyond its maximum age it is parked without
      // an attempt, so that an operator sends or deletes it.
      transaction.setFirstAttemptTime(id, Instant.EPOCH.plusSeconds(1));
    }
  }

  private static UsageEvent toEvent(EventAction action, Instant scheduledTime) {
    return new UsageEvent(
        action.getMeter(),
        Decimals.parseDecimal("quantity", action.getQuantity()),
        scheduledTime,
        /* propertiesHash= */ 0);
  }

  private static InvoiceRequest toInvoiceRequest(JobDefinition job, Instant scheduledTime) {
    InvoiceRequest.Builder request =
        job.getInvoice().toBuilder().setId(JobInvoiceId.formatId(job.getId(), scheduledTime));
    if (request.hasUsageBeforeMillis()) {
      request.setUsageBeforeMillis(scheduledTime.toEpochMilli());
    }
    return request.build();
  }
}
