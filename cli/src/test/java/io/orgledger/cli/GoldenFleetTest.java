package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.embedded.InMemoryEnvironment;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.ledger.Ledger;
import io.orgledger.server.LedgerServer;
import io.orgledger.server.ServerSettings;
import io.orgledger.server.webhook.WebhookSender;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/** Every later release must open the bucket of a killed fleet of each earlier format whole. */
@Timeout(60)
@Tag("slow")
class GoldenFleetTest {
  private final Map<String, ByteString> objects = GoldenFleet.loadObjects();
  private final FleetRecording recording = GoldenFleet.loadRecording();

  @AutoClose private final RecordingReceiver receiver = new RecordingReceiver();
  @AutoClose private final InMemoryCluster cluster = new InMemoryCluster();

  @AutoClose
  private final WebhookSender sender =
      new WebhookSender(receiver.getUrl(), List.of(RecordingReceiver.SECRET));

  GoldenFleetTest() throws IOException {}

  @Test
  void storeCommandsReadEverythingAndWriteNothing(@TempDir Path directory) throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      putObjects(deployment, objects);

      JsonNode report = expectJson(0, deployment.runCommand("fsck", "--json"));
      assertThat(report.path("key_count").asInt()).isEqualTo(FleetWorkload.ORGS.size());
      assertThat(report.path("run_count").asInt()).isPositive();
      for (String org : FleetWorkload.ORGS) {
        FleetRecording.assertContains(
            org,
            expectJson(0, deployment.runCommand("get", org)),
            recording.getRead("/v1/orgs/" + org + "/usage"));
      }
      CommandResult export =
          deployment.runCommand("export", directory.resolve("export.jsonl").toString());
      assertThat(export.exitCode()).as(export.err()).isZero();

      assertThat(
              deployment.emulator.createAdminClient().getStats().getRequestCount(RequestType.PUT))
          .isEqualTo(objects.size());
      assertThat(GoldenFleet.readBucket(deployment.getLocation())).isEqualTo(objects);
    }
  }

  @Test
  void replicaAnswersEveryReadAndRetryAsBefore() throws Exception {
    try (LedgerServer server = startReplica()) {
      URI url = URI.create(server.getUrl());
      recording.verifyReads(url);
      recording.verifyRetries(url);
      recording.verifyReads(url);
    }
  }

  @Test
  void deliversPendingWebhooksWithTheirIdsAndBodies() throws Exception {
    receiver.acceptAll();
    try (LedgerServer server = startReplica()) {
      URI url = URI.create(server.getUrl());
      // Nothing asks for the key, so only the recovery of the open logs can send these.
      waitUntil(() -> receiver.answeredWebhooks.size() >= 3);
      waitUntil(() -> getJson(url, "/v1/orgs/pending/deliveries").path("deliveries").isEmpty());

      assertThat(receiver.answeredWebhooks).isEqualTo(recording.pendingWebhooks());
      for (String id : List.of("pending-checkpointed", "pending-logged")) {
        assertThat(getJson(url, "/v1/orgs/pending/invoices/" + id).path("status").asText())
            .isEqualTo("paid");
      }
    }
  }

  @Test
  void runsEachScheduledJobOnce() throws Exception {
    JsonNode m0 = recording.getRead("/v1/orgs/acme/usage").at("/meters/m0");
    Instant monthEnd = Instant.parse("2027-01-31T23:00:00Z");
    try (LedgerServer server = startReplica()) {
      URI url = URI.create(server.getUrl());
      cluster.advanceClock(Duration.between(Instant.ofEpochMilli(recording.endMillis()), monthEnd));
      for (String id : List.of("once", "monthly")) {
        waitUntil(() -> getJson(url, "/v1/orgs/acme/jobs/" + id).path("run_count").asInt() == 1);
      }

      JsonNode invoice = getJson(url, "/v1/orgs/acme/invoices/monthly-" + monthEnd);
      assertThat(invoice.path("number").asInt()).isEqualTo(6);
      assertThat(invoice.path("total").decimalValue())
          .isEqualByComparingTo(new BigDecimal(m0.path("unbilled").asText()).scaleByPowerOfTen(1));
      JsonNode meters = getJson(url, "/v1/orgs/acme/usage").path("meters");
      assertThat(meters.at("/seats/total").asText()).isEqualTo("5");
      assertThat(meters.at("/jobs/total").asText()).isEqualTo("1");
      assertThat(getJson(url, "/v1/orgs/paused/usage").path("meters")).isEmpty();
    }
  }

  @Test
  void continuesTheInvoiceNumbersOfErasedOrganizations() throws Exception {
    String body =
        "{'id':'next','currency':'USD','lines':[{'description':'Plan','amount':1}]}"
            .replace('\'', '"');
    try (LedgerServer server = startReplica()) {
      for (String org : List.of("erased", "erased-early")) {
        Exchange created =
            Exchange.send(
                URI.create(server.getUrl()), "POST", "/v1/orgs/" + org + "/invoices", "", body);
        assertThat(created.answer().path("number").asInt()).as("%s", created).isEqualTo(2);
      }
    }
  }

  /** Stores {@code objects} in the location of {@code deployment}. */
  static void putObjects(TestDeployment deployment, Map<String, ByteString> objects)
      throws IOException, InterruptedException {
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    for (Map.Entry<String, ByteString> object : objects.entrySet()) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  deployment.emulator.getEndpoint().resolve("/ledger/test/" + object.getKey()))
              .PUT(HttpRequest.BodyPublishers.ofByteArray(object.getValue().toByteArray()))
              .build();
      assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
    }
  }

  /** Starts a replica on the golden bucket, whose clock is half a minute after the kill. */
  private LedgerServer startReplica() throws Exception {
    var environment =
        (InMemoryEnvironment)
            ReflectionSupport.tryToReadFieldValue(
                    InMemoryCluster.class.getDeclaredField("environment"), cluster)
                .get();
    environment.advanceClock(recording.endMillis() + 30_000 - System.currentTimeMillis());
    try (EventLoop loop = new EventLoop(Throwable::printStackTrace)) {
      ObjectStore store = environment.openStore(loop);
      objects.forEach((name, body) -> store.put(name, body, PutCondition.NONE, result -> {}));
    }
    Replica replica =
        cluster.addReplica(builder -> builder.addApplication(Ledger.newApplication(sender)));
    return LedgerServer.start(
        replica,
        new ServerSettings(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            FleetWorkload.ADMIN_TOKEN,
            null,
            null,
            1));
  }
}
