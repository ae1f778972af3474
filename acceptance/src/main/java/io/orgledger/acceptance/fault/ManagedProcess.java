package io.orgledger.acceptance.fault;

import static java.util.Objects.requireNonNull;

import io.orgledger.harness.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A child process that can be started again with the same command. */
final class ManagedProcess {
  private final ProcessBuilder builder;
  private final Path logFile;
  private final Consumer<ProcessHandle> onStart;
  private final IntConsumer onUnrequestedExit;
  private volatile @Nullable ChildProcess process;
  private volatile boolean isExitExpected;

  /** Completes after the exit of {@code process} and any call of {@code onUnrequestedExit}. */
  private volatile CompletableFuture<?> exit = CompletableFuture.completedFuture(null);

  /**
   * {@code onUnrequestedExit} gets the code of each exit without a SIGTERM or SIGKILL from here.
   */
  ManagedProcess(
      ProcessBuilder builder,
      Path logFile,
      Consumer<ProcessHandle> onStart,
      IntConsumer onUnrequestedExit) {
    this.builder = builder;
    this.logFile = logFile;
    this.onStart = onStart;
    this.onUnrequestedExit = onUnrequestedExit;
  }

  void startProcess() {
    ChildProcess started;
    try {
      started = new ChildProcess(builder, logFile);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot run " + builder.command(), e);
    }
    exit =
        started
            .getExitCode()
            .thenAccept(
                exitCode -> {
                  if (!started.isStopRequested() && !isExitExpected) {
                    onUnrequestedExit.accept(exitCode);
                  }
                });
    process = started;
    onStart.accept(started.getHandle());
  }

  /** From now on, no exit counts as unrequested. */
  void expectExit() {
    isExitExpected = true;
  }

  boolean hasExited() {
    return exit.isDone();
  }

  Path getLogFile() {
    return logFile;
  }

  /** Sends SIGKILL, and waits for the exit. */
  void killProcess() {
    ChildProcess current = process;
    if (current != null) {
      current.sendKill();
      exit.join();
    }
  }

  /** Sends SIGTERM, and waits for the exit. */
  void terminateProcess() {
    sendTerminate();
    exit.join();
  }

  void sendTerminate() {
    requireNonNull(process).sendTerminate();
  }

  void setPaused(boolean paused) {
    try {
      requireNonNull(process).setPaused(paused);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
