package io.orgledger.testkit.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * How to start the processes of one kind.
 *
 * @param launcher the command that precedes the subcommand
 * @param cpuLists CPU lists in the syntax of {@code taskset}, assigned to the processes in turn;
 *     empty for no pinning
 * @param flags appended to each process's command line
 */
public record ProcessSettings(
    List<String> launcher, List<String> javaOptions, List<String> cpuLists, List<String> flags) {

  ProcessSettings withFlags(String... furtherFlags) {
    return new ProcessSettings(
        launcher,
        javaOptions,
        cpuLists,
        Stream.concat(flags.stream(), Stream.of(furtherFlags)).toList());
  }

  /** Returns the command that starts the build that this JVM runs. */
  public static List<String> getCurrentLauncher() {
    String launcher = System.getProperty("orgledger.launcher");
    if (launcher != null) {
      return List.of(launcher);
    }
    // A test JVM has a class path and no distribution.
    return List.of(
        "sh",
        "-c",
        "exec \"$0\" $JAVA_OPTS \"$@\"",
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        System.getProperty("java.class.path"),
        "io.orgledger.cli.Main");
  }
}
