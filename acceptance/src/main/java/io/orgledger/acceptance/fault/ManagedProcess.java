package io.orgledger.acceptance.fault;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A child process that can be signalled, and started again with the same command. */
final class ManagedProcess {
  private final ProcessBuilder builder;
  private final IntConsumer onUnrequestedExit;
  private volatile @Nullable Process process;
  private volatile boolean isStopRequested;

  /** Completes after the exit of {@code process} and any call of {@code onUnrequestedExit}. */
  private volatile CompletableFuture<?> exit = CompletableFuture.completedFuture(null);

  /**
   * {@code onUnrequestedExit} gets the code of each exit without a SIGTERM or SIGKILL from here.
   */
  ManagedProcess(ProcessBuilder builder, Path logFile, IntConsumer onUnrequestedExit) {
    this.onUnrequestedExit = onUnrequestedExit;
    this.builder =
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
  }

  void startProcess() {
    Process started = startChild(builder);
    isStopRequested = false;
    exit = started.onExit().thenAccept(this::reportIfUnrequested);
    process = started;
  }

  long getPid() {
    return requireNonNull(process).pid();
  }

  /** Sends SIGKILL, and waits for the exit. */
  void killProcess() {
    Process current = process;
    if (current != null) {
      isStopRequested |= current.isAlive();
      current.destroyForcibly();
      exit.join();
    }
  }

  /** Sends SIGTERM, and waits for the exit. */
  void terminateProcess() {
    Process current = process;
    if (current != null) {
      isStopRequested |= current.isAlive();
      current.destroy();
      exit.join();
    }
  }

  void sendSignal(String signalName) {
    Process current = process;
    if (current != null && current.isAlive()) {
      isStopRequested |= signalName.equals("TERM");
      startChild(new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + current.pid()))
          .onExit()
          .join();
    }
  }

  private void reportIfUnrequested(Process exited) {
    if (!isStopRequested) {
      onUnrequestedExit.accept(exited.exitValue());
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
