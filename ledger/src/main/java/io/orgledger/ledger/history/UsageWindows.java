package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.value.Timestamps.QUARTER_HOUR_MILLIS;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Change;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.NameRange;
import io.orgledger.api.PastPoint;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.UnbilledSlots;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageChanges;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.InvalidInputException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sums an organization's usage by the timestamps of its events. Usage that no invoice has taken is
 * in the state, by quarter hour. For any other range, it scans the events since its start.
 */
public final class UsageWindows {
  /** Bounds the memory: a year of hours for 10 meters. */
  private static final int MAX_SUM_COUNT = 100_000;

  private static final long QUARTER_HOUR_SECONDS = QUARTER_HOUR_MILLIS / 1000;

  private final Request request;
  private final NavigableMap<Instant, Window> windowsByStart = new TreeMap<>();

  /**
   * The selected meters without a scanned record, with the times of their latest unbilled usage.
   */
  private final Map<String, Long> unscannedMeters = new HashMap<>();

  private @Nullable Window lastWindow;
  private int sumCount;

  /** Selects the events of {@code filter}, in windows of {@code size} in {@code zone}. */
  public record Request(EventFilter filter, WindowSize size, ZoneId zone) {}

  /** The sums of the meters that have events from {@code start} until before {@code end}. */
  public record Window(Instant start, Instant end, SortedMap<String, BigDecimal> quantities) {}

  /** {@code windows} is null if the state does not suffice. */
  private record State(
      ScanContext context, @Nullable List<Window> windows, Map<String, Long> latestMillisByMeter) {}

  private UsageWindows(Request request) {
    this.request = request;
  }

  /**
   * Returns the windows that have events at {@code point}, oldest first. The future fails as those
   * of {@code history} do.
   */
  public static CompletableFuture<QueryResult<List<Window>>> readWindows(
      HistoryReader history, String org, PastPoint point, Request request) {
    return PastStates.readState(
            history, org, point, view -> new UsageWindows(request).readState(view))
        .thenCompose(
            result -> {
              State state = result.requireValue();
              return (state.windows != null
                      ? CompletableFuture.completedFuture(state.windows)
                      : new UsageWindows(request).sumEvents(history, org, state))
                  .thenApply(windows -> PastStates.withValue(result, windows));
            });
  }

  private State readState(StateView view) {
    List<Window> windows = sumSlots(view);
    return new State(
        ScanContext.ofView(view), windows, windows == null ? readLatestTimes(view) : Map.of());
  }

  private @Nullable List<Window> sumSlots(StateView view) {
    EventFilter filter = request.filter;
    if (!isOnQuarterHour(filter.from())
        || !isOnQuarterHour(filter.to())
        || request.zone.getRules().getOffset(view.getTime()).getTotalSeconds()
                % QUARTER_HOUR_SECONDS
            != 0
        || !UnbilledSlots.areComplete(view)) {
      return null;
    }
    long fromMillis = filter.from() == null ? Long.MIN_VALUE : filter.from().toEpochMilli();
    long toMillis = filter.to() == null ? Long.MAX_VALUE : filter.to().toEpochMilli();
    // Each meter's billed usage, less what is on invoices: that of an import has no times.
    Map<String, BigDecimal> remainders = new HashMap<>();
    Usage.READ
        .execute(view, Empty.INSTANCE)
        .meters()
        .forEach((meter, usage) -> remainders.put(meter, usage.total().subtract(usage.unbilled())));
    boolean[] isBilled = {false};
    PastStates.forEachUsageInvoice(
        view,
        invoice -> {
          isBilled[0] |= invoice.getUsageBeforeMillis() > fromMillis;
          if (!invoice.getIsUsageReturned()) {
            Invoices.getUsageSums(invoice)
                .forEach(
                    (meter, sum) ->
                        remainders.merge(meter, sum.quantity().negate(), BigDecimal::add));
          }
        });
    remainders.keySet().removeIf(meter -> filter.meter() != null && !filter.meter().equals(meter));
    if (isBilled[0] || remainders.values().stream().anyMatch(rest -> rest.signum() != 0)) {
      return null;
    }
    for (String meter : remainders.keySet()) {
      UnbilledSlots.forEachSlot(
          view,
          meter,
          fromMillis,
          toMillis,
          sum -> addUsage(meter, Instant.ofEpochMilli(sum.fromMillis()), sum.quantity()));
    }
    return List.copyOf(windowsByStart.values());
  }

