package io.orgledger.ledger.usage;

import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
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
  /** Marks all usage of {@code pricedMeters} before {@code quarterHour} as billed. */
  public static UnbilledUsage takeUsage(
      Transaction transaction, Set<String> pricedMeters, int quarterHour) {
    UnbilledUsage usage = new UnbilledUsage(new LinkedHashMap<>(), new ArrayList<>());
    MeterHistory history = new MeterHistory(transaction);
    for (Entry stored :
        transaction.scan(NameRange.ofPrefix(EntryNames.METER_PREFIX), Usage.MAX_METER_COUNT)) {
      String meter = stored.name().substring(EntryNames.METER_PREFIX.length());
      MeterEntry entry = MeterEntry.decode(stored.value());
      if (pricedMeters.contains(meter)) {
        BigDecimal quantity =
            Slot.sumBefore(entry.getSlots(), quarterHour)
                .add(history.removeBefore(meter, quarterHour));
        entry.markBilled(quarterHour, quantity);
        transaction.put(stored.name(), entry.encode());
        if (quantity.signum() != 0) {
          usage.quantities.put(meter, Decimals.normalizeDecimal(quantity));
        }
      } else {
        // Reads the newer usage, because a meter that is never priced has years of older entries.
        BigDecimal newer =
            Slot.sumFrom(entry.getSlots(), quarterHour).add(history.sumFrom(meter, quarterHour));
        if (entry.getUnbilled().compareTo(newer) != 0) {
          usage.unpricedMeters.add(meter);
        }
      }
    }
    return usage;
  }
}
