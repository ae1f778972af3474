package io.orgledger.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class ServerProcessTest {
  @TempDir Path directory;

  @Test
  void reportsFailureExitCodeAfterSigterm() throws Exception {
    ServerProcess process = startShell("exit 1");

    assertThatThrownBy(process::terminate).hasMessageContaining("exited with code 1 after SIGTERM");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 143})
  void acceptsExitCodeOfHandledOrUnhandledSigterm(int exitCode) throws Exception {
    ServerProcess process = startShell("exit " + exitCode);

    assertThatCode(process::terminate).doesNotThrowAnyException();
  }

  @Test
  void acceptsRequestedKillDuringDrain() throws Exception {
    ServerProcess process = startShell("echo draining");
    var termination = new FutureTask<>(process::terminate);
    new Thread(termination).start();
    waitForOutput(process, "draining");

    process.kill();

    assertThatCode(termination::get).doesNotThrowAnyException();
  }

  private ServerProcess startShell(String sigtermHandler) throws IOException, InterruptedException {
    String script = "trap '" + sigtermHandler + "' TERM; echo ready; while :; do sleep 0.05; done";
    var settings = new ProcessSettings(List.of("sh", "-c"), List.of(), List.of(), List.of());
    var process =
        new ServerProcess(
            "shell", 0, URI.create(""), List.of(script), settings, Map.of(), directory);
    waitForOutput(process, "ready");
    return process;
  }

  private static void waitForOutput(ServerProcess process, String text)
      throws IOException, InterruptedException {
    while (!Files.readString(process.getLogFile()).contains(text)) {
      Thread.sleep(10);
    }
  }
}
