package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listing of an invoice's events is exact, or fails. */
class InvoiceEventListingTest extends PastReadFixture {
  private static final EventFilter NO_FILTER = new EventFilter(null, null, null);

  @BeforeEach
  void startHolder() {
    startReplica();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void listsEventsOfInvoiceThatIsCreatedAgainAfterRestore(int featureLevel) {
    cluster.setFeatureLevel(featureLevel);
    saveEvent("day-1", 100, day.plusSeconds(3600));
    long version = saveEvent("day-2", 20, day.plus(1, DAYS).plusSeconds(3600));
    createInvoice("first", day.plus(1, DAYS));
    saveCommand(
        ORG,
        Invoices.CREATE,
        createInvoiceRequest("paid", day.plus(2, DAYS)).setCollect(true).build());
    waitUntil(() -> getInvoice("paid").getStatus() == Invoice.Status.STATUS_PAID);

    cluster.setFeatureLevel(4);
    restoreVersion(version);
    createInvoice("first", day.plus(1, DAYS));

    assertThat(getInvoice("first").getTotal()).isEqualTo(100);
    assertEventIds("first", NO_FILTER, "day-1");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void omitsDeferredEventFromCorrectedInvoice(int featureLevel) {
    cluster.setFeatureLevel(featureLevel);
    saveEvent("first", 1, day.plusSeconds(60));
    createInvoice("voided", day.plusSeconds(300));
    saveEvent("late", 10, day.plusSeconds(120));
    saveEvent("next-period", 100, day.plusSeconds(420));

    saveCommand(ORG, Invoices.VOID, "voided");
    createInvoice("corrected", day.plusSeconds(300));

    assertThat(getInvoice("corrected").getTotal()).isOne();
    assertEventIds("corrected", new EventFilter(null, day.minus(1, DAYS), null), "first");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void distinguishesVoidedInvoicesWithEqualLines(int featureLevel) {
    cluster.setFeatureLevel(featureLevel);
    List<String> ids = List.of("first", "second");
    for (String id : ids) {
      saveEvent(id, 1, day);
      createInvoice(id, day.plusSeconds(3600));
    }

    for (String id : ids) {
      saveCommand(ORG, Invoices.VOID, id);
      createInvoice(id + "-corrected", day.plusSeconds(3600));
    }

    for (String id : ids) {
      if (featureLevel == 4) {
        assertEventIds(id + "-corrected", NO_FILTER, id);
      } else {
        assertExactOrUnavailable(
            () -> listEventIds(id + "-corrected", NO_FILTER),
            eventIds -> assertThat(eventIds).containsExactly(id));
      }
    }
  }

  private void assertEventIds(String invoiceId, EventFilter filter, String... expectedIds) {
    assertThat(listEventIds(invoiceId, filter))
        .as("the events of invoice %s", invoiceId)
        .containsExactly(expectedIds);
  }

  private List<String> listEventIds(String invoiceId, EventFilter filter) {
    return EventListing.readPage(history, ORG, filter, invoiceId, null, 100)
        .join()
        .requireValue()
        .events()
        .stream()
        .map(RecordedEvent::id)
        .toList();
  }
}
