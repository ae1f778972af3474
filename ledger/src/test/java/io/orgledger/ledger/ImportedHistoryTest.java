package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.PastStates;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.history.UsageWindows;
import io.orgledger.ledger.history.WindowSize;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Past reads of an organization whose first version is an import, which has no record. */
@Tag("slow")
class ImportedHistoryTest extends PastReadFixture {
  private final Instant today = Instant.now().truncatedTo(DAYS);

  @Test
  void keepsImportedUsageInWindowsAfterInvoice() {
    startReplica();
    Instant periodEnd = today.plus(10, DAYS);
    importMeter(List.of(UsageEvent.of("api", 900, periodEnd.minusSeconds(7200))));
    saveEvent("first", 1, today);
    cluster.advanceClock(Duration.ofDays(10));
    saveEvent("second", 5, periodEnd.minusSeconds(3600));
    Instant from = today.plus(5, DAYS);
    assertThat(sumWindows(from)).isEqualTo(905);

    createInvoice("first", periodEnd);

    assertExactOrUnavailable(
        () -> sumWindows(from),
        sum -> assertThat(sum).as("the sum of the windows after the invoice").isEqualTo(905));
  }

  @Test
  void readsTimesBetweenImportAndFirstRequest() {
    Instant earlier = Instant.now().minusSeconds(3600);
    importMeter(List.of(UsageEvent.of("api", 7, day)));
    Instant later = Instant.now().plusSeconds(3600);
    cluster.advanceClock(Duration.ofDays(1));
    startReplica();
    assertThat(readVersion(later)).as("the version before any takeover").isOne();

    saveEvent("e1", 5, day);

    assertThat(readVersion(later)).isOne();
    assertThatThrownBy(() -> readVersion(earlier)).hasMessageContaining("no record of version 1");
  }

  private long readVersion(Instant time) {
    return PastStates.queryAt(history, ORG, PastPoint.ofTime(time), Usage.READ, Empty.INSTANCE)
        .join()
        .version();
  }

  /** The imported events have the net quantity 0, so the invoice's sum does not show them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsEventsThatPrecedeImportUnlessItHasUnbilledUsage(boolean hasUnbilledUsage) {
    importMeter(
        hasUnbilledUsage
            ? List.of(UsageEvent.of("api", 3, day), UsageEvent.of("api", -3, day.plusSeconds(1800)))
            : List.of());
    startReplica();
    saveEvent("e1", 5, day);
    createInvoice("first", today);

    var page =
        EventListing.readPage(history, ORG, new EventFilter(null, null, null), "first", null, 100);

    if (hasUnbilledUsage) {
      assertThatThrownBy(page::join).hasMessageContaining("no record of version 1");
    } else {
      assertThat(page.join().requireValue().events())
          .extracting(RecordedEvent::id)
          .containsExactly("e1");
    }
  }

  @Test
  void listsEventsAfterImportThatFollowsRejection() {
    Replica first = startReplica();
    assertThat(submitWrite(Write.of(ORG, RequestId.random(), Invoices.VOID, "absent")).version())
        .isOne();
    cluster.stop(first);
    importMeter(List.of());
    startReplica();
    saveEvent("e1", 5, day);
    createInvoice("first", today);

    var filter = new EventFilter(null, null, null);
    EventListing.Page page =
        EventListing.readPage(history, ORG, filter, "first", null, 100).join().requireValue();

    assertThat(page.events()).extracting(RecordedEvent::id).containsExactly("e1");
  }

  @Test
  void listsEventsOfFirstInvoice() {
    importMeter(List.of());
    cluster.advanceClock(Duration.ofDays(4));
    startReplica();
    Instant periodEnd = today.plus(4, DAYS);
    saveEvent("e1", 5, periodEnd.minusSeconds(3600));
    createInvoice("first", periodEnd);

    var filter = new EventFilter(null, null, null);
    EventListing.Page page =
        EventListing.readPage(history, ORG, filter, "first", null, 100).join().requireValue();

    assertThat(page.events()).extracting(RecordedEvent::id).containsExactly("e1");
  }

  private void importMeter(List<UsageEvent> unbilled) {
    BigDecimal total =
        unbilled.stream().map(UsageEvent::quantity).reduce(BigDecimal.ZERO, BigDecimal::add);
    cluster
        .getStoreWriter()
        .importKey(ORG, transaction -> Usage.importMeter(transaction, "api", total, unbilled))
        .join();
  }

  private long sumWindows(Instant from) {
    var request =
        new UsageWindows.Request(
            new EventFilter("api", from, null), WindowSize.DAY, ZoneOffset.UTC);
    return UsageWindows.readWindows(history, ORG, PastPoint.LATEST, request)
        .join()
        .requireValue()
        .stream()
        .mapToLong(window -> window.quantities().get("api").longValueExact())
        .sum();
  }
}
