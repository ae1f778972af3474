package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Addition;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.webhook.Deliveries;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The workload that wrote {@code golden/ledger-N.txt}, a bucket with every kind of ledger entry.
 */
public final class GoldenLedger {
  static final String FILE_NAME = "ledger-1";
  static final String ORG = "acme";
  static final String ERASED_ORG = "erased";
  static final Instant START_TIME = Instant.ofEpochMilli(SimulatedWorld.START_WALL_MILLIS);
  static final PageRequest FIRST_PAGE = PageRequest.newBuilder().setLimit(100).build();

  /** After the workload has ended, so that a replica which opens the bucket runs the job. */
  static final Instant JOB_TIME = START_TIME.plusSeconds(60);

  private GoldenLedger() {}

  /** Writes the current format to the file {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    GoldenBucket bucket = new GoldenBucket(1);
    SimulatedReplica first = bucket.startReplica("first", ClusterSettings.TINY);
    saveWrites(bucket, first, listUsageWrites(ORG));
    saveWrites(bucket, first, listUsageWrites(ERASED_ORG));
    saveWrites(bucket, first, listBillingWrites(ERASED_ORG));
    bucket.world.runFor(Duration.ofSeconds(10));
    first.getProcess().crash();

    SimulatedReplica second = bucket.startReplicaWithoutCheckpoints("second");
    saveWrites(bucket, second, listBillingWrites(ORG));
    // The crash precedes the checkpoint, so only the log has the erasure.
    saveWrites(
        bucket,
        second,
        List.of(createWrite(ERASED_ORG, "erase", Organizations.ERASE, Empty.INSTANCE)));
    second.getProcess().crash();
    bucket.writeFile(Path.of(arguments[0]));
  }

  /** Returns events over four days, whose quantities have each of the decimal encodings. */
  static List<Request> listUsageWrites(String org) {
    List<Request> writes = new ArrayList<>();
    for (int index = 0; index < 24; index++) {
      String quantity = List.of("2", "0.25", "1e30").get(index % 3);
      Instant timestamp = START_TIME.minus(Duration.ofHours(96 - 4L * index));
      UsageEvent event = new UsageEvent("m" + index % 3, new BigDecimal(quantity), timestamp, 0);
      writes.add(Messages.encodeWrite(Usage.newWrite(org, "event-" + index, event)));
    }
    return writes;
  }

  static List<Request> listBillingWrites(String org) {
    InvoiceRequest collected =
        createInvoice("collected", START_TIME.minus(Duration.ofDays(2))).setCollect(true).build();
    JobDefinition once =
        JobDefinition.newBuilder()
            .setId("once")
            .setRunAtMillis(JOB_TIME.toEpochMilli())
            .setEvent(EventAction.newBuilder().setMeter("seats").setQuantity("5"))
            .build();
    JobDefinition monthly =
        JobDefinition.newBuilder()
            .setId("monthly")
            .setCron("0 0 1 * *")
            .setTimezone("Europe/Berlin")
            .setWebhookPayloadJson("{}")
            .build();
    TransactionRequest transaction =
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName("plan").setPutJson("\"gold\""))
            .addOperations(
                EntryOperation.newBuilder()
                    .setName("credit")
                    .setAdd(Addition.newBuilder().setAmount("7.5").setMin("0")))
            .build();
    return List.of(
        createWrite(org, "invoice", Invoices.CREATE, collected),
        createWrite(org, "once", Jobs.PUT, once),
        createWrite(org, "monthly", Jobs.PUT, monthly),
        createWrite(org, "transaction", Transactions.APPLY, transaction));
  }

  static List<Request> listQueries(String org) {
    return List.of(
        Messages.encodeQuery(org, Usage.READ, Empty.INSTANCE),
        Messages.encodeQuery(org, Invoices.LIST, FIRST_PAGE),
        Messages.encodeQuery(org, Entries.LIST, FIRST_PAGE),
        Messages.encodeQuery(org, Jobs.LIST, FIRST_PAGE),
        Messages.encodeQuery(org, Deliveries.LIST, FIRST_PAGE));
  }

  static InvoiceRequest.Builder createInvoice(String id, Instant usageBefore) {
    return InvoiceRequest.newBuilder()
        .setId(id)
        .setCurrency("USD")
        .addLines(InvoiceLine.newBuilder().setDescription("plan").setAmount(1000))
        .setUsageBeforeMillis(usageBefore.toEpochMilli())
        .addUnitPrices(UnitPrice.newBuilder().setMeter("m0").setPrice("10"))
        .addUnitPrices(UnitPrice.newBuilder().setMeter("m1").setPrice("2.5"));
  }

  static <I> Request createWrite(String org, String requestId, Command<I, ?> command, I input) {
    return Messages.encodeWrite(Write.of(org, RequestId.of(requestId), command, input));
  }

  private static void saveWrites(
      GoldenBucket bucket, SimulatedReplica replica, List<Request> writes) {
    for (Request write : writes) {
      assertThat(bucket.submitRequest(replica, write).getStatus())
          .isEqualTo(Response.Status.STATUS_SAVED);
    }
  }
}
