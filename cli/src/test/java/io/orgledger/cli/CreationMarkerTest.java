package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Cluster;
import io.orgledger.api.KeyPage;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreReader;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.direct.MarkerBackfill;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectNames;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Creation markers of keys that no log lists, and of keys from below feature level 3. */
@Tag("slow")
@Timeout(90)
class CreationMarkerTest extends RestoreFixture {
  private static final String HEAD_NAME = ObjectNames.getHeadName("org-0");
  private static final String MARKER_NAME = ObjectNames.getCreationMarkerName("org-0");

  @Test
  void everyCommandReportsDeletedHeadOfKeyWithoutHolder() throws Exception {
    importOrgs(2);

    deleteObject(HEAD_NAME);

    assertThat(source.runCommand("get", "org-0").exitCode()).isEqualTo(1);
    assertThat(source.importText("{'org':'org-0'}").err()).contains(HEAD_NAME);
    CommandResult fsck = source.runCommand("fsck");
    assertThat(fsck.exitCode()).isEqualTo(1);
    assertThat(fsck.out() + fsck.err()).contains(HEAD_NAME);
    assertThat(
            expectJson(1, source.runCommand("export", "--json", backup.toString()))
                .path("unreadable_orgs")
                .asInt())
        .isEqualTo(1);
    source.startReplica();
    assertThat(source.requestJson("GET", "/v1/orgs", "").findValuesAsText("org"))
        .containsExactlyInAnyOrder("org-0", "org-1");
    assertThat(source.requestJson("GET", "/v1/lost-heads", "").at("/orgs/0").asText())
        .isEqualTo("org-0");
    assertThat(readObjects()).doesNotContainKey(HEAD_NAME);
  }

  @Test
  void repeatedImportPutsMarkerThatInterruptedOneLacks() throws Exception {
    importOrgs(1);
    deleteObject(MARKER_NAME);

    importOrgs(1);

    assertThat(readObjects()).containsKey(MARKER_NAME);
  }

  @Test
  void importOfNewKeyReadsNoLog() throws Exception {
    source.startReplica();
    source.postEvent("other", "e", 1, Instant.now());
    source.stopReplica();
    source
        .emulator
        .createAdminClient()
        .addFault(FaultRule.of(FaultRule.Action.ERROR).withNamePattern("/root$"));

    CommandResult result = source.importText("{'org':'org-0'}", "--timeout=2");

    assertThat(expectJson(0, result).path("created_orgs").asInt()).isEqualTo(1);
  }

  @Test
  void listsEachKeyOnceWhicheverOfItsObjectsExist() throws Exception {
    List<String> orgs = importOrgs(2300);
    for (int index = 0; index < 150; index++) {
      String org = orgs.get(index);
      deleteObject(
          index % 3 == 0 ? ObjectNames.getHeadName(org) : ObjectNames.getCreationMarkerName(org));
    }

    try (StoreReader reader = StoreReader.open(source.getLocation())) {
      for (int limit : new int[] {37, 1000, 5000}) {
        List<String> listed = new ArrayList<>();
        String cursor = null;
        do {
          KeyPage page = reader.listKeys(cursor, limit).join();
          listed.addAll(page.keys());
          cursor = page.nextCursor();
        } while (cursor != null);
        assertThat(listed.stream().sorted()).isEqualTo(orgs.stream().sorted().toList());
      }
      assertThat(reader.listKeysWithoutHead().join()).hasSize(50);
    }
  }

  @Test
  void backfillResumesAndMarksKeyWhoseHeadIsAlreadyDeleted() throws Exception {
    Cluster.initialize(source.getLocation(), /* featureLevel= */ 2);
    importOrgs(1200);
    source.startReplica();
    source.postEvent("org-0", "e", 1, Instant.now());
    source.stopReplica();
    deleteObject(HEAD_NAME);
    assertThat(countMarkers()).isZero();
    raiseFeatureLevel();

    StoreWorkers workers =
        StoreWorkers.open(source.getLocation(), StoreAccessSettings.DEFAULT, true);
    try {
      assertThat(MarkerBackfill.markNextPage(workers).join()).isFalse();
      assertThat(countMarkers()).isEqualTo(1000);
      assertThat(MarkerBackfill.markNextPage(workers).join()).isTrue();
    } finally {
      workers.close();
    }

    assertThat(countMarkers()).isEqualTo(1200);
  }

  @Test
  void replicaMarksOlderKeysWithoutHolder() throws Exception {
    Cluster.initialize(source.getLocation(), /* featureLevel= */ 2);
    importOrgs(3);
    raiseFeatureLevel();

    source.startReplica();

    TestDeployment.waitUntil(() -> readObjects().containsKey(ObjectNames.CREATION_MARKER_SCAN));
    assertThat(countMarkers()).isEqualTo(3);
  }

  /** The replica learns of the rise some seconds later, and until then puts no marker. */
  @Test
  void reportsDeletedHeadOfKeyThatIsCreatedRightAfterMigrate() throws Exception {
    Cluster.initialize(source.getLocation(), /* featureLevel= */ 2);
    source.startReplica();
    // The replica has just polled the level.
    TestDeployment.waitUntil(
        () -> Bucket.readRecord(source.getLocation()).getRiseAllowedSinceMillis() != 0);
    expectJson(0, source.runCommand("migrate", "--json"));
    source.postEvent("org-0", "e", 1, Instant.now());

    deleteObject(HEAD_NAME);

    assertThat(source.runCommand("get", "org-0").exitCode()).as("exit code of get").isEqualTo(1);
  }

  private void raiseFeatureLevel() {
    try (EventLoop loop = new EventLoop(Throwable::printStackTrace, false)) {
      Bucket.open(loop, source.getLocation(), new Metrics())
          .updateRecord(record -> record.setFeatureLevel(3));
    }
  }

  private List<String> importOrgs(int count) throws Exception {
    List<String> orgs = IntStream.range(0, count).mapToObj(index -> "org-" + index).toList();
    expectJson(
        0, source.importText(orgs.stream().map("{'org':'%s'}"::formatted).collect(joining("\n"))));
    return orgs;
  }

  private long countMarkers() {
    return readObjects().keySet().stream()
        .filter(name -> name.startsWith(ObjectNames.CREATION_MARKER_PREFIX))
        .count();
  }

  private Map<String, ByteString> readObjects() {
    return GoldenFleet.readBucket(source.getLocation());
  }

  private void deleteObject(String name) throws Exception {
    URI uri = source.emulator.getEndpoint().resolve("/ledger/test/" + name);
    HttpClient.newHttpClient()
        .send(HttpRequest.newBuilder(uri).DELETE().build(), HttpResponse.BodyHandlers.discarding());
  }
}
