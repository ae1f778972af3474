package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.RawConnection.formatRequest;
import static io.orgledger.server.TestFleet.FREE_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.HistoryReader;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.Replica;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The framing of requests and answers, and the points at which a connection closes. */
@Tag("slow")
class HttpConnectionTest {
  private static final String PROBE = formatRequest("GET", "/healthz", "");
  private static final String CLOSE_HEADER = "connection: close\r\n";

  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);
  private final String events = "{'events':[" + formatEvent("e", "a", "m", 1, Instant.now()) + "]}";
  private final String write = formatRequest("POST", "/v1/events", events);
  private final CompletableFuture<List<MemberInfo>> members = new CompletableFuture<>();
  private final CompletableFuture<Void> historyRead = new CompletableFuture<>();
  private volatile boolean ready = true;
  private volatile boolean isWithdrawn;
  private LedgerServer server;
  private RawConnection connection;

  @BeforeEach
  void startServer() throws IOException {
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "isReady" -> ready;
                      case "getUnreadyReason" ->
                          isWithdrawn
                              ? Optional.of(Replica.WITHDRAWN_REASON)
                              : cluster.getReplica(0).getUnreadyReason();
                      case "getMembers" -> members;
                      case "getHistoryReader" ->
                          Proxy.newProxyInstance(
                              getClass().getClassLoader(),
                              new Class<?>[] {HistoryReader.class},
                              (reader, readMethod, readArguments) -> historyRead);
                      default -> method.invoke(cluster.getReplica(0), arguments);
                    });
    var settings = new ServerSettings(FREE_PORT, null, null, null, null, 1, Duration.ofSeconds(2));
    server = LedgerServer.start(replica, settings, new MemoryBudget(64 << 20), () -> false);
    connection = new RawConnection(server);
  }

  @AfterEach
  void stopServer() throws IOException {
    connection.close();
    server.close();
    cluster.close();
  }

  @Test
  void appliesTheIdleTimeoutToAStalledUploadButNotToAClientThatAwaitsItsAnswer() throws Exception {
    connection.sendText(formatRequest("GET", "/v1/members", ""));
    try (RawConnection stalled = new RawConnection(server)) {
      // Starts the stalled connection's timeout two checks after that of the waiting one.
      Thread.sleep(600);
      stalled.sendText(write.substring(0, write.length() - 1));
      assertThat(stalled.readToEnd()).startsWith("HTTP/1.1 408").contains(CLOSE_HEADER);
    }
    members.complete(List.of());

    assertThat(connection.readAnswer()).startsWith("HTTP/1.1 200");
  }

  @Test
  void savesWritesAndFailsTheProxyHealthCheckWhileWithdrawn() throws IOException {
    String header = "x-envoy-immediate-health-check-fail";
    assertThat(connection.sendText(PROBE).readAnswer()).doesNotContain(header);

    isWithdrawn = true;

    assertThat(connection.sendText(write).readAnswer()).contains("saved", header);
  }

  @Test
  void closesOnlyAfterTheLastPipelinedRequest() throws IOException {
    ready = false;
    connection.sendText(write + PROBE + write);

    assertThat(connection.readAnswer()).contains("saved").doesNotContain(CLOSE_HEADER);
    assertThat(connection.readAnswer()).contains("ok").doesNotContain(CLOSE_HEADER);
    assertThat(connection.readToEnd()).contains("duplicate", CLOSE_HEADER);
  }

  @Test
  void readsTheRestOfARefusedRequestBeforeItCloses() throws IOException {
    ready = false;
    int length = 11 << 20;
    connection.sendText(
        "POST /v1/events HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            .formatted(length));

    assertThat(connection.readHead()).startsWith("HTTP/1.1 100").doesNotContain(CLOSE_HEADER);
    assertThat(connection.readAnswer()).startsWith("HTTP/1.1 413").contains(CLOSE_HEADER);
    assertThat(connection.sendText(" ".repeat(length)).readToEnd()).isEmpty();
  }

  @Test
  void answersRequestOfHalfClosedConnection() throws IOException {
    members.completeOnTimeout(List.of(), 5, TimeUnit.SECONDS);

    connection.sendText(formatRequest("GET", "/v1/members", "")).shutDownOutput();

    assertThat(connection.readToEnd())
        .as("the answer after a half-close")
        .startsWith("HTTP/1.1 200");
  }

  @Test
  @ExpectedFailure(message = "the read of a half-closed connection")
  void continuesPastReadOfHalfClosedConnection() throws IOException {
    connection
        .sendText(formatRequest("GET", "/v1/orgs/a/entries/v?timeout_ms=60000&as_of_version=1", ""))
        .shutDownOutput();

    assertThat(
            historyRead
                .handle((result, failure) -> "cancelled")
                .completeOnTimeout("running", 20, TimeUnit.SECONDS)
                .join())
        .as("the read of a half-closed connection")
        .isEqualTo("running");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void sendsLargeAnswerToHalfClosedConnection(int pipelinedCount) throws IOException {
    String value = "x".repeat(1 << 20);
    String body = "{'operations':[{'type':'put','name':'v','value':'" + value + "'}]}";
    connection.sendText(
        formatRequest("POST", "/v1/orgs/a/transactions", body)
            .replace("HTTP/1.1", "HTTP/1.1\r\nIdempotency-Key: k"));
    assertThat(connection.readAnswer()).startsWith("HTTP/1.1 200");

    try (var reader = new RawConnection(server)) {
      reader
          .sendText(formatRequest("GET", "/v1/orgs/a/entries/v", "") + write.repeat(pipelinedCount))
          .shutDownOutput();

      assertThat(reader.readAnswer().length()).isGreaterThan(value.length());
      for (int index = 0; index < pipelinedCount; index++) {
        assertThat(reader.readAnswer()).startsWith("HTTP/1.1 200");
      }
    }
  }

  @Test
  void closesHalfClosedConnectionAfterItsCompleteRequests() throws IOException {
    // The default idle timeout exceeds the client's read timeout.
    var settings = new ServerSettings(FREE_PORT, null, null, null, null, 1);
    try (var defaultServer =
        LedgerServer.start(
            cluster.getReplica(0), settings, new MemoryBudget(64 << 20), () -> false)) {
      for (int partialLength : new int[] {0, 10, write.length() - 1}) {
        String partial = write.substring(0, partialLength);
        try (var pipelined = new RawConnection(defaultServer);
            var incomplete = new RawConnection(defaultServer)) {
          pipelined.sendText(write + PROBE + write + PROBE + partial).shutDownOutput();

          for (int index = 0; index < 4; index++) {
            assertThat(pipelined.readAnswer()).startsWith("HTTP/1.1 200");
          }
          assertThat(pipelined.readToEnd()).isEmpty();
          assertThat(incomplete.sendText(partial).shutDownOutput().readToEnd()).isEmpty();
        }
      }
    }
  }

  @Test
  void boundsConnectionsOfDisconnectedClients() throws IOException {
    String pending = "GET /v1/members HTTP/1.1\r\nExpect: 100-continue\r\n\r\n";
    List<RawConnection> clients = new ArrayList<>();
    try {
      for (int index = 0; index < 40; index++) {
        clients.add(new RawConnection(server));
        assertThat(clients.get(index).sendText(pending).readHead()).startsWith("HTTP/1.1 100");
        clients.get(index).shutDownOutput();
      }
      assertThat(clients.get(0).readToEnd()).as("the oldest connection").isEmpty();

      members.complete(List.of());

      assertThat(clients.get(39).readToEnd()).startsWith("HTTP/1.1 200");
    } finally {
      for (RawConnection client : clients) {
        client.close();
      }
    }
  }

  @Test
  void joinsABodyOfOneByteChunks() throws IOException {
    var request =
        new StringBuilder("POST /v1/events HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
    events
        .replace('\'', '"')
        .chars()
        .forEach(unit -> request.append("1\r\n%c\r\n".formatted(unit)));

    assertThat(connection.sendText(request + "0\r\n\r\n").readAnswer()).contains("saved");
    assertThat(connection.sendText(request + "x\r\n").readToEnd()).startsWith("HTTP/1.1 400");
  }

  @Test
  void readsNoBodyWithoutContentLengthOrTransferEncoding() throws IOException {
    connection.sendText(
        "GET /healthz HTTP/1.1\r\nSec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2\r\n\r\n" + write);

    assertThat(connection.readAnswer()).startsWith("HTTP/1.1 200");
    assertThat(connection.readAnswer()).contains("saved");
  }

  @Test
  void closesOldestUnauthenticatedConnectionAtConnectionLimit() throws IOException {
    var settings = new ServerSettings(FREE_PORT, "token", null, null, null, 1);
    String authorized = write.replace("HTTP/1.1", "HTTP/1.1\r\nAuthorization: Bearer token");
    List<RawConnection> idleConnections = new ArrayList<>();
    // This budget allows about 200 connections.
    try (var limited =
            LedgerServer.start(
                cluster.getReplica(0), settings, new MemoryBudget(2 << 20), () -> false);
        var authenticated = new RawConnection(limited)) {
      assertThat(authenticated.sendText(authorized).readAnswer()).contains("saved");

      for (int index = 0; index < 300; index++) {
        idleConnections.add(new RawConnection(limited));
        assertThat(idleConnections.get(index).sendText(PROBE).readAnswer())
            .startsWith("HTTP/1.1 200");
      }

      assertThat(idleConnections.get(0).readToEnd()).isEmpty();
      assertThat(authenticated.sendText(authorized).readAnswer()).contains("duplicate");
    } finally {
      for (RawConnection idle : idleConnections) {
        idle.close();
      }
    }
  }

  @Test
  void omitsTheContentOfAnAnswerToHead() throws IOException {
    connection.sendText(PROBE.replace("GET", "HEAD") + PROBE.replace("/h", "http://a/h"));

    assertThat(connection.readHead()).contains("content-length: 15");
    assertThat(connection.readAnswer()).startsWith("HTTP/1.1 200");
  }

  @Test
  void endsAStreamToAnHttp10ClientByClosing() throws IOException {
    String version10 = "HTTP/1.0\r\nConnection: keep-alive\r\nAccept: application/x-ndjson";

    assertThat(connection.sendText(PROBE.replace("HTTP/1.1", version10)).readAnswer())
        .contains("connection: keep-alive");
    assertThat(
            connection
                .sendText(
                    formatRequest("POST", "/v1/events", events.replace("[", "[{},"))
                        .replace("HTTP/1.1", version10))
                .readToEnd())
        .contains("\r\n\r\n{\"index\":0", "}\n{\"index\":1")
        .endsWith("}\n");
  }
}
