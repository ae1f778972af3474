package io.orgledger.ledger.invoice;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import io.orgledger.api.EntryChange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.UndonePeriods;
import io.orgledger.ledger.proto.UndonePeriods.Period;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.ResentUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Records the usage invoices that a restore keeps, and those that it removes before one of them.
 * {@link ResentUsage} needs their periods, and a later restore across this one needs the lines of
 * the removed ones.
 */
final class RemovedPeriods {
  private final Transaction transaction;
  private final Map<Long, Long> versionsByNumber = new HashMap<>();

  /** By invoice number and meter, where the end of the taken events is recorded. */
  private final Map<Long, Map<String, Long>> eventEndsByNumber = new HashMap<>();

  /** By invoice number and meter. */
  private final Map<Long, Map<String, Long>> differenceMillisByNumber = new HashMap<>();

  private final List<Invoice> earlierRemoved = new ArrayList<>();

  /** Takes the entries that the restore has changed. */
  RemovedPeriods(Transaction transaction, List<EntryChange> changes) {
    this.transaction = transaction;
    for (EntryChange change : changes) {
      String name = NAMESPACE.findLocalName(change.name());
      byte[] undone = change.oldValue();
      if (name == null || undone == null) {
        continue;
      }
      if (name.startsWith(EntryNames.USAGE_MOVE_PREFIX)) {
        UsageMove move = UsageMoves.CODEC.decode(undone);
        if (move.getKind() == UsageMove.Kind.KIND_CREATION) {
          versionsByNumber.put(move.getInvoiceNumber(), move.getVersion());
          Map<String, Long> ends = getTimes(eventEndsByNumber, move.getInvoiceNumber());
          move.getMetersList()
              .forEach(meter -> ends.put(meter.getName(), meter.getEventsEndMillis()));
        }
      } else if (name.startsWith(EntryNames.UNDONE_PERIODS_PREFIX)) {
        String meter = name.substring(EntryNames.UNDONE_PERIODS_PREFIX.length());
        for (Period period : ResentUsage.CODEC.decode(undone).getPeriodsList()) {
          versionsByNumber.put(period.getInvoiceNumber(), period.getVersion());
          getTimes(eventEndsByNumber, period.getInvoiceNumber())
              .put(meter, period.getEventsEndMillis());
        }
      } else if (name.startsWith(EntryNames.REMOVED_INVOICE_PREFIX)) {
        earlierRemoved.add(Codecs.INVOICE.decode(undone));
      }
    }
  }

  /**
   * Returns the invoices that an undone restore has removed, and that the target lacks. Their
   * {@code last_number_at_void} is that of the removal.
   */
  List<Invoice> listEarlierRemoved() {
    return earlierRemoved.stream()
        .filter(invoice -> InvoiceStore.findInvoice(transaction, invoice.getNumber()) == null)
        .toList();
  }

  /** Takes what the lines of the kept invoice {@code number} have billed in the restored state. */
  void addDifferences(long number, List<UsageMove.Meter> meters) {
    Map<String, Long> times = getTimes(differenceMillisByNumber, number);
    meters.forEach(meter -> times.put(meter.getName(), meter.getDifferenceMillis()));
  }

  void storePeriods(List<Invoice> kept, List<Invoice> removed) {
    List<Invoice> invoices =
        new ArrayList<>(kept.stream().filter(Invoice::hasUsageBeforeMillis).toList());
    long lastKeptNumber = invoices.stream().mapToLong(Invoice::getNumber).max().orElse(0);
    for (Invoice invoice : removed) {
      if (invoice.hasUsageBeforeMillis() && invoice.getNumber() < lastKeptNumber) {
        invoices.add(invoice);
        String name = EntryNames.ofRemovedInvoice(invoice.getNumber());
        // Gives the change record the old value.
        transaction.get(name);
        transaction.put(
            name,
            Codecs.INVOICE,
            earlierRemoved.contains(invoice) ? invoice : markRemoved(invoice));
      }
    }
    Map<String, List<Period>> periodsByName = groupPeriods(invoices);
    transaction.prefetch(List.copyOf(periodsByName.keySet()));
    periodsByName.forEach(
        (name, periods) -> {
          UndonePeriods past = transaction.get(name, ResentUsage.CODEC);
          if (past != null) {
            periods.addAll(0, past.getPeriodsList());
          }
          periods.sort(Comparator.comparingLong(Period::getVersion));
          transaction.put(
              name, ResentUsage.CODEC, UndonePeriods.newBuilder().addAllPeriods(periods).build());
        });
  }

  private Invoice markRemoved(Invoice invoice) {
    return invoice.toBuilder()
        .setLastNumberAtVoid(transaction.getLong(EntryNames.LAST_INVOICE_NUMBER))
        .build();
  }

  /** Returns the periods of {@code invoices} by entry name, in the order of their numbers. */
  private Map<String, List<Period>> groupPeriods(List<Invoice> invoices) {
    invoices.sort(Comparator.comparingLong(Invoice::getNumber).reversed());
    Map<String, List<Period>> periodsByName = new TreeMap<>();
    long version = transaction.getVersion();
    for (Invoice invoice : invoices) {
      long number = invoice.getNumber();
      // An invoice from below feature level 4 has no record, and gets the version of the next one.
      version = versionsByNumber.getOrDefault(number, version);
      Map<String, Long> eventEnds = getTimes(eventEndsByNumber, number);
      Invoices.getUsageSums(invoice)
          .forEach((meter, line) -> eventEnds.putIfAbsent(meter, line.latestMillis() + 1));
      for (var end : eventEnds.entrySet()) {
        Period.Builder period =
            Period.newBuilder()
                .setInvoiceNumber(number)
                .setVersion(version)
                .setRestoreVersion(transaction.getVersion())
                .setEventsEndMillis(end.getValue());
        Optional.ofNullable(getTimes(differenceMillisByNumber, number).get(end.getKey()))
            .ifPresent(period::setDifferenceMillis);
        periodsByName
            .computeIfAbsent(
                EntryNames.UNDONE_PERIODS_PREFIX + end.getKey(), unused -> new ArrayList<>())
            .add(0, period.build());
      }
    }
    return periodsByName;
  }

  private static Map<String, Long> getTimes(
      Map<Long, Map<String, Long>> timesByNumber, long number) {
    return timesByNumber.computeIfAbsent(number, unused -> new HashMap<>());
  }
}
