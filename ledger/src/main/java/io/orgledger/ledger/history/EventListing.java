package io.orgledger.ledger.history;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyVersion;
import io.orgledger.api.PastPoint;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.ledger.value.InvalidInputException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads one page of an organization's events, in the order in which they were saved. */
public final class EventListing {
  /** Bounds the duration of a page whose filter matches few events. */
  private static final int MAX_SCANNED_COUNT = 2_000_000;

  private static final int MAX_PAGE_CHARACTERS = 2 << 20;

  private final EventFilter filter;
  private final int limit;
  private final ScanContext context;
  private final @Nullable InvoiceEvents invoice;
  private final List<RecordedEvent> events = new ArrayList<>();
  private BigDecimal quantity = BigDecimal.ZERO;
  private @Nullable Change lastChange;
  private boolean hasVisitedAppliedWrite;
  private int scannedCount;
  private long characterCount;

  /**
   * Events. A page may be short or empty.
   *
   * @param nextCursor null on the last page
   */
  public record Page(List<RecordedEvent> events, @Nullable String nextCursor) {}

  /** The last scanned change, and the net quantity of the events up to it. */
  private record Cursor(long version, Instant time, BigDecimal quantity) {
    static Cursor parse(String text) {
      String[] parts = text.split(" ", -1);
      try {
        if (parts.length == 3 && parts[2].matches("-?[0-9]{1,60}(\\.[0-9]{1,40})?")) {
          return new Cursor(
              Long.parseUnsignedLong(parts[0]), Instant.parse(parts[1]), new BigDecimal(parts[2]));
        }
      } catch (NumberFormatException | DateTimeException e) {
        // Reported below.
      }
      throw new InvalidInputException("cursor must be the next_cursor of an earlier page");
    }

    String format() {
      return version + " " + time + " " + quantity.toPlainString();
    }
  }

  private EventListing(
      EventFilter filter, int limit, ScanContext context, @Nullable InvoiceEvents invoice) {
    this.filter = filter;
    this.limit = limit;
    this.context = context;
    this.invoice = invoice;
  }

  /**
   * Reads about {@code limit} events after {@code cursor}, without those that a restore has undone.
   * With {@code invoiceId}, it reads those that the lines of that invoice have billed. The future
   * fails as those of {@code history} do, also if the invoice does not exist.
   */
  public static CompletableFuture<QueryResult<Page>> readPage(
      HistoryReader history,
      String org,
      EventFilter filter,
      @Nullable String invoiceId,
      @Nullable String cursor,
      int limit) {
    Cursor start = cursor == null ? null : Cursor.parse(cursor);
    CompletableFuture<QueryResult<EventListing>> opened =
        invoiceId == null
            ? PastStates.readState(
                history,
                org,
                PastPoint.LATEST,
                view -> new EventListing(filter, limit, ScanContext.ofView(view), null))
            : InvoiceEvents.readInvoice(history, org, invoiceId, filter.meter())
                .thenApply(
                    state -> {
                      InvoiceEvents invoice = state.requireValue();
                      return PastStates.withValue(
                          state, new EventListing(filter, limit, invoice.context, invoice));
                    });
    return opened.thenCompose(
        state ->
            state
                .requireValue()
                .scanEvents(history, org, start)
                .thenApply(page -> PastStates.withValue(state, page)));
  }

  private CompletableFuture<Page> scanEvents(
      HistoryReader history, String org, @Nullable Cursor start) {
    Instant from = filter.from();
    if (invoice != null && (from == null || from.isBefore(invoice.getStartTime()))) {
      from = invoice.getStartTime();
    }
    long lastVersion = invoice == null ? context.version() : invoice.getVersion();
    ChangeRange range = context.getRange(from);
    if (start != null) {
      range = ChangeRange.ofVersionsAfter(start.version).withAfterTime(start.time);
      quantity = start.quantity;
    }
    ChangeRange bounded = range.withLastVersion(lastVersion);
    return history
        .scanChanges(org, bounded, this::visitChange)
        .exceptionallyCompose(
            error ->
                start == null && !hasVisitedAppliedWrite && checksQuantity() && isGap(error)
                    ? scanAfterGap(history, org, bounded, error)
                    : CompletableFuture.failedFuture(error))
        .thenApply(position -> finishPage(lastVersion));
  }

  private static boolean isGap(Throwable error) {
    return (error instanceof CompletionException ? error.getCause() : error)
            instanceof RejectedException rejection
        && rejection.getCode().equals(ErrorCodes.HISTORY_UNAVAILABLE);
  }

  /**
   * The scan starts hours before the invoice's first event, and so can reach an import. That
   * matters only if it has left unbilled usage of the invoice's meters; {@code gap} then stands.
   */
  private CompletableFuture<KeyVersion> scanAfterGap(
      HistoryReader history, String org, ChangeRange range, Throwable gap) {
    // Saved rejections can precede an import.
    long rejectedVersion = lastChange == null ? 0 : lastChange.getVersion();
    long[] previousVersion = {0};
    return history
        .scanChanges(
            org,
            new ChangeRange(
                rejectedVersion,
                range.afterTime(),
                range.lastVersion(),
                /* skipsMissingStart= */ true),
            first -> {
              previousVersion[0] = first.getVersion() - 1;
              return false;
            })
        .thenCompose(
            position ->
                previousVersion[0] <= range.afterVersion()
                    ? CompletableFuture.failedFuture(gap)
                    : PastStates.readState(
                        history,
                        org,
                        PastPoint.ofVersion(previousVersion[0]),
                        requireNonNull(invoice)::hasUnbilledUsage))
        .thenCompose(
            hasUsage ->
                hasUsage.requireValue()
                    ? CompletableFuture.failedFuture(gap)
                    : history.scanChanges(
                        org,
                        ChangeRange.ofVersionsAfter(previousVersion[0])
                            .withLastVersion(range.lastVersion()),
                        this::visitChange));
  }

  private boolean checksQuantity() {
    return invoice != null && filter.from() == null && filter.to() == null;
  }

  private boolean visitChange(Change change) {
    lastChange = change;
    hasVisitedAppliedWrite |= change.findRejectionCode() == null;
    for (RecordedEvent recorded :
        invoice == null ? context.listEvents(change) : invoice.listEvents(change)) {
      if (filter.matchesEvent(recorded.event())) {
        events.add(recorded);
        quantity = quantity.add(recorded.event().quantity());
        characterCount += recorded.event().properties().length();
      }
    }
    return events.size() < limit
        && characterCount < MAX_PAGE_CHARACTERS
        && ++scannedCount < MAX_SCANNED_COUNT;
  }

  private Page finishPage(long lastVersion) {
    if (lastChange != null && lastChange.getVersion() < lastVersion) {
      return new Page(
          events, new Cursor(lastChange.getVersion(), lastChange.getTime(), quantity).format());
    }
    BigDecimal expected = checksQuantity() ? requireNonNull(invoice).getQuantity() : null;
    if (expected != null && expected.compareTo(quantity) != 0) {
      throw new RejectedException(
          ErrorCodes.HISTORY_UNAVAILABLE,
          "the recorded events have the quantity %s, but the invoice's lines have %s"
              .formatted(quantity.toPlainString(), expected.toPlainString()));
    }
    return new Page(events, null);
  }
}
