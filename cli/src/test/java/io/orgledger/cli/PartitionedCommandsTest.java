package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.orgledger.api.KeyPartition;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class PartitionedCommandsTest {
  private static final List<String> ORGS =
      IntStream.range(0, 40).mapToObj(index -> "org-" + index).toList();
  private static final List<String> PARTITIONS = List.of("1/3", "2/3", "3/3");

  @TempDir Path directory;
  private TestDeployment source;
  private TestDeployment target;

  @BeforeEach
  void importOrgs() throws IOException {
    source = new TestDeployment(directory.resolve("source"));
    target = new TestDeployment(directory.resolve("target"));
    String line =
        "{'org':'%s','meters':{'m':{'total':2}},'jobs':[{'id':'j','run_at':'2100-01-01T00:00:00Z',"
            + "'action':{'type':'event','meter':'m','quantity':1}}]}\n";
    String text = ORGS.stream().map(line::formatted).collect(Collectors.joining());
    for (String partition : PARTITIONS) {
      JsonNode totals = expectJson(0, source.importText(text, "--partition", partition));
      assertThat(totals.path("created_orgs").asInt()).isEqualTo(listOrgs(partition).size());
    }
  }

  @AfterEach
  void stopStores() throws IOException {
    source.close();
    target.close();
  }

  private static List<String> listOrgs(String partition) {
    return ORGS.stream().filter(KeyPartition.parse(partition)::containsKey).toList();
  }

  private String exportPartition(String partition, String exportId) throws IOException {
    String file = directory.resolve(exportId + partition.replace('/', '-')).toString();
    expectJson(
        0,
        source.runCommand(
            "export", "--json", "--partition", partition, "--export-id", exportId, file));
    return file;
  }

  private void assertImportRefused(String cause, String... arguments) {
    List<String> command = new ArrayList<>(List.of("import"));
    command.addAll(List.of(arguments));
    CommandResult result = target.runCommand(command.toArray(String[]::new));
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).contains(cause);
    assertThat(target.runCommand("fsck").exitCode()).as("the target has no cluster").isEqualTo(1);
  }

  @Test
  void importsOnlyCompleteSetOfPartitions() throws IOException {
    String first = exportPartition("1/3", "monday");
    String second = exportPartition("2/3", "monday");
    String third = exportPartition("0/3", "monday");
    List<String> lines = Files.readAllLines(Path.of(third));
    Path truncated = Files.write(directory.resolve("truncated"), lines.subList(0, 2));

    assertImportRefused("lacks partition 2/3, 3/3", first);
    assertImportRefused("lacks partition 2/3", "--dry-run", first, third);
    assertImportRefused("lacks partition 2/3", "--partition", "1/2", first);
    assertImportRefused("is given twice", first, second, third, second);
    assertImportRefused("different exports", first, second, exportPartition("3/3", "tuesday"));
    assertImportRefused("different exports", first, second, exportPartition("2/2", "monday"));
    assertImportRefused("by itself", first, exportPartition("1/1", "monday"));
    assertImportRefused(
        truncated + ": the export is truncated", first, second, truncated.toString());

    JsonNode partial =
        expectJson(0, target.runCommand("import", "--json", "--partition", "2/3", second));
    assertThat(partial.path("created_orgs").asInt()).isEqualTo(listOrgs("2/3").size());
    JsonNode incomplete =
        expectJson(1, target.runCommand("import", "--json", "--allow-incomplete", first));
    assertThat(incomplete.path("created_orgs").asInt()).isEqualTo(listOrgs("1/3").size());
    JsonNode whole = expectJson(0, target.runCommand("import", "--json", third, first, second));
    assertThat(whole.path("created_orgs").asInt()).isEqualTo(listOrgs("3/3").size());
    assertThat(whole.at("/total_usage/m").asText()).isEqualTo("80");
  }

  @Test
  void refusesPartitionOfClusterWithInternalOutboxes() {
    try (EventLoop loop = new EventLoop(error -> {})) {
      Bucket.openReadOnly(loop, source.getLocation(), new Metrics())
          .updateRecord(record -> record.setHasInternalOutboxes(true));
    }
    Path file = directory.resolve("export");

    CommandResult refused = source.runCommand("export", "--partition", "1/2", file.toString());

    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.err()).contains("separate partitions are not a consistent cut");
    assertThat(file).doesNotExist();
    CommandResult independent =
        source.runCommand("export", "--partition", "1/2", "--independent-keys", file.toString());
    assertThat(independent.exitCode()).isZero();
  }

  @Test
  void listsEachOrgAndJobInItsPartitionWithoutTakeover() throws Exception {
    source.startReplica();
    for (String partition : PARTITIONS) {
      JsonNode orgs = expectJson(0, source.runCommand("orgs", "--json", "--partition", partition));
      JsonNode jobs =
          expectJson(
              0,
              source.runCommand("jobs", "--json", "--status", "paused", "--partition", partition));
      assertThat(orgs.findValuesAsText("org"))
          .containsExactlyInAnyOrderElementsOf(listOrgs(partition));
      assertThat(jobs.findValuesAsText("org"))
          .containsExactlyInAnyOrderElementsOf(listOrgs(partition));
    }
    assertThat(source.getMetric("held_keys")).isZero();
    assertThat(source.runCommand("orgs", "--partition", "4/3").exitCode()).isEqualTo(2);
    assertThat(source.requestJson("GET", "/v1/orgs?partition=1/257", "").path("status").asInt())
        .isEqualTo(400);
  }

  @Test
  void reportsEachFindingOfFsckInOnePartition() throws Exception {
    source.startReplica();
    for (String org : ORGS.subList(0, 10)) {
      assertThat(source.postEvent(org, "e", 1, Instant.now())).isEqualTo("saved");
    }
    Map<String, ByteString> objects = GoldenFleet.readBucket(source.getLocation());
    ByteString garbage = ByteString.copyFromUtf8("x");
    for (String org : List.of("org-0", "org-1", "org-2", "org-20", "org-21", "org-22")) {
      objects.remove(ObjectNames.getHeadName(org));
      objects.put(ObjectNames.getPageName(org, 1, 1), garbage);
    }
    objects.put(ObjectNames.getHeadName("org-30"), garbage);
    objects.put(ObjectNames.getRootName(7), garbage);
    objects.put(ObjectNames.CHALLENGE, garbage);
    GoldenFleetTest.putObjects(target, objects);
    JsonNode whole = expectJson(1, target.runCommand("fsck", "--json"));

    List<JsonNode> findings = new ArrayList<>();
    int keyCount = 0;
    for (String partition : PARTITIONS) {
      JsonNode report =
          ReplicaApi.MAPPER.readTree(
              target.runCommand("fsck", "--json", "--partition", partition).out());
      report.path("findings").forEach(findings::add);
      keyCount += report.path("key_count").asInt();
    }

    assertThat(whole.path("damage_count").asInt()).isGreaterThanOrEqualTo(9);
    assertThat(findings).containsExactlyInAnyOrderElementsOf(whole.path("findings"));
    assertThat(keyCount).isEqualTo(34);
  }
}
