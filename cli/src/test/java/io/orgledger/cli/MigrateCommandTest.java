package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Cluster;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.NameRange;
import io.orgledger.api.Query;
import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreReader;
import io.orgledger.api.StoreWriter;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.Format1Conversion;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class MigrateCommandTest {
  private static final String ADMIN_TOKEN = "test-admin-token";
  private static final byte[] LEDGER_LIKE_VALUE =
      ApplicationEntry.newBuilder().setValueJson("1").setVersion(1).build().toByteArray();
  private static final Command<Empty, Empty> OWN_COMMAND =
      Command.of("own", 1, Codec.EMPTY, Codec.EMPTY, (transaction, none) -> none);

  @AutoClose private final TestDeployment deployment;

  MigrateCommandTest(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    Cluster.initialize(deployment.getLocation(), 2);
  }

  @Test
  void raisesTheLevelWithoutAReplica() throws IOException {
    expectJson(0, deployment.importText("{'org':'acme','meters':{'m':{'total':7}}}"));

    assertThat(migrate().path("orgs").asInt()).isEqualTo(1);

    deployment.startReplica();
    assertThat(deployment.getMetric("feature_level")).isEqualTo(4);
  }

  @Test
  void resumesAConversionThatEndedWithTheReplica() throws Exception {
    importKey("acme", content -> restoreFormat1Meter(content, 700));
    CommandResult withoutReplica = deployment.runCommand("migrate");
    assertThat(withoutReplica.exitCode()).isEqualTo(1);
    assertThat(withoutReplica.err()).contains("no replica runs");
    try (Replica replica = createReplicaBuilder().addApplication(Ledger.newApplication()).build()) {
      replica.start();
      assertThat(
              replica
                  .submit("acme", RequestId.random(), Format1Conversion.CONVERT, Empty.INSTANCE)
                  .join()
                  .requireValue())
          .isTrue();
    }
    deployment.startReplica(
        WebhookHandler.UNCONFIGURED, Replica.newBuilder().setApiToken(TestDeployment.TOKEN));

    assertThat(migrate().path("converted_orgs").asInt()).isEqualTo(1);

    assertThat(migrate().path("converted_orgs").asInt()).isZero();
    JsonNode invoice =
        deployment.requestJson(
            "POST",
            "/v1/orgs/acme/invoices",
            "{'id':'i','currency':'USD','usage':{'before':'%s','unit_prices':{'m':'1'}}}"
                .formatted(Instant.now())
                .replace('\'', '"'));
    assertThat(invoice.path("total").asInt()).isEqualTo(702);
  }

  @Test
  void reportsOldDataThatNeedsAnOperator() throws IOException {
    var invoice = InvoiceRequest.newBuilder().addUnitPrices(UnitPrice.getDefaultInstance());
    Job job =
        Job.newBuilder()
            .setStatus(WorkStatus.WORK_STATUS_SCHEDULED)
            .setDefinition(JobDefinition.newBuilder().setId("monthly").setInvoice(invoice))
            .build();
    byte[] date =
        ApplicationEntry.newBuilder()
            .setValueJson("2024-01-01")
            .setVersion(1)
            .build()
            .toByteArray();
    importKey(
        "acme",
        content -> {
          content.restoreEntry(new Entry(NAMESPACE.qualifyName("jmonthly"), job.toByteArray()));
          content.restoreFormat1Entry(new Entry("expenses/1", date));
          content.restoreFormat1Entry(new Entry("email", Codec.STRING.encode("a@example.com")));
        });

    CommandResult result = deployment.runCommand("migrate", "--json");

    assertThat(expectJson(0, result).path("warnings").asInt()).isEqualTo(2);
    assertThat(result.err())
        .contains(
            "acme: job monthly has unit_prices without",
            "acme: the application's entry expenses/1");
  }

  @Test
  void givesContestedNamesToTheApplicationThatDeclaresThem() throws IOException {
    importKey(
        "acme",
        content -> {
          content.restoreFormat1Entry(new Entry("N", Codec.LONG.encode(41L)));
          IntStream.range(0, 2500)
              .forEach(
                  index -> content.restoreFormat1Entry(new Entry("e" + index, LEDGER_LIKE_VALUE)));
        });
    assertThat(countApplicationEntries()).isEqualTo(1);

    try (Replica replica = createReplicaBuilder().addCommand(OWN_COMMAND).build()) {
      replica.start();
      migrate("--format1-owner=application", "--admin-token=" + ADMIN_TOKEN);
    }

    assertThat(countApplicationEntries()).isEqualTo(2501);
    try (Replica replica =
        createReplicaBuilder()
            .addCommand(OWN_COMMAND)
            .addApplication(Ledger.newApplication())
            .build()) {
      replica.start();
      var request = InvoiceRequest.newBuilder().setId("i").setCurrency("USD").build();
      assertThat(
              replica
                  .submit("acme", RequestId.random(), Invoices.CREATE, request)
                  .join()
                  .requireValue()
                  .getNumber())
          .isEqualTo(1);
    }
    assertThat(deployment.runCommand("migrate", "--format1-owner=application").err())
        .contains("has run the ledger");
  }

  private JsonNode migrate(String... flags) throws IOException {
    return expectJson(
        0,
        deployment.runCommand(
            Stream.concat(Stream.of("migrate", "--json"), Stream.of(flags))
                .toArray(String[]::new)));
  }

  private ReplicaBuilder createReplicaBuilder() {
    return Replica.newBuilder()
        .setName("a")
        .setStore(deployment.getLocation())
        .setAdminToken(ADMIN_TOKEN);
  }

  private void importKey(String key, Consumer<ImportTransaction> function) {
    try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
      writer.importKey(key, function).join();
    }
  }

  private long countApplicationEntries() {
    var count =
        Query.of(
            "count",
            1,
            Codec.EMPTY,
            Codec.LONG,
            (view, none) -> (long) view.scan(NameRange.ALL, 10_000).size());
    try (StoreReader reader = StoreReader.open(deployment.getLocation())) {
      return reader.query("acme", count, Empty.INSTANCE).join().requireValue();
    }
  }

  /** Restores one unit for each day of history, and one in each slot of the meter's entry. */
  private static void restoreFormat1Meter(ImportTransaction content, int dayCount) {
    int firstQuarterHour = 1_800_000;
    for (int day = 0; day < dayCount; day++) {
      int quarterHour = firstQuarterHour + 96 * day;
      byte[] slots =
          new BinaryWriter().writeSigned(quarterHour).writeDecimal(BigDecimal.ONE).toByteArray();
      content.restoreFormat1Entry(new Entry(EntryNames.ofFormat1History("m", quarterHour), slots));
    }
    BinaryWriter meter =
        new BinaryWriter()
            .writeDecimal(BigDecimal.valueOf(dayCount + 2))
            .writeDecimal(BigDecimal.ZERO);
    meter
        .writeSigned(firstQuarterHour + 96 * dayCount)
        .writeDecimal(BigDecimal.ONE)
        .writeSigned(1)
        .writeDecimal(BigDecimal.ONE);
    content.restoreFormat1Entry(new Entry("mm", meter.toByteArray()));
    content.restoreFormat1Entry(new Entry("M", Codec.LONG.encode(1L)));
  }
}
