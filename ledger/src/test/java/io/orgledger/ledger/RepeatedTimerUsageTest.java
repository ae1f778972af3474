package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** An application's own timer records usage again after a restore. */
class RepeatedTimerUsageTest extends PastReadFixture {
  private static final Command<UsageEvent, Empty> RECORD_USAGE =
      Command.of("app.record", 1, Usage.RECORD.getInputCodec(), Codec.EMPTY, Usage.RECORD::execute);
  private static final Command<UsageEvent, Empty> SET_TIMER =
      Command.of(
          "app.set_timer",
          1,
          Usage.RECORD.getInputCodec(),
          Codec.EMPTY,
          (transaction, event) -> {
            transaction.setTimer("usage", Instant.EPOCH, RECORD_USAGE, event);
            return Empty.INSTANCE;
          });

  @Test
  void omitsRunOfKeptInvoiceFromEarlierPeriodAfterStalePlan() {
    startReplica(
        builder ->
            builder.addApplication(
                Application.newBuilder().addCommand(RECORD_USAGE).addCommand(SET_TIMER).build()));
    long version = saveEvent("first", 1000, day);
    createInvoice("removed", day.plusSeconds(3600));
    runTimer();
    saveEvent("second", 30, day.plusSeconds(5400));
    createInvoice("kept", day.plusSeconds(7200));
    saveCommand(ORG, Invoices.PAY, "kept");
    var isFirstAttempt = new AtomicBoolean(true);
    Restoration.restoreOrganization(
            history,
            write -> {
              if (isFirstAttempt.getAndSet(false)) {
                saveEvent("concurrent", 7, day);
              }
              return cluster.getReplica(0).submit(write, TIMEOUT);
            },
            ORG,
            PastPoint.ofVersion(version))
        .join();

    runTimer();
    createInvoice("repeated", day.plusSeconds(3600));

    assertThat(getInvoice("repeated").getTotal()).isEqualTo(1000);
  }

  private void runTimer() {
    long version = saveCommand(ORG, SET_TIMER, UsageEvent.of("api", 500, day));
    waitUntil(() -> runQuery(Usage.READ, Empty.INSTANCE).version() > version);
  }
}
