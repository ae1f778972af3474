package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.backup.BackupListener;
import io.orgledger.backup.Importer;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.store.ObjectNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
@Tag("slow")
class DamagedExportTest {
  /** Written by the last release of format 1, and never regenerated. */
  static final Path FORMAT_1_EXPORT = Path.of("src/test/resources/golden/export-1.jsonl");

  @TempDir Path directory;
  private TestDeployment source;
  private TestDeployment target;
  private int exportCount;

  @BeforeEach
  void startStores() throws IOException {
    source = new TestDeployment(directory.resolve("source"));
    target = new TestDeployment(directory.resolve("target"));
  }

  @AfterEach
  void stopDeployments() throws IOException {
    source.close();
    target.close();
  }

  @Test
  void refusesAnExportThatIsCutAtAnyLineOrLacksOne() throws IOException {
    List<String> lines = exportOrgs(0, "a", "b", "c");
    assertThat(lines).hasSize(4);

    for (int count = 1; count < lines.size(); count++) {
      assertRefused(lines.subList(0, count), "no intact manifest follows line " + count);
      List<String> remaining = new ArrayList<>(lines);
      remaining.remove(count - 1);
      assertRefused(remaining, "the manifest lists 3 lines, but 2 intact lines precede it");
    }
    assertRefused(lines.subList(3, 4), "the manifest lists 3 lines, but 0 intact");
  }

  @Test
  void refusesALineOfAnotherExport() throws IOException {
    List<String> first = exportOrgs(0, "a");
    List<String> second = exportOrgs(0, "b");
    String otherLine =
        second.stream().filter(line -> line.startsWith("{\"org\":\"b\"")).findFirst().orElseThrow();

    assertRefused(List.of(otherLine, first.get(1)), "checksum_sum is wrong");
  }

  @Test
  void findsAFlippedBitAndACutAtEveryByte() throws IOException {
    byte[] export = (String.join("\n", exportOrgs(0, "a")) + "\n").getBytes(UTF_8);
    for (int index = 0; index < export.length; index++) {
      byte[] flipped = export.clone();
      flipped[index] ^= (byte) (1 << (index % Byte.SIZE));
      assertThat(findProblems(flipped)).as("flip in byte %d", index).isNotEmpty();
      if (index > 0 && index < export.length - 1) {
        assertThat(findProblems(ByteString.copyFrom(export, 0, index).toByteArray()))
            .as("cut after %d bytes", index)
            .isNotEmpty();
      }
    }
    assertThat(findProblems(export)).isEmpty();
  }

  @Test
  void refusesAnExportThatOmittedAnUnreadableOrganization() throws Exception {
    exportOrgs(0, "a", "b", "c");
    GoldenFleetTest.putObjects(
        source, Map.of(ObjectNames.getHeadName("b"), ByteString.copyFromUtf8("damaged head")));
    List<String> lines = exportOrgs(1);

    assertRefused(lines, "org \"b\": the export is incomplete");
    JsonNode totals = expectJson(1, importLines(lines, "--allow-incomplete"));
    assertThat(totals.get("created_orgs").asInt()).isEqualTo(2);
  }

  @Test
  void acceptsOtherLineEndingsAndTheExportOfAnEmptyCluster() throws IOException {
    String text = "\uFEFF" + String.join("\r\n\r\n", exportOrgs(0, "a", "b"));
    assertThat(expectJson(0, importLines(List.of(text))).get("created_orgs").asInt()).isEqualTo(2);

    try (TestDeployment empty = new TestDeployment(directory.resolve("empty"))) {
      empty.startReplica();
      Path file = directory.resolve("empty.jsonl");
      expectJson(0, empty.runCommand("export", "--json", file.toString()));
      assertThat(expectJson(0, importLines(Files.readAllLines(file))).get("created_orgs").asInt())
          .isZero();
    }
  }

