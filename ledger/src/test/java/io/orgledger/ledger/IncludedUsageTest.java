package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Event listings have the usage that an application's own commands record. */
class IncludedUsageTest {
  private static final String ORG = "acme";
  private static final Command<UsageEvent, Empty> RECORD_USAGE =
      Command.of("app.record", 1, Usage.RECORD.getInputCodec(), Codec.EMPTY, Usage.RECORD::execute);
  private static final Command<UsageEvent, Empty> RECORD_AND_BILL_USAGE =
      Command.of(
          "app.bill",
          1,
          Usage.RECORD.getInputCodec(),
          Codec.EMPTY,
          (transaction, event) -> {
            Usage.RECORD.execute(transaction, event);
            Invoices.CREATE.execute(
                transaction, createInvoiceRequest("invoice", event.timestamp().plus(1, DAYS)));
            return Empty.INSTANCE;
          });

  private final InMemoryCluster cluster =
      InMemoryCluster.start(
          Application.newBuilder()
              .addAll(Ledger.newApplication())
              .addCommand(RECORD_USAGE)
              .addCommand(RECORD_AND_BILL_USAGE)
              .build(),
          1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void listsUsageOfAnyQuarterHour() {
    Instant start = Instant.now().truncatedTo(DAYS).minus(9, DAYS);
    var random = new SplittableRandom(1);
    List<UsageEvent> events = new ArrayList<>();
    for (int index = 1; index <= 200; index++) {
      // Reaches the open block, unbilled days and billed days, and repeats quarter hours.
      int quarterHour = 4 * index - random.nextInt(index % 2 == 0 ? 8 : 4 * index);
      events.add(UsageEvent.of("api", index, start.plus(15L * quarterHour, MINUTES)));
      runCommand(RECORD_USAGE, events.get(index - 1));
      if (index % 70 == 0) {
        runCommand(
            Invoices.CREATE,
            createInvoiceRequest("invoice-" + index, start.plus(50L * index, MINUTES)));
      }
    }

    assertThat(listEvents()).isEqualTo(events);
  }

  @Test
  @ExpectedFailure(message = "does not show when its usage")
  void listsUsageThatItsOwnCommandHasBilled() {
    var event = UsageEvent.of("api", 1, Instant.now().truncatedTo(DAYS).minus(9, DAYS));

    runCommand(RECORD_AND_BILL_USAGE, event);

    assertThat(listEvents()).containsExactly(event);
  }

  private static InvoiceRequest createInvoiceRequest(String id, Instant usageBefore) {
    return InvoiceRequest.newBuilder()
        .setId(id)
        .setCurrency("USD")
        .setUsageBeforeMillis(usageBefore.toEpochMilli())
        .addUnitPrices(UnitPrice.newBuilder().setMeter("api").setPrice("1"))
        .build();
  }

  private List<UsageEvent> listEvents() {
    var filter = new EventFilter(null, null, null);
    EventListing.Page page =
        EventListing.readPage(cluster.getHistoryReader(), ORG, filter, null, null, 1000)
            .join()
            .requireValue();
    return page.events().stream().map(RecordedEvent::event).toList();
  }

  private <I, R> void runCommand(Command<I, R> command, I input) {
    Write<R> write = Write.of(ORG, RequestId.random(), command, input);
    cluster.getReplica(0).submit(write, Duration.ofSeconds(60)).join().requireValue();
  }
}
