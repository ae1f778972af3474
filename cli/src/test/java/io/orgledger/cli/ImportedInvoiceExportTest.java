package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first change export has the input of the manual's query for unpaid invoices. */
@Tag("slow")
@Timeout(120)
class ImportedInvoiceExportTest {
  @TempDir Path directory;

  @Test
  @ExpectedFailure(message = "the invoices in the first change export")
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
}