  @Test
  void importsAnExportOfFormat1WithAWarning() throws IOException {
    CommandResult result = importLines(Files.readAllLines(FORMAT_1_EXPORT), "--allow-unverified");

    assertThat(result.err()).contains("format 1 has no checksums");
    assertThat(expectJson(0, result))
        .isEqualTo(
            parseJson(
                """
                {'created_orgs':4,'already_imported_orgs':0,'conflicting_orgs':0,'bad_lines':0,
                'invoices':2,'jobs':2,'entries':2,'library_entries':23,'request_ids':10,'timers':5,
                'outbox_entries':4,'invoice_amounts':{'USD':'1000'},
                'total_usage':{'api_calls':'120','imported':'24','storage':'6'},
                'unbilled_usage':{'api_calls':'120','imported':'0','storage':'6'}}"""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          8AEAgIP0AShAKA==    | 9AEAgIP0AShAKA==    | has 61 unbilled, but its quarter hours have 60
          gIL0ASg=            | gIL0ASw=            | has 60 unbilled, but its quarter hours have 61
          DACAgfQBDA==        | HACAgfQBDA==        | 2 meters are intact, but the meter count is 3
          "mapi_calls"        | "mapi_cakls"        | but its quarter hours have
          CgRQbGFuEOgHMOgH    | CgRQbGFuEOgHMOkH    | differs from its lines
          i0000000000000001   | i0000000000000000   | is malformed
          "nfirst"            | "nfirsu"            | is not indexed
          "jrenewal"          | "jrenewam"          | has no intact job
          "timer":"renewal"   | "timer":"renewam"   | has no intact job
          "outbox_entry":"msg | "outbox_entry":"mrg | has no webhook
          "org":"ledger"      | "org":"ledges"      | cannot be renamed
          "snapshot"          | "snapshou"          | unknown member
          """)
  void refusesAnExportOfFormat1WhoseValuesDisagree(String text, String damagedText, String cause)
      throws IOException {
    List<String> lines = new ArrayList<>(Files.readAllLines(FORMAT_1_EXPORT));
    lines.replaceAll(
        line -> line.startsWith("{\"org\":\"ledger\"") ? line.replace(text, damagedText) : line);

    assertRefused(lines, cause);
  }

  @Test
  void importsFormat1ApplicationWithCommandNamedLikeTheLedgers() throws IOException {
    List<String> lines =
        Files.readAllLines(FORMAT_1_EXPORT).stream()
            .filter(line -> line.contains("\"timer\":") && !line.contains("job.fire"))
            .map(line -> line.replaceAll("\"command\":\"[^\"]*", "\"command\":\"job.fire"))
            .toList();

    assertThat(lines).isNotEmpty();
    assertRefused(lines, "has no intact job");
    expectJson(0, importLines(lines, "--format1-owner=application", "--allow-unverified"));
  }

  @Test
  void dryRunSendsNoStoreRequest() throws IOException {
    expectJson(0, importLines(exportOrgs(0, "a"), "--dry-run"));

    assertNoStoreRequest();
  }

  /** Adds {@code orgs} to the source, and returns the lines of its export. */
  private List<String> exportOrgs(int expectedExitCode, String... orgs) throws IOException {
    for (String org : orgs) {
      expectJson(0, source.importText("{'org':'" + org + "','meters':{'m':{'total':7}}}"));
    }
    Path file = directory.resolve("export-" + exportCount++ + ".jsonl");
    expectJson(expectedExitCode, source.runCommand("export", "--json", file.toString()));
    return Files.readAllLines(file);
  }

  private CommandResult importLines(List<String> lines, String... flags) throws IOException {
    Path file = Files.write(directory.resolve("restore.jsonl"), lines);
    List<String> arguments = new ArrayList<>(List.of("import", "--json", file.toString()));
    arguments.addAll(List.of(flags));
    return target.runCommand(arguments.toArray(String[]::new));
  }

  private void assertRefused(List<String> lines, String cause) throws IOException {
    CommandResult result = importLines(lines);
    assertThat(result.exitCode()).as(result.out()).isEqualTo(1);
    assertThat(result.err()).contains(cause, "nothing was imported");
    assertNoStoreRequest();
  }

  private void assertNoStoreRequest() throws IOException {
    var stats = target.emulator.createAdminClient().getStats();
    assertThat(stats.getRequestCount(RequestType.PUT) + stats.getRequestCount(RequestType.GET))
        .isZero();
  }

  private List<String> findProblems(byte[] content) throws IOException {
    List<String> problems = new CopyOnWriteArrayList<>();
    BackupListener listener =
        new BackupListener() {
          @Override
          public void onProblem(String message) {
            problems.add(message);
          }

          @Override
          public void onProgress(long orgCount) {}
        };
    Path file = Files.write(directory.resolve("damaged.jsonl"), content);
    boolean complete =
        new Importer(StoreAccessSettings.DEFAULT, listener).checkFiles(List.of(file)).isComplete();
    return complete ? List.of() : problems;
  }
}
