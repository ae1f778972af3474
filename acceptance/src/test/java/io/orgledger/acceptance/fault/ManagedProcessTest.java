package io.orgledger.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.acceptance.workload.Tasks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ManagedProcessTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @TempDir Path directory;
  private final BlockingQueue<Integer> exitCodes = new LinkedBlockingQueue<>();
  private ProcessHandle handle;

  @Test
  void reportsUnrequestedExitAfterRestart() throws InterruptedException {
    ManagedProcess process = startSleepProcess();
    process.killProcess();
    process.startProcess();

    handle.destroyForcibly();

    assertThat(exitCodes.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isEqualTo(137);
  }

  @Test
  void ignoresRequestedExits() {
    ManagedProcess process = startSleepProcess();
    process.killProcess();
    process.startProcess();
    process.terminateProcess();
    process.startProcess();
    process.sendTerminate();
    assertThat(Tasks.waitUntil(() -> !handle.isAlive(), TIMEOUT)).isTrue();
    process.killProcess();

    assertThat(exitCodes).isEmpty();
  }

  private ManagedProcess startSleepProcess() {
    var process =
        new ManagedProcess(
            new ProcessBuilder("sleep", "60"),
            directory.resolve("sleep.log"),
            started -> handle = started,
            exitCodes::add);
    process.startProcess();
    return process;
  }
}
