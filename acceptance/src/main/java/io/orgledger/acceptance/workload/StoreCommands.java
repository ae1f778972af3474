package io.orgledger.acceptance.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.history.Request;
import io.orgledger.harness.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the store through the command line, and records the output. */
final class StoreCommands {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Recorder recorder;
  private volatile Deployment deployment;

  StoreCommands(Deployment deployment, Recorder recorder) {
    this.deployment = deployment;
    this.recorder = recorder;
  }

  void readUsage(String org) {
    recordCommand(Request.ofRead(Kind.STORE_USAGE, org), "get", org);
  }

  void readEntries(String org) {
    recordCommand(Request.ofRead(Kind.STORE_ENTRIES, org), "get", "--entries", org);
  }

  Call runRestore(String org, long version) {
    return recordCommand(
        Request.ofRead(Kind.RESTORE, org, Long.toString(version)),
        "restore",
        "--json",
        "--at-version=" + version,
        org);
  }

  /** The cluster exists, so this must change nothing and print its id. */
  void runInit() {
    recordCommand(Request.ofRead(Kind.INIT, "", deployment.endpoint()), "init");
  }

  /** Also deletes garbage, which must be safe beside live replicas. */
  void runFsck() {
    recordCommand(Request.ofRead(Kind.FSCK, ""), "fsck", "--json", "--collect");
  }

  /** Promotes the store of {@code promoted}, which all further commands use. */
  void runPromote(Deployment promoted, boolean isPrimaryLost, BooleanSupplier waitForOldProcesses) {
    deployment = promoted;
    long startMicros = recorder.getTimeMicros();
    Output output =
        isPrimaryLost
            ? runCommand("promote", "--json", "--primary-lost")
            : runCommand("promote", "--json");
    Export export = exportStore();
    if (!output.succeeded() || !export.output().succeeded()) {
      throw new IllegalStateException(
          "promote or the following export failed: " + output.stderr() + export.output().stderr());
    }
    ObjectNode response =
        Json.newObject(
            "old_processes_exited",
            waitForOldProcesses.getAsBoolean(),
            "versions",
            export.versions());
    recorder.recordCall(
        Request.ofRead(Kind.PROMOTE, "", isPrimaryLost ? "primary-loss" : "planned"),
        startMicros,
        200,
        ((ObjectNode) Json.parseText(output.stdout())).setAll(response));
  }

  /** Records the exported version of each of {@code orgs}, or 0 if the export lacks it. */
  void runExport(List<String> orgs) {
    long startMicros = recorder.getTimeMicros();
    Export export = exportStore();
    if (export.output().succeeded()) {
      for (String org : orgs) {
        JsonNode response = Json.newObject("version", export.versions().getOrDefault(org, 0L));
        recorder.recordCall(Request.ofRead(Kind.EXPORT, org), startMicros, 200, response);
      }
    } else {
      recorder.recordCall(
          Request.ofRead(Kind.EXPORT, ""),
          startMicros,
          Call.NO_RESPONSE,
          Json.parseText(export.output().stderr()));
    }
  }

  private record Export(Output output, Map<String, Long> versions) {}

  private Export exportStore() {
    try {
      Path directory = Files.createTempDirectory("acceptance");
      Path file = directory.resolve("export.jsonl");
      Output output = runCommand("export", file.toString());
      Map<String, Long> versions = output.succeeded() ? readVersions(file) : Map.of();
      try (Stream<Path> files = Files.list(directory)) {
        for (Path outputFile : files.toList()) {
          Files.delete(outputFile);
        }
      }
      Files.delete(directory);
      return new Export(output, versions);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the export", e);
    }
  }

  private static Map<String, Long> readVersions(Path exportFile) throws IOException {
    try (Stream<String> lines = Files.lines(exportFile)) {
      return lines
          .map(Json::parseText)
          .collect(
              Collectors.toMap(
                  part -> Json.getText(part, "org"),
                  part -> part.at("/snapshot/version").asLong(),
                  Math::max));
    }
  }

  private Call recordCommand(Request request, String... arguments) {
    long startMicros = recorder.getTimeMicros();
    Output output = runCommand(arguments);
    return recorder.recordCall(
        request,
        startMicros,
        output.succeeded() ? 200 : Call.NO_RESPONSE,
        Json.parseText(output.stdout().isBlank() ? output.stderr() : output.stdout()));
  }

  private record Output(boolean succeeded, String stdout, String stderr) {}

  private Output runCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(deployment.launcher()));
    command.addAll(List.of(arguments));
    command.addAll(deployment.listStoreFlags());
    Map<String, String> environment = new HashMap<>(deployment.environment());
    environment.put("ORGLEDGER_ADMIN_TOKEN", deployment.adminToken());
    try {
      Path stdoutFile = Files.createTempFile("acceptance", ".out");
      Path stderrFile = Files.createTempFile("acceptance", ".err");
      try {
        Process process =
            ChildProcess.newBuilder(command, environment)
                .redirectOutput(stdoutFile.toFile())
                .redirectError(stderrFile.toFile())
                .start();
        if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
          process.destroyForcibly().waitFor();
        }
        return new Output(
            process.exitValue() == 0, Files.readString(stdoutFile), Files.readString(stderrFile));
      } finally {
        Files.delete(stdoutFile);
        Files.delete(stderrFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot run " + command, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while running " + command, e);
    }
  }
}
