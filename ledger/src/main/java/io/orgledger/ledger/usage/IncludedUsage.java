package io.orgledger.ledger.usage;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.IncludedEvents;
import io.orgledger.ledger.proto.IncludedEvents.Event;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.Decimals;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Puts the events of an application's own command into its change record. The meters' entries show
 * only their sums for each quarter hour, and not even those if the same write bills them.
 */
public final class IncludedUsage {
  private static final Codec<IncludedEvents> CODEC = Codecs.of(IncludedEvents::parseFrom);
  private static final int MIN_FEATURE_LEVEL = 4;

  /** Bounds what each event rewrites. The next write overwrites these entries. */
  private static final int ENTRY_EVENT_COUNT = 16;

  /** The records of these commands show their event. Their classes depend on this package. */
  private static final Set<String> LEDGER_COMMAND_NAMES =
      Set.of("usage", "job.fire", "transaction");

  private IncludedUsage() {}

  static void recordEvent(Transaction transaction, UsageEvent event) {
    if (LEDGER_COMMAND_NAMES.contains(transaction.getCommandName())
        || transaction.getFeatureLevel() < MIN_FEATURE_LEVEL
        || transaction instanceof ImportTransaction) {
      return;
    }
    IncludedEvents first = transaction.get(getName(0), CODEC);
    if (first == null || first.getVersion() != transaction.getVersion()) {
      IncludedEvents.Builder header =
          IncludedEvents.newBuilder().setVersion(transaction.getVersion());
      Timer timer = transaction.getFiredTimer();
      first = (timer == null ? header : header.setTimerId(timer.id())).build();
    }
    int index = first.getEventCount();
    transaction.put(getName(0), CODEC, first.toBuilder().setEventCount(index + 1).build());
    String name = getName(index / ENTRY_EVENT_COUNT);
    IncludedEvents.Builder included =
        index > 0 && index % ENTRY_EVENT_COUNT == 0
            ? IncludedEvents.newBuilder()
            : requireNonNull(transaction.get(name, CODEC)).toBuilder();
    included
        .addEventsBuilder()
        .setMeter(event.meter())
        .setTimestampMillis(event.timestamp().toEpochMilli())
        .setQuantity(Decimals.formatDecimal(event.quantity()))
        .setLastInvoiceNumber(transaction.getLong(EntryNames.LAST_INVOICE_NUMBER));
    // Gives the change record the old value, which a restore needs.
    transaction.get(name);
    transaction.put(name, CODEC, included.build());
  }

  /** Returns the events in the {@code entries} of one write; none below feature level 4. */
  public static List<Event> listEvents(List<EntryChange> entries) {
    String prefix = NAMESPACE.qualifyName(EntryNames.INCLUDED_EVENTS_PREFIX);
    List<Event> events = new ArrayList<>();
    for (EntryChange entry : entries) {
      byte[] value = entry.newValue();
      if (value != null && entry.name().startsWith(prefix)) {
        events.addAll(CODEC.decode(value).getEventsList());
      }
    }
    return events;
  }

  /** Returns the timer whose write has recorded events in {@code entries}, or null. */
  public static @Nullable String findTimerId(List<EntryChange> entries) {
    String name = NAMESPACE.qualifyName(getName(0));
    for (EntryChange entry : entries) {
      byte[] value = entry.newValue();
      if (value != null && entry.name().equals(name)) {
        IncludedEvents first = CODEC.decode(value);
        return first.hasTimerId() ? first.getTimerId() : null;
      }
    }
    return null;
  }

  private static String getName(int entryIndex) {
    return EntryNames.INCLUDED_EVENTS_PREFIX + HexFormat.of().toHexDigits(entryIndex);
  }
}
