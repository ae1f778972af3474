package io.orgledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.webhook.WebhookHandler;
import io.orgledger.server.LedgerServer;
import io.orgledger.server.ServerSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** An emulator and, on demand, a replica with an API token. JSON is written with single quotes. */
final class TestDeployment implements AutoCloseable {
  static final String TOKEN = "test-api-token";
  private static final String ADMIN_TOKEN = "test-admin-token";
  private static final String STORE = "s3://ledger/test";
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  final Emulator emulator;
  private final Path directory;
  private Replica replica;
  private LedgerServer server;

  TestDeployment(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    emulator = Emulator.start(new EmulatorOptions(directory.resolve("store"), "ledger"));
  }

  static JsonNode parseJson(String singleQuoted) throws IOException {
    return ReplicaApi.MAPPER.readTree(singleQuoted.replace('\'', '"'));
  }

  static JsonNode expectJson(int exitCode, CommandResult result) throws IOException {
    assertThat(result.exitCode()).as(result.err()).isEqualTo(exitCode);
    return ReplicaApi.MAPPER.readTree(result.out());
  }

  /** The timeout of the calling test bounds the wait. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  StoreLocation getLocation() {
    return StoreLocation.newBuilder()
        .addUrl(STORE)
        .addEndpoint(emulator.getEndpoint().toString())
        .build();
  }

  void startReplica() {
    startReplica(WebhookHandler.UNCONFIGURED);
  }

  void startReplica(WebhookHandler webhooks) {
    startReplica(webhooks, Replica.newBuilder());
  }

  void startReplica(WebhookHandler webhooks, ReplicaBuilder builder) {
    replica =
        builder
            .setName("a")
            .setStore(getLocation())
            .addApplication(Ledger.newApplication(webhooks))
            .build();
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        LedgerServer.start(replica, new ServerSettings(address, TOKEN, ADMIN_TOKEN, null, null, 1));
    replica.start();
  }

  void stopReplica() {
    if (server != null) {
      server.close();
      replica.close();
      server = null;
    }
  }

  long getMetric(String name) {
    return replica.getMetrics().join().getOrDefault(name, 0L);
  }

  /** Runs a command against the store, and against the replica once that runs. */
  CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(
        List.of(arguments),
        Map.of(
            "ORGLEDGER_STORE",
            STORE,
            "ORGLEDGER_ENDPOINT",
            emulator.getEndpoint().toString(),
            "ORGLEDGER_THREADS",
            "1",
            "ORGLEDGER_URL",
            server == null ? "" : server.getUrl(),
            "ORGLEDGER_API_TOKEN",
            TOKEN));
  }

  CommandResult importText(String singleQuoted, String... flags) throws IOException {
    Path file =
        Files.writeString(directory.resolve("import.jsonl"), singleQuoted.replace('\'', '"'));
    List<String> arguments = new ArrayList<>(List.of("import", "--json", file.toString()));
    arguments.addAll(List.of(flags));
    return runCommand(arguments.toArray(String[]::new));
  }

  /** Sends a request whose idempotency key is its path, and returns the body. */
  String sendRequest(String method, String path, String body)
      throws IOException, InterruptedException {
    return sendRequest(method, path, path, body);
  }

  private String sendRequest(String method, String path, String idempotencyKey, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(server.getUrl() + path))
            .version(HttpClient.Version.HTTP_1_1)
            .header(
                "Authorization",
                "Bearer "
                    + (method.equals("DELETE") || path.endsWith("/erasure") ? ADMIN_TOKEN : TOKEN))
            .header("Idempotency-Key", idempotencyKey)
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  JsonNode requestJson(String method, String path, String body)
      throws IOException, InterruptedException {
    return ReplicaApi.MAPPER.readTree(sendRequest(method, path, body));
  }

  JsonNode requestJson(String method, String path, String idempotencyKey, String body)
      throws IOException, InterruptedException {
    return ReplicaApi.MAPPER.readTree(sendRequest(method, path, idempotencyKey, body));
  }

  /** Returns the status of one event of the meter {@code m}. */
  String postEvent(String org, String id, int quantity, Object timestamp)
      throws IOException, InterruptedException {
    String body =
        "{'events':[{'org':'%s','id':'%s','meter':'m','quantity':%d,'timestamp':'%s'}]}"
            .formatted(org, id, quantity, timestamp);
    return requestJson("POST", "/v1/events", body).at("/results/0/status").asText();
  }

  @Override
  public void close() throws IOException {
    stopReplica();
    emulator.close();
  }
}
