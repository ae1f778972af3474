package io.orgledger.ledger;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.DeferredUsage;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares invoices and voids with a model that keeps every event. */
@Timeout(120)
class UsageBillingTest {
  private static final long QUARTER_HOUR_MILLIS = 900_000;

  /** Names that are prefixes of each other, or look like part of an entry name. */
  private static final List<String> METERS = List.of("a", "a\0", "a8", "é");

  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  private final Random random = new Random(4);
  private final List<UsageEvent> newEvents = new ArrayList<>();

  /** Each element has one meter's events on one voided invoice. */
  private final List<List<UsageEvent>> returnedGroups = new ArrayList<>();

  private final Map<String, List<List<UsageEvent>>> groupsByOpenInvoice = new HashMap<>();
  private int deferredCount;

  @ParameterizedTest
  @CsvSource({"100, 20000", "5, 300000"})
  void billsTheSameUsageAsAListOfEventsWould(int outlierPeriod, int outlierSpreadSeconds) {
    runTransaction(
        transaction -> {
          for (int step = 0; step < 20_000; step++) {
            int spreadSeconds = random.nextInt(outlierPeriod) == 0 ? outlierSpreadSeconds : 2000;
            // Time advances, with late and early events, and passes the epoch.
            runStep(
                transaction,
                "i" + step,
                Instant.ofEpochSecond(
                    60L * (step - 999) + (long) (random.nextGaussian() * spreadSeconds)));
          }
          returnedGroups.forEach(newEvents::addAll);
          for (String meter : METERS) {
            assertThat(
                    Usage.READ.execute(transaction, Empty.INSTANCE).meters().get(meter).unbilled())
                .isEqualByComparingTo(sumQuantities(filterByMeter(newEvents, meter)));
          }
        });
    assertThat(deferredCount).isGreaterThan(100);
  }

  @Test
  void billsAHistoryOfFormat1AsAListOfEventsWouldAndThenDeletesIt() {
    int dayCount = 12;
    runTransaction(
        transaction -> {
          for (String meter : METERS) {
            newEvents.addAll(AgedUsage.importFormat1Meter(transaction, meter, dayCount));
          }
          long startMillis = AgedUsage.START.toEpochMilli();
          for (int step = 0; step < 150; step++) {
            // Period ends advance by 10 quarter hours on average, and also go back.
            long beforeMillis =
                startMillis + step * 9_000_000L + (long) (random.nextGaussian() * 5e7);
            List<String> priced = METERS.stream().filter(meter -> random.nextBoolean()).toList();
            checkInvoice(
                createInvoice(transaction, "i" + step, Instant.ofEpochMilli(beforeMillis), priced),
                beforeMillis,
                priced);
          }
          assertThat(newEvents).isEmpty();
          assertThat(AgedUsage.countHistoryEntries(transaction)).isZero();
        });
  }

  @Test
  void returnsAYearOfUsageFromAnInvoiceOfConstantSize() {
    runTransaction(
        transaction -> {
          long start = 1_700_000_100;
          int quarterHourCount = 365 * 96;
          for (long index = 0; index < quarterHourCount; index++) {
            Usage.RECORD.execute(
                transaction, UsageEvent.of("a", 1, Instant.ofEpochSecond(start + index * 900)));
          }
          Usage.RECORD.execute(transaction, UsageEvent.of("b", 1, Instant.ofEpochSecond(start)));
          Usage.RECORD.execute(
              transaction,
              UsageEvent.of("b", quarterHourCount - 1, Instant.ofEpochSecond(start + 900)));
          Invoice year = createInvoice(transaction, "a", Instant.now(), List.of("a"));
          Invoice halfHour = createInvoice(transaction, "b", Instant.now(), List.of("b"));
          assertThat(year.toBuilder().clearUnpricedMeters().build().getSerializedSize())
              .isEqualTo(halfHour.getSerializedSize());
          Invoices.VOID.execute(transaction, "a");
          assertThat(createInvoice(transaction, "c", Instant.now(), List.of("a")).getTotal())
              .isEqualTo(quarterHourCount);
        });
  }

