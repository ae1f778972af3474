package io.orgledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Replica;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.JobDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Listings of more organizations than one page of the store's listing has. */
class FleetListingTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private static final List<String> ORGS =
      IntStream.range(0, 2_500).mapToObj(index -> "org-" + index).toList();

  private final ApiClient api = FLEET.getClient(0);

  @BeforeAll
  static void importOrgs() {
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId("job")
            .setRunAtMillis(1)
            .setWebhookPayloadJson('"' + "x".repeat(5_000) + '"')
            .build();
    ORGS.stream()
        .map(
            org ->
                FLEET
                    .getCluster()
                    .getStoreWriter()
                    .importKey(org, content -> Jobs.importJob(content, job, null)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void listsEachOrganizationOnceInTheSameOrderAtAnyPageSizeAndMovesNone() {
    JsonNode page = api.getJson("/v1/orgs?scan_limit=20000");

    assertThat(page.get("next_cursor").isNull()).isTrue();
    assertThat(page.findValuesAsText("org")).containsExactlyInAnyOrderElementsOf(ORGS);
    assertThat(page.findValuesAsText("paused")).hasSize(ORGS.size()).containsOnly("true");
    assertThat(api.listItems("/v1/orgs?limit=5&scan_limit=1100", "orgs"))
        .extracting(org -> org.get("org").asText())
        .isEqualTo(page.findValuesAsText("org"));
    for (Replica replica : FLEET.getCluster().getReplicas()) {
      assertThat(replica.getRecentHandoffs().join()).isEmpty();
    }
  }

  @Test
  void endsPageEarlyWhenItsItemsAreLargeAndOmitsNone() {
    String path = "/v1/jobs?status=paused&scan_limit=20000";

    assertThat(api.getJson(path).get("jobs").size()).isLessThan(ORGS.size());
    assertThat(api.getJson(path).get("jobs").toString().length())
        .isBetween(4_000_000, (4 << 20) + 1000);
    assertThat(api.listItems(path, "jobs"))
        .extracting(job -> job.get("org").asText())
        .containsExactlyInAnyOrderElementsOf(ORGS);
  }

  @Test
  void refusesScanLimitAboveMaximum() {
    api.sendRequest("GET", "/v1/orgs?scan_limit=20001", "").expectProblem(400, "invalid");
  }
}