  private static boolean isOnQuarterHour(@Nullable Instant time) {
    return time == null
        || (time.getNano() == 0 && time.getEpochSecond() % QUARTER_HOUR_SECONDS == 0);
  }

  private CompletableFuture<List<Window>> sumEvents(
      HistoryReader history, String org, State state) {
    ScanContext context = state.context;
    unscannedMeters.putAll(state.latestMillisByMeter);
    return history
        .scanChanges(
            org,
            context.getRange(request.filter.from()),
            change -> {
              List<RecordedEvent> events = context.listEvents(change);
              checkEarlierUsage(change, events);
              for (RecordedEvent recorded : events) {
                UsageEvent event = recorded.event();
                if (request.filter.matchesEvent(event)) {
                  addUsage(event.meter(), event.timestamp(), event.quantity());
                }
              }
              return true;
            })
        .thenApply(
            position -> {
              unscannedMeters.forEach(this::checkEarlierUsage);
              return List.copyOf(windowsByStart.values());
            });
  }

  /** The first record of each meter has its state before the scan. */
  private void checkEarlierUsage(Change change, List<RecordedEvent> events) {
    if (unscannedMeters.isEmpty()
        || (!events.isEmpty()
            && change.getCommandName().equals(Usage.RECORD.getName())
            && !unscannedMeters.containsKey(events.get(0).event().meter()))) {
      return;
    }
    String prefix = NAMESPACE.qualifyName(EntryNames.METER_PREFIX);
    for (EntryChange entry : change.listEntries()) {
      if (entry.name().startsWith(prefix)) {
        String meter = entry.name().substring(prefix.length());
        byte[] oldValue = entry.oldValue();
        if (unscannedMeters.remove(meter) != null
            && (oldValue != null || !entry.isOldValueKnown())) {
          checkEarlierUsage(
              meter, oldValue == null ? Long.MAX_VALUE : UsageChanges.findLatestMillis(oldValue));
        }
      }
    }
  }

  /** Only an import can date usage so far after its write that the scan starts too late for it. */
  private void checkEarlierUsage(String meter, long latestMillis) {
    if (latestMillis >= requireNonNull(request.filter.from()).toEpochMilli()) {
      throw new RejectedException(
          ErrorCodes.HISTORY_UNAVAILABLE,
          "the range may have imported usage of %s, which has no record"
              .formatted(InvalidInputException.quoteText(meter)));
    }
  }

  private Map<String, Long> readLatestTimes(StateView view) {
    Map<String, Long> latestMillisByMeter = new HashMap<>();
    if (request.filter.from() != null) {
      for (Entry entry :
          view.scan(NameRange.ofPrefix(EntryNames.METER_PREFIX), Usage.MAX_METER_COUNT)) {
        String meter = entry.name().substring(EntryNames.METER_PREFIX.length());
        if (request.filter.meter() == null || request.filter.meter().equals(meter)) {
          latestMillisByMeter.put(meter, UsageChanges.findLatestMillis(entry.value()));
        }
      }
    }
    return latestMillisByMeter;
  }

  private void addUsage(String meter, Instant time, BigDecimal quantity) {
    Window window = lastWindow;
    if (window == null || time.isBefore(window.start) || !time.isBefore(window.end)) {
      window =
          windowsByStart.computeIfAbsent(
              request.size.getStart(time, request.zone),
              start -> new Window(start, request.size.getEnd(time, request.zone), new TreeMap<>()));
      lastWindow = window;
    }
    int previousCount = window.quantities.size();
    window.quantities.merge(meter, quantity, BigDecimal::add);
    sumCount += window.quantities.size() - previousCount;
    if (sumCount > MAX_SUM_COUNT) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "the answer has over "
              + MAX_SUM_COUNT
              + " sums; select a meter, a shorter range or a larger window");
    }
  }
}
