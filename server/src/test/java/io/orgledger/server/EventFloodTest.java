package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.RawConnection.formatRequest;
import static io.orgledger.server.TestFleet.FREE_PORT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.WriteListener;
import io.orgledger.api.WriteResult;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** One organization has a single event pending on each of many connections. */
class EventFloodTest {
  private static final int FLOOD_CONNECTION_COUNT = 300;

  private final BlockingQueue<Submission> submissions = new LinkedBlockingQueue<>();

  private record Submission(ExecutorService eventLoop, WriteListener<?> listener) {}

  @Test
  void answersOtherOrganizationBeforeBacklogOfFlood() throws Exception {
    List<RawConnection> connections = new ArrayList<>();
    try (var cluster = InMemoryCluster.start(Ledger.newApplication(), 1);
        var server = startServer(cluster.getReplica(0))) {
      List<Submission> pending = new ArrayList<>();
      for (int index = 0; index <= FLOOD_CONNECTION_COUNT; index++) {
        String org = index < FLOOD_CONNECTION_COUNT ? "hot" : "other";
        String body = "{'events':[" + formatEvent("e" + index, org, "m", 1, Instant.now()) + "]}";
        connections.add(
            new RawConnection(server).sendText(formatRequest("POST", "/v1/events", body)));
        pending.add(submissions.poll(20, SECONDS));
      }

      // The results of one commit arrive in one task of the event loop.
      boolean isFloodAnsweredFirst =
          pending
              .get(0)
              .eventLoop()
              .submit(
                  () -> {
                    pending.forEach(
                        submission ->
                            submission
                                .listener()
                                .onResult(
                                    0,
                                    new WriteResult<>(
                                        WriteResult.Status.SAVED, 1, 1, null, "", "")));
                    assertThat(connections.get(FLOOD_CONNECTION_COUNT).readAnswer())
                        .contains("saved");
                    return connections.get(FLOOD_CONNECTION_COUNT - 1).hasInput();
                  })
              .get();

      assertThat(isFloodAnsweredFirst).isFalse();
      for (RawConnection connection : connections.subList(0, FLOOD_CONNECTION_COUNT)) {
        assertThat(connection.readAnswer()).contains("saved");
      }
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  private LedgerServer startServer(Replica delegate) throws IOException {
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) -> {
                  if (!method.getName().equals("submitAll")) {
                    return method.invoke(delegate, arguments);
                  }
                  submissions.add(
                      new Submission(
                          (ExecutorService) arguments[2], (WriteListener<?>) arguments[3]));
                  return null;
                });
    var settings = new ServerSettings(FREE_PORT, null, null, null, null, 1);
    return LedgerServer.start(replica, settings, new MemoryBudget(64 << 20), () -> false);
  }
}
