package io.orgledger.emulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** An emulator in a child JVM. {@link #close} sends SIGKILL. */
record EmulatorProcess(Process process, URI endpoint) implements AutoCloseable {
  static EmulatorProcess start(
      Path dataDirectory, int segmentBytes, boolean auditEnabled, List<String> jvmOptions)
      throws IOException {
    return start(List.of(), dataDirectory, segmentBytes, auditEnabled, jvmOptions);
  }

  /** {@code launcher} precedes the JVM's command line. */
  static EmulatorProcess start(
      List<String> launcher,
      Path dataDirectory,
      int segmentBytes,
      boolean auditEnabled,
      List<String> jvmOptions)
      throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(EmulatorProcess.class.getName(), dataDirectory.toString()));
    command.addAll(List.of(Integer.toString(segmentBytes), Boolean.toString(auditEnabled)));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String endpoint = process.inputReader(UTF_8).readLine();
    if (endpoint == null) {
      throw new IOException("the emulator process exited during start-up");
    }
    return new EmulatorProcess(process, URI.create(endpoint));
  }

  /** Serves until the parent closes standard input, so that it cannot outlive the parent. */
  public static void main(String[] arguments) throws IOException {
    EmulatorOptions options =
        new EmulatorOptions(Path.of(arguments[0]), HttpConnection.BUCKET)
            .setSegmentBytes(Integer.parseInt(arguments[1]));
    if (Boolean.parseBoolean(arguments[2])) {
      options.enableAudit(Pattern.compile(""));
    }
    try (Emulator emulator = Emulator.start(options)) {
      System.out.println(emulator.getEndpoint());
      System.in.readAllBytes();
    }
  }

  Duration getCpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  @Override
  public void close() {
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }
}
