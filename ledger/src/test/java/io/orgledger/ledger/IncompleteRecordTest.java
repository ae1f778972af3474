package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.ledger.history.Difference;
import io.orgledger.ledger.history.RecordedEvents;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes are exact, or their read fails, if their record lacks old values. */
@Tag("slow")
class IncompleteRecordTest extends PastReadFixture {
  /** With these counts, an invoice replaces over 4 MB, the limit of a record's old values. */
  private static final int METER_COUNT = 6000;

  private static final int DAY_COUNT = 34;
  private static final int METERS_PER_WRITE = 500;

  /** Records daily usage of the meters from the input's index on. */
  private final Command<Long, Empty> recordDailyUsage =
      Command.of(
          "app.record",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, firstIndex) -> {
            var quantity = new BigDecimal("1234567890.1234567890123456789012345");
            for (long index = firstIndex; index < firstIndex + METERS_PER_WRITE; index++) {
              for (int age = DAY_COUNT; age > 0; age--) {
                Usage.RECORD.execute(
                    transaction,
                    new UsageEvent(
                        "m" + index, quantity, day.minus(age, DAYS).plusMillis(123_456), 0));
              }
            }
            return Empty.INSTANCE;
          });

  @Test
  void findsNoEventInLargeInvoiceRun() {
    // On a slow machine, these large commands exceed the default timeout of 1 s.
    startReplica(builder -> builder.setCommandTimeout(TIMEOUT).addCommand(recordDailyUsage));
    for (long index = 0; index < METER_COUNT; index += METERS_PER_WRITE) {
      saveCommand(ORG, recordDailyUsage, index);
    }
    InvoiceRequest.Builder invoice =
        InvoiceRequest.newBuilder().setCurrency("USD").setUsageBeforeMillis(0);
    for (int index = 0; index < METER_COUNT; index++) {
      invoice.addUnitPrices(UnitPrice.newBuilder().setMeter("m" + index).setPrice("0.0000001"));
    }

    long version =
        saveCommand(
            ORG,
            Jobs.PUT,
            JobDefinition.newBuilder()
                .setId("monthly")
                .setRunAtMillis(day.toEpochMilli())
                .setInvoice(invoice)
                .build());
    waitUntil(() -> runQuery(Jobs.GET, "monthly").requireValue().getRunCount() == 1);

    Change run = listChanges(ORG, ChangeRange.ofVersionsAfter(version)).get(0);
    assertThat(run.getCommandName()).isEqualTo(Jobs.FIRE.getName());
    assertThat(run.listEntries()).anyMatch(entry -> !entry.isOldValueKnown());
    assertExactOrUnavailable(
        () -> RecordedEvents.findEvent(run),
        event -> assertThat(event).as("the event of the invoice run").isNull());
  }

  @Test
  void showsInvoiceThatLargeRestoreRemoves() {
    startReplica();
    long targetVersion = saveEvent("e1", 1, day);
    for (int index = 0; index < 5; index++) {
      putEntry(ORG, "document-" + index, "\"" + "x".repeat(1_000_000) + "\"");
    }
    createInvoice("removed", day.plus(1, DAYS));

    long version = restoreVersion(targetVersion);

    Change restore = listChanges(ORG, ChangeRange.ofVersionsAfter(version - 1)).get(0);
    assertThat(Difference.ofEntries(restore.listEntries()).invoices())
        .as("the invoices that the restore removes")
        .singleElement()
        .matches(invoice -> invoice.after() == null);
  }
}
