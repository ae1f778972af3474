package io.orgledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Fleet listings whose read of an organization never ends. */
@Timeout(60)
@Tag("slow")
class StalledListingTest {
  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  private final CompletableFuture<Void> readStart = new CompletableFuture<>();
  private final CompletableFuture<Object> stalledRead = new CompletableFuture<>();

  @Test
  void reportsOrganizationAsIncompleteAtDefaultTimeout() throws IOException {
    try (var server = startServer();
        var connection = new RawConnection(server)) {
      connection.sendText(RawConnection.formatRequest("GET", "/v1/jobs", ""));

      assertThat(connection.readAnswer())
          .startsWith("HTTP/1.1 200")
          .contains("\"incomplete_orgs\":[\"acme\"]");
      assertThat(stalledRead).isCancelled();
    }
  }

  @Test
  void refusesListingAndCancelsItsReadAtEndOfDrain() throws IOException {
    try (var server = startServer();
        var connection = new RawConnection(server)) {
      connection.sendText(RawConnection.formatRequest("GET", "/v1/orgs", ""));
      readStart.join();

      server.drain(Duration.ofMillis(100));

      assertThat(connection.readAnswer()).startsWith("HTTP/1.1 503").contains("is stopping");
      stalledRead.handle((value, failure) -> null).join();
      assertThat(stalledRead).isCancelled();
    }
  }

  private LedgerServer startServer() {
    cluster.getStoreWriter().importKey("acme", content -> content.add("sum", 1)).join();
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) -> {
                  if (!method.getName().equals("queryWithoutTakeover")) {
                    return method.invoke(cluster.getReplica(0), arguments);
                  }
                  readStart.complete(null);
                  return stalledRead;
                });
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return LedgerServer.start(
        replica,
        new ServerSettings(address, null, null, null, null, 1),
        new MemoryBudget(64 << 20),
        () -> false);
  }
}
