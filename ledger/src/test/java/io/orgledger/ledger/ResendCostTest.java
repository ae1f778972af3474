package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The entries that are read and written to recognize repeated usage after a restore. */
class ResendCostTest extends PastReadFixture {
  private static final int TIMER_COUNT = 200;
  private static final int DAY_COUNT = 10;

  /** Returns the number of entries that it has read. */
  private static final Command<UsageEvent, Long> RECORD_USAGE =
      Command.of(
          "app.record", 1, Usage.RECORD.getInputCodec(), Codec.LONG, ResendCostTest::countReads);

  private static final Command<UsageEvent, Empty> SET_TIMERS =
      Command.of(
          "app.set_timers",
          1,
          Usage.RECORD.getInputCodec(),
          Codec.EMPTY,
          (transaction, event) -> {
            for (int index = 0; index < TIMER_COUNT; index++) {
              transaction.setTimer("seat-" + index, Instant.EPOCH, RECORD_USAGE, event);
            }
            return Empty.INSTANCE;
          });

  private static long countReads(Transaction transaction, UsageEvent event) {
    var readCount = new AtomicLong();
    Object counting =
        Proxy.newProxyInstance(
            Transaction.class.getClassLoader(),
            new Class<?>[] {Transaction.class},
            (proxy, method, arguments) -> {
              Object result;
              try {
                result = method.invoke(transaction, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
              if (method.getName().equals("get")) {
                readCount.incrementAndGet();
              } else if (method.getName().startsWith("scan")) {
                readCount.addAndGet(((List<?>) result).size());
              }
              return result;
            });
    Usage.RECORD.execute((Transaction) counting, event);
    return readCount.get();
  }

  @BeforeEach
  void startApplication() {
    startReplica(
        builder ->
            builder.addApplication(
                Application.newBuilder().addCommand(RECORD_USAGE).addCommand(SET_TIMERS).build()));
  }

  @Test
  void resentEventReadsFewEntriesAmongManyKeptAndLaterInvoices() {
    long version = saveEvent("first", 1, day);
    var write = Write.of(ORG, RequestId.random(), RECORD_USAGE, UsageEvent.of("api", 500, day));
    submitWrite(write).requireValue();
    for (int hour = 1; hour <= 60; hour++) {
      Instant periodEnd = day.plus(Duration.ofHours(hour));
      saveEvent("event-" + hour, 1, periodEnd.minusSeconds(1));
      createInvoice("hour-" + hour, periodEnd);
      saveCommand(ORG, Invoices.PAY, "hour-" + hour);
      if (hour == 30) {
        restoreVersion(version);
      }
    }

    assertThat(submitWrite(write).requireValue()).as("the entries read").isLessThan(10);

    // The invoice of hour 31 has credited the event, which is therefore billed with that period.
    createInvoice("earlier", day.plus(Duration.ofHours(30)));
    createInvoice("later", day.plus(Duration.ofHours(31)));
    assertThat(getInvoice("earlier").getTotal()).isZero();
    assertThat(getInvoice("later").getTotal()).isEqualTo(500);
  }

  @Test
  void timersAndDaysShareTheEntriesThatRestoreAdds() {
    long version = saveEvent("first", 1, day);
    for (int index = 0; index < DAY_COUNT; index++) {
      runTimers(day.minus(Duration.ofDays(index)));
    }
    createInvoice("kept", day.plusSeconds(3600));
    saveCommand(ORG, Invoices.PAY, "kept");

    long restoredVersion = restoreVersion(version);

    assertThat(history.planRestore(ORG, PastPoint.ofVersion(restoredVersion - 1)).join().entries())
        .size()
        .as("the entries of the plan that undoes the restore")
        .isLessThan(TIMER_COUNT * DAY_COUNT / 8);
    runTimers(day.minus(Duration.ofDays(1)));
    createInvoice("earlier", day);
    assertThat(getInvoice("earlier").getTotal()).isZero();
  }

  private void runTimers(Instant timestamp) {
    long version = saveCommand(ORG, SET_TIMERS, UsageEvent.of("api", 1, timestamp));
    waitUntil(() -> runQuery(Usage.READ, Empty.INSTANCE).version() == version + TIMER_COUNT);
  }
}
