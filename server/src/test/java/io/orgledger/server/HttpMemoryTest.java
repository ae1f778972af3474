package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.waitUntil;
import static io.orgledger.server.RawConnection.formatRequest;
import static io.orgledger.server.TestFleet.FREE_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.Write;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.server.ApiClient.Answer;
import io.orgledger.server.http.HttpMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Large and slow requests, with the memory budget of a 512 MB heap. */
@Timeout(25)
@Tag("slow")
class HttpMemoryTest {
  private static final String BLOCKED_ORG = "blocked";

  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  private final MemoryBudget budget = new MemoryBudget(MemoryBudget.getLimitForHeap(512 << 20));
  private final Semaphore blockedOrgPermits = new Semaphore(0);
  private final AtomicBoolean overloaded = new AtomicBoolean();
  private final LedgerServer server =
      LedgerServer.start(
          createReplica(),
          new ServerSettings(FREE_PORT, null, null, null, null, 1),
          budget,
          overloaded::get);
  private final ApiClient api = new ApiClient(server);
  private final List<RawConnection> connections = new ArrayList<>();

  @AfterEach
  void checkThatAllMemoryIsReleased() throws IOException {
    for (RawConnection connection : connections) {
      connection.close();
    }
    try (server) {
      waitUntil(() -> getInFlightBytes() == 0);
      server.drain(Duration.ZERO);
    }
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void servesOthersBesideStalledUploadsAndEndsThoseOnceTheirMemoryIsNeeded() throws IOException {
    String upload = formatRequest("POST", "/v1/events", " ".repeat(7_000_000));
    for (int count = 0; count < 7; count++) {
      openConnection().sendText(upload.substring(0, upload.length() - 1));
    }
    waitUntil(() -> getInFlightBytes() > 49_000_000);
    checkThatOthersAreServed();

    for (int count = 0; count < 20; count++) {
      openConnection().sendText(upload.substring(0, upload.length() - 1));
    }
    checkThatOthersAreServed();

    assertThat(getInFlightBytes()).isLessThan(90_000_000);
    assertThat(connections.get(0).readToEnd()).startsWith("HTTP/1.1 408");
  }

  @Test
  void refusesLargeReadsWhileAnswersAreUnreadAndThenDisconnectsTheirClients() throws IOException {
    String value = "x".repeat(8_000_000);
    putValue("unread", value).expectStatus(200);
    String path = "/v1/orgs/unread/entries/v";

    String head;
    do {
      head = openConnection().sendText(formatRequest("GET", path, "").repeat(3)).readHead();
      assertThat(getInFlightBytes()).isLessThan(90_000_000);
      assertThat(connections).hasSizeLessThan(100);
    } while (head.startsWith("HTTP/1.1 200"));

    assertThat(head).startsWith("HTTP/1.1 429");
    checkThatOthersAreServed();
    waitUntil(() -> getInFlightBytes() < 30_000_000);
    assertThat(api.getJson(path).get("value").asText()).isEqualTo(value);
  }

  @Test
  void buffersFewPipelinedRequestsOfAClientThatNeverReads() throws IOException {
    RawConnection connection = openConnection();
    String requests = formatRequest("GET", "/openapi.json", "").repeat(400_000);
    CompletableFuture<Void> upload =
        CompletableFuture.runAsync(
            () -> {
              try {
                connection.sendText(requests);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });

    waitUntil(() -> getInFlightBytes() > 0);
    checkThatOthersAreServed();
    assertThat(getInFlightBytes()).isLessThan(3 << 20);
    assertThat(upload).isNotDone();
  }

  @Test
  void servesOthersWhileTheHandlerOfALargeBodyRuns() {
    var large = CompletableFuture.supplyAsync(() -> putValue(BLOCKED_ORG, "x".repeat(1 << 20)));
    waitUntil(blockedOrgPermits::hasQueuedThreads);

    checkThatOthersAreServed();

    blockedOrgPermits.release();
    large.join().expectStatus(200);
  }

  @Test
  void answersUnknownToASavedWriteWhoseAnswerHasNoMemoryAndReplaysItLater() {
    String line = "{'description':'" + "é😀".repeat(600) + "','amount':1}";
    String lines = String.join(",", Collections.nCopies(250, line));
    api.sendWrite(
            "POST", "/v1/orgs/a/invoices", "{'id':'i','currency':'USD','lines':[" + lines + "]}")
        .expectStatus(201);
    var otherWork = budget.getAccount("other", MemoryBudget.Priority.REQUEST).createReservation();
    String path = "/v1/orgs/a/invoices/i/pay";

    otherWork.resize(budget.getWorkLimitBytes() / 10 * 9);
    api.sendRequest("POST", path, "", "Idempotency-Key", "k").expectProblem(504, "unknown");
    api.sendRequest("GET", "/v1/orgs/a/invoices/i", "").expectProblem(429, "unavailable");
    api.sendWrite("POST", "/v1/orgs/b/invoices", "{'id':'i','currency':'USD'}").expectStatus(201);

    otherWork.resize(budget.getWorkLimitBytes() / 10 * 8);
    api.sendRequest("GET", "/v1/orgs/a/invoices/i", "").expectProblem(429, "unavailable");
    var paid = api.sendRequest("POST", path, "", "Idempotency-Key", "k").expectStatus(200);
    otherWork.release();
    assertThat(paid.get("status").asText()).isEqualTo("paid");
    assertThat(paid.get("lines")).hasSize(250).containsOnly(ApiClient.toJson(line));
  }

  @Test
  void refusesEventsWithoutParsingThemWhileTheReplicaIsOverloaded() {
    overloaded.set(true);
    api.sendRequest("POST", "/v1/events", "not JSON").expectProblem(429, "unavailable");
    assertThat(api.sendRequest("GET", "/metrics", "").response().body())
        .contains("http_responses_total{status=\"429\"} 1\n");

    overloaded.set(false);
    checkThatOthersAreServed();
  }

  @Test
  void countsLargeResultsAndServesOthersWhileTheirCallbacksAreBusy() {
    putValue("a", "x".repeat(1_000_000)).expectStatus(200);
    var replica = (EmbeddedReplica) cluster.getReplica(0);
    int readCount = Runtime.getRuntime().availableProcessors() + 8;
    Thread testThread = Thread.currentThread();
    try {
      for (int count = 0; count < readCount; count++) {
        Object unused =
            replica
                .query("a", Entries.GET, "v")
                .thenRun(
                    () ->
                        blockedOrgPermits.acquireUninterruptibly(
                            Thread.currentThread().equals(testThread) ? 0 : 1));
      }

      // Each result and its decoded copy.
      waitUntil(() -> replica.getMemoryBudget().getReservedBytes() >= readCount * 2_000_000L);
      checkThatOthersAreServed();
    } finally {
      blockedOrgPermits.release(readCount);
    }
  }

  @Test
  void keepsSurrogatePairsAcrossTheSegmentsOfAnAnswer() {
    String value = "x😀".repeat(100_000);
    putValue("a", value).expectStatus(200);

    assertThat(api.getJson("/v1/orgs/a/entries/v").get("value").asText()).isEqualTo(value);
  }

  private void checkThatOthersAreServed() {
    api.getJson("/healthz");
    assertThat(api.sendRequest("GET", "/metrics", "").response().statusCode()).isEqualTo(200);
    putValue("small", "x").expectStatus(200);
    String[] events =
        Stream.generate(() -> formatEvent("" + UUID.randomUUID(), "small", "m", 1, Instant.now()))
            .limit(1000)
            .toArray(String[]::new);
    assertThat(api.postEvents(events).findValuesAsText("status")).containsOnly("saved");
  }

  private Answer putValue(String org, String value) {
    return api.sendWrite(
        "POST",
        "/v1/orgs/" + org + "/transactions",
        "{'operations':[{'type':'put','name':'v','value':'" + value + "'}]}");
  }

  private long getInFlightBytes() {
    return new HttpMemory(budget).getInFlightBytes();
  }

  private RawConnection openConnection() throws IOException {
    connections.add(new RawConnection(server));
    return connections.get(connections.size() - 1);
  }

  /** Returns a replica that blocks the thread which submits a write to {@link #BLOCKED_ORG}. */
  private Replica createReplica() {
    return (Replica)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Replica.class},
            (proxy, method, arguments) -> {
              if (arguments != null
                  && arguments[0] instanceof Write<?> write
                  && write.key().equals(BLOCKED_ORG)) {
                blockedOrgPermits.acquire();
              }
              return method.invoke(cluster.getReplica(0), arguments);
            });
  }
}
