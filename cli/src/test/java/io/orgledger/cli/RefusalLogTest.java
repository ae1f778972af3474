package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusalLogTest {
  @Test
  void logsWrongTokensAtBoundedRate(@TempDir Path directory) throws IOException {
    PrintStream standardError = System.err;
    var log = new ByteArrayOutputStream();
    try (var deployment = new TestDeployment(directory)) {
      deployment.startReplica();
      System.setErr(new PrintStream(log, true, UTF_8));
      for (int index = 0; index < 20; index++) {
        assertThat(deployment.runCommand("orgs", "--api-token", "wrong").exitCode()).isEqualTo(1);
      }
    } finally {
      System.setErr(standardError);
    }

    assertThat(
            log.toString(UTF_8).lines().filter(line -> line.contains("wrong or missing API token")))
        .hasSizeBetween(1, 10);
  }
}
