package io.orgledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.KeyExplanation;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.job.Jobs;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers after a call of the replica was resent, stuck or blocked. */
@Timeout(60)
@Tag("slow")
class AnswerPositionTest {
  private static final String JOB =
      "{'cron':'@yearly','action':{'type':'webhook','payload':'first'}}";

  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  @Test
  void answersWithOwnResultWhenAnotherWriteFollowsLostAnswer() throws IOException {
    Replica replica = cluster.getReplica(0);
    String answer =
        sendRequest(
            RawConnection.formatRequest("PUT", "/v1/orgs/acme/jobs/j", JOB),
            "submit",
            (proxy, method, arguments) ->
                ((CompletableFuture<?>) method.invoke(replica, arguments))
                    .thenCompose(
                        lost -> replica.submit("acme", RequestId.random(), Jobs.CANCEL, "j"))
                    .thenCompose(
                        cancelled ->
                            replica.submit((Write<?>) arguments[0], Duration.ofSeconds(30))));

    assertThat(answer).contains("\"version\":1,", "\"status\":\"scheduled\"");
  }

  @Test
  void omitsRoundAndVersionFromExplanationOfStuckKey() throws IOException {
    var explanation =
        new KeyExplanation(
            "",
            "",
            0,
            0,
            0,
            0,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            List.of(),
            List.of(),
            List.of("stuck"));
    var result = new QueryResult<>(QueryResult.Status.OK, 0, 0, explanation, "", "");

    assertThat(
            sendRequest(
                RawConnection.formatRequest("GET", "/v1/orgs/acme/explain", ""),
                "explain",
                (proxy, method, arguments) -> CompletableFuture.completedFuture(result)))
        .contains("\"problems\":[\"stuck\"]")
        .doesNotContain("\"round\"", "\"version\"");
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/orgs/a/owner,getHolder",
    "/v1/orgs/a/explain,explain",
    "/v1/orgs,getMembers",
    "/v1/jobs,getMembers"
  })
  void endsReadAtItsTimeout(String path, String blockedMethod) throws IOException {
    assertThat(
            sendRequest(
                RawConnection.formatRequest("GET", path + "?timeout_ms=50", ""),
                blockedMethod,
                (proxy, method, arguments) -> new CompletableFuture<>()))
        .startsWith("HTTP/1.1 503");
  }

  @Test
  void listsFleetWhileDraining() throws IOException {
    cluster.getReplica(0).handOffKeys(Duration.ofSeconds(1));

    assertThat(sendRequest(RawConnection.formatRequest("GET", "/v1/orgs", ""), "", null))
        .startsWith("HTTP/1.1 200");
  }

  private String sendRequest(String request, String replacedMethod, InvocationHandler replacement)
      throws IOException {
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) ->
                    method.getName().equals(replacedMethod)
                        ? replacement.invoke(proxy, method, arguments)
                        : method.invoke(cluster.getReplica(0), arguments));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var server =
            LedgerServer.start(
                replica,
                new ServerSettings(address, null, null, null, null, 1),
                new MemoryBudget(64 << 20),
                () -> false);
        var connection = new RawConnection(server)) {
      return connection.sendText(request).readAnswer();
    }
  }
}
