package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.value.Timestamps.QUARTER_HOUR_MILLIS;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.RejectedException;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.DeferredUsage;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.UsageChanges;
import io.orgledger.ledger.usage.UsageSum;
import io.orgledger.ledger.value.InvalidInputException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The creation of an invoice that has no {@link UsageMove}, as its change record shows it. Where
 * that record allows several moves, its methods reject the read.
 */
final class InferredCreation {
  final Invoice invoice;
  final long version;
  private final Map<String, UsageSum> lines;

  /** The changes of the selected meters' entries, and of their returned sums, by local name. */
  private final Map<String, EntryChange> entries = new HashMap<>();

  InferredCreation(Invoice invoice, Change creation, Set<String> meters) {
    this.invoice = invoice;
    version = creation.getVersion();
    lines = Invoices.getUsageSums(invoice);
    for (EntryChange entry : creation.listEntries()) {
      String name = NAMESPACE.findLocalName(entry.name());
      if (name != null
          && (name.startsWith(EntryNames.METER_PREFIX)
              || name.startsWith(EntryNames.RETURNED_USAGE_PREFIX))
          && meters.contains(name.substring(1))) {
        entries.put(name, entry);
      }
    }
  }

  /** Finds the write that created {@code invoice}, which is the first after its creation time. */
  static CompletableFuture<InferredCreation> readCreation(
      HistoryReader history, String org, Invoice invoice, Set<String> meters) {
    String name = NAMESPACE.qualifyName(EntryNames.ofInvoice(invoice.getNumber()));
    List<InferredCreation> found = new ArrayList<>();
    return history
        .scanChanges(
            org,
            ChangeRange.ofVersionsAfter(0)
                .withAfterTime(Instant.ofEpochMilli(invoice.getCreatedAtMillis() - 1)),
            change -> {
              if (change.listEntries().stream().anyMatch(entry -> entry.name().equals(name))) {
                found.add(new InferredCreation(invoice, change, meters));
              }
              return found.isEmpty();
            })
        .thenApply(
            position -> {
              if (found.isEmpty()) {
                throw newRefusal(invoice, "the history has no record of its creation");
              }
              return found.get(0);
            });
  }

  static RejectedException newRefusal(Invoice invoice, String reason) {
    return new RejectedException(
        ErrorCodes.HISTORY_UNAVAILABLE,
        "the usage of invoice %s is not known: %s"
            .formatted(InvalidInputException.quoteText(invoice.getId()), reason));
  }

  /** Returns the step, whose claims cover the selected meters that the invoice has priced. */
  BillingStep toStep() {
    UsageMove.Builder move =
        UsageMove.newBuilder()
            .setVersion(version)
            .setInvoiceNumber(invoice.getNumber())
            .setSequenceNumber(invoice.getNumber());
    Set<String> deferredMeters =
        invoice.getDeferredUsageList().stream()
            .map(DeferredUsage::getMeter)
            .collect(Collectors.toSet());
    for (String name : entries.keySet()) {
      if (name.startsWith(EntryNames.METER_PREFIX)) {
        String meter = name.substring(EntryNames.METER_PREFIX.length());
        move.addMetersBuilder()
            .setName(meter)
            .setEventsStartMillis(Long.MIN_VALUE)
            .setEventsEndMillis(
                deferredMeters.contains(meter)
                    ? findDeferredEnd(meter)
                    : invoice.getUsageBeforeMillis());
      }
    }
    return BillingStep.ofMove(move.build(), invoice);
  }

  /** The deferred usage is the last quarter hour, a returned sum, or both. */
  private long findDeferredEnd(String meter) {
    long beforeMillis = invoice.getUsageBeforeMillis();
    long slotStartMillis = beforeMillis - Math.floorMod(beforeMillis, QUARTER_HOUR_MILLIS);
    UsageSum line = lines.get(meter);
    if (line == null || line.latestMillis() < slotStartMillis) {
      return slotStartMillis;
    }
    if (listTakenSums(meter).stream().noneMatch(sum -> sum.latestMillis() == line.latestMillis())) {
      return beforeMillis;
    }
    if (UsageChanges.listRemainingSums(
            requireNonNull(entries.get(EntryNames.RETURNED_USAGE_PREFIX + meter)))
        .stream()
        .noneMatch(sum -> sum.fromMillis() < beforeMillis)) {
      return slotStartMillis;
    }
    throw newRefusal(
        invoice, "its record does not show whether it has billed its last quarter hour");
  }

  /** Returns the lines of voided invoices that the write took. */
  List<UsageSum> listTakenSums(String meter) {
    EntryChange entry = entries.get(EntryNames.RETURNED_USAGE_PREFIX + meter);
    if (entry != null && !entry.isOldValueKnown()) {
      throw newRefusal(invoice, "its record does not show which voided lines it has billed");
    }
    return entry == null ? List.of() : UsageChanges.listTakenSums(entry);
  }
}
