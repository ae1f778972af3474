package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class RejectionExportTest {
  private static final String VOID_PATH = "/v1/orgs/acme/invoices/i/void";

  @Test
  void importsOverRestoredOrgThatHasOnlyRejections(@TempDir Path directory) throws Exception {
    String backup = directory.resolve("backup.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"));
        var target = new TestDeployment(directory.resolve("target"))) {
      source.startReplica();
      JsonNode rejection = source.requestJson("POST", VOID_PATH, "");
      expectJson(0, source.runCommand("export", "--json", backup));
      expectJson(0, target.runCommand("import", "--json", backup));

      JsonNode repeated = expectJson(0, target.runCommand("import", "--json", backup));
      JsonNode migrated =
          expectJson(0, target.importText("{'org':'acme','meters':{'m':{'total':3}}}"));

      assertThat(repeated.get("already_imported_orgs").asLong()).isEqualTo(1);
      assertThat(migrated.get("created_orgs").asLong()).isEqualTo(1);
      target.startReplica();
      assertThat(target.requestJson("POST", VOID_PATH, "").get("version"))
          .isEqualTo(rejection.get("version"));
    }
  }

  @Test
  void repeatsRejectionAfterRestore(@TempDir Path directory) throws Exception {
    String backup = directory.resolve("backup.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"));
        var target = new TestDeployment(directory.resolve("target"))) {
      source.startReplica();
      JsonNode rejection = source.requestJson("POST", VOID_PATH, "");
      source.requestJson(
          "POST", "/v1/orgs/acme/invoices", "{'id':'i','currency':'EUR','lines':[{'amount':5}]}");
      expectJson(0, source.runCommand("export", "--json", backup));
      expectJson(0, target.runCommand("import", "--json", backup));
      target.startReplica();

      JsonNode retry = target.requestJson("POST", VOID_PATH, "");

      assertThat(retry.get("code").asText()).isEqualTo("not_found");
      assertThat(retry.get("detail")).isEqualTo(rejection.get("detail"));
      assertThat(retry.get("version").asLong()).isEqualTo(1);
      assertThat(target.requestJson("GET", "/v1/orgs/acme/invoices/i", "").get("status").asText())
          .isEqualTo("open");
    }
  }
}
