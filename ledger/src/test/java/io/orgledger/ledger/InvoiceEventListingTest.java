package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The listing of an invoice's events is exact, or fails. */
class InvoiceEventListingTest extends PastReadFixture {
  private static final EventFilter NO_FILTER = new EventFilter(null, null, null);

  @BeforeEach
  void startHolder() {
    startReplica();
  }

  @Test
  @ExpectedFailure(message = "the events of invoice first")
  void listsEventsOfInvoiceThatIsCreatedAgainAfterRestore() {
    saveEvent("day-1", 100, day.plusSeconds(3600));
    long version = saveEvent("day-2", 20, day.plus(1, DAYS).plusSeconds(3600));
    createInvoice("first", day.plus(1, DAYS));
    saveCommand(
        ORG,
        Invoices.CREATE,
        createInvoiceRequest("paid", day.plus(2, DAYS)).setCollect(true).build());
    waitUntil(() -> getInvoice("paid").getStatus() == Invoice.Status.STATUS_PAID);

    restoreVersion(version);
    createInvoice("first", day.plus(1, DAYS));

    assertThat(getInvoice("first").getTotal()).isEqualTo(100);
    assertEventIds("first", NO_FILTER, "day-1");
  }

  @Test
  @ExpectedFailure(message = "the events of invoice corrected")
  void omitsDeferredEventFromCorrectedInvoice() {
    saveEvent("first", 1, day.plusSeconds(60));
    createInvoice("voided", day.plusSeconds(300));
    saveEvent("late", 10, day.plusSeconds(120));
    saveEvent("next-period", 100, day.plusSeconds(420));

    saveCommand(ORG, Invoices.VOID, "voided");
    createInvoice("corrected", day.plusSeconds(300));

    assertThat(getInvoice("corrected").getTotal()).isOne();
    assertEventIds("corrected", new EventFilter(null, day.minus(1, DAYS), null), "first");
  }

  @Test
  @ExpectedFailure(message = "the events of invoice first-corrected")
  void distinguishesVoidedInvoicesWithEqualLines() {
    List<String> ids = List.of("first", "second");
    for (String id : ids) {
      saveEvent(id, 1, day);
      createInvoice(id, day.plusSeconds(3600));
    }

    for (String id : ids) {
      saveCommand(ORG, Invoices.VOID, id);
      createInvoice(id + "-corrected", day.plusSeconds(3600));
    }

    assertEventIds("second-corrected", NO_FILTER, "second");
    assertEventIds("first-corrected", NO_FILTER, "first");
  }

  private void assertEventIds(String invoiceId, EventFilter filter, String... expectedIds) {
    assertExactOrUnavailable(
        () ->
            EventListing.readPage(history, ORG, filter, invoiceId, null, 100).join().requireValue(),
        page ->
            assertThat(page.events())
                .as("the events of invoice %s", invoiceId)
                .extracting(RecordedEvent::id)
                .containsExactly(expectedIds));
  }
}
