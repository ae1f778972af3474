package io.orgledger.ledger;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import io.orgledger.api.NameRange;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Timestamps;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates meters with one unit at the end of every sixth hour from {@link #START}. */
final class AgedUsage {
  static final Instant START = Instant.parse("2023-01-01T00:00:00Z");
  static final int EVENTS_PER_DAY = 4;
  static final long STEP_MILLIS = 86_400_000 / EVENTS_PER_DAY;

  private static final int STEP_QUARTER_HOURS = 96 / EVENTS_PER_DAY;

  private AgedUsage() {}

  static List<UsageEvent> createEvents(String meter, int fromDay, int toDay) {
    return IntStream.range(fromDay * EVENTS_PER_DAY, toDay * EVENTS_PER_DAY)
        .mapToObj(index -> UsageEvent.of(meter, 1, START.plusMillis((index + 1) * STEP_MILLIS - 1)))
        .toList();
  }

  static void importMeter(Transaction transaction, String meter, int dayCount) {
    List<UsageEvent> events = createEvents(meter, 0, dayCount);
    Usage.importMeter(transaction, meter, BigDecimal.valueOf(events.size()), events);
  }

  /** Writes one entry for each past day and for each quarter hour of the last, without times. */
  static List<UsageEvent> importFormat1Meter(Transaction transaction, String meter, int dayCount) {
    int eventCount = dayCount * EVENTS_PER_DAY;
    transaction.runInNamespace(
        NAMESPACE,
        () -> {
          int index = 0;
          while (index < eventCount - 2) {
            int slotCount = index < eventCount - EVENTS_PER_DAY ? EVENTS_PER_DAY : 1;
            transaction.put(
                EntryNames.ofFormat1History(meter, getQuarterHour(index)),
                writeSlots(new BinaryWriter(), getQuarterHour(index), slotCount));
            index += slotCount;
          }
          BinaryWriter totals =
              new BinaryWriter()
                  .writeDecimal(BigDecimal.valueOf(eventCount))
                  .writeDecimal(BigDecimal.ZERO);
          transaction.put(
              EntryNames.ofMeter(meter), writeSlots(totals, getQuarterHour(eventCount - 2), 2));
          transaction.add(EntryNames.METER_COUNT, 1);
        });
    return createEvents(meter, 0, dayCount);
  }

  static int countHistoryEntries(StateView view) {
    return view.callInNamespace(
        NAMESPACE,
        () ->
            Stream.of("k", "l", EntryNames.FORMAT_1_HISTORY_PREFIX)
                .mapToInt(prefix -> view.scan(NameRange.ofPrefix(prefix), 100_000).size())
                .sum());
  }

  private static int getQuarterHour(int eventIndex) {
    return Timestamps.toQuarterHour(START.toEpochMilli() + (eventIndex + 1) * STEP_MILLIS - 1);
  }

  private static byte[] writeSlots(BinaryWriter writer, int firstQuarterHour, int slotCount) {
    for (int index = 0; index < slotCount; index++) {
      writer
          .writeSigned(index == 0 ? firstQuarterHour : STEP_QUARTER_HOURS)
          .writeDecimal(BigDecimal.ONE);
    }
    return writer.toByteArray();
  }
}
