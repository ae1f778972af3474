package io.orgledger.server;

import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.server.MockProvider.Call;
import io.orgledger.server.MockProvider.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Collections and jobs through crashes and outages. Each test moves the fleet's clock. */
@Tag("slow")
class RecoveryApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private static final String INVOICE =
      "{'id':'a','currency':'USD','lines':[{'amount':5}],'collect':true}";

  private final InMemoryCluster cluster = FLEET.getCluster();
  private final MockProvider provider = FLEET.getProvider();

  @Test
  void chargesEveryInvoiceOnceWhenAnswersAreLostAndAllReplicasCrash() {
    ApiClient api = FLEET.addReplica();
    List<String> orgs = IntStream.range(0, 12).mapToObj(index -> "crash" + index).toList();
    AtomicBoolean answering = new AtomicBoolean();
    for (String org : orgs) {
      provider.setBehavior(org, call -> answering.get() ? Reply.PAID : Reply.DROPPED);
      api.sendWrite("POST", "/v1/orgs/" + org + "/invoices", INVOICE).expectStatus(201);
    }
    waitUntil(() -> orgs.stream().noneMatch(org -> provider.getCalls(org).isEmpty()));
    cluster.getReplicas().forEach(cluster::kill);
    answering.set(true);
    cluster.advanceClock(Duration.ofMinutes(15));

    ApiClient successor = FLEET.addReplica();
    // The fleet listing reads the store, so no request wakes the organizations.
    waitUntil(() -> successor.listItems("/v1/deliveries?limit=100", "deliveries").isEmpty());
    for (String org : orgs) {
      JsonNode invoice = successor.getJson("/v1/orgs/" + org + "/invoices/a");
      assertThat(invoice.get("status").asText()).isEqualTo("paid");
      // A provider charges once for each distinct id.
      assertThat(provider.getCalls(org))
          .hasSizeGreaterThan(1)
          .extracting(Call::webhookId)
          .containsOnly(invoice.at("/collection/webhook_id").asText());
    }
  }

  @Test
  void parksACollectionAfterTwentyHoursUntilAnOperatorRetriesIt() {
    ApiClient api = FLEET.addReplica();
    provider.setBehavior("parked", call -> Reply.ERROR);
    String id =
        api.sendWrite("POST", "/v1/orgs/parked/invoices", INVOICE)
            .expectStatus(201)
            .at("/collection/webhook_id")
            .asText();
    waitUntil(() -> !api.listItems("/v1/deliveries?status=failed", "deliveries").isEmpty());
    cluster.advanceClock(Duration.ofHours(21));
    waitUntil(() -> !api.listItems("/v1/deliveries?status=parked", "deliveries").isEmpty());
    assertThat(api.getJson("/v1/orgs/parked/invoices/a").get("status").asText())
        .isEqualTo("collecting");

    provider.setBehavior("parked", call -> Reply.PAID);
    api.sendWrite(
            "POST", "/v1/orgs/parked/deliveries/" + id + "/retry?confirm_not_charged=true", "")
        .expectStatus(200);
    waitUntil(
        () -> api.getJson("/v1/orgs/parked/invoices/a").get("status").asText().equals("paid"));
    assertThat(provider.getCalls("parked")).extracting(Call::webhookId).containsOnly(id);
  }
}
