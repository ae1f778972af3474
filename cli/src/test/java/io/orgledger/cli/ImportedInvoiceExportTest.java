package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.StoreWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Change exports have the input of the manual's query for unpaid invoices. */
@Tag("slow")
@Timeout(120)
class ImportedInvoiceExportTest {
  private static final String INVOICE = "{'id':'%s','currency':'USD','lines':[{'amount':7}]}";

  @TempDir Path directory;

  @Test
  void exportsImportedInvoice() throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      expectJson(
          0,
          deployment.importText(
              "{'org':'acme','invoices':[{'id':'imported','number':41,'status':'open','created_at':'2020-01-01T00:00:00Z','currency':'USD','lines':[{'amount':5}],'total':5}]}"));
      deployment.startReplica();
      deployment.requestJson(
          "POST",
          "/v1/orgs/acme/invoices",
          "{'id':'created','currency':'USD','lines':[{'amount':7}]}");
      Path file = directory.resolve("changes.jsonl");

      expectJson(0, deployment.runCommand("export", "--json", "--format=changes", file.toString()));

      List<String> invoiceIds = new ArrayList<>();
      for (String line : Files.readAllLines(file)) {
        ReplicaApi.MAPPER
            .readTree(line)
            .path("invoices")
            .forEach(invoice -> invoiceIds.add(invoice.required("id").asText()));
      }
      assertThat(invoiceIds).contains("created");
      assertThat(invoiceIds).as("the invoices in the first change export").contains("imported");
    }
  }

  @Test
  void exportsInvoicesOfLaterImportOnce() throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      deployment.startReplica();
      deployment.requestJson("POST", "/v1/orgs/acme/invoices", INVOICE.formatted("created"));
      assertThat(exportChanges(deployment, 1)).singleElement().asString().contains("created");

      importInvoice(deployment, "globex");

      assertThat(exportChanges(deployment, 2))
          .singleElement()
          .asString()
          .contains("globex", "imported");
      assertThat(exportChanges(deployment, 3)).isEmpty();
    }
  }

  @Test
  void addsNoLinesAfterRecordedRejectionOrErasure() throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      importInvoice(deployment, "erased");
      deployment.startReplica();
      deployment.sendRequest("DELETE", "/v1/orgs/erased", "");
      deployment.requestJson("POST", "/v1/orgs/rejected/invoices/absent/pay", "");
      for (String org : List.of("erased", "rejected")) {
        deployment.requestJson("POST", "/v1/orgs/" + org + "/invoices", INVOICE.formatted("new"));
      }

      assertThat(exportChanges(deployment, 1)).hasSize(4);
    }
  }

  /** The file has 8 bytes for each organization that no later export reads. */
  @Test
  void coversKeyOfApplicationButNotEmptyKey() throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      deployment.startReplica();
      deployment.requestJson("POST", "/v1/orgs/empty/invoices/absent/pay", "");
      try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
        writer.importKey("application", transaction -> transaction.put("plan", new byte[1])).join();
      }

      exportChanges(deployment, 1);

      assertThat(directory.resolve("changes-1.jsonl.manifest.orgs")).hasSize(Long.BYTES);
    }
  }

  /** DuckDB would take these identifiers for a UUID and a date. */
  @Test
  @EnabledIfSystemProperty(named = "duckdb.binary", matches = ".+")
  void queryOfManualListsUnpaidInvoices() throws Exception {
    String org = "0A1B2C3D-0000-4000-8000-00000000ABCD";
    String otherOrg = org.replace("ABCD", "EEEE");
    try (var deployment = new TestDeployment(directory)) {
      deployment.startReplica();
      deployment.postEvent(org, "e1", 1, Instant.now());
      exportChanges(deployment, 1);
      assertThat(queryUnpaidInvoices()).as("the rows of exports without an invoice").isEmpty();
      deployment.requestJson(
          "POST", "/v1/orgs/" + org + "/invoices", INVOICE.formatted("31-12-2026"));
      exportChanges(deployment, 2);
      assertThat(queryUnpaidInvoices()).containsExactly(org + ",31-12-2026,7,USD");

      importInvoice(deployment, otherOrg);
      importInvoice(deployment, "payer");
      exportChanges(deployment, 3);
      deployment.requestJson("POST", "/v1/orgs/payer/invoices/imported/pay", "");
      Files.delete(directory.resolve("changes-3.jsonl.manifest.orgs"));
      exportChanges(deployment, 4);

      assertThat(queryUnpaidInvoices())
          .containsExactlyInAnyOrder(org + ",31-12-2026,7,USD", otherOrg + ",imported,5,USD");
    }
  }

  private static void importInvoice(TestDeployment deployment, String org) throws IOException {
    expectJson(
        0,
        deployment.importText(
            "{'org':'%s','invoices':[{'id':'imported','number':41,'status':'open','created_at':'2020-01-01T00:00:00Z','currency':'USD','lines':[{'amount':5}],'total':5}]}"
                .formatted(org)));
  }

  /** Returns the lines of the export with {@code number}, which continues the previous one. */
  private List<String> exportChanges(TestDeployment deployment, int number) throws IOException {
    Path file = directory.resolve("changes-" + number + ".jsonl");
    List<String> arguments =
        new ArrayList<>(List.of("export", "--json", "--format=changes", file.toString()));
    if (number > 1) {
      arguments.add("--since=" + directory.resolve("changes-" + (number - 1) + ".jsonl.manifest"));
    }
    expectJson(0, deployment.runCommand(arguments.toArray(String[]::new)));
    return Files.readAllLines(file);
  }

  private List<String> queryUnpaidInvoices() throws IOException, InterruptedException {
    String query =
        Files.readString(Path.of("../docs/past-reads.md"))
            .split("```sql\n", -1)[1]
            .split("```", -1)[0];
    Process process =
        new ProcessBuilder(System.getProperty("duckdb.binary"), "-csv", "-noheader", "-c", query)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    List<String> rows = process.inputReader(UTF_8).lines().toList();
    assertThat(process.waitFor()).as("the exit code after %s", rows).isZero();
    return rows;
  }
}
