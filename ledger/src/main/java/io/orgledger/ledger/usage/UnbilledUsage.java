package io.orgledger.ledger.usage;

import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.EntryNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The usage that one invoice has taken. Meters are in code point order.
 *
 * @param sums the usage of each priced meter whose net quantity is not zero
 * @param deferredFromMillis for each priced meter whose last events of the period are summed with
 *     later ones and stay unbilled, the time from which they do
 * @param unpricedMeters the meters that have usage in the period and stay unbilled
 * @param eventRanges the meters whose taken events do not end with an element of {@code sums}
 * @param returnedSumMeters the meters of which it has taken a returned sum
 */
public record UnbilledUsage(
    Map<String, UsageSum> sums,
    Map<String, Long> deferredFromMillis,
    List<String> unpricedMeters,
    List<UsageMove.Meter> eventRanges,
    List<String> returnedSumMeters) {
  /** Marks the usage of {@code pricedMeters} before {@code beforeMillis} as billed. */
  public static UnbilledUsage takeUsage(
      Transaction transaction, Set<String> pricedMeters, long beforeMillis) {
    var usage =
        new UnbilledUsage(
            new LinkedHashMap<>(),
            new LinkedHashMap<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    Map<String, MeterEntry> meters = new LinkedHashMap<>();
    for (Entry stored :
        transaction.scan(NameRange.ofPrefix(EntryNames.METER_PREFIX), Usage.MAX_METER_COUNT)) {
      String meter = stored.name().substring(EntryNames.METER_PREFIX.length());
      meters.put(meter, MeterEntry.decode(stored.value()));
    }
    ReturnedUsage returned = new ReturnedUsage(transaction);
    boolean hasFormat1History = Format1History.hasEntries(transaction);
    prefetchHistories(transaction, meters, beforeMillis, hasFormat1History);
    for (var stored : meters.entrySet()) {
      String meter = stored.getKey();
      MeterEntry entry = stored.getValue();
      MeterHistory history = new MeterHistory(transaction, meter);
      UsageSplit split = new UsageSplit(beforeMillis);
      boolean isPriced = pricedMeters.contains(meter);
      if (hasFormat1History) {
        new Format1History(transaction, meter).applyInvoice(split, isPriced);
      }
      if (isPriced) {
        history.removeBillable(split);
        if (returned.getSums(meter).stream().anyMatch(split::isBillable)) {
          usage.returnedSumMeters.add(meter);
        }
        returned.removeBillable(meter, split);
        entry.markBilled(split);
        transaction.put(EntryNames.ofMeter(meter), entry.encode());
        usage.addPricedMeter(meter, split);
      } else {
        history.readUnbilled(split);
        returned.getSums(meter).forEach(split::addReturnedSum);
        entry.getSlots().forEach(split::addSlot);
        if (split.hasDeferredUsage()
            || entry.getUnbilled().compareTo(split.getRemainder().quantity()) != 0) {
          usage.unpricedMeters.add(meter);
        }
      }
    }
    return usage;
  }

  private static void prefetchHistories(
      Transaction transaction,
      Map<String, MeterEntry> meters,
      long beforeMillis,
      boolean hasFormat1History) {
    List<String> names = new ArrayList<>();
    meters.forEach(
        (meter, entry) -> {
          names.addAll(new MeterHistory(transaction, meter).listInvoiceReads(entry, beforeMillis));
          if (hasFormat1History) {
            names.addAll(new Format1History(transaction, meter).listInvoiceReads(beforeMillis));
          }
        });
    transaction.prefetch(names);
  }

  /** Makes {@code sums}, which {@link #takeUsage} has taken, unbilled again. */
  public static void returnUsage(Transaction transaction, Map<String, UsageSum> sums) {
    transaction.prefetch(sums.keySet().stream().map(EntryNames::ofMeter).toList());
    ReturnedUsage returned = new ReturnedUsage(transaction);
    sums.forEach((meter, sum) -> returnSum(transaction, returned, meter, sum));
  }

  static void returnSum(
      Transaction transaction, ReturnedUsage returned, String meter, UsageSum sum) {
    String name = EntryNames.ofMeter(meter);
    byte[] stored = transaction.get(name);
    // In format 1, a line that the caller wrote can look like usage of an absent meter.
    if (stored != null) {
      MeterEntry entry = MeterEntry.decode(stored);
      entry.markUnbilled(sum.quantity());
      transaction.put(name, entry.encode());
      returned.addSum(meter, sum);
    }
  }

  private void addPricedMeter(String meter, UsageSplit split) {
    if (split.getBillable().quantity().signum() != 0) {
      sums.put(meter, split.getBillable());
    }
    UsageMove.Meter.Builder range = split.describeEvents(meter);
    if (split.hasBillableSums()
        && !(sums.containsKey(meter)
            && range.getEventsEndMillis() == split.getBillable().latestMillis() + 1)) {
      eventRanges.add(range.build());
    }
    if (split.hasDeferredUsage()) {
      deferredFromMillis.put(meter, split.getRemainder().fromMillis());
    }
  }
}
