package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Replica;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An import writes nothing that a replica of the cluster's feature level would misread. */
@Tag("slow")
class ImportLevelTest extends RestoreFixture {
  @Test
  void refusesTiersAndTransfersAtFeatureLevel2() throws Exception {
    source.startReplica(
        WebhookHandler.UNCONFIGURED,
        Replica.newBuilder().addApplication(Transfers.newApplication()));
    putJob("flat", "1");
    putJob("tiered", "{'mode':'volume','tiers':[{'up_to':9,'unit_price':2},{'unit_price':1}]}");
    sendWrite(
        "POST",
        "/v1/orgs/payer/transactions",
        "{'operations':[{'type':'put','name':'credit','value':9}]}");
    sendWrite(
        "POST",
        "/v1/orgs/payee/transactions",
        "{'operations':[{'type':'put','name':'credit','value':0}]}");
    sendWrite(
        "POST",
        "/v1/transfers",
        "{'from':{'org':'payer','name':'credit'},'to':{'org':'payee','name':'credit'},'amount':5}");
    TestDeployment.waitUntil(
        () ->
            source
                .requestJson("GET", "/v1/orgs/payer/transfers/1", "")
                .path("status")
                .asText()
                .equals("completed"));
    source.stopReplica();
    exportSource();
    try (var loop = new EventLoop(Throwable::printStackTrace)) {
      Bucket.initialize(loop, target.getLocation(), FeatureLevel.LEVEL_2);
    }

    CommandResult refused = importBackup();

    assertThat(refused.err())
        .contains("tiered prices need feature level 3", "transfers need feature level 3");
    assertThat(expectJson(1, refused).get("created_orgs").asInt()).isEqualTo(1);
    try (var loop = new EventLoop(Throwable::printStackTrace)) {
      Bucket.raiseFeatureLevel(loop, target.getLocation());
    }
    expectJson(0, importBackup());
  }

  private void putJob(String org, String price) throws Exception {
    sendWrite(
        "PUT",
        "/v1/orgs/" + org + "/jobs/bill",
        "{'cron':'@yearly','action':{'type':'invoice','currency':'USD','usage':{'unit_prices':{'api':%s}}}}"
            .formatted(price));
  }

  private void sendWrite(String method, String path, String body) throws Exception {
    JsonNode response = source.requestJson(method, path, UUID.randomUUID().toString(), body);
    assertThat(response.has("code")).as(response.toString()).isFalse();
  }
}
