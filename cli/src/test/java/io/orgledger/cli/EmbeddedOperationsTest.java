package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.TOKEN;
import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.Outbox;
import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.api.RequestId;
import io.orgledger.ledger.Ledger;
import io.orgledger.server.AdminServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's tools on a service with its own commands. */
@Timeout(120)
@Tag("slow")
class EmbeddedOperationsTest {
  /** More than one page of a key. */
  private static final int TIMER_COUNT = 250;

  private static final Duration RETRY_DELAY = Duration.ofMillis(10);
  private static final Outbox<String, Empty> MAIL =
      Outbox.of("mail", Codec.STRING, Codec.EMPTY, (transaction, id, message, answer) -> {})
          .withRetryPolicy(
              new Outbox.RetryPolicy(
                  Duration.ofSeconds(60), RETRY_DELAY, RETRY_DELAY, RETRY_DELAY));
  private static final Command<Empty, Empty> FAIL =
      Command.of(
          "fail",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            throw new IllegalStateException("the timer is broken");
          });
  private static final Command<Empty, Empty> SCHEDULE =
      Command.of(
          "schedule",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            for (int index = 0; index < TIMER_COUNT; index++) {
              transaction.setTimerAfter("future-" + index, Duration.ofDays(1), FAIL, none);
            }
            transaction.setTimerAfter("now", Duration.ZERO, FAIL, none);
            transaction.enqueue(MAIL, "letter", "text");
            return none;
          });

  private TestDeployment deployment;

  @BeforeEach
  void startStore(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
  }

  @AfterEach
  void stopStore() throws IOException {
    deployment.close();
  }

  @Test
  void servesToolsWithoutTheLedger() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Replica replica = newServiceBuilder().build();
        AdminServer server = AdminServer.start(replica, address, TOKEN)) {
      replica.start();
      replica.submit("acme", RequestId.random(), SCHEDULE, Empty.INSTANCE).join().requireValue();
      waitUntil(
          () ->
              readJson(server, "jobs")
                  .findValuesAsText("status")
                  .equals(List.of("failed", "parked")));

      JsonNode items = readJson(server, "jobs");
      assertThat(items.findValuesAsText("name")).containsExactly("fail", "mail");
      assertThat(items.findValuesAsText("last_error").get(0)).contains("the timer is broken");
      assertThat(readJson(server, "jobs", "--status=scheduled").findValuesAsText("id"))
          .hasSize(TIMER_COUNT)
          .doesNotHaveDuplicates();
      assertThat(readJson(server, "orgs").at("/orgs/0/version").asLong()).isPositive();
      assertThat(readJson(server, "status").at("/members/0/name").asText()).isEqualTo("service");
      assertThat(readJson(server, "explain", "acme").get("holder").asText()).isEqualTo("service");
      assertThat(runCommand(server, "jobs", "--retry").err()).contains("read-only");
      assertThat(runCommand(server, "status", "--api-token=wrong").err()).contains("401");
      assertThat(getStatusCode(server, "GET", "/")).isEqualTo(200);
      assertThat(getStatusCode(server, "POST", "/v1/events")).isEqualTo(404);
    }
  }

  @Test
  void refusesReplicaWithoutTheApplicationUntilThatIsRemoved() {
    try (Replica service = newServiceBuilder().addApplication(Ledger.newApplication()).build();
        Replica packaged = newLedgerBuilder().build()) {
      service.start();

      assertThatThrownBy(packaged::start)
          .hasMessageContainingAll("[fail, schedule]", "--allow-missing-commands");
      assertThat(service.getMembers().join()).map(MemberInfo::name).containsExactly("service");
    }
    try (Replica first = newLedgerBuilder().setMissingCommandsAllowed(true).build();
        Replica second = newLedgerBuilder().build()) {
      first.start();
      second.start();

      assertThat(second.getMembers().join()).map(MemberInfo::name).contains(second.getName());
    }
  }

  private ReplicaBuilder newLedgerBuilder() {
    return Replica.newBuilder()
        .setStore(deployment.getLocation())
        .addApplication(Ledger.newApplication());
  }

  private ReplicaBuilder newServiceBuilder() {
    return Replica.newBuilder()
        .setName("service")
        .setStore(deployment.getLocation())
        .addCommand(FAIL)
        .addCommand(SCHEDULE)
        .addOutbox(MAIL, delivery -> CompletableFuture.failedFuture(new IOException("refused")));
  }

  private static JsonNode readJson(AdminServer server, String... arguments) throws IOException {
    return expectJson(0, runCommand(server, arguments));
  }

  private static CommandResult runCommand(AdminServer server, String... arguments) {
    return CommandResult.runCommand(
        List.of(arguments),
        Map.of(
            "ORGLEDGER_URL",
            server.getUrl(),
            "ORGLEDGER_API_TOKEN",
            TOKEN,
            "ORGLEDGER_JSON",
            "true"));
  }

  private static int getStatusCode(AdminServer server, String method, String path)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(server.getUrl() + path))
            .header("Authorization", "Bearer " + TOKEN)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return HttpClient.newHttpClient()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
