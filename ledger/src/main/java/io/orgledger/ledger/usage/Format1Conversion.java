package io.orgledger.ledger.usage;

import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Query;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts the usage history of format 1 in bounded steps. Invoices bill it either way, but read
 * every unbilled day of it until it is converted.
 */
public final class Format1Conversion {
  private static final int ENTRIES_PER_STEP = 200;
  private static final Codec<Boolean> BOOLEAN =
      Codec.of(value -> new byte[value ? 1 : 0], bytes -> bytes.length != 0);

  /** Returns whether the organization has such a history. */
  public static final Query<Empty, Boolean> IS_PENDING =
      newQuery(
          "usage.has_format1_history",
          1,
          Codec.EMPTY,
          BOOLEAN,
          (view, none) -> Format1History.hasEntries(view));

  /** Converts a part of the history, and returns whether any remains. It changes no total. */
  public static final Command<Empty, Boolean> CONVERT =
      newCommand(
          "usage.convert_format1_history",
          1,
          Codec.EMPTY,
          BOOLEAN,
          (transaction, none) -> convertEntries(transaction));

  private Format1Conversion() {}

  private static boolean convertEntries(Transaction transaction) {
    Map<String, List<Entry>> entriesByMeter = new LinkedHashMap<>();
    for (Entry entry :
        transaction.scan(
            NameRange.ofPrefix(EntryNames.FORMAT_1_HISTORY_PREFIX), ENTRIES_PER_STEP)) {
      entriesByMeter
          .computeIfAbsent(
              EntryNames.parseFormat1HistoryMeter(entry.name()), meter -> new ArrayList<>())
          .add(entry);
    }
    entriesByMeter.forEach(
        (meter, entries) -> {
          List<Slot> slots = new Format1History(transaction, meter).removeEntries(entries);
          if (!slots.isEmpty()) {
            byte[] stored = requireNonNull(transaction.get(EntryNames.ofMeter(meter)));
            new MeterHistory(transaction, meter).addSlots(slots, MeterEntry.decode(stored));
          }
        });
    return Format1History.hasEntries(transaction);
  }
}
