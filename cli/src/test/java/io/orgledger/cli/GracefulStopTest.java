package io.orgledger.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.testkit.cluster.ProcessSettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
final class GracefulStopTest {
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void exitsWithinTheDrainTimeoutWithoutTheStore(@TempDir Path directory) throws Exception {
    Process replica;
    try (var emulator = Emulator.start(new EmulatorOptions(directory, "ledger"))) {
      replica = startReplica(emulator, "--drain-timeout 2 --warm-up=false");
      waitForLine(replica, "replica a is ready");
    }
    replica.toHandle().destroy();

    // The margin is for a busy machine.
    assertThat(replica.waitFor(2800, MILLISECONDS)).isTrue();
    assertThat(replica.exitValue()).isZero();
  }

  @Test
  void handlesASignalThatArrivesBeforeTheReplicaIsReady(@TempDir Path directory) throws Exception {
    try (var emulator = Emulator.start(new EmulatorOptions(directory, "ledger"))) {
      Process replica = startReplica(emulator, "--drain-timeout 20");
      waitForLine(replica, "warming up");
      replica.toHandle().destroy();

      assertThat(replica.waitFor()).isZero();
    }
  }

  private Process startReplica(Emulator emulator, String flags) throws IOException {
    String arguments =
        "replica --name a --http 127.0.0.1:0 --store s3://ledger --endpoint %s %s"
            .formatted(emulator.getEndpoint(), flags);
    List<String> command = new ArrayList<>(ProcessSettings.getCurrentLauncher());
    command.addAll(List.of(arguments.split(" ")));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    processes.add(process);
    return process;
  }

  private static void waitForLine(Process process, String text) {
    BufferedReader output = process.inputReader();
    assertThat(output.lines().anyMatch(line -> line.contains(text))).as(text).isTrue();
  }
}
