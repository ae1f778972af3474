package io.orgledger.ledger.usage;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;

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
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.Rejections;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Records and reads usage. The key of every operation is the organization. */
public final class Usage {
  /** Bounds the answer of {@link #READ}, which has every meter. */
  public static final int MAX_METER_COUNT = 10_000;

  /** Adds one event to its meter. Build the write with {@link #newWrite}. */
  public static final Command<UsageEvent, Empty> RECORD =
      newCommand("usage", 1, UsageEvent.CODEC, Codec.EMPTY, Usage::recordEvent)
          .withRequestHash(UsageEvent::computeContentHash);

  /** Reads the totals of all meters. */
  public static final Query<Empty, UsageReport> READ =
      newQuery("usage.read", 1, Codec.EMPTY, UsageReport.CODEC, (view, none) -> readReport(view));

  private Usage() {}

  /** Returns the write of an event, deduplicated by its organization, id and timestamp. */
  public static Write<Empty> newWrite(String org, String eventId, UsageEvent event) {
    return Write.of(org, RequestId.of(eventId, event.timestamp()), RECORD, event);
  }

  /** Creates {@code meter} with {@code total}, of which the events {@code unbilled} are a part. */
  public static void importMeter(
      Transaction transaction, String meter, BigDecimal total, List<UsageEvent> unbilled) {
    transaction.runInNamespace(
        NAMESPACE,
        () -> {
          String name = EntryNames.ofMeter(Identifiers.checkIdentifier("a meter", meter));
          Rejections.checkUnique(transaction.get(name) == null, "meter", meter);
          countNewMeter(transaction);
          BigDecimal billed = total;
          for (UsageEvent event : unbilled) {
            billed = billed.subtract(event.quantity());
          }
          MeterEntry entry = new MeterEntry(billed);
          List<Slot> overflows = new ArrayList<>();
          for (UsageEvent event : unbilled) {
            Slot overflow = entry.addUsage(Slot.ofEvent(event));
            if (overflow != null) {
              overflows.add(overflow);
            }
          }
          if (!overflows.isEmpty()) {
            new MeterHistory(transaction, meter).addSlots(overflows, entry);
          }
          transaction.put(name, entry.encode());
        });
  }

  /** Decodes the value of an entry named by {@link EntryNames#ofMeter}. */
  public static MeterUsage decodeMeter(byte[] value) {
    MeterEntry entry = MeterEntry.decode(value);
    return new MeterUsage(entry.getTotal(), entry.getUnbilled());
  }

  static void createMeterIfAbsent(Transaction transaction, String meter) {
    if (transaction.get(EntryNames.ofMeter(meter)) == null) {
      countNewMeter(transaction);
      transaction.put(EntryNames.ofMeter(meter), new MeterEntry().encode());
    }
  }

  private static void countNewMeter(Transaction transaction) {
    if (transaction.add(EntryNames.METER_COUNT, 1) > MAX_METER_COUNT) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "an organization may have at most " + MAX_METER_COUNT + " meters");
    }
  }

  private static Empty recordEvent(Transaction transaction, UsageEvent event) {
    // Past reads rely on this bound, which the write's request id may lack.
    transaction.checkTimestampLead(event.timestamp());
    String meter = event.meter();
    String name = EntryNames.ofMeter(meter);
    byte[] stored = transaction.get(name);
    if (stored == null) {
      countNewMeter(transaction);
    }
    MeterEntry entry = stored == null ? new MeterEntry() : MeterEntry.decode(stored);
    Slot slot = Slot.ofEvent(event);
    OptionalLong billingMillis = ResentUsage.findBillingTime(transaction, event);
    if (billingMillis.isPresent()) {
      entry.addTotal(event.quantity());
      ReturnedUsage.mergeSum(
          transaction,
          meter,
          new UsageSum(event.quantity(), slot.toSum().fromMillis(), billingMillis.getAsLong()));
    } else {
      Slot overflow = entry.addUsage(slot);
      if (overflow != null) {
        new MeterHistory(transaction, meter).addSlots(List.of(overflow), entry);
      }
    }
    transaction.put(name, entry.encode());
    IncludedUsage.recordEvent(transaction, event);
    return Empty.INSTANCE;
  }

  private static UsageReport readReport(StateView view) {
    Map<String, MeterUsage> meters = new LinkedHashMap<>();
    for (Entry stored : view.scan(NameRange.ofPrefix(EntryNames.METER_PREFIX), MAX_METER_COUNT)) {
      meters.put(
          stored.name().substring(EntryNames.METER_PREFIX.length()), decodeMeter(stored.value()));
    }
    return new UsageReport(meters);
  }
}
