package io.orgledger.ledger.usage;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.Timestamps;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bills the lines of the invoices that a restore keeps, in the restored state. It takes the lines
 * of all invoices and voids since the restore's target in their original order, which determines
 * the invoice that each stored sum was on.
 */
public final class RestoredUsage {
  private final Transaction transaction;
  private final ReturnedUsage returned;
  private final boolean hasFormat1History;

  /** For each meter, the time before which its stored sums were on removed invoices. */
  private final Map<String, Long> reservedMillisByMeter = new HashMap<>();

  /** The lines of voided invoices that no later invoice has taken. */
  private final Map<String, List<UsageSum>> voidedSumsByMeter = new LinkedHashMap<>();

  /** The sums that end up unbilled. No later line may take them, so they are stored last. */
  private final Map<String, List<UsageSum>> unbilledSumsByMeter = new LinkedHashMap<>();

  private final Map<Long, Reservation> reservationsByNumber = new HashMap<>();

  private record Reservation(
      Map<String, UsageSum> lines, long beforeMillis, Set<String> unpricedMeters) {}

  public RestoredUsage(Transaction transaction) {
    this.transaction = transaction;
    returned = new ReturnedUsage(transaction);
    hasFormat1History = Format1History.hasEntries(transaction);
  }

  /** Leaves the usage on the {@code lines} of the removed invoice {@code number} unbilled. */
  public void reserveLines(
      long number, Map<String, UsageSum> lines, long beforeMillis, List<String> unpricedMeters) {
    var reservation = new Reservation(lines, beforeMillis, Set.copyOf(unpricedMeters));
    reservationsByNumber.put(number, reservation);
    applyReservation(reservation);
    lines.forEach(
        (meter, line) -> getSums(unbilledSumsByMeter, meter).addAll(takeVoidedSums(meter, line)));
  }

  /** Lets later lines take the usage of {@code number}, which an earlier restore has removed. */
  public void releaseLines(long number) {
    reservationsByNumber.remove(number);
    reservedMillisByMeter.clear();
    reservationsByNumber.values().forEach(this::applyReservation);
  }

  private void applyReservation(Reservation reservation) {
    reservation.lines.forEach(
        (meter, line) -> reservedMillisByMeter.merge(meter, line.latestMillis() + 1, Math::max));
  }

  /** Makes the usage on the {@code lines} of a voided invoice available to later ones. */
  public void returnLines(Map<String, UsageSum> lines) {
    lines.forEach((meter, line) -> getSums(voidedSumsByMeter, meter).add(line));
  }

  /**
   * Bills exactly {@code lines}, whose restored usage may differ from them. The difference stays
   * unbilled. For undone events it is negative, so they are billed once if they are sent again, and
   * credited if they are not. Returns what each line has taken.
   */
  public List<UsageMove.Meter> takeLines(Map<String, UsageSum> lines) {
    prefetchMeters(lines);
    List<UsageMove.Meter> moves = new ArrayList<>();
    lines.forEach(
        (meter, line) -> {
          long startMillis =
              Math.max(
                  line.fromMillis(), reservedMillisByMeter.getOrDefault(meter, Long.MIN_VALUE));
          UsageSplit split = takeStoredSums(meter, startMillis, line.latestMillis() + 1);
          BigDecimal difference = split.getBillable().quantity().subtract(line.quantity());
          List<UsageSum> voidedSums = takeVoidedSums(meter, line);
          for (UsageSum sum : voidedSums) {
            difference = difference.add(sum.quantity());
          }
          long differenceMillis = Math.max(line.latestMillis(), findRemovedPeriodEnd(meter));
          if (difference.signum() != 0) {
            getSums(unbilledSumsByMeter, meter)
                .add(new UsageSum(difference, line.fromMillis(), differenceMillis));
          }
          moves.add(
              split
                  .describeEvents(meter)
                  .setSumsStartMillis(startMillis)
                  .setDifferenceMillis(differenceMillis)
                  .addAllVoidedMillis(voidedSums.stream().map(UsageSum::latestMillis).toList())
                  .setDifference(difference.toPlainString())
                  .build());
        });
    return moves;
  }

  /** The repetition of a removed invoice that may price {@code meter} must take no difference. */
  private long findRemovedPeriodEnd(String meter) {
    return reservationsByNumber.values().stream()
        .filter(reservation -> !reservation.unpricedMeters.contains(meter))
        .mapToLong(Reservation::beforeMillis)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Stores what remains unbilled. Call it once, after the last lines. */
  public void storeUnbilledSums() {
    voidedSumsByMeter.forEach((meter, sums) -> getSums(unbilledSumsByMeter, meter).addAll(sums));
    transaction.prefetch(unbilledSumsByMeter.keySet().stream().map(EntryNames::ofMeter).toList());
    unbilledSumsByMeter.forEach(
        (meter, sums) ->
            sums.forEach(sum -> UnbilledUsage.returnSum(transaction, returned, meter, sum)));
  }

  private void prefetchMeters(Map<String, UsageSum> lines) {
    List<String> names = new ArrayList<>();
    lines.forEach(
        (meter, line) -> {
          int lastDay = DayIndex.toDay(Timestamps.toQuarterHour(line.latestMillis()));
          names.add(EntryNames.ofMeter(meter));
          names.add(EntryNames.ofUsageBlock(meter));
          names.add(EntryNames.ofDayIndex(meter));
          names.add(EntryNames.ofUsageDay(lastDay, meter));
        });
    transaction.prefetch(names);
  }

  private UsageSplit takeStoredSums(String meter, long startMillis, long endMillis) {
    Usage.createMeterIfAbsent(transaction, meter);
    var split = new UsageSplit(startMillis, endMillis);
    if (startMillis >= endMillis) {
      return split;
    }
    if (hasFormat1History) {
      // That history is billed up to a time, so its earlier usage must leave it first.
      var history = new Format1History(transaction, meter);
      var earlier = new UsageSplit(startMillis);
      history.applyInvoice(earlier, /* isPriced= */ true);
      if (earlier.getBillable().quantity().signum() != 0) {
        returned.addSum(meter, earlier.getBillable());
      }
      history.applyInvoice(split, /* isPriced= */ true);
    }
    String name = EntryNames.ofMeter(meter);
    MeterEntry entry = MeterEntry.decode(requireNonNull(transaction.get(name)));
    new MeterHistory(transaction, meter).removeBillable(split);
    returned.removeBillable(meter, split);
    entry.markBilled(split);
    transaction.put(name, entry.encode());
    return split;
  }

  private List<UsageSum> takeVoidedSums(String meter, UsageSum line) {
    List<UsageSum> voidedSums = getSums(voidedSumsByMeter, meter);
    List<UsageSum> takenSums = voidedSums.stream().filter(line::containsSpan).toList();
    voidedSums.removeIf(line::containsSpan);
    return takenSums;
  }

  private static List<UsageSum> getSums(Map<String, List<UsageSum>> sumsByMeter, String meter) {
    return sumsByMeter.computeIfAbsent(meter, unused -> new ArrayList<>());
  }
}
