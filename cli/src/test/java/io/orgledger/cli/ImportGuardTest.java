package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Files that {@code import} must refuse as a whole, or in one line. */
@Timeout(60)
class ImportGuardTest {
  private static final String EXIT_CODE = "exit code for the partitions of two exports";
  private static final String VALID_ORG = "the organization of the valid line";

  @TempDir Path directory;

  @Test
  void refusesPartitionsOfTwoExportsWithoutExportId() throws IOException {
    String firstFile = directory.resolve("first.jsonl").toString();
    String secondFile = directory.resolve("second.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"));
        var target = new TestDeployment(directory.resolve("target"))) {
      expectJson(0, source.importText("{'org':'earlier'}"));
      expectJson(0, source.runCommand("export", "--json", "--partition", "1/2", firstFile));
      expectJson(0, source.importText("{'org':'later'}"));
      expectJson(0, source.runCommand("export", "--json", "--partition", "2/2", secondFile));

      assertThat(target.runCommand("import", firstFile, secondFile).exitCode())
          .as(EXIT_CODE)
          .isNotZero();
      assertThat(target.runCommand("import", "--dry-run", firstFile, secondFile).err())
          .contains("no --export-id", "--allow-unverified");
      assertThat(target.runCommand("fsck").exitCode()).as("the target has no cluster").isOne();
      expectJson(
          0, target.runCommand("import", "--json", "--allow-unverified", firstFile, secondFile));
    }
  }

  @Test
  void importsOtherLinesBesideReservedKey() throws IOException {
    try (var deployment = new TestDeployment(directory)) {
      CommandResult result =
          deployment.importText(
              "{'org':'\\u0000orgledger/due/00'}\n{'org':'acme','meters':{'m':{'total':'7'}}}");

      assertThat(result.exitCode()).isNotZero();
      assertThat(deployment.runCommand("get", "acme").out())
          .as("%s, after: %s", VALID_ORG, result.err())
          .contains("\"7\"");
    }
  }
}
