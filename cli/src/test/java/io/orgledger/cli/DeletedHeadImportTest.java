package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.orgledger.api.Cluster;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.internal.store.ObjectNames;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports an organization whose head was deleted from outside after its export. */
@Timeout(90)
@Tag("slow")
class DeletedHeadImportTest extends RestoreFixture {
  private static final String HEAD_NAME = ObjectNames.getHeadName("acme");
  private static final int LATER_EVENT_COUNT = 8;

  /** Keeps the write rate above that at which a replica attaches to a stream. */
  private static final int BATCH_EVENT_COUNT = 100;

  private final Instant timestamp = Instant.now();

  @ParameterizedTest
  @CsvSource({
    "false,false,2",
    "false,true,2",
    "true,false,2",
    "true,true,2",
    "true,false,3",
    "true,true,3"
  })
  void keepsWritesThatALogHas(boolean usesStream, boolean isSealed, int featureLevel)
      throws Exception {
    Cluster.initialize(source.getLocation(), featureLevel);
    source.startReplica();
    writeAroundExport();
    int laterEventCount = LATER_EVENT_COUNT;
    while (usesStream && source.getMetric("stream_segments_total") < 3) {
      postBatch(laterEventCount);
      laterEventCount += BATCH_EVENT_COUNT;
    }
    ByteString head = readObjects().get(HEAD_NAME);
    deleteObject(HEAD_NAME);
    if (isSealed) {
      source.stopReplica();
    }

    CommandResult result = source.runCommand("import", "--json", backup.toString());

    assertThat(expectJson(1, result).path("unreadable_orgs").asInt()).isEqualTo(1);
    assertThat(result.err())
        .contains(
            featureLevel == 2
                ? "absent, but a log lists its key"
                : "absent, but its key was created");
    assertThat(readObjects()).doesNotContainKey(HEAD_NAME);
    GoldenFleetTest.putObjects(source, Map.of(HEAD_NAME, head));
    assertThat(getTotal(source, "acme")).isEqualTo(1 + laterEventCount);
  }

  @Test
  void refusesAbsentKeyWhileALogIsDamaged() throws Exception {
    Cluster.initialize(source.getLocation(), /* featureLevel= */ 2);
    source.startReplica();
    writeAroundExport();
    source.stopReplica();
    deleteObject(HEAD_NAME);
    String rootName = findRootName();
    deleteObject(rootName);
    GoldenFleetTest.putObjects(source, Map.of(rootName, ByteString.copyFromUtf8("damaged")));

    CommandResult result = source.importText("{'org':'acme'}");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).contains(rootName);
    assertThat(readObjects()).doesNotContainKey(HEAD_NAME);
  }

  @Test
  void namesTheLogThatTheStoreDoesNotServe() throws Exception {
    Cluster.initialize(source.getLocation(), /* featureLevel= */ 2);
    source.startReplica();
    source.postEvent("other", "e", 1, timestamp);
    source.stopReplica();
    String logPrefix = findRootName().replace("root", "");
    source
        .emulator
        .createAdminClient()
        .addFault(FaultRule.of(FaultRule.Action.ERROR).withNamePattern("/root$"));

    CommandResult result = source.importText("{'org':'acme'}", "--timeout=2");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).contains(logPrefix);
  }

  /** A joining replica stores its member object before its first root. */
  @Test
  void importsBesideMemberWithoutRoot() throws Exception {
    Cluster.initialize(source.getLocation(), /* featureLevel= */ 2);
    source.startReplica();
    source.postEvent("other", "e", 1, timestamp);
    source.stopReplica();
    deleteObject(findRootName());

    assertThat(expectJson(0, source.importText("{'org':'acme'}")).get("created_orgs").asInt())
        .isEqualTo(1);
  }

  /** "A lost head" in docs/recovery.md. */
  @Test
  void recoversAllWritesInNewLocation() throws Exception {
    source.startReplica();
    writeAroundExport();
    deleteObject(HEAD_NAME);
    source.stopReplica();

    Path current = directory.resolve("current.jsonl");
    expectJson(1, source.runCommand("export", "--json", current.toString()));
    expectJson(1, target.runCommand("import", "--json", "--allow-incomplete", current.toString()));
    JsonNode totals = expectJson(1, importBackup());
    assertThat(totals.get("created_orgs").asInt()).isEqualTo(1);
    assertThat(totals.get("conflicting_orgs").asInt()).isEqualTo(1);
    target.startReplica();
    postLaterEvents(target, "acme");

    assertThat(getTotal(target, "acme")).isEqualTo(1 + LATER_EVENT_COUNT);
    assertThat(getTotal(target, "other")).isEqualTo(1 + LATER_EVENT_COUNT);
  }

  private void writeAroundExport() throws Exception {
    source.postEvent("acme", "exported", 1, timestamp);
    source.postEvent("other", "exported", 1, timestamp);
    exportSource();
    postLaterEvents(source, "acme");
    postLaterEvents(source, "other");
  }

  private void postLaterEvents(TestDeployment deployment, String org) throws Exception {
    for (int index = 0; index < LATER_EVENT_COUNT; index++) {
      assertThat(deployment.postEvent(org, "e" + index, 1, timestamp)).isEqualTo("saved");
    }
  }

  private void postBatch(int firstIndex) throws Exception {
    String event = "{'org':'acme','id':'e%d','meter':'m','quantity':1,'timestamp':'%s'}";
    source.sendRequest(
        "POST",
        "/v1/events",
        IntStream.range(firstIndex, firstIndex + BATCH_EVENT_COUNT)
            .mapToObj(index -> event.formatted(index, timestamp))
            .collect(joining(",", "{'events':[", "]}")));
  }

  private static int getTotal(TestDeployment deployment, String org) throws Exception {
    return expectJson(0, deployment.runCommand("get", org)).at("/meters/m/total").asInt();
  }

  private String findRootName() {
    return readObjects().keySet().stream()
        .filter(name -> name.endsWith("/root"))
        .findFirst()
        .orElseThrow();
  }

  private Map<String, ByteString> readObjects() {
    return GoldenFleet.readBucket(source.getLocation());
  }

  private void deleteObject(String name) throws Exception {
    var shard = source.getLocation().getShards().get(0);
    URI uri =
        source.emulator.getEndpoint().resolve("/" + shard.bucket() + "/" + shard.prefix() + name);
    HttpClient.newHttpClient()
        .send(HttpRequest.newBuilder(uri).DELETE().build(), HttpResponse.BodyHandlers.discarding());
  }
}
