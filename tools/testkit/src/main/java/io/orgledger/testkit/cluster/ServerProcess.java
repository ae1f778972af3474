package io.orgledger.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.harness.ChildProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** One run of a replica or emulator as a child process. It is killed when this JVM exits. */
public final class ServerProcess {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);
  private static final int POLL_INTERVAL_MILLIS = 20;
  private static final int REPORTED_LOG_LENGTH = 2_000;

  /** A replica can be ready just before it installs the shutdown hook that exits with 0. */
  private static final int UNHANDLED_SIGTERM_EXIT_CODE = 143;

  private final String name;
  private final int index;
  private final URI url;
  private final Path logFile;
  private final ChildProcess process;

  private final long startNanos = System.nanoTime();

  private volatile boolean isKillRequested;
  private volatile Duration cpuTime = Duration.ZERO;

  /**
   * Starts the process and appends its output to {@code NAME.log} in {@code logDirectory}.
   *
   * @param index selects the CPU list of {@code settings}
   */
  ServerProcess(
      String name,
      int index,
      URI url,
      List<String> arguments,
      ProcessSettings settings,
      Map<String, String> environment,
      Path logDirectory)
      throws IOException {
    this.name = name;
    this.index = index;
    this.url = url;
    logFile = Files.createDirectories(logDirectory).resolve(name + ".log").toAbsolutePath();
    List<String> cpuLists = settings.cpuLists();
    String cpuList = cpuLists.isEmpty() ? null : cpuLists.get(index % cpuLists.size());
    List<String> command = new ArrayList<>(CpuAffinity.getCommandPrefix(cpuList));
    command.addAll(settings.launcher());
    command.addAll(arguments);
    command.addAll(settings.flags());
    Map<String, String> variables = new HashMap<>();
    variables.put("JAVA_OPTS", String.join(" ", settings.javaOptions()));
    variables.putAll(environment);
    process = new ChildProcess(ChildProcess.newBuilder(command, variables), logFile);
  }

  public String getName() {
    return name;
  }

  int getIndex() {
    return index;
  }

  /** Returns the base URL of the process's HTTP server. */
  public URI getUrl() {
    return url;
  }

  public long getPid() {
    return getHandle().pid();
  }

  ProcessHandle getHandle() {
    return process.getHandle();
  }

  public Path getLogFile() {
    return logFile;
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public void runAfterExit(Runnable action) {
    process.getExitCode().thenRunAsync(action);
  }

  /** Returns whether the process has exited without a signal from this class. */
  public boolean hasCrashed() {
    return !process.isAlive() && !process.isStopRequested();
  }

  /** Returns the CPU time used so far; after an exit, the last value that was read. */
  public Duration getCpuTime() {
    if (process.isAlive()) {
      getHandle().info().totalCpuDuration().ifPresent(duration -> cpuTime = duration);
    }
    return cpuTime;
  }

  /** Waits for a 200 response from {@code path}, and returns the time since the start. */
  Duration waitUntilReady(String path) throws IOException, InterruptedException {
    while (true) {
      try {
        OperationsClient.ANONYMOUS.getText(url, path);
        return Duration.ofNanos(System.nanoTime() - startNanos);
      } catch (IOException e) {
        if (!process.isAlive()) {
          throw createFailure(
              "exited with code " + process.getExitCode().join() + " before it was ready");
        }
        if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
          throw createFailure("was not ready after " + START_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }

  /** Waits until the text of the process's log satisfies {@code condition}. */
  public void waitForLog(String description, Predicate<String> condition)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!condition.test(readLog())) {
      if (!process.isAlive() || System.nanoTime() - deadlineNanos > 0) {
        throw createFailure("did not log " + description);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private String readLog() throws IOException {
    return new String(Files.readAllBytes(logFile), UTF_8);
  }

  /** Sends SIGKILL, without waiting for the exit. */
  public void sendKill() {
    isKillRequested = true;

    getCpuTime();
    process.sendKill();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    sendKill();
    process.getExitCode().join();
  }

  /**
   * Sends SIGTERM, and returns the time until the exit.
   *
   * @throws IOException if the process does not exit, or exits with a failure code
   */
  public Duration terminate() throws IOException, InterruptedException {
    long signalNanos = System.nanoTime();

    process.sendTerminate();
    while (process.isAlive()) {
      getCpuTime();
      Thread.sleep(POLL_INTERVAL_MILLIS);
      if (System.nanoTime() - signalNanos > EXIT_TIMEOUT.toNanos()) {
        throw createFailure("did not exit within " + EXIT_TIMEOUT.toSeconds() + " s of SIGTERM");
      }
    }
    int exitCode = process.getExitCode().join();
    boolean hasFailed = exitCode != 0 && exitCode != UNHANDLED_SIGTERM_EXIT_CODE;
    // An exit before the signal is reported through hasCrashed.
    if (hasFailed && process.isStopRequested() && !isKillRequested) {
      throw createFailure("exited with code " + exitCode + " after SIGTERM");
    }
    return Duration.ofNanos(System.nanoTime() - signalNanos);
  }

  public void pause() throws IOException, InterruptedException {
    setPaused(true);
  }

  public void resume() throws IOException, InterruptedException {
    setPaused(false);
  }

  private void setPaused(boolean paused) throws IOException {
    if (!process.setPaused(paused)) {
      throw createFailure("could not be " + (paused ? "paused" : "resumed"));
    }
  }

  IOException createFailure(String problem) throws IOException {
    return new IOException(describeProblem(problem));
  }

  /** Returns a message with the process's name, {@code problem}, and the end of its log. */
  public String describeProblem(String problem) throws IOException {
    String log = readLog();
    String tail = log.substring(Math.max(0, log.length() - REPORTED_LOG_LENGTH)).strip();
    return name + " " + problem + ". End of " + logFile + ":\n" + tail;
  }
}
