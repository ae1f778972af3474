package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Replica;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The head of {@code acme} is deleted from outside while a log lists its key. */
@Timeout(60)
@Tag("slow")
class DeletedHeadExportTest {
  @TempDir Path directory;
  @AutoClose TestDeployment deployment;

  @BeforeEach
  void deleteHead() throws Exception {
    deployment = new TestDeployment(directory);
    deployment.startReplica(
        WebhookHandler.UNCONFIGURED, Replica.newBuilder().setApiToken(TestDeployment.TOKEN));
    assertThat(deployment.postEvent("acme", "e", 1, Instant.now())).isEqualTo("saved");
    assertThat(deployment.postEvent("other", "e", 1, Instant.now())).isEqualTo("saved");
    var shard = deployment.getLocation().getShards().get(0);
    URI head =
        deployment
            .emulator
            .getEndpoint()
            .resolve("/" + shard.bucket() + "/" + shard.prefix() + ObjectNames.getHeadName("acme"));
    HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(head).DELETE().build(), HttpResponse.BodyHandlers.discarding());
  }

  @Test
  void exportReportsOrganizationAsUnreadable() throws Exception {
    Path file = directory.resolve("export.jsonl");

    JsonNode totals = expectJson(1, deployment.runCommand("export", "--json", file.toString()));

    assertThat(totals.path("exported_orgs").asInt()).isEqualTo(1);
    assertThat(totals.path("unreadable_orgs").asInt()).isEqualTo(1);
    assertThat(file).content().contains("{\"org\":\"acme\",\"unreadable\"");
  }

  @Test
  void storeReadReportsError() {
    assertThat(deployment.runCommand("get", "acme").exitCode()).as("exit code of get").isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"orgs", "jobs", "resume --all", "resume --all --store=s3://ledger/test"})
  void listingReportsOrganization(String arguments) throws Exception {
    deployment.sendRequest("POST", "/v1/orgs/other/pause", "");

    CommandResult result = deployment.runCommand(arguments.split(" "));

    assertThat(result.err())
        .containsPattern("acme: .*(its head is absent|absent, but its key was created)")
        .doesNotContain("other");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(deployment.requestJson("GET", "/v1/orgs/other", "").get("paused").asBoolean())
        .isEqualTo(!arguments.startsWith("resume"));
  }

  @Test
  void resumeAcceptsOrganizationAsException() throws Exception {
    expectJson(0, deployment.runCommand("resume", "--json", "--all", "--except=acme"));
    expectJson(
        0,
        deployment.runCommand(
            "resume", "--json", "--all", "--except=acme", "--store=s3://ledger/test"));
  }

  @Test
  void httpListingNamesOrganization() throws Exception {
    deployment.sendRequest("POST", "/v1/orgs/other/pause", "");

    String listing = deployment.requestJson("GET", "/v1/orgs", "").toString();

    assertThat(listing).contains("other");
    assertThat(listing).as("the listing of organizations").contains("acme");
  }
}
