package io.orgledger.acceptance.fault;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A child process that can be signalled, and started again with the same command. */
final class ManagedProcess {
  private final ProcessBuilder builder;
  private volatile @Nullable Process process;

  ManagedProcess(ProcessBuilder builder, Path logFile) {
    this.builder =
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
  }

  void startProcess() {
    process = startChild(builder);
  }

  long getPid() {
    return requireNonNull(process).pid();
  }

  /** Sends SIGKILL, and waits for the exit. */
  void killProcess() {
    Process current = process;
    if (current != null) {
      current.destroyForcibly().onExit().join();
    }
  }

  /** Sends SIGTERM, and waits for the exit. */
  void terminateProcess() {
    Process current = process;
    if (current != null) {
      current.destroy();
      current.onExit().join();
    }
  }

  void sendSignal(String signalName) {
    Process current = process;
    if (current != null && current.isAlive()) {
      startChild(new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + current.pid()))
          .onExit()
          .join();
    }
  }

  private static Process startChild(ProcessBuilder childBuilder) {
    try {
      return childBuilder.start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot run " + childBuilder.command(), e);
    }
  }
}
