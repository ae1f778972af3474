package io.orgledger.harness;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One run of a process that can be signalled. It is killed when this JVM exits. Thread safe. */
public final class ChildProcess {
  private static final Set<ChildProcess> RUNNING_PROCESSES = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(ChildProcess::killRunningProcesses));
  }

  private final Process process;

  /** A later {@code onExit()} would wait for whichever process has reused the pid by then. */
  private final CompletableFuture<Integer> exitCode;

  private volatile boolean isStopRequested;

  /** Starts the process, and appends its output to {@code logFile}. */
  public ChildProcess(ProcessBuilder builder, Path logFile) throws IOException {
    builder.redirectErrorStream(true).redirectOutput(Redirect.appendTo(logFile.toFile()));
    process = builder.start();
    exitCode = process.onExit().thenApply(Process::exitValue);
    RUNNING_PROCESSES.add(this);
    exitCode.thenRun(() -> RUNNING_PROCESSES.remove(this));
  }

  /**
   * Prepares a process of the {@code orgledger} command. It inherits no flag through an {@code
   * ORGLEDGER_*} variable, and never asks for instance metadata.
   */
  public static ProcessBuilder newBuilder(List<String> command, Map<String, String> environment) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("ORGLEDGER_") && !name.equals("ORGLEDGER_NO_BUILD"));
    builder.environment().putAll(environment);
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    return builder;
  }

  /** Kills every process that this class started, and waits for their exit. */
  public static void killRunningProcesses() {
    List<ChildProcess> processes = List.copyOf(RUNNING_PROCESSES);
    processes.forEach(ChildProcess::sendKill);
    processes.forEach(child -> child.exitCode.join());
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public CompletableFuture<Integer> getExitCode() {
    return exitCode;
  }

  /** Returns whether this class sent SIGTERM or SIGKILL while the process was running. */
  public boolean isStopRequested() {
    return isStopRequested;
  }

  public void sendKill() {
    isStopRequested |= process.isAlive();
    process.destroyForcibly();
  }

  public void sendTerminate() {
    isStopRequested |= process.isAlive();
    process.destroy();
  }

  /** Sends SIGSTOP or SIGCONT, and returns whether the process received it. */
  public boolean setPaused(boolean paused) throws IOException {
    String command = "kill -" + (paused ? "STOP " : "CONT ") + process.pid();
    return process.isAlive()
        && new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue() == 0;
  }
}
