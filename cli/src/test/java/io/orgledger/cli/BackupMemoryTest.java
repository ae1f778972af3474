package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreReader;
import io.orgledger.api.StoreWriter;
import io.orgledger.backup.BackupListener;
import io.orgledger.backup.Exporter;
import io.orgledger.backup.Totals;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the commands in JVMs whose heap is smaller than the organizations in flight. */
@Timeout(300)
@Tag("slow")
class BackupMemoryTest {
  private static final int LARGE_ORG_COUNT = 8;
  private static final int LARGE_ORG_BYTES = 6 << 20;
  private static final int QUEUED_ORG_COUNT = 64;
  private static final int ID_COUNT = 250_000;

  @TempDir Path directory;

  @Test
  void exportsImportsAndChecksMoreThanTheHeapHolds() throws Exception {
    String backup = directory.resolve("backup.jsonl").toString();
    try (var deployment = new TestDeployment(directory)) {
      try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
        for (int index = 0; index < LARGE_ORG_COUNT; index++) {
          int valueBytes = index == 0 ? 1 << 10 : 1 << 20;
          writer.importKey("org-" + index, org -> putValues(org, valueBytes)).join();
        }
        writer.importKey("busy", BackupMemoryTest::addIds).join();
      }

      JsonNode exported = runProcess(deployment, "test", "export", backup);
      JsonNode imported = runProcess(deployment, "restored", "import", backup);
      JsonNode checked = runProcess(deployment, "restored", "fsck");

      assertThat(exported.get("request_ids").asLong()).isEqualTo(ID_COUNT);
      assertThat(exported.get("library_entries").asLong()).isEqualTo(6 * 1024 + 7 * 6);
      assertThat(imported.get("request_ids")).isEqualTo(exported.get("request_ids"));
      assertThat(imported.get("library_entries")).isEqualTo(exported.get("library_entries"));
      assertThat(checked.get("key_count").asLong()).isEqualTo(LARGE_ORG_COUNT + 1);
    }
  }

  @Test
  void importsOrganizationsOfManySmallEntries() throws Exception {
    String entries =
        IntStream.range(0, 30_000)
            .mapToObj(index -> "\"k" + index + "\":1")
            .collect(Collectors.joining(","));
    Path file = directory.resolve("orgs.jsonl");
    Files.write(
        file,
        IntStream.range(0, 16)
            .mapToObj(index -> "{\"org\":\"org-" + index + "\",\"entries\":{" + entries + "}}")
            .toList());
    try (var deployment = new TestDeployment(directory)) {
      JsonNode imported = runProcess(deployment, "imported", "import", file.toString());

      assertThat(imported.get("created_orgs").asLong()).isEqualTo(16);
    }
  }

  @Test
  void exportsMoreThanTheHeapHoldsToBlockedOutput() throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
        for (int index = 0; index < QUEUED_ORG_COUNT; index++) {
          writer.importKey("org-" + index, org -> org.put("value", new byte[1 << 20])).join();
        }
      }

      JsonNode exported =
          runProcess(
              BlockedExport.class, deployment, "test", directory.resolve("backup").toString());

      assertThat(exported.asLong()).isEqualTo(QUEUED_ORG_COUNT);
    }
  }

  /** Blocks the output thread of an export until all scans have ended, and prints their count. */
  static final class BlockedExport {
    private BlockedExport() {}

    public static void main(String[] arguments) throws Exception {
      ExportCommand command = CommandLine.populateCommand(new ExportCommand(), arguments);
      List<CompletableFuture<?>> futures = new ArrayList<>();
      BackupListener listener =
          new BackupListener() {
            @Override
            public void onProblem(String message) {
              throw new AssertionError(message);
            }

            @Override
            public void onProgress(long orgCount) {
              futures.forEach(CompletableFuture::join);
            }
          };
      try (StoreReader reader =
          StoreReader.open(command.store.getLocation(), command.backup.getSettings())) {
        InvocationHandler handler =
            (proxy, method, values) -> {
              var future = (CompletableFuture<?>) method.invoke(reader, values);
              futures.add(future);
              return future;
            };
        var recordingReader =
            (StoreReader)
                Proxy.newProxyInstance(
                    StoreReader.class.getClassLoader(),
                    new Class<?>[] {StoreReader.class},
                    handler);
        Totals totals =
            new Exporter(
                    recordingReader, QUEUED_ORG_COUNT, QUEUED_ORG_COUNT, listener, command.file)
                .exportStore("source", "cluster", /* resume= */ false);
        System.out.println(totals.getCount(Totals.Count.EXPORTED_ORGS));
      }
    }
  }

  private static void putValues(ImportTransaction org, int valueBytes) {
    for (int index = 0; index < LARGE_ORG_BYTES / valueBytes; index++) {
      org.put("value-" + index, new byte[valueBytes]);
    }
  }

  private static void addIds(ImportTransaction org) {
    for (int index = 0; index < ID_COUNT; index++) {
      org.addRequestId(RequestId.of("event-" + index, org.getTime().minusSeconds(index)));
    }
    // The first of these is in the temporary file by now.
    org.addRequestId(RequestId.of("event-0", org.getTime()));
  }

  private JsonNode runProcess(TestDeployment deployment, String prefix, String... arguments)
      throws IOException, InterruptedException {
    return runProcess(Main.class, deployment, prefix, arguments);
  }

  private JsonNode runProcess(
      Class<?> mainClass, TestDeployment deployment, String prefix, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:ActiveProcessorCount=2",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
    command.addAll(List.of(arguments));
    command.add("--json");
    command.add("--store=s3://ledger/" + prefix);
    command.add("--endpoint=" + deployment.emulator.getEndpoint());
    Path errorFile = directory.resolve("stderr.txt");
    Process process = new ProcessBuilder(command).redirectError(errorFile.toFile()).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor())
          .as("%s: %s %s", arguments[0], output, Files.readString(errorFile))
          .isZero();
      return TestDeployment.parseJson(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
