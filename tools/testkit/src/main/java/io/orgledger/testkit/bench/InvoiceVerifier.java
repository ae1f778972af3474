package io.orgledger.testkit.bench;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares each line of a key's first usage invoice with the key's initial usage and the events of
 * the run. All prices are 1. Thread-safe.
 */
final class InvoiceVerifier {
  private static final long QUARTER_HOUR_MILLIS = MINUTES.toMillis(15);

  private final Map<String, Long> initialQuantities;
  private final Map<String, SentEvent> eventsById = new ConcurrentHashMap<>();

  /** An event; {@code acknowledgedMillis} is {@link Long#MAX_VALUE} without an acknowledgement. */
  record SentEvent(String meter, long quantity, long timestampMillis, long acknowledgedMillis) {}

  /** The initial usage must precede the quarter hour of the period's end. */
  InvoiceVerifier(Map<String, Long> initialQuantities) {
    this.initialQuantities = initialQuantities;
  }

  void recordAttempt(String eventId, SentEvent event) {
    eventsById.merge(
        eventId,
        event,
        (first, second) -> first.acknowledgedMillis <= second.acknowledgedMillis ? first : second);
  }

  /** Describes the first wrong quantity, or returns null if there is none. */
  @Nullable String findMismatch(Invoice invoice) {
    Map<String, Long> amounts = new HashMap<>();
    for (InvoiceLine line : invoice.getLinesList()) {
      amounts.merge(line.getMeter(), line.getAmount(), Long::sum);
    }
    for (String meter : initialQuantities.keySet()) {
      long amount = amounts.getOrDefault(meter, 0L);
      long initialQuantity = initialQuantities.get(meter);
      if (!isPossible(invoice, meter, amount - initialQuantity)) {
        return "meter %s has the amount %d, with an initial usage of %d"
            .formatted(meter, amount, initialQuantity);
      }
    }
    return null;
  }

  /** The last quarter hour is billed unless it already had an event after the period's end. */
  private boolean isPossible(Invoice invoice, String meter, long quantity) {
    long createdMillis = invoice.getCreatedAtMillis();
    long beforeMillis = invoice.getUsageBeforeMillis();
    long quarterHourMillis = beforeMillis - Math.floorMod(beforeMillis, QUARTER_HOUR_MILLIS);
    List<SentEvent> events =
        eventsById.values().stream().filter(event -> event.meter.equals(meter)).toList();
    boolean mayBeDeferred = false;
    boolean mustBeDeferred = false;
    for (SentEvent event : events) {
      if (event.timestampMillis >= beforeMillis
          && event.timestampMillis < quarterHourMillis + QUARTER_HOUR_MILLIS) {
        mayBeDeferred |= event.timestampMillis <= createdMillis;
        mustBeDeferred |= event.acknowledgedMillis < createdMillis;
      }
    }
    return (mayBeDeferred && isSumBefore(events, quarterHourMillis, createdMillis, quantity))
        || (!mustBeDeferred && isSumBefore(events, beforeMillis, createdMillis, quantity));
  }

  /** An event that was in flight at the invoice's creation may be on it or not. */
  private static boolean isSumBefore(
      List<SentEvent> events, long endMillis, long createdMillis, long quantity) {
    long minimum = 0;
    long maximum = 0;
    for (SentEvent event : events) {
      if (event.timestampMillis < endMillis) {
        minimum += event.acknowledgedMillis < createdMillis ? event.quantity : 0;
        maximum += event.quantity;
      }
    }
    return minimum <= quantity && quantity <= maximum;
  }
}
