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
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private static final Command<UsageEvent, Empty> RECORD_AROUND_INVOICE =
      Command.of(
          "app.surround",
          1,
          Usage.RECORD.getInputCodec(),
          Codec.EMPTY,
          (transaction, event) -> {
            Usage.RECORD.execute(transaction, event);
            RECORD_AND_BILL_USAGE.execute(transaction, event);
            return Usage.RECORD.execute(transaction, event);
          });

  private static final Command<List<UsageEvent>, Empty> RECORD_EVENTS =
      Command.of(
          "app.record_all",
          1,
          Codec.of(IncludedUsageTest::encodeEvents, IncludedUsageTest::decodeEvents),
          Codec.EMPTY,
          (transaction, events) -> {
            events.forEach(event -> Usage.RECORD.execute(transaction, event));
            return Empty.INSTANCE;
          });

  private final InMemoryCluster cluster =
      InMemoryCluster.start(
          Application.newBuilder()
              .addAll(Ledger.newApplication())
              .addCommand(RECORD_USAGE)
              .addCommand(RECORD_AND_BILL_USAGE)
              .addCommand(RECORD_AROUND_INVOICE)
              .addCommand(RECORD_EVENTS)
              .build(),
          1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** Below feature level 4, the reader infers the usage from the meter's entries. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void listsUsageOfAnyQuarterHour(int featureLevel) {
    cluster.setFeatureLevel(featureLevel);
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

  /** The first command has events of one quarter hour in descending order, and a sum of 0. */
  @Test
  void listsEachEventOfOneCommand() {
    Instant end = Instant.now().truncatedTo(DAYS).minus(9, DAYS);
    List<UsageEvent> events =
        IntStream.rangeClosed(1, 40)
            .mapToObj(
                index -> UsageEvent.of("api", index % 2 == 0 ? 1 : -1, end.minusSeconds(index)))
            .toList();

    runCommand(RECORD_EVENTS, events);
    runCommand(RECORD_EVENTS, events.subList(0, 17));

    assertThat(listEvents())
        .isEqualTo(Stream.concat(events.stream(), events.stream().limit(17)).toList());
  }

  @Test
  void infersUsageThatOneCommandHasMovedBelowFeatureLevel4() {
    cluster.setFeatureLevel(3);
    Instant time = Instant.now().truncatedTo(DAYS).minus(9, DAYS);
    List<UsageEvent> events =
        List.of(UsageEvent.of("api", -40, time), UsageEvent.of("api", 40, time.plus(1, DAYS)));

    runCommand(RECORD_EVENTS, events);

    assertThat(listEvents()).isEqualTo(events);
  }

  @Test
  void listsUsageThatItsOwnCommandHasBilled() {
    var event = UsageEvent.of("api", 1, Instant.now().truncatedTo(DAYS).minus(9, DAYS));

    runCommand(RECORD_AND_BILL_USAGE, event);

    assertThat(listEvents()).containsExactly(event);
  }

  @Test
  void listsUsageOfOneCommandOnTheInvoicesThatHaveBilledIt() {
    var event = UsageEvent.of("api", 1, Instant.now().truncatedTo(DAYS).minus(9, DAYS));

    runCommand(RECORD_AROUND_INVOICE, event);
    runCommand(Invoices.CREATE, createInvoiceRequest("later", event.timestamp().plus(1, DAYS)));

    assertThat(listEvents("invoice")).containsExactly(event, event);
    assertThat(listEvents("later")).containsExactly(event);
  }

  private static byte[] encodeEvents(List<UsageEvent> events) {
    return Codec.STRING.encode(
        events.stream()
            .map(event -> HexFormat.of().formatHex(Usage.RECORD.getInputCodec().encode(event)))
            .collect(Collectors.joining(" ")));
  }

  private static List<UsageEvent> decodeEvents(byte[] bytes) {
    return Stream.of(Codec.STRING.decode(bytes).split(" ", -1))
        .map(text -> Usage.RECORD.getInputCodec().decode(HexFormat.of().parseHex(text)))
        .toList();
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
    return listEvents(null);
  }

  private List<UsageEvent> listEvents(String invoiceId) {
    var filter = new EventFilter(null, null, null);
    EventListing.Page page =
        EventListing.readPage(cluster.getHistoryReader(), ORG, filter, invoiceId, null, 1000)
            .join()
            .requireValue();
    return page.events().stream().map(RecordedEvent::event).toList();
  }

  private <I, R> void runCommand(Command<I, R> command, I input) {
    Write<R> write = Write.of(ORG, RequestId.random(), command, input);
    cluster.getReplica(0).submit(write, Duration.ofSeconds(60)).join().requireValue();
  }
}
