package io.orgledger.json;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Change;
import io.orgledger.api.UndoneVersions;
import io.orgledger.ledger.history.Difference;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.history.RecordedEvents;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.IdempotencyKeys;
import io.orgledger.ledger.value.JsonTexts;
import io.orgledger.ledger.value.WorkStatuses;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;

/**
 * Change records in the terms of the ledger. Every change has the same members, also in its arrays,
 * so that a warehouse infers one schema from any sample.
 */
public enum ChangeJson {
  /** Has the callers' own JSON as values. */
  NESTED,

  /** Has the callers' own JSON as strings, since its members and types vary between lines. */
  TABULAR;

  private static final DateTimeFormatter MICROSECOND_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter();

  public void putChange(JsonWriter json, Change change) {
    String requestId = change.findRequestId();
    json.putText("org", change.getKey())
        .putNumber("round", change.getRound())
        .putNumber("version", change.getVersion())
        .putText("time", formatTime(change.getTime()))
        .putText("operation", change.getCommandName().isEmpty() ? null : change.getCommandName())
        .putText("request_id", requestId == null ? null : IdempotencyKeys.removePrefix(requestId))
        .putText("rejection", change.findRejectionCode())
        .putBoolean("erased", change.isErasure());
    UndoneVersions undone = change.findUndoneVersions();
    json.putObjects(
        "undone_versions",
        undone == null ? List.of() : undone.ranges(),
        (element, range) ->
            element
                .putNumber("first", range.afterVersion() + 1)
                .putNumber("last", range.lastVersion()));
    RecordedEvent event = RecordedEvents.findEvent(change);
    if (event == null) {
      json.putText("event", null);
    } else {
      putEvent(json.beginObject("event"), event);
      json.endObject();
    }
    Difference difference = Difference.ofEntries(change.listEntries());
    json.putObjects("meters", difference.meters(), ChangeJson::putMeter)
        .putObjects("invoices", difference.invoices(), this::putInvoice)
        .putObjects("jobs", difference.jobs(), this::putJob)
        .putObjects("entries", difference.entries(), this::putEntry);
  }

  /** Writes {@code invoices} with the members of a change, at version 0. */
  public void putInitialInvoices(
      JsonWriter json, String org, Instant time, List<Invoice> invoices) {
    json.putText("org", org)
        .putNumber("round", 0)
        .putNumber("version", 0)
        .putText("time", formatTime(time))
        .putText("operation", null)
        .putText("request_id", null)
        .putText("rejection", null)
        .putBoolean("erased", false)
        .putJson("undone_versions", "[]")
        .putText("event", null)
        .putJson("meters", "[]")
        .putObjects(
            "invoices",
            invoices,
            (element, invoice) ->
                putInvoice(element, new Difference.Item<>(invoice.getId(), null, invoice)))
        .putJson("jobs", "[]")
        .putJson("entries", "[]");
  }

  public void putEvent(JsonWriter json, RecordedEvent recorded) {
    UsageEvent event = recorded.event();
    json.putText("id", recorded.id())
        .putText("meter", event.meter())
        .putText("quantity", Decimals.formatDecimal(event.quantity()))
        .putText("timestamp", formatTime(event.timestamp()));
    String properties = event.properties();
    // A holder stores what a Java caller has sent, which would cost it a parse to check.
    if (this == NESTED && !properties.isEmpty() && !JsonTexts.isOneValue(properties)) {
      json.putText("properties", properties);
    } else {
      putCallerJson(json, "properties", properties.isEmpty() ? "{}" : properties);
    }
    json.putNumber("version", recorded.version());
  }

  /** A warehouse infers one format for a column, so the fraction has a fixed length there. */
  private String formatTime(Instant time) {
    return this == NESTED ? time.toString() : MICROSECOND_FORMAT.format(time);
  }

  private JsonWriter putCallerJson(JsonWriter json, String name, String value) {
    return this == NESTED ? json.putJson(name, value) : json.putText(name, value);
  }

  private static void putMeter(JsonWriter json, Difference.Item<MeterUsage> item) {
    MeterUsage usage = item.after();
    json.putText("meter", item.name())
        .putBoolean("deleted", usage == null)
        .putText("total", usage == null ? "0" : Decimals.formatDecimal(usage.total()))
        .putText("unbilled", usage == null ? "0" : Decimals.formatDecimal(usage.unbilled()));
  }

  /** A deleted invoice has its last values, unless the record lacks them. */
  private void putInvoice(JsonWriter json, Difference.Item<Invoice> item) {
    Invoice invoice = requireNonNull(item.after() != null ? item.after() : item.before());
    boolean isKnown = !invoice.getId().isEmpty();
    json.putText("id", isKnown ? invoice.getId() : null)
        .putBoolean("deleted", item.after() == null)
        .putNumber("number", invoice.getNumber())
        .putText("status", isKnown ? Invoices.formatStatus(invoice.getStatus()) : null)
        .putText("currency", isKnown ? invoice.getCurrency() : null)
        .putJson("total", isKnown ? Long.toString(invoice.getTotal()) : "null")
        .putText(
            "created_at",
            isKnown ? formatTime(Instant.ofEpochMilli(invoice.getCreatedAtMillis())) : null)
        .putNumber("collection_count", invoice.getCollectionCount())
        .putObjects("lines", invoice.getLinesList(), ChangeJson::putLine);
    putCallerJson(
        json, "metadata", invoice.getMetadataJson().isEmpty() ? "{}" : invoice.getMetadataJson());
  }

  private static void putLine(JsonWriter json, InvoiceLine line) {
    boolean hasUsage = !line.getMeter().isEmpty();
    boolean hasTiers = line.getTierChargesCount() > 0;
    json.putText("description", line.getDescription())
        .putNumber("amount", line.getAmount())
        .putText("meter", hasUsage ? line.getMeter() : null)
        .putText("quantity", hasUsage ? line.getQuantity() : null)
        .putText("unit_price", hasUsage && !hasTiers ? line.getUnitPrice() : null);
    if (hasTiers) {
      PriceJson.putTierCharges(json, line);
    }
  }

  private void putJob(JsonWriter json, Difference.Item<Job> item) {
    Job job = item.after() != null ? item.after() : Job.getDefaultInstance();
    json.putText("id", item.name())
        .putBoolean("deleted", item.after() == null)
        .putText("status", item.after() == null ? null : WorkStatuses.formatStatus(job.getStatus()))
        .putNumber("run_count", job.getRunCount())
        .putText(
            "next_run_at",
            job.hasNextRunAtMillis()
                ? formatTime(Instant.ofEpochMilli(job.getNextRunAtMillis()))
                : null);
  }

  private void putEntry(JsonWriter json, Difference.Item<ApplicationEntry> item) {
    ApplicationEntry entry = item.after();
    json.putText("name", item.name()).putBoolean("deleted", entry == null);
    putCallerJson(json, "value", entry == null ? "null" : entry.getValueJson());
  }
}
