package io.orgledger.ledger.usage;

import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Decimals;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The usage that one invoice has taken.
 *
 * @param quantities the net quantity of each priced meter that had any, in code point order
 * @param unpricedMeters the meters that have usage in the period and stay unbilled
 */
public record UnbilledUsage(Map<String, BigDecimal> quantities, List<String> unpricedMeters) {
  /** The value of a quarter hour's entry. */
  public static final Codec<BigDecimal> QUANTITY_CODEC =
      Codec.of(
          quantity -> new BinaryWriter().writeDecimal(quantity).toByteArray(),
          bytes -> new BinaryReader(bytes).readDecimal());

  /** Bounds the time of one command: a month of 160 meters that are active day and night. */
  private static final int MAX_QUARTER_HOUR_COUNT = 500_000;

  /** Marks all usage of {@code pricedMeters} before {@code quarterHour} as billed. */
  public static UnbilledUsage takeUsage(
      Transaction transaction, Set<String> pricedMeters, int quarterHour) {
    UnbilledUsage usage = new UnbilledUsage(new LinkedHashMap<>(), new ArrayList<>());
    List<Entry> billedEntries = new ArrayList<>();
    for (Entry stored :
        transaction.scan(NameRange.ofPrefix(EntryNames.METER_PREFIX), Usage.MAX_METER_COUNT)) {
      String meter = stored.name().substring(EntryNames.METER_PREFIX.length());
      MeterEntry entry = MeterEntry.decode(stored.value());
      if (!pricedMeters.contains(meter)) {
        if (sumUsageBefore(transaction, meter, entry, quarterHour).signum() != 0) {
          usage.unpricedMeters.add(meter);
        }
        continue;
      }
      NameRange range = getRange(meter).before(EntryNames.ofQuarterHour(meter, quarterHour));
      List<Entry> older =
          scanQuarterHours(transaction, range, MAX_QUARTER_HOUR_COUNT - billedEntries.size());
      billedEntries.addAll(older);
      BigDecimal quantity = entry.sumSlotsBefore(quarterHour).add(sumQuantities(older));
      entry.markBilled(quarterHour, quantity);
      transaction.put(stored.name(), entry.encode());
      if (quantity.signum() != 0) {
        usage.quantities.put(meter, Decimals.normalizeDecimal(quantity));
      }
    }
    // Last, so that a run which is aborted by a page miss has not done this part in vain.
    billedEntries.forEach(billed -> transaction.delete(billed.name()));
    return usage;
  }

  /** Subtracts the newer usage, because a meter that is never priced has years of older entries. */
  private static BigDecimal sumUsageBefore(
      StateView view, String meter, MeterEntry entry, int quarterHour) {
    NameRange newerRange = getRange(meter).after(EntryNames.ofQuarterHour(meter, quarterHour - 1));
    BigDecimal newerInSlots =
        entry.sumSlotsBefore(Integer.MAX_VALUE).subtract(entry.sumSlotsBefore(quarterHour));
    return entry
        .getUnbilled()
        .subtract(newerInSlots)
        .subtract(sumQuantities(scanQuarterHours(view, newerRange, MAX_QUARTER_HOUR_COUNT)));
  }

  private static NameRange getRange(String meter) {
    return NameRange.ofPrefix(EntryNames.ofQuarterHourPrefix(meter));
  }

  private static List<Entry> scanQuarterHours(StateView view, NameRange range, int maxCount) {
    List<Entry> entries = view.scan(range, maxCount + 1);
    if (entries.size() > maxCount) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "an invoice may cover at most "
              + MAX_QUARTER_HOUR_COUNT
              + " quarter hours, summed over its meters; use an earlier usage.before or fewer"
              + " usage.unit_prices");
    }
    return entries;
  }

  private static BigDecimal sumQuantities(List<Entry> entries) {
    BigDecimal sum = BigDecimal.ZERO;
    for (Entry entry : entries) {
      sum = sum.add(QUANTITY_CODEC.decode(entry.value()));
    }
    return sum;
  }
}
