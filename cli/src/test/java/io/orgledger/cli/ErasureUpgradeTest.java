package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.harness.ChildProcess;
import io.orgledger.harness.ZstdFrames;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erases with processes of c3e1efa, and upgrades through 0ae465f to this release. */
@Timeout(180)
@EnabledIfSystemProperty(named = "format1.distribution", matches = ".+")
@EnabledIfSystemProperty(named = "format2.distribution", matches = ".+")
class ErasureUpgradeTest {
  private static final String MARKER = "personal-data";
  private static final String INVOICE =
      "{'id':'i','currency':'USD','metadata':{'name':'" + MARKER + "'}}";

  /** The erase request of the first ends up in an id page, and that of the second in its head. */
  private static final List<String> FORMAT1_ORGS = List.of("paged", "buffered");

  @TempDir Path directory;
  @TempDir Path backupDirectory;
  @AutoClose RecordingReceiver receiver;
  @AutoClose LocalStore store;

  private final List<String> launcher = ProcessSettings.getCurrentLauncher();

  @BeforeEach
  void startStore() throws Exception {
    receiver = new RecordingReceiver();
    store =
        new LocalStore(
            directory,
            1,
            new ProcessSettings(
                launcher, List.of("-XX:TieredStopAtLevel=1"), List.of(), List.of()));
    store.start();
  }

  @Test
  void removesErasedContentAndKeepsLaterWrites() throws Exception {
    try (LocalCluster format1Fleet = createReleasedFleet("format1")) {
      format1Fleet.addReplicas(1);
      eraseInFormat1(format1Fleet.getUrls().get(0));
      format1Fleet.getReplicas().get(0).terminate();
    }
    try (LocalCluster format2Fleet = createReleasedFleet("format2");
        LocalCluster newFleet =
            GoldenFleet.createCluster(launcher, directory.resolve("new"), store, receiver)) {
      format2Fleet.addReplicas(1);
      writeIdPages(format2Fleet.getUrls().get(0), "paged", "format2");
      format2Fleet.getReplicas().get(0).terminate();
      assertThat(listObjectsWithMarker()).isNotEmpty();
      var upgraded = newFleet.startReplica("upgraded");
      newFleet.waitUntilReady(upgraded);
      URI url = upgraded.getUrl();

      waitUntil(() -> listObjectsWithMarker().isEmpty());

      for (String org : FORMAT1_ORGS) {
        waitForCompletion(url, org);
        assertThat(send(url, "POST", org + "/invoices", "create", INVOICE).status()).isEqualTo(410);
        assertThat(send(url, "GET", org + "/invoices/later", "", "").status()).isEqualTo(200);
        assertThat(createLaterInvoice(url, org).answer().path("number").asInt()).isEqualTo(2);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"format1", "format2"})
  void removesErasedContentOfKeysThatEarlierReleaseImported(String importingRelease)
      throws Exception {
    try (LocalCluster format1Fleet = createReleasedFleet("format1")) {
      format1Fleet.addReplicas(1);
      eraseInFormat1(format1Fleet.getUrls().get(0));
      runReleasedCommand("format1", "export");
    }
    store.close();
    directory = directory.resolve("restored");
    receiver.close();
    startStore();
    runReleasedCommand(importingRelease, "import");
    assertThat(listObjectsWithMarker()).isNotEmpty();

    try (LocalCluster fleet =
        GoldenFleet.createCluster(launcher, directory.resolve("new"), store, receiver)) {
      fleet.addReplicas(1);
      waitUntil(() -> listObjectsWithMarker().isEmpty());
    }
  }

  private void runReleasedCommand(String release, String name) throws Exception {
    runCommand(getReleasedLauncher(release), name, backupDirectory.resolve("backup.jsonl"));
  }

  private void runCommand(List<String> commandLauncher, String name, Path file) throws Exception {
    List<String> command = new ArrayList<>(commandLauncher);
    command.addAll(List.of(name, file.toString()));
    command.addAll(store.getAddress().toFlags());
    Process process =
        ChildProcess.newBuilder(command, store.getAddress().environment().apply("tool"))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private LocalCluster createReleasedFleet(String release) throws Exception {
    return GoldenFleet.createCluster(
        getReleasedLauncher(release), directory.resolve(release), store, receiver);
  }

  private static List<String> getReleasedLauncher(String release) {
    return List.of(System.getProperty(release + ".distribution") + "/orgledger");
  }

  private void eraseInFormat1(URI url) throws Exception {
    for (String org : FORMAT1_ORGS) {
      send(url, "POST", org + "/invoices", "create", INVOICE);
      assertThat(send(url, "DELETE", org, "erase", "").status()).isEqualTo(200);
      createLaterInvoice(url, org);
    }
    writeIdPages(url, "paged", "format1");
    waitUntil(() -> listObjectsWithMarker().stream().anyMatch(name -> name.startsWith("pages/")));
  }

  private static void waitForCompletion(URI url, String org) throws Exception {
    waitUntil(() -> send(url, "GET", org + "/erasure", "", "").answer().hasNonNull("completed_at"));
  }

  private static Exchange createLaterInvoice(URI url, String org) throws Exception {
    return send(url, "POST", org + "/invoices", "later", "{'id':'later','currency':'USD'}");
  }

  /** Stores enough results for a checkpoint that flushes the request ids. */
  private static void writeIdPages(URI url, String org, String text) throws Exception {
    String job =
        "{'run_at':'2099-01-01T00:00:00Z','action':{'type':'webhook','payload':'%s'}}"
            .formatted(text.repeat(60_000 / text.length()));
    for (int index = 0; index < 6; index++) {
      assertThat(send(url, "PUT", org + "/jobs/" + text + index, text + index, job).status())
          .isBetween(200, 201);
    }
  }

  /** Resends a request whose key is moving. */
  private static Exchange send(
      URI url, String method, String path, String idempotencyKey, String singleQuoted)
      throws Exception {
    String body = singleQuoted.replace('\'', '"');
    AtomicReference<Exchange> exchange = new AtomicReference<>();
    waitUntil(
        () -> {
          exchange.set(Exchange.send(url, method, "/v1/orgs/" + path, idempotencyKey, body));
          return exchange.get().status() < 429;
        });
    return exchange.get();
  }

  private List<String> listObjectsWithMarker() {
    return GoldenFleet.readBucket(store.getAddress().location()).entrySet().stream()
        .filter(
            object ->
                new String(ZstdFrames.expandFrames(object.getValue().toByteArray()), ISO_8859_1)
                    .contains(MARKER))
        .map(Map.Entry::getKey)
        .toList();
  }
}
