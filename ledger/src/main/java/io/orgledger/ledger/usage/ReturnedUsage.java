package io.orgledger.ledger.usage;

import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The unbilled usage of voided invoices, within one transaction: for each meter, one sum per
 * invoice. It is kept apart from the slots, where one later event of the same quarter hour would
 * keep the whole sum off the corrected invoice.
 */
final class ReturnedUsage {
  private final Transaction transaction;
  private final Map<String, List<UsageSum>> sumsByMeter = new HashMap<>();

  /** Reads all meters in one scan, since there is usually nothing. */
  ReturnedUsage(Transaction transaction) {
    this.transaction = transaction;
    NameRange range = NameRange.ofPrefix(EntryNames.RETURNED_USAGE_PREFIX);
    for (Entry entry : transaction.scan(range, Usage.MAX_METER_COUNT)) {
      sumsByMeter.put(
          entry.name().substring(EntryNames.RETURNED_USAGE_PREFIX.length()),
          decodeSums(entry.value()));
    }
  }

  static List<UsageSum> decodeSums(byte @Nullable [] value) {
    List<UsageSum> sums = new ArrayList<>();
    for (var reader = new BinaryReader(value == null ? new byte[0] : value);
        reader.hasRemaining(); ) {
      sums.add(new UsageSum(reader.readDecimal(), reader.readSigned(), reader.readSigned()));
    }
    return sums;
  }

  List<UsageSum> getSums(String meter) {
    return sumsByMeter.getOrDefault(meter, List.of());
  }

  void addSum(String meter, UsageSum sum) {
    sumsByMeter.computeIfAbsent(meter, unused -> new ArrayList<>()).add(sum);
    storeSums(transaction, meter, getSums(meter));
  }

  /** Adds the meter's sums to {@code split}, and removes the billable ones. */
  void removeBillable(String meter, UsageSplit split) {
    List<UsageSum> sums = sumsByMeter.get(meter);
    if (sums != null && sums.removeIf(split::addReturnedSum)) {
      storeSums(transaction, meter, getSums(meter));
    }
  }

  /** Adds {@code added} to the sum with its latest time, which is always billed with it. */
  static void mergeSum(Transaction transaction, String meter, UsageSum added) {
    List<UsageSum> sums = decodeSums(transaction.get(EntryNames.RETURNED_USAGE_PREFIX + meter));
    int index = sums.stream().map(UsageSum::latestMillis).toList().indexOf(added.latestMillis());
    if (index < 0) {
      sums.add(added);
    } else {
      sums.set(index, sums.get(index).add(added));
    }
    storeSums(transaction, meter, sums);
  }

  private static void storeSums(Transaction transaction, String meter, List<UsageSum> sums) {
    String name = EntryNames.RETURNED_USAGE_PREFIX + meter;
    if (sums.isEmpty()) {
      transaction.delete(name);
      return;
    }
    BinaryWriter writer = new BinaryWriter();
    for (UsageSum sum : sums) {
      writer
          .writeDecimal(sum.quantity())
          .writeSigned(sum.fromMillis())
          .writeSigned(sum.latestMillis());
    }
    transaction.put(name, writer.toByteArray());
  }
}
