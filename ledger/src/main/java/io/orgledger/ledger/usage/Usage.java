package io.orgledger.ledger.usage;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import io.orgledger.ledger.value.Timestamps;
import java.util.LinkedHashMap;
import java.util.Map;

/** Records and reads usage. The key of every operation is the organization. */
public final class Usage {
  /** Bounds the answer of {@link #READ}, which has every meter. */
  public static final int MAX_METER_COUNT = 10_000;

  /** Adds one event to its meter. Build the write with {@link #newWrite}. */
  public static final Command<UsageEvent, Empty> RECORD =
      Command.of("usage", 1, UsageEvent.CODEC, Codec.EMPTY, Usage::recordEvent);

  /** Reads the totals of all meters. */
  public static final Query<Empty, UsageReport> READ =
      Query.of("usage.read", 1, Codec.EMPTY, UsageReport.CODEC, (view, none) -> readReport(view));

  private Usage() {}

  /** Returns the write of an event, deduplicated by its organization, id and timestamp. */
  public static Write<Empty> newWrite(String org, String eventId, UsageEvent event) {
    return Write.of(org, RequestId.of(eventId, event.timestamp()), RECORD, event);
  }

  private static Empty recordEvent(Transaction transaction, UsageEvent event) {
    String meter = event.meter();
    String name = EntryNames.ofMeter(meter);
    byte[] stored = transaction.get(name);
    if (stored == null && transaction.add(EntryNames.METER_COUNT, 1) > MAX_METER_COUNT) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "an organization may have at most " + MAX_METER_COUNT + " meters");
    }
    MeterEntry entry = stored == null ? new MeterEntry() : MeterEntry.decode(stored);
    Slot usage =
        new Slot(Timestamps.toQuarterHour(event.timestamp().toEpochMilli()), event.quantity());
    Slot overflow = entry.addUsage(usage);
    if (overflow == usage) {
      new MeterHistory(transaction).addLateUsage(meter, usage, entry.getSlots().get(0));
    } else if (overflow != null) {
      new MeterHistory(transaction).addEvictedSlot(meter, overflow, entry.getSlots().get(0));
    }
    transaction.put(name, entry.encode());
    return Empty.INSTANCE;
  }

  private static UsageReport readReport(StateView view) {
    Map<String, MeterUsage> meters = new LinkedHashMap<>();
    for (Entry stored : view.scan(NameRange.ofPrefix(EntryNames.METER_PREFIX), MAX_METER_COUNT)) {
      MeterEntry entry = MeterEntry.decode(stored.value());
      meters.put(
          stored.name().substring(EntryNames.METER_PREFIX.length()),
          new MeterUsage(entry.getTotal(), entry.getUnbilled()));
    }
    return new UsageReport(meters);
  }
}
