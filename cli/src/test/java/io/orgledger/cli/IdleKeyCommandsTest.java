package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.orgledger.api.Empty;
import io.orgledger.api.OwnershipListener;
import io.orgledger.api.Pauses;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreWriter;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The fleet's commands see idle keys, activate none, and omit the due index. */
@Timeout(60)
@Tag("slow")
class IdleKeyCommandsTest {
  @TempDir Path directory;
  private TestDeployment deployment;

  @BeforeEach
  void startStore() throws IOException {
    deployment = new TestDeployment(directory.resolve("first"));
  }

  @AfterEach
  void stopStore() throws IOException {
    deployment.close();
  }

  @Test
  void listsAndExportsIdleKeys() throws Exception {
    deployment.startReplica(
        WebhookHandler.UNCONFIGURED, Replica.newBuilder().setIdleTimeout(Duration.ofMillis(200)));
    deployment.sendRequest(
        "PUT",
        "/v1/orgs/acme/jobs/once",
        "{'run_at': '2100-01-01T00:00:00Z', 'action': {'type': 'event', 'meter': 'seats', 'quantity': 1}}");
    waitUntil(() -> deployment.getMetric("idle_releases_total") == 1);

    assertThat(deployment.requestJson("GET", "/v1/orgs", "").path("orgs")).hasSize(1);
    assertThat(deployment.requestJson("GET", "/v1/jobs", "").path("jobs")).hasSize(1);
    Path file = directory.resolve("export.jsonl");
    expectJson(0, deployment.runCommand("export", "--json", file.toString()));
    assertThat(file).content().contains("acme").doesNotContain("orgledger/due");
    assertThat(expectJson(0, deployment.runCommand("fsck", "--json")).path("key_count").asInt())
        .isEqualTo(1);
    assertThat(deployment.getMetric("held_keys")).isZero();
    assertThat(deployment.getMetric("idle_releases_total")).isEqualTo(1);
  }

  @Test
  void indexesImportedKeyWithoutTakeover() throws Exception {
    importKey("later", Duration.ofDays(30));
    importKey("now", Duration.ZERO);
    assertThat(deployment.runCommand("fsck").exitCode()).isZero();
    List<String> acquiredKeys = new CopyOnWriteArrayList<>();
    OwnershipListener listener =
        new OwnershipListener() {
          @Override
          public void onKeyAcquired(String key, long round) {
            acquiredKeys.add(key);
          }

          @Override
          public void onKeyLost(String key, long round) {}
        };

    deployment.startReplica(
        WebhookHandler.UNCONFIGURED, Replica.newBuilder().addOwnershipListener(listener));

    waitUntil(() -> deployment.getMetric("timers_fired_total") == 1);
    waitUntil(() -> !readBucket().containsKey(ObjectNames.getDueMarkerName("later")));
    assertThat(acquiredKeys).containsExactly("now");
    assertThat(deployment.runCommand("fsck").exitCode()).isZero();
  }

  @Test
  void reportsIdleKeyWithoutEntry() throws Exception {
    importKey("acme", Duration.ofDays(30));
    Map<String, ByteString> objects = readBucket();
    objects.remove(ObjectNames.getDueMarkerName("acme"));
    deployment.close();
    deployment = new TestDeployment(directory.resolve("second"));
    GoldenFleetTest.putObjects(deployment, objects);

    var result = deployment.runCommand("fsck");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.out()).contains("key acme is idle and has scheduled work, but no entry");
  }

  @Test
  void wakesIdleKeyWhoseIndexHeadIsLost() throws Exception {
    importKey("acme", Duration.ofDays(30));
    deployment.startReplica();
    waitUntil(() -> !readBucket().containsKey(ObjectNames.getDueMarkerName("acme")));
    assertThat(deployment.getMetric("held_keys")).isZero();
    deployment.stopReplica();
    Map<String, ByteString> objects = readBucket();
    assertThat(objects.remove(ObjectNames.getHeadName(DueIndex.getIndexKey("acme")))).isNotNull();
    deployment.close();
    deployment = new TestDeployment(directory.resolve("second"));
    GoldenFleetTest.putObjects(deployment, objects);

    deployment.startReplica();

    waitUntil(() -> deployment.getMetric("held_keys") == 1);
    waitUntil(() -> deployment.getMetric("problems{kind=\"due_index\"}") == 1);
  }

  @Test
  void refusesImportOfIndexKey() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> importKey(DueIndex.getIndexKey("acme"), Duration.ZERO))
        .withMessageContaining("must not start with U+0000");
  }

  private Map<String, ByteString> readBucket() {
    return GoldenFleet.readBucket(deployment.getLocation());
  }

  private void importKey(String key, Duration timerDelay) {
    try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
      writer
          .importKey(
              key,
              content -> {
                content.setTimerAfter("timer", timerDelay, Pauses.RESUME, Empty.INSTANCE);
                content.setPaused(false);
              })
          .join();
    }
  }
}
