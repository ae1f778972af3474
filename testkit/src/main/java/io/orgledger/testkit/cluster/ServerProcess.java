package io.orgledger.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One run of a replica or emulator as a child process. It is killed when this JVM exits. */
public final class ServerProcess {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);
  private static final int POLL_INTERVAL_MILLIS = 20;
  private static final int REPORTED_LOG_LENGTH = 2_000;
  private static final Set<Process> RUNNING_PROCESSES = ConcurrentHashMap.newKeySet();
  private static final AtomicBoolean HAS_SHUTDOWN_HOOK = new AtomicBoolean();

  /** A replica can be ready just before it installs the shutdown hook that exits with 0. */
  private static final int UNHANDLED_SIGTERM_EXIT_CODE = 143;

  private final String name;
  private final int index;
  private final URI url;
  private final Path logFile;
  private final Process process;

  /** A later {@code onExit()} would wait for whichever process has reused the pid by then. */
  private final CompletableFuture<Process> exit;

  private final long startNanos = System.nanoTime();
  private volatile boolean isStopRequested;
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
    var builder = new ProcessBuilder(command);
    builder.redirectErrorStream(true).redirectOutput(Redirect.appendTo(logFile.toFile()));
    // These variables are flags of the parent command.
    builder.environment().keySet().removeIf(variable -> variable.startsWith("ORGLEDGER_"));
    builder.environment().put("JAVA_OPTS", String.join(" ", settings.javaOptions()));
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    builder.environment().putAll(environment);
    if (!HAS_SHUTDOWN_HOOK.getAndSet(true)) {
      Runtime.getRuntime().addShutdownHook(new Thread(ServerProcess::killRunningProcesses));
    }
    process = builder.start();
    RUNNING_PROCESSES.add(process);
    exit = process.onExit();
    exit.thenAccept(RUNNING_PROCESSES::remove);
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
    return process.pid();
  }

  public Path getLogFile() {
    return logFile;
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public void runAfterExit(Runnable action) {
    exit.thenRunAsync(action);
  }

  /** Returns whether the process has exited without a signal from this class. */
  public boolean hasCrashed() {
    return !process.isAlive() && !isStopRequested;
  }

  /** Returns the CPU time used so far; after an exit, the last value that was read. */
  public Duration getCpuTime() {
    if (process.isAlive()) {
      process.info().totalCpuDuration().ifPresent(duration -> cpuTime = duration);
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
          throw createFailure("exited with code " + process.exitValue() + " before it was ready");
        }
        if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
          throw createFailure("was not ready after " + START_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }

  /** Sends SIGKILL, without waiting for the exit. */
  public void sendKill() {
    isKillRequested = true;
    isStopRequested |= process.isAlive();
    getCpuTime();
    process.destroyForcibly();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    sendKill();
    exit.join();
  }

  /**
   * Sends SIGTERM, and returns the time until the exit.
   *
   * @throws IOException if the process does not exit, or exits with a failure code
   */
  public Duration terminate() throws IOException, InterruptedException {
    long signalNanos = System.nanoTime();
    isStopRequested |= process.isAlive();
    process.destroy();
    while (!process.waitFor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
      getCpuTime();
      if (System.nanoTime() - signalNanos > EXIT_TIMEOUT.toNanos()) {
        throw createFailure("did not exit within " + EXIT_TIMEOUT.toSeconds() + " s of SIGTERM");
      }
    }
    int exitCode = process.exitValue();
    boolean hasFailed = exitCode != 0 && exitCode != UNHANDLED_SIGTERM_EXIT_CODE;
    // An exit before the signal is reported through hasCrashed.
    if (hasFailed && isStopRequested && !isKillRequested) {
      throw createFailure("exited with code " + exitCode + " after SIGTERM");
    }
    return Duration.ofNanos(System.nanoTime() - signalNanos);
  }

  public void pause() throws IOException, InterruptedException {
    sendSignal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + process.pid();
    if (!process.isAlive() || new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
      throw createFailure("could not be sent SIG" + signal);
    }
  }

  IOException createFailure(String problem) throws IOException {
    return new IOException(describeProblem(problem));
  }

  /** Returns a message with the process's name, {@code problem}, and the end of its log. */
  public String describeProblem(String problem) throws IOException {
    String log = new String(Files.readAllBytes(logFile), UTF_8);
    String tail = log.substring(Math.max(0, log.length() - REPORTED_LOG_LENGTH)).strip();
    return name + " " + problem + ". End of " + logFile + ":\n" + tail;
  }

  /** Kills every process that this class started, and waits for their exit. */
  public static void killRunningProcesses() {
    List<Process> processes = List.copyOf(RUNNING_PROCESSES);
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }
}
