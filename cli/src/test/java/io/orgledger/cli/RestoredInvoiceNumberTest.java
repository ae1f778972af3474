package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No invoice number names two invoices, whatever a restore has lost. */
@Tag("slow")
@Timeout(60)
class RestoredInvoiceNumberTest extends RestoreFixture {
  @TempDir private Path thirdDirectory;

  @Test
  void skipsTheNumbersOfTheSourceAndOfAnEarlierRestore() throws Exception {
    source.startReplica();
    createInvoice(source, "acme", "january");
    exportSource();
    long lostNumber = createInvoice(source, "acme", "february");
    long lostFirstNumber = createInvoice(source, "globex", "february");
    expectJson(0, importBackup());
    target.startReplica();

    long restoredNumber = createInvoice(target, "acme", "march");
    long restoredFirstNumber = createInvoice(target, "globex", "march");
    assertThat(restoredNumber).isGreaterThan(lostNumber);
    assertThat(restoredFirstNumber)
        .as("an organization that the export lacks")
        .isGreaterThan(lostFirstNumber);
    target.sendRequest("DELETE", "/v1/orgs/acme", "");
    assertThat(createInvoice(target, "acme", "april")).isEqualTo(restoredNumber + 1);

    try (var third = new TestDeployment(thirdDirectory)) {
      expectJson(0, third.runCommand("import", "--json", backup.toString()));
      third.startReplica();
      assertThat(createInvoice(third, "acme", "may")).isGreaterThan(restoredNumber + 1);
      assertThat(createInvoice(third, "globex", "may")).isGreaterThan(restoredFirstNumber);
    }
  }

  @Test
  void continuesWithoutGapAfterAFinalExport() throws Exception {
    source.startReplica();
    createInvoice(source, "acme", "january");
    exportSource();
    expectJson(0, target.runCommand("import", "--json", "--final-export", backup.toString()));
    target.startReplica();

    assertThat(createInvoice(target, "acme", "february")).isEqualTo(2);
    assertThat(createInvoice(target, "globex", "february")).isEqualTo(1);
  }

  @Test
  void keepsTheRangeOfALossyRestoreAcrossAFinalExport() throws Exception {
    expectJson(
        0,
        source.importText("{'org':'acme'}\n{'org':'idle','next_invoice_number':20270101000001}"));
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();
    long restoredNumber = createInvoice(target, "acme", "january");
    String finalExport = thirdDirectory.resolve("final.jsonl").toString();
    expectJson(0, target.runCommand("export", "--json", finalExport));

    try (var third = new TestDeployment(thirdDirectory)) {
      expectJson(0, third.runCommand("import", "--json", "--final-export", finalExport));
      third.startReplica();
      assertThat(createInvoice(third, "acme", "february")).isEqualTo(restoredNumber + 1);
      assertThat(createInvoice(third, "globex", "february")).isEqualTo(restoredNumber);
      assertThat(createInvoice(third, "idle", "february"))
          .isEqualTo(restoredNumber + 20270101000000L);
    }
  }

  @Test
  void keepsTheNumbersOfOtherOrganizationsInAClusterInUse() throws Exception {
    expectJson(0, source.importText("{'org':'acme','next_invoice_number':5}"));
    exportSource();
    expectJson(0, target.importText("{'org':'globex','next_invoice_number':7}"));
    mergeBackup();
    target.startReplica();
    target.sendRequest("DELETE", "/v1/orgs/acme", "");

    assertThat(createInvoice(target, "acme", "january")).isGreaterThan(1_000_000_000_000L);
    assertThat(createInvoice(target, "globex", "january")).isEqualTo(7);
    assertThat(createInvoice(target, "initech", "january")).isEqualTo(1);
  }

  @Test
  void skipsNumbersAfterFinalExportOnlyOfRestoredOrganization() throws Exception {
    expectJson(0, source.importText("{'org':'acme'}"));
    exportSource();
    expectJson(0, target.importText("{'org':'globex','next_invoice_number':7}"));
    mergeBackup();
    String finalExport = thirdDirectory.resolve("final.jsonl").toString();
    expectJson(0, target.runCommand("export", "--json", finalExport));

    try (var third = new TestDeployment(thirdDirectory)) {
      expectJson(0, third.runCommand("import", "--json", "--final-export", finalExport));
      third.startReplica();
      assertThat(createInvoice(third, "globex", "january")).isEqualTo(7);
      assertThat(createInvoice(third, "initech", "january")).isEqualTo(1);
      assertThat(createInvoice(third, "acme", "january")).isGreaterThan(1_000_000_000_000L);
    }
  }