  private void runStep(Transaction transaction, String id, Instant time) {
    int choice = random.nextInt(80);
    if (choice < 2) {
      List<String> priced = METERS.stream().filter(meter -> random.nextBoolean()).toList();
      checkInvoice(createInvoice(transaction, id, time, priced), time.toEpochMilli(), priced);
    } else if (choice == 2 && !groupsByOpenInvoice.isEmpty()) {
      String voidedId = groupsByOpenInvoice.keySet().iterator().next();
      List<List<UsageEvent>> groups = groupsByOpenInvoice.remove(voidedId);
      if (random.nextInt(4) == 0) {
        Invoices.WRITE_OFF.execute(transaction, voidedId);
      } else {
        Invoices.VOID.execute(transaction, voidedId);
        returnedGroups.addAll(groups);
      }
    } else {
      BigDecimal quantity = BigDecimal.valueOf(random.nextInt(-3, 6), random.nextInt(2));
      UsageEvent event = new UsageEvent(METERS.get(random.nextInt(4)), quantity, time, 0);
      Usage.RECORD.execute(transaction, event);
      newEvents.add(event);
    }
  }

  private void checkInvoice(Invoice invoice, long beforeMillis, List<String> priced) {
    Map<String, BigDecimal> expectedLines = new TreeMap<>();
    List<String> expectedDeferred = new ArrayList<>();
    List<String> expectedUnpriced = new ArrayList<>();
    List<List<UsageEvent>> billedGroups = new ArrayList<>();
    for (String meter : METERS) {
      List<UsageEvent> billable = new ArrayList<>();
      boolean isDeferred = false;
      for (List<UsageEvent> group : listGroups(meter)) {
        if (group.stream().allMatch(event -> event.timestamp().toEpochMilli() < beforeMillis)) {
          billable.addAll(group);
        } else {
          isDeferred |= group.stream().anyMatch(event -> getQuarterStart(event) < beforeMillis);
        }
      }
      BigDecimal quantity = sumQuantities(billable);
      if (!priced.contains(meter)) {
        if (isDeferred || quantity.signum() != 0) {
          expectedUnpriced.add(meter);
        }
        continue;
      }
      // By identity: an equal event may be in another group.
      newEvents.removeIf(event -> billable.stream().anyMatch(other -> other == event));
      returnedGroups.removeIf(group -> billable.stream().anyMatch(other -> other == group.get(0)));
      if (quantity.signum() != 0) {
        expectedLines.put(meter, quantity.stripTrailingZeros());
        billedGroups.add(billable);
      }
      if (isDeferred) {
        expectedDeferred.add(meter);
        deferredCount++;
      }
    }
    Map<String, BigDecimal> lines = new TreeMap<>();
    for (InvoiceLine line : invoice.getLinesList()) {
      lines.put(line.getMeter(), new BigDecimal(line.getQuantity()).stripTrailingZeros());
    }
    assertThat(lines).isEqualTo(expectedLines);
    assertThat(invoice.getUnpricedMetersList()).isEqualTo(expectedUnpriced);
    assertThat(invoice.getDeferredUsageList())
        .extracting(DeferredUsage::getMeter)
        .isEqualTo(expectedDeferred);
    groupsByOpenInvoice.put(invoice.getId(), billedGroups);
  }

  /** Returns the groups of unbilled events that are billed together or not at all. */
  private List<List<UsageEvent>> listGroups(String meter) {
    List<List<UsageEvent>> groups =
        new ArrayList<>(
            filterByMeter(newEvents, meter).stream()
                .collect(groupingBy(UsageBillingTest::getQuarterStart))
                .values());
    returnedGroups.stream()
        .filter(group -> group.get(0).meter().equals(meter))
        .forEach(groups::add);
    return groups;
  }

  private static long getQuarterStart(UsageEvent event) {
    long millis = event.timestamp().toEpochMilli();
    return millis - Math.floorMod(millis, QUARTER_HOUR_MILLIS);
  }

  private static List<UsageEvent> filterByMeter(List<UsageEvent> events, String meter) {
    return events.stream().filter(event -> event.meter().equals(meter)).toList();
  }

  private static BigDecimal sumQuantities(Collection<UsageEvent> events) {
    return events.stream().map(UsageEvent::quantity).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static Invoice createInvoice(
      Transaction transaction, String id, Instant before, List<String> pricedMeters) {
    InvoiceRequest.Builder request =
        InvoiceRequest.newBuilder()
            .setId(id)
            .setCurrency("USD")
            .setUsageBeforeMillis(before.toEpochMilli());
    pricedMeters.forEach(
        meter -> request.addUnitPrices(UnitPrice.newBuilder().setMeter(meter).setPrice("1")));
    return Invoices.CREATE.execute(transaction, request.build());
  }

  /** Runs many commands in one transaction, which is faster than submitting each. */
  private void runTransaction(Consumer<Transaction> content) {
    cluster.getStoreWriter().importKey("acme", content::accept).join();
  }
}
