package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Replica;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Pending transfers and their receipts in an export and its import. */
@Tag("slow")
@Timeout(180)
class TransferExportTest {
  @TempDir Path directory;

  @Test
  void completesEachPendingTransferOnceAfterImport() throws Exception {
    String file = directory.resolve("export.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"))) {
      startReplica(source);
      putBalance(source, "payer", "10");
      putBalance(source, "payee", "0");
      // The first transfer has its rejection, but cannot be refunded. The second has no attempt.
      postAction(source, "/v1/orgs/payer/pause", "");
      // A receiver stores a receipt of the first attempt only if it has an entry.
      postAction(
          source,
          "/v1/orgs/late/transactions",
          "{'operations':[{'type':'put','name':'other','value':1}]}");
      sendTransfer(source, "late", 1);
      putBalance(source, "payer", "'text'");
      postAction(source, "/v1/orgs/payer/resume", "");
      waitUntil(() -> getTransfer(source, 1).path("last_error").asText().contains("not a decimal"));
      putBalance(source, "other", "4");
      postAction(source, "/v1/orgs/other/pause", "");
      postAction(source, "/v1/transfers", formatTransfer("other", "payee", 4));
      putBalance(source, "late", "0");
      source.stopReplica();

      assertThat(source.runCommand("export", "--partition", "1/2", file).err())
          .contains("not a consistent cut");
      expectJson(0, source.runCommand("export", "--json", file));
    }

    try (var target = new TestDeployment(directory.resolve("target"))) {
      expectJson(0, target.runCommand("import", "--json", file));
      startReplica(target);
      putBalance(target, "payer", "9");
      assertThat(target.runCommand("resume", "payer", "other").exitCode()).isZero();
      waitUntil(() -> !getTransfer(target, 1).path("status").asText().equals("pending"));
      long number = sendTransfer(target, "late", 2);
      waitUntil(() -> !getTransfer(target, number).path("status").asText().equals("pending"));
      waitUntil(() -> getBalance(target, "payee").equals("4"));

      assertThat(getTransfer(target, 1).get("status").asText()).isEqualTo("refunded");
      assertThat(getBalance(target, "payer")).isEqualTo("8");
      assertThat(getBalance(target, "late")).isEqualTo("2");
    }
  }

  @Test
  void importsOrganizationAfterTransferToItWasRefunded() throws Exception {
    try (var deployment = new TestDeployment(directory.resolve("source"))) {
      startReplica(deployment);
      putBalance(deployment, "payer", "10");

      // On a stalled machine the first attempt can time out, and the second stores a receipt.
      String org =
          Stream.of("late", "later", "last")
              .filter(name -> tryImportAfterRefund(deployment, name))
              .findFirst()
              .orElseThrow(() -> new AssertionError("no refunded receiver could be imported"));
      sendTransfer(deployment, org, 2);

      waitUntil(() -> getBalance(deployment, org).equals("7"));
      assertThat(getBalance(deployment, "payer")).isEqualTo("8");
    }
  }

  @Test
  @ExpectedFailure(message = "the organizations after the refund")
  void omitsAbsentReceiverFromListingAfterRefund() throws Exception {
    try (var deployment = new TestDeployment(directory.resolve("source"))) {
      startReplica(deployment);
      putBalance(deployment, "payer", "10");
      long number = sendTransfer(deployment, "misspelled", 1);
      waitUntil(() -> getTransfer(deployment, number).path("status").asText().equals("refunded"));

      assertThat(deployment.requestJson("GET", "/v1/orgs", "").findValuesAsText("org"))
          .as("the organizations after the refund")
          .containsExactly("payer");
    }
  }

  private boolean tryImportAfterRefund(TestDeployment deployment, String org) {
    return assertDoesNotThrow(
        () -> {
          long number = sendTransfer(deployment, org, 1);
          waitUntil(
              () -> getTransfer(deployment, number).path("status").asText().equals("refunded"));
          String line = "{'org':'%s','entries':{'credit':5}}".formatted(org);
          return deployment.importText(line).exitCode() == 0;
        });
  }

  /** Exports a pending transfer of 10 from the payer, whose job is due, to the broker. */
  private String exportPendingTransfer() throws Exception {
    String file = directory.resolve("export.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"))) {
      startReplica(source);
      putBalance(source, "payer", "10");
      putBalance(source, "broker", "0");
      postAction(source, "/v1/orgs/payer/pause", "");
      source.requestJson(
          "PUT",
          "/v1/orgs/payer/jobs/due",
          "{'run_at':'%s','action':{'type':'event','meter':'m','quantity':1}}"
              .formatted(Instant.now().minusSeconds(1)));
      sendTransfer(source, "broker", 10);
      source.stopReplica();
      expectJson(0, source.runCommand("export", "--json", file));
    }
    return file;
  }

  @Test
  void repeatsTransfersAndErasuresInTheirOrderWhileJobsStayPaused() throws Exception {
    try (var target = new TestDeployment(directory.resolve("target"))) {
      expectJson(0, target.runCommand("import", "--json", exportPendingTransfer()));
      startReplica(target);
      assertThat(getTransfer(target, 1).get("status").asText()).isEqualTo("pending");

      expectJson(0, target.runCommand("resume", "--json", "--all", "--only-messages"));
      waitUntil(() -> getTransfer(target, 1).path("status").asText().equals("completed"));
      putBalance(target, "payee", "0");
      postAction(target, "/v1/transfers", formatTransfer("broker", "payee", 10));
      waitUntil(() -> getBalance(target, "payee").equals("10"));
      JsonNode erasure = target.requestJson("DELETE", "/v1/orgs/broker", "erasure", "");

      assertThat(erasure.path("paused").asBoolean()).as(erasure.toString()).isTrue();
      assertThat(getBalance(target, "payer")).isEqualTo("0");
      JsonNode job = target.requestJson("GET", "/v1/orgs/payer/jobs/due", "");
      assertThat(job.path("status").asText()).as(job.toString()).isEqualTo("paused");
    }
  }

  @Test
  void pauseStopsMessagesUntilTheyAreResumedAlsoForANewSender() throws Exception {
    try (var target = new TestDeployment(directory.resolve("target"))) {
      expectJson(0, target.runCommand("import", "--json", exportPendingTransfer()));
      startReplica(target);
      expectJson(0, target.runCommand("resume", "--json", "--all", "--only-messages"));
      waitUntil(() -> getTransfer(target, 1).path("status").asText().equals("completed"));
      for (String sender : List.of("broker", "newcomer")) {
        postAction(target, "/v1/orgs/" + sender + "/pause", "");
        putBalance(target, sender, "10");
        postAction(target, "/v1/transfers", formatTransfer(sender, "payee-of-" + sender, 10));
      }
      putBalance(target, "payee-of-newcomer", "0");

      expectJson(
          0,
          target.runCommand("resume", "--json", "--all", "--only-messages", "--except", "broker"));
      waitUntil(() -> getBalance(target, "payee-of-newcomer").equals("10"));
      putBalance(target, "payee-of-broker", "0");
      expectJson(0, target.runCommand("resume", "--json", "--only-messages", "broker"));

      waitUntil(() -> getBalance(target, "payee-of-broker").equals("10"));
      assertThat(target.requestJson("GET", "/v1/orgs/newcomer", "").path("paused").asBoolean())
          .isTrue();
    }
  }

  @Test
  void repeatedErasureOfSenderFirstDeliversItsTransfers() throws Exception {
    try (var target = new TestDeployment(directory.resolve("target"))) {
      expectJson(0, target.runCommand("import", "--json", exportPendingTransfer()));
      startReplica(target);

      JsonNode erasure = target.requestJson("DELETE", "/v1/orgs/payer", "erasure", "");

      assertThat(erasure.path("paused").asBoolean()).as(erasure.toString()).isTrue();
      assertThat(getBalance(target, "payer")).isEmpty();
      assertThat(getBalance(target, "broker")).isEqualTo("10");
    }
  }

  private static void startReplica(TestDeployment deployment) {
    deployment.startReplica(
        WebhookHandler.UNCONFIGURED,
        Replica.newBuilder().addApplication(Transfers.newApplication()));
  }

  private static long sendTransfer(TestDeployment deployment, String toOrg, int amount)
      throws Exception {
    return postAction(deployment, "/v1/transfers", formatTransfer("payer", toOrg, amount))
        .required("number")
        .asLong();
  }

  private static String formatTransfer(String fromOrg, String toOrg, int amount) {
    return "{'from':{'org':'%s','name':'credit'},'to':{'org':'%s','name':'credit'},'amount':%d}"
        .formatted(fromOrg, toOrg, amount);
  }

  private static JsonNode getTransfer(TestDeployment deployment, long number) throws Exception {
    return deployment.requestJson("GET", "/v1/orgs/payer/transfers/" + number, "");
  }

  private static void putBalance(TestDeployment deployment, String org, String value)
      throws Exception {
    postAction(
        deployment,
        "/v1/orgs/" + org + "/transactions",
        "{'operations':[{'type':'put','name':'credit','value':" + value + "}]}");
  }

  private static String getBalance(TestDeployment deployment, String org) throws Exception {
    return deployment
        .requestJson("GET", "/v1/orgs/" + org + "/entries/credit", "")
        .path("value")
        .asText();
  }

  private static JsonNode postAction(TestDeployment deployment, String path, String body)
      throws Exception {
    JsonNode response = deployment.requestJson("POST", path, UUID.randomUUID().toString(), body);
    assertThat(response.has("code")).as(response.toString()).isFalse();
    return response;
  }
}
