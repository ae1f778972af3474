package io.orgledger.server;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class OverloadedServerTest {
  @Test
  void refusesEventsAndReadsButNoDiagnostics() {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var settings = new ServerSettings(address, null, null, null, null, 1);
    try (var cluster = InMemoryCluster.start(Ledger.newApplication(), 1);
        var server =
            LedgerServer.start(
                cluster.getReplica(0), settings, new MemoryBudget(64 << 20), () -> true)) {
      ApiClient api = new ApiClient(server);

      api.sendRequest("POST", "/v1/events", "not parsed").expectProblem(429, "unavailable");
      api.sendRequest("GET", "/v1/orgs/a/entries", "").expectProblem(429, "unavailable");
      api.sendRequest("GET", "/v1/orgs/a/usage", "").expectProblem(429, "unavailable");
      api.sendRequest("GET", "/v1/orgs/a/explain", "").expectStatus(200);
      api.sendRequest("GET", "/readyz", "").expectStatus(200);
    }
  }
}
