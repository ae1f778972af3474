package io.orgledger.server;

import static io.orgledger.server.ApiClient.toJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.RequestId;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.Condition;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.server.ApiClient.Answer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class EntriesApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final ApiClient api = FLEET.getClient(0);

  @Test
  void neverExceedsACreditLimitUnderConcurrentSpending() {
    applyTransaction("credit", "", "{'type':'put','name':'balance','value':10}").expectStatus(200);
    String spend =
        "{'type':'add','name':'spent','amount':1},{'type':'add','name':'balance','amount':'-1.5','min':0}";
    List<CompletableFuture<Answer>> answers =
        IntStream.range(0, 20)
            .mapToObj(
                index -> CompletableFuture.supplyAsync(() -> applyTransaction("credit", "", spend)))
            .toList();
    assertThat(answers.stream().map(answer -> answer.join().response().statusCode()))
        .containsOnly(200, 409)
        .filteredOn(status -> status == 200)
        .hasSize(6);
    assertThat(api.getJson("/v1/orgs/credit/entries").findValuesAsText("value"))
        .containsExactly("1", "6");
  }

  @Test
  void appliesOperationsOnlyIfEveryConditionHolds() {
    String put = "{'type':'put','name':'a/b','value':{'y':[1.50,null],'x':1e3}}";
    applyTransaction("cas", "{'name':'a/b','exists':false}", put).expectStatus(200);
    JsonNode entry = api.getJson("/v1/orgs/cas/entries/a%2Fb");
    assertThat(entry.get("value")).isEqualTo(toJson("{'x':1000,'y':[1.5,null]}"));
    String delete = "{'type':'delete','name':'a/b'}";
    for (String test :
        List.of("'exists':false", "'equals':null", "'entry_version':0", "'equals':{'x':1000}")) {
      applyTransaction("cas", "{'name':'a/b'," + test + "}", delete)
          .expectProblem(409, "condition_failed");
    }
    applyTransaction("cas", "", "{'type':'add','name':'a/b','amount':1}")
        .expectProblem(409, "condition_failed");
    String condition =
        "{'name':'a/b','equals':{'y':[1.5,null],'x':1000},'entry_version':"
            + entry.get("entry_version")
            + "}";
    applyTransaction("cas", condition, delete).expectStatus(200);
    api.sendRequest("GET", "/v1/orgs/cas/entries/a%2Fb", "").expectProblem(404, "not_found");
  }

  @Test
  void treatsNullEqualsAsAbsentOnlyWhereEntryMustNotExist() {
    String put = "{'type':'put','name':'a','value':1}";
    applyTransaction("null", "{'name':'a','exists':false,'equals':null}", put).expectStatus(200);
    applyTransaction("null", "{'name':'b','entry_version':0,'equals':null}", put).expectStatus(200);
    applyTransaction("null", "{'name':'a','exists':true,'equals':null}", put)
        .expectProblem(409, "condition_failed");
  }

  @Test
  void recognizesRetryWithNullEqualsThatEarlierReleaseEncoded() {
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .addConditions(
                Condition.newBuilder().setName("a").setExists(false).setEqualsJson("null"))
            .addOperations(EntryOperation.newBuilder().setName("a").setPutJson("1"))
            .build();
    // The server prefixes each Idempotency-Key with 255 letters.
    RequestId requestId = RequestId.of("k".repeat(255) + "key");
    FLEET
        .getCluster()
        .getReplica(0)
        .submit("encoded", requestId, Transactions.APPLY, request)
        .join();
    String body =
        "{'conditions':[{'name':'a','exists':false,'equals':null}],"
            + "'operations':[{'type':'put','name':'a','value':1}]}";

    api.sendRequest("POST", "/v1/orgs/encoded/transactions", body, "Idempotency-Key", "key")
        .expectStatus(200);
  }

  @Test
  void requiresAnIdempotencyKeyAndAppliesARetryOnce() {
    String path = "/v1/orgs/retry/transactions";
    String body = "{'operations':[{'type':'add','name':'n','amount':1}]}";
    assertThat(api.sendRequest("POST", path, body).expectProblem(400, "invalid"))
        .contains("Idempotency-Key");
    for (String spelling : List.of(body, body.replace(":1", ":'1.0'"))) {
      assertThat(
              api.sendRequest("POST", path, spelling, "Idempotency-Key", "k")
                  .expectStatus(200)
                  .get("results"))
          .isEqualTo(toJson("[{'value':'1'}]"));
    }
    applyTransaction("retry", "{'name':'n','equals':1}", "{'type':'delete','name':'n'}")
        .expectStatus(200);
  }

  @Test
  void pagesEntriesByPrefixAndBySize() {
    String largeValue = "x".repeat(3 << 20);
    for (String name : List.of("o", "p é1", "p é2", "p é3", "q")) {
      String value = name.equals("p é1") ? largeValue : name;
      applyTransaction("pages", "", "{'type':'put','name':'" + name + "','value':'" + value + "'}")
          .expectStatus(200);
    }
    String path = "/v1/orgs/pages/entries?prefix=p+%C3%A9";
    assertThat(api.getJson(path).get("entries")).hasSize(1);
    assertThat(api.listItems(path, "entries"))
        .extracting(entry -> entry.get("name").asText())
        .containsExactly("p é1", "p é2", "p é3");
    api.sendRequest("GET", path + "&cursor=!", "").expectProblem(400, "invalid");
    api.sendRequest("GET", path + "&limit=1001", "").expectProblem(400, "invalid");
  }

  @Test
  void checksManyConditionsOnALargeEntryWithinTheCommandTimeout() {
    String value = "\u00e9".repeat(2_000_000);
    applyTransaction("conditions", "", "{'type':'put','name':'v','value':'" + value + "'}")
        .expectStatus(200);
    String conditions =
        "{'name':'v','exists':true},".repeat(998)
            + "{'name':'absent','exists':true},{'name':'v','exists':false}";

    Answer answer = applyTransaction("conditions", conditions, "{'type':'delete','name':'v'}");

    answer.expectProblem(409, "condition_failed");
    assertThat(answer.response().body()).contains("conditions[998]");
  }

  private Answer applyTransaction(String org, String conditions, String operations) {
    return api.sendWrite(
        "POST",
        "/v1/orgs/" + org + "/transactions",
        "{'conditions':[" + conditions + "],'operations':[" + operations + "]}");
  }
}
