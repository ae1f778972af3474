package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two stores, and the file that takes one to the other. */
abstract class RestoreFixture {
  @TempDir Path directory;
  TestDeployment source;
  TestDeployment target;
  Path backup;

  @BeforeEach
  void startStores() throws IOException {
    source = new TestDeployment(directory.resolve("source"));
    target = new TestDeployment(directory.resolve("target"));
    backup = directory.resolve("backup.jsonl");
  }

  @AfterEach
  void stopDeployments() throws IOException {
    source.close();
    target.close();
  }

  void exportSource() throws IOException {
    expectJson(0, source.runCommand("export", "--json", backup.toString()));
  }

  CommandResult importBackup(String... flags) {
    List<String> arguments = new ArrayList<>(List.of("import", "--json", backup.toString()));
    arguments.addAll(List.of(flags));
    return target.runCommand(arguments.toArray(String[]::new));
  }
}
