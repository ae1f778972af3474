package io.orgledger.ledger;

import static io.orgledger.ledger.AgedUsage.EVENTS_PER_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Format1Conversion;
import io.orgledger.ledger.usage.Usage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an invoice costs on an organization with months of usage. */
@Timeout(120)
@Tag("slow")
class AgedUsageTest {
  private static final String ORG = "acme";

  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  private final Replica replica = cluster.getReplica(0);

  @ParameterizedTest
  @CsvSource({"1700, 31, false", "150, 365, false", "1700, 31, true", "150, 365, true"})
  void billsManyMetersForALongPeriodInTwoParts(int meterCount, int dayCount, boolean isFormat1) {
    importMeters(meterCount, dayCount, isFormat1);
    int eventCount = dayCount * EVENTS_PER_DAY;

    assertThat(submitInvoice(meterCount, 41).getLinesList())
        .hasSize(meterCount)
        .allMatch(line -> line.getAmount() == 41);
    assertThat(submitInvoice(meterCount, eventCount).getLinesList())
        .hasSize(meterCount)
        .allMatch(line -> line.getAmount() == eventCount - 41);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void logsAFewHundredBytesPerMeterForAMonth(boolean isFormat1) {
    int meterCount = 20;
    importMeters(meterCount, 30, isFormat1);
    // Otherwise the takeover's head put saves the invoice, and the log has nothing.
    replica.getHolder(ORG).join().requireValue();

    submitInvoice(meterCount, 30 * EVENTS_PER_DAY);

    assertThat(replica.getMetrics().join().get("log_bytes")).isBetween(1L, 300L * meterCount);
  }

  @Test
  void deletesTheBilledDaysOfActiveAndRetiredMeters() {
    cluster
        .getStoreWriter()
        .importKey(
            ORG,
            transaction -> {
              AgedUsage.importMeter(transaction, "meter-0", 30);
              Invoices.CREATE.execute(transaction, newRequest(1, 30 * EVENTS_PER_DAY));
              AgedUsage.createEvents("meter-0", 30, 39)
                  .forEach(event -> Usage.RECORD.execute(transaction, event));
              // Nine days and their index.
              assertThat(AgedUsage.countHistoryEntries(transaction)).isEqualTo(10);

              Invoices.CREATE.execute(transaction, newRequest(1, 39 * EVENTS_PER_DAY));
              for (int day = 40; day < 43; day++) {
                Invoices.CREATE.execute(transaction, newRequest(0, day * EVENTS_PER_DAY));
              }
              assertThat(AgedUsage.countHistoryEntries(transaction)).isZero();
            })
        .join();
  }

  /** Counts entries, since whether they exceed the command timeout depends on the machine. */
  @Test
  void boundsTheFormat1HistoryThatOneRunOfAnInvoiceScans() {
    assertThat(countScannedEntries(365))
        .as("entries scanned in one run")
        .isLessThanOrEqualTo(countScannedEntries(31));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void billsTheSameUsageAfterAConversion(int invoicesBeforeConversion) {
    assertThat(createInvoiceLines("converted", invoicesBeforeConversion))
        .isEqualTo(createInvoiceLines("unconverted", -1));
  }

  /** Returns each line's meter and quantity. The periods end within days and at their ends. */
  private List<String> createInvoiceLines(String org, int invoicesBeforeConversion) {
    List<String> lines = new ArrayList<>();
    cluster
        .getStoreWriter()
        .importKey(
            org,
            transaction -> {
              lines.clear();
              AgedUsage.importFormat1Meter(transaction, "meter-0", 300);
              AgedUsage.importFormat1Meter(transaction, "meter-1", 150);
              int[] eventCounts = {42, 400, 599, 1199, 1200};
              for (int index = 0; index < eventCounts.length; index++) {
                if (index == invoicesBeforeConversion) {
                  convertHistory(transaction);
                }
                Invoice invoice =
                    Invoices.CREATE.execute(
                        transaction, newRequest(index == 1 ? 1 : 2, eventCounts[index]));
                invoice
                    .getLinesList()
                    .forEach(line -> lines.add(line.getMeter() + "=" + line.getQuantity()));
                lines.add("unpriced " + invoice.getUnpricedMetersList());
              }
            })
        .join();
    assertThat(lines).contains("meter-0=42");
    return lines;
  }

  private static void convertHistory(Transaction transaction) {
    int stepCount = 1;
    while (Format1Conversion.CONVERT.execute(transaction, Empty.INSTANCE)) {
      assertThat(++stepCount).isLessThan(5);
    }
    assertThat(Format1Conversion.IS_PENDING.execute(transaction, Empty.INSTANCE)).isFalse();
  }

  private int countScannedEntries(int dayCount) {
    var entryCount = new AtomicInteger();
    cluster
        .getStoreWriter()
        .importKey(
            ORG + dayCount,
            transaction -> {
              AgedUsage.importFormat1Meter(transaction, "meter-0", dayCount);
              convertHistory(transaction);
              InvocationHandler counter =
                  (proxy, method, arguments) -> {
                    Object result = method.invoke(transaction, arguments);
                    if (method.getName().equals("scan") && result instanceof List<?> entries) {
                      entryCount.addAndGet(entries.size());
                    }
                    return result;
                  };
              Class<?>[] interfaces = {Transaction.class};
              Invoices.CREATE.execute(
                  (Transaction)
                      Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, counter),
                  newRequest(1, dayCount * EVENTS_PER_DAY));
            })
        .join();
    return entryCount.get();
  }

  private void importMeters(int meterCount, int dayCount, boolean isFormat1) {
    cluster
        .getStoreWriter()
        .importKey(
            ORG,
            transaction -> {
              for (int index = 0; index < meterCount; index++) {
                if (isFormat1) {
                  AgedUsage.importFormat1Meter(transaction, "meter-" + index, dayCount);
                } else {
                  AgedUsage.importMeter(transaction, "meter-" + index, dayCount);
                }
              }
            })
        .join();
  }

  private Invoice submitInvoice(int meterCount, int eventCount) {
    return replica
        .submit(ORG, RequestId.random(), Invoices.CREATE, newRequest(meterCount, eventCount))
        .join()
        .requireValue();
  }

  private static InvoiceRequest newRequest(int meterCount, int eventCount) {
    InvoiceRequest.Builder request =
        InvoiceRequest.newBuilder()
            .setId("until-" + eventCount)
            .setCurrency("USD")
            .setUsageBeforeMillis(
                AgedUsage.START.toEpochMilli() + eventCount * AgedUsage.STEP_MILLIS);
    for (int index = 0; index < meterCount; index++) {
      request.addUnitPrices(UnitPrice.newBuilder().setMeter("meter-" + index).setPrice("1"));
    }
    return request.build();
  }
}
