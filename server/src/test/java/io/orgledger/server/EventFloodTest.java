package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.RawConnection.formatRequest;
import static io.orgledger.server.TestFleet.FREE_PORT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.WriteListener;
import io.orgledger.api.WriteResult;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One organization has a request pending on each of many connections. */
@Tag("slow")
class EventFloodTest {
  private static final int FLOOD_CONNECTION_COUNT = 300;

  private final BlockingQueue<Submission> submissions = new LinkedBlockingQueue<>();

  private record Submission(ExecutorService eventLoop, WriteListener<?> listener, int writeCount) {
    void completeWrites() {
      for (int index = 0; index < writeCount; index++) {
        listener.onResult(index, new WriteResult<>(WriteResult.Status.SAVED, 1, 1, null, "", ""));
      }
    }
  }

  @Test
  void answersOtherOrganizationBeforeBacklogOfFlood() throws Exception {
    checkAnswerOrder(formatBatchRequest("hot", 1), Duration.ZERO);
  }

  @Test
  void answersOtherOrganizationBeforeBacklogOfBatches() throws Exception {
    checkAnswerOrder(formatBatchRequest("hot", 2), Duration.ZERO);
  }

  @Test
  void answersOtherOrganizationBeforeBacklogOfMixedBatches() throws Exception {
    checkAnswerOrder(formatMixedRequest("hot"), Duration.ZERO);
  }

  @Test
  @ExpectedFailure(message = "the other batch is answered in the same turn")
  void answersOtherMixedBatchBeforeBacklogOfMixedBatches() throws Exception {
    List<RawConnection> connections = new ArrayList<>();
    try (var cluster = InMemoryCluster.start(Ledger.newApplication(), 1);
        var server = startServer(cluster.getReplica(0))) {
      List<Submission> pending = new ArrayList<>();
      for (int index = 0; index <= FLOOD_CONNECTION_COUNT; index++) {
        String request = formatMixedRequest(index < FLOOD_CONNECTION_COUNT ? "hot" : "other");
        connections.add(new RawConnection(server).sendText(request));
        pending.add(submissions.poll(20, SECONDS));
      }

      Callable<Boolean> turn =
          () -> {
            pending.forEach(Submission::completeWrites);
            return waitForInput(connections.get(FLOOD_CONNECTION_COUNT), Duration.ofSeconds(1));
          };

      assertThat(pending.get(0).eventLoop().submit(turn).get())
          .as("the other batch is answered in the same turn")
          .isTrue();
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  private static String formatMixedRequest(String orgPrefix) {
    String events =
        Stream.of("-a", "-b")
            .map(suffix -> formatEvent("e", orgPrefix + suffix, "m", 1, Instant.now()))
            .collect(joining(",", "{'events':[", "]}"));
    return formatRequest("POST", "/v1/events", events);
  }

  @Test
  void answersOtherOrganizationBeforeBacklogOfReads() throws Exception {
    // The kernel may reorder the answers of two connections, which must not make this test pass.
    checkAnswerOrder(formatRequest("GET", "/v1/orgs/hot/usage", ""), Duration.ofSeconds(10));
  }

  private void checkAnswerOrder(String floodRequest, Duration inputTimeout) throws Exception {
    List<RawConnection> connections = new ArrayList<>();
    try (var cluster = InMemoryCluster.start(Ledger.newApplication(), 1);
        var server = startServer(cluster.getReplica(0))) {
      List<Submission> pending = new ArrayList<>();
      for (int index = 0; index <= FLOOD_CONNECTION_COUNT; index++) {
        String request =
            index < FLOOD_CONNECTION_COUNT ? floodRequest : formatBatchRequest("other", 1);
        connections.add(new RawConnection(server).sendText(request));
        pending.add(submissions.poll(20, SECONDS));
      }

      // The results of one commit arrive in one task of the event loop.
      boolean isFloodAnsweredFirst =
          pending
              .get(FLOOD_CONNECTION_COUNT)
              .eventLoop()
              .submit(
                  () -> {
                    pending.forEach(Submission::completeWrites);
                    assertThat(connections.get(FLOOD_CONNECTION_COUNT).readAnswer())
                        .contains("saved");
                    return waitForInput(connections.get(FLOOD_CONNECTION_COUNT - 1), inputTimeout);
                  })
              .get();

      assertThat(isFloodAnsweredFirst).as("the flood is answered first").isFalse();
      for (RawConnection connection : connections.subList(0, FLOOD_CONNECTION_COUNT)) {
        assertThat(connection.readAnswer())
            .contains(floodRequest.startsWith("GET") ? "\"org\":\"hot\"" : "saved");
      }
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  /** Returns whether {@code connection} has input within {@code timeout}. */
  private static boolean waitForInput(RawConnection connection, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!connection.hasInput() && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(1);
    }
    return connection.hasInput();
  }

  private static String formatBatchRequest(String org, int eventCount) {
    return formatRequest("POST", "/v1/events", formatBatch("e", org, eventCount));
  }

  private static String formatBatch(String idPrefix, String org, int eventCount) {
    return IntStream.range(0, eventCount)
        .mapToObj(index -> formatEvent(idPrefix + "-" + index, org, "m", 1, Instant.now()))
        .collect(joining(",", "{'events':[", "]}"));
  }

  private LedgerServer startServer(Replica delegate) throws IOException {
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("query")) {
                    Object value =
                        ((CompletableFuture<?>) method.invoke(delegate, arguments)).join();
                    var read = new CompletableFuture<Object>();
                    submissions.add(
                        new Submission(null, (index, result) -> read.complete(value), 1));
                    return read;
                  }
                  if (!method.getName().equals("submitAll")) {
                    return method.invoke(delegate, arguments);
                  }
                  submissions.add(
                      new Submission(
                          (ExecutorService) arguments[2],
                          (WriteListener<?>) arguments[3],
                          ((List<?>) arguments[0]).size()));
                  return null;
                });
    var settings = new ServerSettings(FREE_PORT, null, null, null, null, 1);
    return LedgerServer.start(replica, settings, new MemoryBudget(64 << 20), () -> false);
  }
}
