package io.orgledger.backup;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.api.Entry;
import io.orgledger.api.KeyVisitor;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.LedgerVisitor;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import io.orgledger.ledger.value.Decimals;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sums for reconciliation. Import and export both derive them from stored entries, so the two can
 * be compared with each other and with the source system. Thread-safe.
 */
public final class Totals {
  /** What is counted. Only a dry run has {@code VALID_ORGS}. */
  public enum Count {
    CREATED_ORGS,
    ALREADY_IMPORTED_ORGS,
    VALID_ORGS,
    EXPORTED_ORGS,
    CONFLICTING_ORGS,
    UNREADABLE_ORGS,
    BAD_LINES,
    INVOICES,
    JOBS,
    ENTRIES,
    LIBRARY_ENTRIES,
    UNDECODABLE_ENTRIES,
    REQUEST_IDS,
    TIMERS,
    OUTBOX_ENTRIES
  }

  /** What is summed, by meter or by currency. */
  private enum Sum {
    TOTAL_USAGE,
    UNBILLED_USAGE,
    INVOICE_AMOUNTS
  }

  private final Map<Count, Long> counts = new EnumMap<>(Count.class);
  private final Map<Sum, Map<String, BigDecimal>> sums = new EnumMap<>(Sum.class);

  /** Starts with {@code reportedCounts} at zero, so that they are printed in any case. */
  Totals(Count... reportedCounts) {
    for (Count count : reportedCounts) {
      counts.put(count, 0L);
    }
  }

  /** The inverse of {@link #toJson}; consumes the next value of {@code parser}. */
  static Totals parseTotals(JsonParser parser) throws IOException {
    Totals totals = new Totals();
    parser.nextToken();
    for (String member; (member = parser.nextFieldName()) != null; ) {
      String constantName = member.toUpperCase(Locale.ROOT);
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        for (String name; (name = parser.nextFieldName()) != null; ) {
          totals.addSum(Sum.valueOf(constantName), name, new BigDecimal(parser.nextTextValue()));
        }
      } else {
        totals.addCount(Count.valueOf(constantName), parser.getLongValue());
      }
    }
    return totals;
  }

  public synchronized long getCount(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  /** Returns whether no line or organization was left out. */
  public boolean isComplete() {
    return getCount(Count.CONFLICTING_ORGS)
            + getCount(Count.UNREADABLE_ORGS)
            + getCount(Count.BAD_LINES)
        == 0;
  }

  public synchronized String toJson() {
    JsonWriter json = new JsonWriter().beginObject();
    counts.forEach((count, value) -> json.putNumber(formatName(count), value));
    for (Sum sum : Sum.values()) {
      json.beginObject(formatName(sum));
      sums.getOrDefault(sum, Map.of())
          .forEach((name, value) -> json.putText(name, Decimals.formatDecimal(value)));
      json.endObject();
    }
    return json.endObject().toString();
  }

  synchronized void addCount(Count count, long amount) {
    counts.merge(count, amount, Long::sum);
  }

  /** Adds {@code other}, which no other thread may use. */
  synchronized void addTotals(Totals other) {
    other.counts.forEach(this::addCount);
    other.sums.forEach((sum, values) -> values.forEach((name, value) -> addSum(sum, name, value)));
  }

  /** Adds an entry of a {@link KeyVisitor}. */
  void addEntry(Entry entry) {
    if (!new LedgerSums().visitEntry(entry)) {
      addCount(Count.LIBRARY_ENTRIES, 1);
    }
  }

  private final class LedgerSums extends LedgerVisitor {
    @Override
    protected void onMeter(String meter, MeterUsage usage) {
      addSum(Sum.TOTAL_USAGE, meter, usage.total());
      addSum(Sum.UNBILLED_USAGE, meter, usage.unbilled());
    }

    @Override
    protected void onInvoice(Invoice invoice) {
      addCount(Count.INVOICES, 1);
      addSum(Sum.INVOICE_AMOUNTS, invoice.getCurrency(), BigDecimal.valueOf(invoice.getTotal()));
    }

    @Override
    protected void onJob(String id) {
      addCount(Count.JOBS, 1);
    }

    @Override
    protected void onJsonEntry(String name) {
      addCount(Count.ENTRIES, 1);
    }

    @Override
    protected void onUndecodableEntry(String name) {
      addCount(Count.UNDECODABLE_ENTRIES, 1);
    }
  }

  private synchronized void addSum(Sum sum, String name, BigDecimal amount) {
    sums.computeIfAbsent(sum, unused -> new TreeMap<>()).merge(name, amount, BigDecimal::add);
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
