package io.orgledger.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void savesEventsThatArriveInShortOverload(int eventCount) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var settings = new ServerSettings(address, null, null, null, null, 1);
    var checkCount = new AtomicInteger();
    try (var cluster = InMemoryCluster.start(Ledger.newApplication(), 1);
        var server =
            LedgerServer.start(
                cluster.getReplica(0),
                settings,
                new MemoryBudget(64 << 20),
                // A large body passes the first check, and meets the overload on its worker.
                () ->
                    checkCount.incrementAndGet() <= 5
                        && (eventCount == 1 || checkCount.get() > 1))) {
      String events =
          IntStream.range(0, eventCount)
              .mapToObj(index -> ApiClient.formatEvent("e" + index, "a", "m", 1, Instant.now()))
              .collect(joining(",", "{'events':[", "]}"));

      var answer =
          new ApiClient(server).sendRequest("POST", "/v1/events", events).expectStatus(200);

      assertThat(answer.findValuesAsText("status")).hasSize(eventCount).containsOnly("saved");
      assertThat(checkCount).hasValue(6);
    }
  }
}
