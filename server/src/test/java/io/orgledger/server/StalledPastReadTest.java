package io.orgledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.HistoryReader;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of the history that never end. */
@Timeout(60)
class StalledPastReadTest {
  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  private final CompletableFuture<Void> readStart = new CompletableFuture<>();
  private final CompletableFuture<Object> stalledRead = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/changes?",
        "/v1/orgs/acme/changes?",
        "/v1/orgs/acme/events?",
        "/v1/orgs/acme/usage?window=day&",
        "/v1/orgs/acme/usage?as_of_version=1&"
      })
  void cancelsReadAtTimeout(String path) throws IOException {
    try (var server = startServer();
        var connection = new RawConnection(server)) {
      connection.sendText(RawConnection.formatRequest("GET", path + "timeout_ms=50", ""));

      assertThat(connection.readAnswer()).startsWith("HTTP/1.1 503").contains("timeout_ms");
      assertThat(stalledRead).isCancelled();
    }
  }

  @Test
  void cancelsReadWhenConnectionCloses() throws IOException {
    try (var server = startServer()) {
      try (var connection = new RawConnection(server)) {
        connection.sendText(RawConnection.formatRequest("GET", "/v1/orgs/acme/events", ""));
        readStart.join();
      }

      assertThat(stalledRead.handle((value, failure) -> stalledRead.isCancelled()))
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo(true);
    }
  }

  private LedgerServer startServer() {
    HistoryReader history =
        createProxy(
            HistoryReader.class,
            (proxy, method, arguments) -> {
              readStart.complete(null);
              return stalledRead;
            });
    Replica replica =
        createProxy(
            Replica.class,
            (proxy, method, arguments) ->
                method.getName().equals("getHistoryReader")
                    ? history
                    : method.invoke(cluster.getReplica(0), arguments));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return LedgerServer.start(
        replica,
        new ServerSettings(address, null, null, null, null, 1),
        new MemoryBudget(64 << 20),
        () -> false);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
