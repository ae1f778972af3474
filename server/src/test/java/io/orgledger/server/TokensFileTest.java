package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.webhook.WebhookHandler;
import io.orgledger.server.ApiClient.Answer;
import io.orgledger.server.http.AccessControl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class TokensFileTest {
  private static final InMemoryCluster CLUSTER =
      InMemoryCluster.start(Ledger.newApplication(WebhookHandler.UNCONFIGURED), 1);
  private static final String FIRST = "first-token-0123456789";
  private static final String SECOND = "second-token-0123456789";

  @TempDir Path directory;
  private LedgerServer server;

  @AfterEach
  void closeServer() {
    if (server != null) {
      server.close();
    }
  }

  @AfterAll
  static void closeCluster() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @CsvSource({
    "ingest,      200 403 403 403 403",
    "read,        403 200 403 403 200",
    "write,       200 403 200 403 403",
    "ingest read, 200 200 403 403 200",
    "admin,       200 200 200 200 200",
    "metrics,     401 401 401 401 200"
  })
  void permitsOnlyTheScopes(String scope, String expectedStatuses) throws IOException {
    startServer(formatEntry(FIRST, scope));

    assertThat(
            "%d %d %d %d %d"
                .formatted(
                    getStatus(FIRST, "POST", "/v1/events", formatUsage("a")),
                    getStatus(FIRST, "GET", "/v1/orgs/a/usage", ""),
                    getStatus(FIRST, "POST", "/v1/orgs/a/resume", ""),
                    getStatus(FIRST, "DELETE", "/v1/orgs/erased", ""),
                    getStatus(FIRST, "GET", "/metrics", "")))
        .isEqualTo(expectedStatuses);
    assertThat(getStatus(SECOND, "GET", "/v1/orgs/a/usage", "")).isEqualTo(401);
  }

  @Test
  void confinesTokenToItsPrefix() throws IOException {
    startServer(
        "{'token':'" + FIRST + "','scope':'admin','org_prefix':'é/'}", formatEntry(SECOND, "read"));

    assertThat(
            sendRequest(
                    FIRST,
                    "POST",
                    "/v1/events",
                    "{'events':[" + formatUsage("é/1") + "," + formatUsage("other") + "]}")
                .expectStatus(200)
                .findValuesAsText("status"))
        .containsExactly("saved", "rejected");
    assertThat(getStatus(FIRST, "GET", "/v1/orgs/%C3%A9%2F1/usage", "")).isEqualTo(200);
    for (String path : new String[] {"/v1/orgs/other/usage", "/v1/orgs", "/v1/jobs", "/metrics"}) {
      assertThat(sendRequest(FIRST, "GET", path, "").expectProblem(403, "forbidden"))
          .contains("start with");
    }
    assertThat(
            sendRequest(SECOND, "GET", "/v1/orgs/other/usage", "")
                .expectStatus(200)
                .get("version")
                .asInt())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"t/1,other,403,start with", "other,t/1,403,start with", "t/1,t/2,503,--transfers"})
  void permitsTransferOnlyWithinPrefix(
      String fromOrg, String toOrg, int expectedStatus, String expectedDetail) throws IOException {
    startServer("{'token':'" + FIRST + "','scope':'write','org_prefix':'t/'}");

    assertThat(
            sendRequest(
                    FIRST,
                    "POST",
                    "/v1/transfers",
                    TransfersApiTest.formatTransfer(fromOrg, toOrg, "1"))
                .expectStatus(expectedStatus)
                .get("detail")
                .asText())
        .contains(expectedDetail);
  }

  @Test
  void rotatesTokenWithoutARefusal() throws IOException {
    startServer(formatEntry(FIRST, "read"));

    writeTokens(formatEntry(FIRST, "read"), formatEntry(SECOND, "read"));
    waitUntil(
        () -> {
          assertThat(getStatus(FIRST, "GET", "/v1/members", "")).isEqualTo(200);
          return getStatus(SECOND, "GET", "/v1/members", "") == 200;
        });
    writeTokens(formatEntry(SECOND, "read"));
    waitUntil(
        () -> {
          assertThat(getStatus(SECOND, "GET", "/v1/members", "")).isEqualTo(200);
          return getStatus(FIRST, "GET", "/v1/members", "") == 401;
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'token':TOKEN}                                        | one JSON object",
        "{'TOKEN':'admin'}                                      | only the members",
        "{'token':'short','scope':'read'}                       | at least 16 characters",
        "{'token':'TOKEN','scope':'reed'}                       | scope must list",
        "{'token':'TOKEN','scope':'read','prefix':'a'}          | prefix",
        "{'token':'TOKEN','scope':'read','org_prefix':''}       | org_prefix",
        "{'token':'TOKEN','scope':'read','org_prefix':null}     | org_prefix",
        "{'token':'TOKEN','scope':'read'},{'token':'TOKEN','scope':'write'} | equals another"
      })
  void refusesInvalidFileWithoutQuotingAToken(String entries, String expectedMessage)
      throws IOException {
    Path file = writeTokens(entries.replace("TOKEN", "secret0123456789abc"));

    assertThatThrownBy(() -> new AccessControl(null, null, null, file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret0");
  }

  @Test
  void previewNeedsTheScopeRead() throws IOException {
    startServer(formatEntry(FIRST, "read"), formatEntry(SECOND, "ingest"));
    String body = "{'id':'i','currency':'USD'}";

    assertThat(getStatus(FIRST, "POST", "/v1/orgs/a/invoices/preview", body)).isEqualTo(200);
    assertThat(getStatus(FIRST, "POST", "/v1/orgs/a/invoices", body)).isEqualTo(403);
    assertThat(getStatus(SECOND, "POST", "/v1/orgs/a/invoices/preview", body)).isEqualTo(403);
  }

  private static String formatEntry(String token, String scope) {
    return "{'name':'test','token':'" + token + "','scope':'" + scope + "'}";
  }

  private static String formatUsage(String org) {
    return formatEvent(UUID.randomUUID().toString(), org, "calls", 1, Instant.now());
  }

  private Path writeTokens(String... entries) throws IOException {
    return Files.writeString(
        directory.resolve("tokens.json"),
        ("\ufeff{'tokens':[\r\n" + String.join(",", entries) + "]}").replace('\'', '"'));
  }

  private void startServer(String... entries) throws IOException {
    server =
        LedgerServer.start(
            CLUSTER.getReplica(0),
            new ServerSettings(
                TestFleet.FREE_PORT,
                null,
                null,
                null,
                null,
                1,
                ServerSettings.DEFAULT_IDLE_TIMEOUT,
                null,
                writeTokens(entries)));
  }

  private int getStatus(String token, String method, String path, String body) {
    return sendRequest(token, method, path, body).response().statusCode();
  }

  private Answer sendRequest(String token, String method, String path, String body) {
    return new ApiClient(server)
        .sendRequest(
            method,
            path,
            body,
            "Authorization",
            "Bearer " + token,
            "Idempotency-Key",
            UUID.randomUUID().toString());
  }
}
