package io.orgledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A replica that has lowered its weight fails {@code /readyz}, but serves all requests. */
@Tag("slow")
class WithdrawnReplicaApiTest {
  private static final String STATUS_CODE = "status code of the listing";

  @Test
  void listsOrganizations() {
    var settings = new ServerSettings(TestFleet.FREE_PORT, null, null, null, null, 1);
    try (var cluster =
            InMemoryCluster.start(Ledger.newApplication(WebhookHandler.UNCONFIGURED), 1);
        var server = LedgerServer.start(wrapAsWithdrawn(cluster.getReplica(0)), settings)) {
      var api = new ApiClient(server);
      api.getJson("/v1/orgs/acme/usage");

      assertThat(api.sendRequest("GET", "/v1/orgs", "").response().statusCode())
          .as(STATUS_CODE)
          .isEqualTo(200);
    }
  }

  private static Replica wrapAsWithdrawn(Replica replica) {
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "isReady" -> false;
                  case "getUnreadyReason" -> Optional.of(Replica.WITHDRAWN_REASON);
                  default -> method.invoke(replica, arguments);
                });
  }
}
