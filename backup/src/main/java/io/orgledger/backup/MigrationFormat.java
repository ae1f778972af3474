package io.orgledger.backup;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.RequestId;
import io.orgledger.backup.Totals.Count;
import io.orgledger.json.InvoiceJson;
import io.orgledger.json.JobJson;
import io.orgledger.json.JsonFields;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the lines of one organization that a person or another system has written. */
final class MigrationFormat {
  private final ImportTransaction transaction;
  private final Totals totals;
  private final Set<String> entryNames = new HashSet<>();
  private long contentHash;
  private long lexicalFormHash;
  private @Nullable Long nextInvoiceNumber;

  MigrationFormat(ImportTransaction transaction, Totals totals) {
    this.transaction = transaction;
    this.totals = totals;
  }

  void applyLine(JsonFields line, Part part) {
    line.allowOnly(
        "org",
        "part",
        "more",
        "meters",
        "event_ids",
        "reject_events_before",
        "invoices",
        "next_invoice_number",
        "jobs",
        "entries");
    if (line.has("meters")) {
      JsonFields meters = line.getObject("meters");
      meters.getNames().stream()
          .filter(meters::has)
          .forEach(meter -> importMeter(meter, meters.getObject(meter)));
    }
    for (JsonFields event : line.getObjects("event_ids")) {
      event.allowOnly("id", "timestamp");
      transaction.addRequestId(
          RequestId.of(event.getIdentifier("id"), event.getTimeMillis("timestamp")));
      totals.addCount(Count.REQUEST_IDS, 1);
    }
    if (line.has("reject_events_before")) {
      Instant floor = getTime(line, "reject_events_before");
      // The floor never falls, so a mistyped year would reject the live events permanently.
      if (floor.isAfter(transaction.getTime())) {
        throw line.newChoiceError("reject_events_before", "in the past");
      }
      transaction.setRequestFloorMillis(floor.toEpochMilli());
    }
    line.getObjects("invoices").forEach(this::importInvoice);
    if (line.has("next_invoice_number")) {
      long number = line.getInteger("next_invoice_number");
      nextInvoiceNumber = nextInvoiceNumber == null ? number : Math.max(nextInvoiceNumber, number);
    }
    if (!part.hasMore() && nextInvoiceNumber != null) {
      Invoices.importNextNumber(transaction, nextInvoiceNumber);
    }
    line.getObjects("jobs").forEach(this::importJob);
    if (line.has("entries")) {
      importEntries(line.getObject("entries"));
    }
    // The default hash covers the stored jobs, which depend on the time of the import.
    contentHash += line.computeContentHash();
    lexicalFormHash += LexicalFormHash.hashLine(part.json());
    transaction.setContentHash(contentHash + lexicalFormHash);
    transaction.setPreviousContentHash(contentHash);
  }

  private void importMeter(String meter, JsonFields fields) {
    fields.allowOnly("total", "unbilled");
    List<UsageEvent> unbilled = new ArrayList<>();
    for (JsonFields usage : fields.getObjects("unbilled")) {
      usage.allowOnly("quantity", "timestamp");
      unbilled.add(
          new UsageEvent(
              meter,
              usage.parseDecimal("quantity"),
              getTime(usage, "timestamp"),
              /* propertiesHash= */ 0));
    }
    Usage.importMeter(transaction, meter, fields.parseDecimal("total"), unbilled);
  }

  private void importInvoice(JsonFields fields) {
    fields.allowOnly(
        "id", "number", "status", "created_at", "currency", "lines", "total", "metadata");
    Invoice.Status status =
        switch (fields.getText("status").strip().toLowerCase(Locale.ROOT)) {
          case "open" -> Invoice.Status.STATUS_OPEN;
          case "paid" -> Invoice.Status.STATUS_PAID;
          case "void" -> Invoice.Status.STATUS_VOID;
          default -> throw fields.newChoiceError("status", "open, paid or void");
        };
    InvoiceRequest request =
        InvoiceJson.parseTemplate(fields).setId(fields.getIdentifier("id")).build();
    Invoice invoice =
        Invoices.importInvoice(
            transaction,
            request,
            fields.getInteger("number"),
            status,
            fields.getTimeMillis("created_at"));
    if (fields.has("total") && fields.getInteger("total") != invoice.getTotal()) {
      throw new InvalidInputException(
          "the total of invoice " + InvalidInputException.quoteText(invoice.getId()),
          "equal the sum of its lines, " + invoice.getTotal(),
          fields.getDecimal("total"));
    }
  }

  private void importJob(JsonFields fields) {
    Jobs.importJob(
        transaction,
        JobJson.parseDefinition(fields.getIdentifier("id"), fields.omitMember("next_run_at")),
        fields.has("next_run_at") ? getTime(fields, "next_run_at") : null);
    totals.addCount(Count.TIMERS, 1);
  }

  private void importEntries(JsonFields entries) {
    for (String name : entries.getNames()) {
      Identifiers.checkIdentifier("the name of an entry", name);
      Rejections.checkUnique(entryNames.add(name), "entry", name);
      Entries.putEntry(transaction, name, entries.getJson(name));
    }
  }

  private static Instant getTime(JsonFields fields, String name) {
    return Instant.ofEpochMilli(fields.getTimeMillis(name));
  }
}
