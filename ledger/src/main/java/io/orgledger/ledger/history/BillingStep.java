package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.value.Timestamps.QUARTER_HOUR_MILLIS;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.RejectedException;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.DeferredUsage;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.UsageChanges;
import io.orgledger.ledger.usage.UsageSum;
import io.orgledger.ledger.value.InvalidInputException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The write that created an invoice, and which usage it took. */
final class BillingStep {
  final long version;
  final boolean isUsageReturned;

  /** The invoice's lines by meter. */
  final Map<String, UsageSum> sums;

  /** For each priced meter, the time before which the write took all unbilled events. */
  private final Map<String, Long> endMillisByMeter = new HashMap<>();

  /** The lines of voided invoices that the write took. */
  private final Map<String, List<UsageSum>> takenSumsByMeter = new HashMap<>();

  private BillingStep(Invoice invoice, Change creation) {
    version = creation.getVersion();
    isUsageReturned = invoice.getIsUsageReturned();
    sums = Invoices.getUsageSums(invoice);
    String meterPrefix = NAMESPACE.qualifyName(EntryNames.METER_PREFIX);
    String returnedPrefix = NAMESPACE.qualifyName(EntryNames.RETURNED_USAGE_PREFIX);
    long beforeMillis = invoice.getUsageBeforeMillis();
    for (EntryChange entry : creation.listEntries()) {
      if (entry.name().startsWith(meterPrefix)) {
        endMillisByMeter.put(entry.name().substring(meterPrefix.length()), beforeMillis);
      } else if (entry.name().startsWith(returnedPrefix)) {
        takenSumsByMeter.put(
            entry.name().substring(returnedPrefix.length()), UsageChanges.listTakenSums(entry));
      }
    }
    long slotStartMillis = beforeMillis - Math.floorMod(beforeMillis, QUARTER_HOUR_MILLIS);
    for (DeferredUsage deferred : invoice.getDeferredUsageList()) {
      // A voided invoice's usage can be deferred while the last quarter hour is billed.
      UsageSum sum = sums.get(deferred.getMeter());
      if (sum == null || sum.latestMillis() < slotStartMillis) {
        endMillisByMeter.put(deferred.getMeter(), slotStartMillis);
      }
    }
  }

  /** Finds the write that created {@code invoice}, which is the first after its creation time. */
  static CompletableFuture<BillingStep> readStep(
      HistoryReader history, String org, Invoice invoice) {
    String name = NAMESPACE.qualifyName(EntryNames.ofInvoice(invoice.getNumber()));
    List<BillingStep> found = new ArrayList<>();
    return history
        .scanChanges(
            org,
            ChangeRange.ofVersionsAfter(0)
                .withAfterTime(Instant.ofEpochMilli(invoice.getCreatedAtMillis() - 1)),
            change -> {
              if (change.listEntries().stream().anyMatch(entry -> entry.name().equals(name))) {
                found.add(new BillingStep(invoice, change));
              }
              return found.isEmpty();
            })
        .thenApply(
            position -> {
              if (found.isEmpty()) {
                throw new RejectedException(
                    ErrorCodes.HISTORY_UNAVAILABLE,
                    "the history has no record of the creation of invoice "
                        + InvalidInputException.quoteText(invoice.getId()));
              }
              return found.get(0);
            });
  }

  /** Returns whether this write took {@code recorded}, unless an earlier one has. */
  boolean coversEvent(RecordedEvent recorded) {
    Long endMillis = endMillisByMeter.get(recorded.event().meter());
    return endMillis != null
        && recorded.version() < version
        && recorded.event().timestamp().toEpochMilli() < endMillis;
  }

  List<UsageSum> getTakenSums(String meter) {
    return takenSumsByMeter.getOrDefault(meter, List.of());
  }
}
