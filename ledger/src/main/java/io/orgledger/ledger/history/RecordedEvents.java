package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Change;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.IncludedEvents;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.IncludedUsage;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageChanges;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.InvalidInputException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the events in change records. */
public final class RecordedEvents {
  /**
   * The time of a record is at most an hour before the timestamp of its event. The second hour is
   * slack for clocks, and for the application commands of earlier releases.
   */
  static final Duration MAX_TIMESTAMP_LEAD = Duration.ofHours(2);

  /** These can change all meters, but add no usage other than that of {@link #findEvent}. */
  private static final Set<String> BILLING_COMMANDS =
      Set.of(Jobs.FIRE.getName(), Invoices.CREATE.getName(), Invoices.RECREATE.getName());

  private RecordedEvents() {}

  /** Returns the event that a caller or a job has saved with {@code change}, or null. */
  public static @Nullable RecordedEvent findEvent(Change change) {
    UsageEvent sent = UsageChanges.findSentEvent(change);
    if (sent != null) {
      return new RecordedEvent(change.findRequestId(), sent, change.getVersion());
    }
    UsageEvent included = Transactions.findSavedEvent(change);
    if (included != null) {
      return new RecordedEvent(null, included, change.getVersion());
    }
    if (!change.getCommandName().equals(Jobs.FIRE.getName())) {
      return null;
    }
    List<EntryChange> entries = change.listEntries();
    Difference difference = Difference.ofEntries(entries);
    if (!difference.invoices().isEmpty()) {
      // An invoice run adds no usage, and a large one lacks old values.
      return null;
    }
    for (var meter : difference.meters()) {
      byte[] oldValue = findOldMeter(entries, meter.name());
      BigDecimal quantity =
          requireNonNull(meter.after())
              .total()
              .subtract(oldValue == null ? BigDecimal.ZERO : Usage.decodeMeter(oldValue).total());
      if (quantity.signum() != 0) {
        Job job = requireNonNull(difference.jobs().get(0).after());
        var event =
            new UsageEvent(
                meter.name(), quantity, Instant.ofEpochMilli(job.getLastRunAtMillis()), 0);
        return new RecordedEvent(null, event, change.getVersion());
      }
    }
    return null;
  }

  /**
   * Returns all usage that {@code change} has added, also through an application's command.
   *
   * @throws RejectedException if the record does not show its time
   */
  static List<RecordedEvent> listEvents(Change change) {
    RecordedEvent event = findEvent(change);
    if (event != null
        || change.findUndoneVersions() != null
        || BILLING_COMMANDS.contains(change.getCommandName())) {
      return event == null ? List.of() : List.of(event);
    }
    List<RecordedEvent> events = new ArrayList<>();
    List<EntryChange> entries = change.listEntries();
    IncludedUsage.listEvents(entries)
        .forEach(included -> events.add(convertEvent(included, change.getVersion())));
    if (!events.isEmpty()) {
      return events;
    }
    Map<String, EntryChange> entriesByName = new HashMap<>();
    entries.forEach(entry -> entriesByName.put(entry.name(), entry));
    String prefix = NAMESPACE.qualifyName(EntryNames.METER_PREFIX);
    for (EntryChange entry : entries) {
      byte[] newValue = entry.newValue();
      if (newValue != null && entry.name().startsWith(prefix)) {
        String meter = entry.name().substring(prefix.length());
        byte[] oldValue =
            entry.oldValue() != null ? entry.oldValue() : findOldMeter(entries, meter);
        List<UsageEvent> included =
            entry.isOldValueKnown()
                ? UsageChanges.findIncludedEvents(meter, oldValue, newValue, entriesByName)
                : null;
        if (included == null) {
          throw new RejectedException(
              ErrorCodes.HISTORY_UNAVAILABLE,
              "the record of command %s at version %d does not show when its usage of %s occurred"
                  .formatted(
                      change.getCommandName(),
                      change.getVersion(),
                      InvalidInputException.quoteText(meter)));
        }
        included.forEach(usage -> events.add(new RecordedEvent(null, usage, change.getVersion())));
      }
    }
    return events;
  }

  private static RecordedEvent convertEvent(IncludedEvents.Event included, long version) {
    Instant time = Instant.ofEpochMilli(included.getTimestampMillis());
    var event =
        new UsageEvent(included.getMeter(), new BigDecimal(included.getQuantity()), time, 0);
    return new RecordedEvent(null, event, version, included.getLastInvoiceNumber());
  }

  /** The first write of a meter of format 1 deletes its entry outside the namespace. */
  private static byte @Nullable [] findOldMeter(List<EntryChange> entries, String meter) {
    String name = EntryNames.ofMeter(meter);
    String qualifiedName = NAMESPACE.qualifyName(name);
    for (EntryChange entry : entries) {
      if (entry.oldValue() != null
          && (entry.name().equals(qualifiedName)
              || (entry.name().equals(name) && entry.newValue() == null))) {
        return entry.oldValue();
      }
    }
    return null;
  }
}