  @Test
  void skipsLostNumbersInClusterThatHasOnlyRejectedRequests() throws Exception {
    expectJson(0, source.importText("{'org':'acme'}"));
    exportSource();
    target.startReplica();
    assertThat(target.requestJson("POST", "/v1/orgs/other/invoices/a/pay", "pay", "").toString())
        .contains("not_found");
    target.stopReplica();
    expectJson(0, importBackup());
    target.startReplica();

    assertThat(createInvoice(target, "globex", "january")).isGreaterThan(1_000_000_000_000L);
  }

  @Test
  void refusesRestoreInClusterThatHasSavedEventBeforeImport() throws Exception {
    expectJson(0, source.importText("{'org':'acme'}"));
    exportSource();
    target.startReplica();
    target.postEvent("other", "early", 1, Instant.now());
    target.stopReplica();

    CommandResult refusal = importBackup();

    assertThat(refusal.exitCode()).isEqualTo(1);
    assertThat(refusal.err()).contains("already has saved writes");
    assertThat(
            expectJson(
                    0, target.runCommand("import", "--json", "--final-export", backup.toString()))
                .required("created_orgs")
                .asInt())
        .as("the organizations that the refused import has left out")
        .isEqualTo(1);
  }

  @Test
  void skipsLostNumbersAfterEmptyExportInClusterThatHasHadReplica() throws Exception {
    source.startReplica();
    exportSource();
    target.startReplica();
    target.stopReplica();
    expectJson(0, importBackup());
    target.startReplica();

    assertThat(createInvoice(target, "globex", "january")).isGreaterThan(1_000_000_000_000L);
  }

  @Test
  void recreatesAnInvoiceWithItsNumberAndPeriodId() throws Exception {
    source.startReplica();
    createInvoice(source, "acme", "january");
    exportSource();
    assertThat(postInvoice(source, "acme", "february", ",'number':2").toString())
        .contains("only accepted after a restore");
    expectJson(0, importBackup());
    target.startReplica();

    JsonNode recreated = postInvoice(target, "acme", "march", ",'number':3,'period_id':'period'");
    long nextNumber = createInvoice(target, "acme", "april");

    assertThat(recreated.path("number").asLong()).isEqualTo(3);
    assertThat(recreated.path("period_id").asText()).isEqualTo("period");
    assertThat(postInvoice(target, "acme", "a", ",'number':3").toString())
        .contains("already_exists");
    assertThat(postInvoice(target, "acme", "b", ",'period_id':'period'").toString())
        .contains("already has the invoice");
    assertThat(postInvoice(target, "acme", "c", ",'number':" + (nextNumber + 1)).toString())
        .contains("that a restore has skipped");
    assertThat(createInvoice(target, "acme", "may")).isEqualTo(nextNumber + 1);
  }

  /** Adds the backup's organizations to a target in use, through an empty location. */
  private void mergeBackup() throws IOException {
    String finalExport = directory.resolve("merged.jsonl").toString();
    try (var empty = new TestDeployment(directory.resolve("empty"))) {
      expectJson(0, empty.runCommand("import", "--json", backup.toString()));
      expectJson(0, empty.runCommand("export", "--json", finalExport));
    }
    expectJson(0, target.runCommand("import", "--json", "--final-export", finalExport));
  }

  private static long createInvoice(TestDeployment deployment, String org, String id)
      throws IOException, InterruptedException {
    return postInvoice(deployment, org, id, "").required("number").asLong();
  }

  private static JsonNode postInvoice(
      TestDeployment deployment, String org, String id, String otherMembers)
      throws IOException, InterruptedException {
    return deployment.requestJson(
        "POST",
        "/v1/orgs/" + org + "/invoices",
        id,
        "{'id':'%s','currency':'USD','lines':[{'amount':5}]%s}".formatted(id, otherMembers));
  }
}
