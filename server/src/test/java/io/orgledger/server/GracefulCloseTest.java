package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.waitUntil;
import static io.orgledger.server.TestFleet.FREE_PORT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
@Tag("slow")
class GracefulCloseTest {
  private static final String PROBE = "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";
  private static final String CLOSE_HEADER = "connection: close\r\n";
  private static final Pattern CONTENT_LENGTH = Pattern.compile("content-length: (\\d+)");

  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 2);

  @AutoClose("shutdownNow")
  private final ExecutorService clients = Executors.newCachedThreadPool();

  private final Replica replica = cluster.getReplica(0);

  @Test
  void closesAConnectionWithItsNextAnswerOnceTheReplicaDrains() throws IOException {
    try (LedgerServer server = startServer(Duration.ofMinutes(1));
        Socket socket = connect(getPort(server))) {
      assertThat(sendRequest(socket, PROBE)).doesNotContain(CLOSE_HEADER);
      replica.handOffKeys(Duration.ofSeconds(10));

      assertThat(sendRequest(socket, formatWrite("e"))).contains(CLOSE_HEADER, "\"saved\"");
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void answersEveryRequestOfClientsThatReconnectUntilTheyAreRefused() throws Exception {
    var answerCount = new AtomicInteger();
    List<Future<?>> results = new ArrayList<>();
    try (LedgerServer server = startServer(Duration.ofMinutes(1))) {
      int port = getPort(server);
      for (int index = 0; index < 60; index++) {
        results.add(clients.submit(() -> sendUntilRefused(port, answerCount)));
      }
      waitUntil(() -> answerCount.get() > 600);
      replica.handOffKeys(Duration.ofSeconds(10));
    }
    for (Future<?> result : results) {
      result.get();
    }
  }

  @Test
  void answersARequestWhoseBodyEndsAfterTheIdleConnectionsAreClosed() throws Exception {
    try (LedgerServer server = startServer(Duration.ofMinutes(1));
        Socket idle = connect(getPort(server));
        Socket uploading = connect(getPort(server))) {
      sendRequest(idle, PROBE);
      sendRequest(uploading, PROBE);
      String request = formatWrite("e");
      int splitIndex = request.length() - 10;
      uploading.getOutputStream().write(request.substring(0, splitIndex).getBytes(US_ASCII));
      var drain = CompletableFuture.runAsync(() -> server.drain(Duration.ofSeconds(30)), clients);

      assertThat(idle.getInputStream().read()).isEqualTo(-1);
      assertThat(drain).isNotDone();
      assertThat(sendRequest(uploading, request.substring(splitIndex)))
          .contains(CLOSE_HEADER, "\"saved\"");
      assertThat(drain).succeedsWithin(Duration.ofSeconds(5));
    }
  }

  @Test
  void endsTheDrainAtItsTimeoutIfAnUploadStalls() throws IOException {
    try (LedgerServer server = startServer(Duration.ofMinutes(1));
        Socket socket = connect(getPort(server))) {
      sendRequest(socket, PROBE);
      socket.getOutputStream().write(formatWrite("e").substring(0, 100).getBytes(US_ASCII));

      assertThat(CompletableFuture.runAsync(() -> server.drain(Duration.ofMillis(500)), clients))
          .succeedsWithin(Duration.ofSeconds(2));
    }
  }

  @Test
  void closesAnIdleConnectionAtTheIdleTimeout() throws IOException {
    try (LedgerServer server = startServer(Duration.ofSeconds(1));
        Socket socket = connect(getPort(server))) {
      sendRequest(socket, PROBE);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void answersProbesButHoldsOtherRequestsUntilTheReplicaHasStarted() throws Exception {
    var current = new AtomicReference<Replica>(cluster.getReplica(1));
    cluster.stop(current.get());
    var starting =
        (Replica)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) -> method.invoke(current.get(), arguments));
    var settings = new ServerSettings(FREE_PORT, null, null, null, null, 1);
    try (LedgerServer server =
            LedgerServer.start(starting, settings, new MemoryBudget(64 << 20), () -> false);
        Socket socket = connect(getPort(server));
        Socket probe = connect(getPort(server))) {
      socket.getOutputStream().write(formatWrite("e").getBytes(US_ASCII));
      assertThat(sendRequest(probe, PROBE.replace("healthz", "readyz"))).startsWith("HTTP/1.1 503");

      current.set(replica);

      assertThat(sendRequest(socket, "")).contains("\"saved\"");
    }
  }

  private Void sendUntilRefused(int port, AtomicInteger answerCount) throws IOException {
    while (true) {
      try (Socket socket = connect(port)) {
        String answer;
        do {
          answer = sendRequest(socket, formatWrite("e" + answerCount.incrementAndGet()));
          assertThat(answer).contains("\"saved\"");
        } while (!answer.contains(CLOSE_HEADER));
      } catch (ConnectException refused) {
        return null;
      }
    }
  }

  private LedgerServer startServer(Duration idleTimeout) {
    return LedgerServer.start(
        replica, new ServerSettings(FREE_PORT, null, null, null, null, 2, idleTimeout));
  }

  private static int getPort(LedgerServer server) {
    return URI.create(server.getUrl()).getPort();
  }

  private static Socket connect(int port) throws IOException {
    var socket = new Socket(FREE_PORT.getAddress(), port);
    socket.setSoTimeout(10_000);
    return socket;
  }

  private static String formatWrite(String id) {
    String body = "{'events':[" + formatEvent(id, "org-" + id, "m", 1, Instant.now()) + "]}";
    return "POST /v1/events HTTP/1.1\r\nHost: a\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body.replace('\'', '"');
  }

  /** Returns the answer's head and body. */
  private static String sendRequest(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the next byte after \"%s\"", head).isNotNegative();
      head.append((char) next);
    }
    Matcher length = CONTENT_LENGTH.matcher(head);
    assertThat(length.find()).isTrue();
    byte[] body = socket.getInputStream().readNBytes(Integer.parseInt(length.group(1)));
    return head + new String(body, US_ASCII);
  }
}
