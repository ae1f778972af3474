package io.orgledger.json;

import io.orgledger.ledger.job.CronSchedule;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Delivery;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.WorkStatuses;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Jobs, their definitions, and webhook deliveries. */
public final class JobJson {
  private JobJson() {}

  public static JobDefinition parseDefinition(String id, JsonFields body) {
    body.allowOnly("id", "run_at", "cron", "timezone", "action");
    if (body.has("id") && !body.getText("id").equals(id)) {
      throw body.newChoiceError("id", "the id in the path");
    }
    if (body.has("run_at") == body.has("cron")) {
      throw new InvalidInputException("a job must have exactly one of run_at and cron");
    }
    JobDefinition.Builder job = JobDefinition.newBuilder().setId(id);
    if (body.has("run_at")) {
      job.setRunAtMillis(body.getTimeMillis("run_at"));
    } else {
      job.setCron(CronSchedule.normalizeExpression(body.getText("cron")))
          .setTimezone(body.has("timezone") ? body.getText("timezone").strip() : "UTC");
    }
    parseAction(body.getObject("action"), job);
    return Jobs.checkDefinition(job.build(), Instant.now());
  }

  private static void parseAction(JsonFields action, JobDefinition.Builder job) {
    switch (action.getText("type")) {
      case "event" -> {
        action.allowOnly("type", "meter", "quantity");
        job.setEvent(
            EventAction.newBuilder()
                .setMeter(action.getIdentifier("meter"))
                .setQuantity(action.getDecimal("quantity")));
      }
      case "invoice" -> {
        action.allowOnly("type", "currency", "lines", "usage", "collect", "metadata");
        if (action.has("usage")) {
          action.getObject("usage").allowOnly("unit_prices");
        }
        job.setInvoice(InvoiceJson.parseTemplate(action));
      }
      case "webhook" -> {
        action.allowOnly("type", "payload");
        job.setWebhookPayloadJson(action.has("payload") ? action.getJson("payload") : "null");
      }
      default -> throw action.newChoiceError("type", "event, invoice or webhook");
    }
  }

  public static void putJob(JsonWriter json, Job job) {
    json.putText("id", job.getDefinition().getId())
        .putText("status", WorkStatuses.formatStatus(job.getStatus()))
        .putNumber("run_count", job.getRunCount())
        .putTime("last_run_at", job.hasLastRunAtMillis() ? job.getLastRunAtMillis() : null)
        .putTime("next_run_at", job.hasNextRunAtMillis() ? job.getNextRunAtMillis() : null)
        .putTime(
            "earlier_runs_until",
            job.hasEarlierRunsUntilMillis() ? job.getEarlierRunsUntilMillis() : null)
        .putNumber("failure_count", job.getFailureCount())
        .putText("last_error", toNullIfEmpty(job.getLastError()));
    putDefinition(json, job.getDefinition());
  }

  /** The inverse of {@link #parseDefinition}. */
  public static void putDefinition(JsonWriter json, JobDefinition job) {
    if (job.hasCron()) {
      json.putText("cron", job.getCron()).putText("timezone", job.getTimezone());
    } else {
      json.putTime("run_at", job.getRunAtMillis());
    }
    json.beginObject("action");
    if (job.hasEvent()) {
      json.putText("type", "event")
          .putText("meter", job.getEvent().getMeter())
          .putText("quantity", job.getEvent().getQuantity());
    } else if (job.hasInvoice()) {
      InvoiceJson.putTemplate(json.putText("type", "invoice"), job.getInvoice());
    } else {
      json.putText("type", "webhook").putJson("payload", job.getWebhookPayloadJson());
    }
    json.endObject();
  }

  public static void putDelivery(JsonWriter json, Delivery delivery) {
    json.putText("id", delivery.getId())
        .putText("status", WorkStatuses.formatStatus(delivery.getStatus()))
        .putText("invoice_id", toNullIfEmpty(delivery.getInvoiceId()))
        .putText("job_id", toNullIfEmpty(delivery.getJobId()))
        .putTime("enqueued_at", delivery.getEnqueuedAtMillis())
        .putNumber("attempt_count", delivery.getAttemptCount())
        .putTime(
            "next_attempt_at",
            delivery.hasNextAttemptAtMillis() ? delivery.getNextAttemptAtMillis() : null)
        .putText("last_error", toNullIfEmpty(delivery.getLastError()));
  }

  private static @Nullable String toNullIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }
}
