package io.orgledger.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pins processes to CPUs with Linux's {@code taskset}. */
public final class CpuAffinity {
  /** The CPUs that this process had before it was pinned. */
  private static volatile @Nullable String originalCpuList;

  private CpuAffinity() {}

  /** Pins all threads of this process. Its later child processes are not affected. */
  public static void pinCurrentProcess(String cpuList) throws IOException, InterruptedException {
    String pid = String.valueOf(ProcessHandle.current().pid());
    originalCpuList = readCpuList(pid);
    runTaskset("taskset", "-a", "-c", "-p", cpuList, pid);
  }

  /**
   * Runs {@code processCount} busy loops on the CPUs of process {@code pid} for {@code duration}.
   */
  public static void occupyCpus(long pid, int processCount, Duration duration)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(getCommandPrefix(readCpuList(String.valueOf(pid))));
    // The loops also end if this process is killed.
    command.addAll(
        List.of(
            "timeout", String.valueOf(duration.toSeconds()), "sh", "-c", "while :; do :; done"));
    List<Process> processes = new ArrayList<>();
    for (int count = 0; count < processCount; count++) {
      processes.add(new ProcessBuilder(command).start());
    }
    for (Process process : processes) {
      process.waitFor();
    }
  }

  private static String readCpuList(String pid) throws IOException, InterruptedException {
    String description = runTaskset("taskset", "-c", "-p", pid);
    return description.substring(description.lastIndexOf(' ') + 1);
  }

  /** Returns the command prefix that pins a child process, or for null leaves it unpinned. */
  static List<String> getCommandPrefix(@Nullable String cpuList) {
    String effectiveList = cpuList == null ? originalCpuList : cpuList;
    return effectiveList == null ? List.of() : List.of("taskset", "-c", effectiveList);
  }

  private static String runTaskset(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output);
    }
    return output;
  }
}
