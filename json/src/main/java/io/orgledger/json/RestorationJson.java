package io.orgledger.json;

import io.orgledger.ledger.history.Difference;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.WorkStatuses;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;

/** The report of a restore. Each changed item has its current and its restored value, as text. */
public final class RestorationJson {
  private static final int MAX_VALUE_CODE_POINTS = 80;

  private RestorationJson() {}

  public static String formatRestoration(String org, Restoration restoration, boolean isDryRun) {
    JsonWriter json =
        new JsonWriter()
            .beginObject()
            .putText("org", org)
            .putText(
                "status",
                restoration.undoneCount() == 0 ? "unchanged" : isDryRun ? "dry_run" : "restored")
            .putNumber("round", restoration.position().round())
            .putNumber("version", restoration.position().version())
            .putNumber("restored_version", restoration.targetVersion())
            .putNumber("undone_writes", restoration.undoneCount());
    if (!isDryRun && restoration.undoneCount() > 0) {
      json.putBoolean("paused", restoration.isPaused());
    }
    Difference difference = restoration.difference();
    putItems(json, "meters", difference.meters(), RestorationJson::describeMeter);
    putItems(json, "invoices", difference.invoices(), RestorationJson::describeInvoice);
    putItems(json, "jobs", difference.jobs(), RestorationJson::describeJob);
    putItems(json, "entries", difference.entries(), entry -> truncateText(entry.getValueJson()));
    return json.putObjects(
            "kept_invoices",
            restoration.keptInvoices(),
            (element, invoice) ->
                element
                    .putText("name", invoice.getId())
                    .putText("current", describeInvoice(invoice)))
        .endObject()
        .toString();
  }

  private static <T> void putItems(
      JsonWriter json, String name, List<Difference.Item<T>> items, Function<T, String> describe) {
    json.putObjects(
        name,
        items,
        (element, item) ->
            element
                .putText("name", item.name())
                .putText("current", item.before() == null ? null : describe.apply(item.before()))
                .putText("restored", item.after() == null ? null : describe.apply(item.after())));
  }

  /** The unbilled part also depends on the kept invoices. */
  private static String describeMeter(MeterUsage usage) {
    return Decimals.formatDecimal(usage.total());
  }

  private static String describeInvoice(Invoice invoice) {
    return "%s, number %d, total %d %s"
        .formatted(
            Invoices.formatStatus(invoice.getStatus()),
            invoice.getNumber(),
            invoice.getTotal(),
            invoice.getCurrency());
  }

  private static String describeJob(Job job) {
    return WorkStatuses.formatStatus(job.getStatus())
        + ", "
        + job.getRunCount()
        + " runs, edited at "
        + Instant.ofEpochMilli(job.getUpdatedAtMillis());
  }

  private static String truncateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_VALUE_CODE_POINTS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_VALUE_CODE_POINTS)) + "...";
  }
}
