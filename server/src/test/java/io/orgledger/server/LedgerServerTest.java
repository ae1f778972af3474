package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.waitUntil;
import static io.orgledger.server.TestFleet.FREE_PORT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import io.orgledger.server.webhook.WebhookSender;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LedgerServerTest {
  private static final String[] API_TOKEN = {"Authorization", "Bearer api"};
  private static final String[] ADMIN_TOKEN = {
    "Authorization", "bearer admin", "Idempotency-Key", "k"
  };

  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  private final String events = "{'events':[" + formatEvent("e", "a", "m", 1, Instant.now()) + "]}";

  @Test
  void requiresTheTokenForEverythingButProbes() {
    try (LedgerServer server =
        startServer(new ServerSettings(FREE_PORT, "api", "admin", null, null, 1))) {
      ApiClient api = new ApiClient(server);
      api.getJson("/readyz");
      api.sendRequest("GET", "/metrics", "").expectProblem(401, "unauthorized");
      api.sendRequest("POST", "/v1/events", events, "Authorization", "Bearer ap")
          .expectProblem(401, "unauthorized");
      api.sendRequest("DELETE", "/v1/orgs/a", "", API_TOKEN).expectProblem(403, "forbidden");
      assertThat(
              api.sendRequest("GET", "/v1/orgs/a/usage", "", API_TOKEN)
                  .expectStatus(200)
                  .get("version")
                  .asInt())
          .isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "15-characters-x", "xxxxxxxxxxxxxxxxxxxx"})
  void refusesGuessableTokenOffLoopback(String token) {
    var address = new InetSocketAddress("0.0.0.0", 0);
    assertThatThrownBy(() -> new ServerSettings(address, token, null, null, null, 1))
        .hasMessageContaining("--api-token must have");
    assertThatThrownBy(() -> new ServerSettings(address, "0123456789abcdef", token, null, null, 1))
        .hasMessageContaining("--admin-token must have");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'quantity':null",
        "'properties':{},'properties':{}",
        "'properties':[{'a':1,'b':1,'a':null}]"
      })
  void rejectsEventWithRepeatedMember(String members) {
    try (LedgerServer server =
        startServer(new ServerSettings(FREE_PORT, null, null, null, null, 1))) {
      assertThat(
              new ApiClient(server)
                  .sendRequest("POST", "/v1/events", events.replace("[{", "[{" + members + ","))
                  .expectStatus(200)
                  .toString())
          .contains("rejected", "once");
    }
  }

  @Test
  void letsMetricsTokenReadOnlyMetrics() {
    var settings =
        new ServerSettings(
            FREE_PORT, "api", null, null, null, 1, ServerSettings.DEFAULT_IDLE_TIMEOUT, "scraper");
    try (LedgerServer server = startServer(settings)) {
      ApiClient api = new ApiClient(server);
      assertThat(
              api.sendRequest("GET", "/metrics", "", "Authorization", "Bearer scraper")
                  .response()
                  .statusCode())
          .isEqualTo(200);
      api.sendRequest("POST", "/v1/events", events, "Authorization", "Bearer scraper")
          .expectProblem(401, "unauthorized");
    }
  }

  @Test
  void ignoresTheLineEndingOfAConfiguredToken() {
    try (LedgerServer server =
        startServer(new ServerSettings(FREE_PORT, "api\n", "admin\r\n", null, null, 1))) {
      ApiClient api = new ApiClient(server);
      api.sendRequest("POST", "/v1/events", events, API_TOKEN).expectStatus(200);
      api.sendRequest("DELETE", "/v1/orgs/a", "", ADMIN_TOKEN).expectStatus(200);
    }
  }

  @Test
  void acceptsAHostWithAnUnderscoreButNotWithCredentials() {
    List<String> secrets = List.of(MockProvider.SECRET);
    new WebhookSender(URI.create("http://billing_api:8080/hook"), secrets).close();
    StoreLocation.newBuilder().addEndpoint("http://billing_store:9000");

    assertThatThrownBy(() -> new WebhookSender(URI.create("http://a:b@billing_api/"), secrets))
        .hasMessageContaining("without a user name");
    assertThatThrownBy(() -> StoreLocation.newBuilder().addEndpoint("http://a:b@billing_store"))
        .hasMessage("endpoint must not contain credentials");
  }

  @Test
  void erasesTheStateButKeepsRequestIdsAndTheInvoiceNumber() {
    try (LedgerServer server =
        startServer(new ServerSettings(FREE_PORT, null, "admin", null, null, 1))) {
      ApiClient api = new ApiClient(server);
      String invoice = "{'id':'i','currency':'USD','collect':true}";
      api.sendRequest("POST", "/v1/events", events).expectStatus(200);
      api.sendWrite("POST", "/v1/orgs/a/invoices", invoice).expectStatus(201);
      api.sendRequest("DELETE", "/v1/orgs/a", "", ADMIN_TOKEN).expectStatus(200);

      assertThat(
              api.sendRequest("POST", "/v1/events", events)
                  .expectStatus(200)
                  .findValuesAsText("code"))
          .containsExactly("erased");
      for (String list : List.of("invoices", "deliveries")) {
        assertThat(api.getJson("/v1/orgs/a/" + list).get(list)).isEmpty();
      }
      assertThat(api.getJson("/v1/orgs/a/usage").get("meters")).isEmpty();
      JsonNode next = api.sendWrite("POST", "/v1/orgs/a/invoices", invoice).expectStatus(201);
      assertThat(next.get("number").asInt()).isEqualTo(2);
    }
  }

  @Test
  void closesConnectionsOverTheLimitUntilAnotherCloses() throws Exception {
    ServerSettings settings = new ServerSettings(FREE_PORT, null, null, null, null, 1);
    MemoryBudget oneConnection = new MemoryBudget(/* limitBytes= */ 16 << 10);
    try (LedgerServer server =
        LedgerServer.start(cluster.getReplica(0), settings, oneConnection, () -> false)) {
      int port = URI.create(server.getUrl()).getPort();
      try (Socket first = new Socket(FREE_PORT.getAddress(), port)) {
        assertThat(isRequestAnswered(first)).isTrue();
        assertThat(isNewConnectionServed(port)).isFalse();
        assertThat(isNewConnectionServed(port)).isFalse();
        assertThat(isRequestAnswered(first)).isTrue();
      }
      waitUntil(() -> isNewConnectionServed(port));
    }
  }

  private static boolean isNewConnectionServed(int port) {
    try (Socket socket = new Socket(FREE_PORT.getAddress(), port)) {
      return isRequestAnswered(socket);
    } catch (IOException reset) {
      return false;
    }
  }

  private static boolean isRequestAnswered(Socket socket) throws IOException {
    socket.setSoTimeout(10_000);
    socket.getOutputStream().write("GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
    return socket.getInputStream().read() != -1;
  }

  @Test
  void defersPipelinedRequestsUntilTheClientReadsItsAnswers() throws Exception {
    int requestCount = 500;
    try (LedgerServer server =
            startServer(new ServerSettings(FREE_PORT, null, null, null, null, 1));
        Socket socket = new Socket(FREE_PORT.getAddress(), URI.create(server.getUrl()).getPort())) {
      ApiClient api = new ApiClient(server);
      String last =
          "POST /v1/events HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: "
              + events.length()
              + "\r\n\r\n"
              + events.replace('\'', '"');
      socket
          .getOutputStream()
          .write(
              ("GET /openapi.json HTTP/1.1\r\nHost: a\r\n\r\n".repeat(requestCount) + last)
                  .getBytes(US_ASCII));

      String series = "_count{route=\"GET /openapi.json\"} ";
      waitUntil(() -> api.sendRequest("GET", "/metrics", "").response().body().contains(series));
      assertThat(api.sendRequest("GET", "/metrics", "").response().body())
          .doesNotContain(series + requestCount);

      String[] answers =
          new String(socket.getInputStream().readAllBytes(), US_ASCII).split("HTTP/1.1 200 OK", -1);
      assertThat(answers.length - 1).isEqualTo(requestCount + 1);
      assertThat(answers[requestCount + 1]).contains("\"saved\"");
    }
  }

  @Test
  void servesRequestsButIsNotReadyWhileWarmingUp() {
    try (LedgerServer server =
        startServer(new ServerSettings(FREE_PORT, null, null, null, null, 1))) {
      ApiClient api = new ApiClient(server);
      server.setWarmingUp(true);
      api.sendRequest("GET", "/readyz", "").expectProblem(503, "unavailable");
      api.getJson("/v1/orgs/a/usage");

      server.setWarmingUp(false);

      api.getJson("/readyz");
    }
  }

  @Test
  void reportsThatNothingWasAppliedOnceTheReplicaHasStopped() {
    try (LedgerServer server =
        startServer(new ServerSettings(FREE_PORT, null, null, null, null, 1))) {
      ApiClient api = new ApiClient(server);
      cluster.stop(cluster.getReplica(0));
      api.sendRequest("GET", "/readyz", "").expectProblem(503, "unavailable");
      api.sendWrite("POST", "/v1/orgs/a/pause", "").expectProblem(503, "unavailable");
      assertThat(
              api.sendRequest("POST", "/v1/events", events)
                  .expectStatus(200)
                  .findValuesAsText("status"))
          .containsExactly("unavailable");
    }
  }

  @Test
  void servesTls(@TempDir Path directory) throws Exception {
    Path storeFile = directory.resolve("keys.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process generator =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=test",
                "-ext",
                "san=ip:127.0.0.1",
                "-storepass",
                "password",
                "-keystore",
                storeFile.toString())
            .start();
    assertThat(generator.waitFor()).isZero();
    char[] password = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), password);
    Path certificate =
        writePem(directory, "CERTIFICATE", store.getCertificate("mykey").getEncoded());
    Path key = writePem(directory, "PRIVATE KEY", store.getKey("mykey", password).getEncoded());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);

    try (LedgerServer server =
        startServer(new ServerSettings(FREE_PORT, null, null, certificate, key, 1))) {
      assertThat(server.getUrl()).startsWith("https://");
      new ApiClient(HttpClient.newBuilder().sslContext(tls).build(), server.getUrl())
          .getJson("/readyz");
    }
  }

  @Test
  void refusesUnsafeSettingsWithoutPrintingSecrets() {
    assertThatThrownBy(
            () -> new ServerSettings(new InetSocketAddress(0), null, "admin", null, null, 1))
        .hasMessageContaining("--api-token is required");
    assertThatThrownBy(() -> new ServerSettings(FREE_PORT, "same", "same", null, null, 1))
        .hasMessageContaining("must differ");
    assertThat(new ServerSettings(FREE_PORT, "hunter2", null, null, null, 1).toString())
        .doesNotContain("hunter2");
    assertThatThrownBy(
            () -> new WebhookSender(URI.create("http://127.0.0.1:1/"), List.of("hunter2")))
        .hasMessageContaining("--webhook-secret")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void countsNoReadinessProbeAsServerError() {
    var isUnready = new AtomicBoolean();
    var wrapper =
        (Replica)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) ->
                    switch (isUnready.get() ? method.getName() : "") {
                      case "isReady" -> false;
                      case "getUnreadyReason" -> Optional.of("starting");
                      default -> method.invoke(cluster.getReplica(0), arguments);
                    });
    try (LedgerServer server =
        LedgerServer.start(wrapper, new ServerSettings(FREE_PORT, null, null, null, null, 1))) {
      var api = new ApiClient(server);
      isUnready.set(true);
      api.sendRequest("GET", "/readyz", "").expectProblem(503, "unavailable");
      isUnready.set(false);

      assertThat(api.sendRequest("GET", "/metrics", "").response().body())
          .contains("http_responses_total{status=\"503\"} 0");
    }
  }

  @Test
  void servesAReplicaBehindAWrapper() {
    var wrapper =
        (Replica)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) -> method.invoke(cluster.getReplica(0), arguments));

    try (LedgerServer server =
        LedgerServer.start(wrapper, new ServerSettings(FREE_PORT, null, null, null, null, 1))) {
      assertThat(new ApiClient(server).getJson("/v1/orgs/wrapped/usage").get("meters")).isEmpty();
    }
  }

  private LedgerServer startServer(ServerSettings settings) {
    return LedgerServer.start(cluster.getReplica(0), settings);
  }

  private static Path writePem(Path directory, String label, byte[] content) throws Exception {
    return Files.writeString(
        directory.resolve(label),
        "-----BEGIN "
            + label
            + "-----\n"
            + Base64.getMimeEncoder().encodeToString(content)
            + "\n-----END "
            + label
            + "-----\n");
  }
}
