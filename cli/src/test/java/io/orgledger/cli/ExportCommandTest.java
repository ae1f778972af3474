package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreReader;
import io.orgledger.api.StoreWriter;
import io.orgledger.backup.BackupListener;
import io.orgledger.backup.Exporter;
import io.orgledger.backup.Totals;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.internal.store.ObjectNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@Tag("slow")
class ExportCommandTest extends RestoreFixture {

  /** Interrupts an export once it has written {@code maxOrgCount} organizations. */
  private record Interrupter(long maxOrgCount) implements BackupListener {
    @Override
    public void onProblem(String message) {
      throw new AssertionError(message);
    }

    @Override
    public void onProgress(long orgCount) {
      if (orgCount == maxOrgCount) {
        throw new CancellationException();
      }
    }
  }

  @Test
  void refusesToResumeFromAnotherClusterAtTheSameLocation() throws IOException {
    expectJson(0, source.importText("{'org':'acme'}"));
    expectJson(0, target.importText("{'org':'globex'}"));
    source
        .emulator
        .createAdminClient()
        .addFault(
            FaultRule.of(FaultRule.Action.ERROR).withNamePattern(ObjectNames.getHeadName("acme")));
    expectJson(1, source.runCommand("export", "--json", "--timeout=4s", backup.toString()));
    Path checkpoint = Path.of(backup + ".checkpoint");
    Files.writeString(
        checkpoint,
        Files.readString(checkpoint)
            .replace(
                source.emulator.getEndpoint().toString(),
                target.emulator.getEndpoint().toString()));

    assertThat(target.runCommand("export", "--resume", backup.toString()).err())
        .contains("is an export of cluster");
  }

  @Test
  void restoresLiveStateWithRequestIdsTimersAndOutbox() throws Exception {
    source.startReplica();
    Instant now = Instant.now();
    for (int day = 0; day < 5; day++) {
      source.postEvent("acme", "e" + day, 10, now.minus(Duration.ofDays(day)));
    }
    source.requestJson("GET", "/v1/orgs/only-read/usage", "");
    String invoice = "{'id':'i','currency':'EUR','lines':[{'amount':5}],'collect':true}";
    source.requestJson("POST", "/v1/orgs/acme/invoices", invoice);
    source.requestJson(
        "PUT",
        "/v1/orgs/acme/jobs/j",
        "{'run_at':'2999-01-01T00:00:00Z','action':{'type':'webhook'}}");

    ObjectNode exported =
        (ObjectNode) expectJson(0, source.runCommand("export", "--json", backup.toString()));
    ObjectNode imported =
        (ObjectNode) expectJson(0, target.runCommand("import", "--json", backup.toString()));

    assertThat(exported.remove("exported_orgs").asInt()).isEqualTo(1);
    assertThat(exported.get("outbox_entries").asInt()).isEqualTo(1);
    assertThat(exported.get("timers").asInt()).isEqualTo(1);
    // Each failed delivery attempt adds an id to those of the seven requests.
    assertThat(exported.get("request_ids").asInt()).isGreaterThanOrEqualTo(7);
    assertThat(
            imported
                .remove(
                    List.of(
                        "created_orgs", "already_imported_orgs", "conflicting_orgs", "bad_lines"))
                .equals(exported))
        .as(imported.toString())
        .isTrue();
    assertThat(readItems(exportTarget())).containsExactlyInAnyOrderElementsOf(readItems(backup));

    target.startReplica();
    assertThat(
            target
                .requestJson("GET", "/v1/orgs/acme/deliveries", "")
                .at("/deliveries/0/status")
                .asText())
        .isEqualTo("paused");
    assertThat(target.postEvent("acme", "e0", 10, now)).isEqualTo("duplicate");
    assertThat(target.postEvent("acme", "e0", 11, now)).isEqualTo("rejected");
    assertThat(target.requestJson("POST", "/v1/orgs/acme/invoices", invoice).get("number").asInt())
        .isEqualTo(1);
    assertThat(
            target.requestJson("GET", "/v1/orgs/acme/usage", "").at("/meters/m/unbilled").asInt())
        .isEqualTo(50);
  }

  @Test
  void splitsALargeKeyIntoPartsAndRefusesATruncatedOrRenamedCopy() throws IOException {
    try (StoreWriter writer = StoreWriter.open(source.getLocation())) {
      writer
          .importKey(
              "large",
              transaction -> {
                transaction.put("m: not a meter", new byte[] {-1});
                transaction.put("value", new byte[1 << 20]);
                IntStream.range(0, 6000)
                    .forEach(index -> transaction.addRequestId(RequestId.of("id" + index)));
              })
          .join();
    }
    expectJson(0, source.runCommand("export", "--json", backup.toString()));
    List<String> lines = Files.readAllLines(backup);
    assertThat(lines).hasSizeGreaterThan(2);

    assertThat(target.importText(String.join("\n", lines.subList(0, 2))).err())
        .contains("part 3 does not follow");
    assertThat(target.importText(Files.readString(backup).replace("\"large\"", "'other'")).err())
        .contains("the checksum is wrong");
    assertThat(
            expectJson(0, target.runCommand("import", "--json", backup.toString()))
                .get("created_orgs")
                .asInt())
        .isEqualTo(1);
    assertThat(readItems(exportTarget()).stream().sorted().toList())
        .hasSize(6002)
        .isEqualTo(readItems(backup).stream().sorted().toList());
    assertThat(source.runCommand("export", backup.toString()).err()).contains("already exists");
  }

  @Test
  void resumesFromTheLastCheckpointWithEachOrganizationOnce() throws Exception {
    expectJson(
        0,
        source.importText(
            IntStream.range(0, 35)
                .mapToObj("{'org':'org-%d','meters':{'m':{'total':1}}}\n"::formatted)
                .collect(Collectors.joining())));
    assertThatThrownBy(() -> exportSource("source", false, 25))
        .isInstanceOf(CancellationException.class);
    assertThat(backup).doesNotExist();
    Files.writeString(Path.of(backup + ".partial"), "{\"org\":\"torn", StandardOpenOption.APPEND);

    assertThatThrownBy(() -> exportSource("other", true, -1))
        .hasMessageContaining("is an export of source");
    // An export that started over would be interrupted at the fifth organization.
    Totals totals = exportSource("source", true, 5);

    assertThat(totals.getCount(Totals.Count.EXPORTED_ORGS)).isEqualTo(35);
    assertThat(totals.toJson()).contains("\"total_usage\":{\"m\":\"35\"}");
    assertThat(
            expectJson(0, target.runCommand("import", "--json", backup.toString()))
                .get("created_orgs")
                .asInt())
        .isEqualTo(35);
  }

  private Totals exportSource(String name, boolean resume, long maxOrgCount)
      throws IOException, InterruptedException {
    try (StoreReader reader = StoreReader.open(source.getLocation())) {
      return new Exporter(reader, 4, 10, new Interrupter(maxOrgCount), backup)
          .exportStore(name, "cluster", resume);
    }
  }

  private Path exportTarget() throws IOException {
    Path file = directory.resolve("second.jsonl");
    expectJson(0, target.runCommand("export", "--json", file.toString()));
    return file;
  }

  private static List<String> readItems(Path file) throws IOException {
    List<String> items = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      JsonNode snapshot = ReplicaApi.MAPPER.readTree(line).path("snapshot");
      snapshot.path("items").forEach(item -> items.add(snapshot.get("version") + " " + item));
    }
    return items;
  }
}
