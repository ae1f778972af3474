package io.orgledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Cluster;
import io.orgledger.api.Empty;
import io.orgledger.api.KeyPage;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.api.StoreWriter;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.usage.Usage;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class FsckCommandTest {
  private static final String STORE = "s3://ledger/test";

  @TempDir Path dataDirectory;
  private Emulator emulator;
  private StringWriter output;

  @BeforeEach
  void startEmulator() throws IOException {
    emulator = Emulator.start(new EmulatorOptions(dataDirectory, "ledger"));
  }

  @AfterEach
  void stopEmulator() throws IOException {
    emulator.close();
  }

  private int executeFsck(String... flags) {
    List<String> arguments =
        new ArrayList<>(List.of("fsck", "--store", STORE, "--endpoint=" + emulator.getEndpoint()));
    arguments.addAll(List.of(flags));
    output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    return Main.execute(arguments, Map.of(), writer, writer);
  }

  private StoreLocation createLocation() {
    return StoreLocation.newBuilder()
        .addUrl(STORE)
        .addEndpoint(emulator.getEndpoint().toString())
        .build();
  }

  /** Returns the round of the imported key. */
  private long importKey(String key) {
    StoreLocation location = createLocation();
    try (StoreWriter writer = StoreWriter.open(location)) {
      writer.importKey(key, transaction -> transaction.put("large", new byte[100_000])).join();
    }
    try (StoreReader reader = StoreReader.open(location)) {
      return reader.query(key, Usage.READ, Empty.INSTANCE).join().round();
    }
  }

  private void putText(String name) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(emulator.getEndpoint() + "/ledger/test/" + name))
            .version(HttpClient.Version.HTTP_1_1)
            .PUT(HttpRequest.BodyPublishers.ofString("x"))
            .build();
    assertThat(
            HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.discarding())
                .statusCode())
        .isEqualTo(200);
  }

  @Test
  void ignoresClustersWhosePrefixStartsWithTheNameOfAnObject() {
    for (String suffix : List.of("", "/quarantine-2027", "/challenge-2027")) {
      Cluster.initialize(
          StoreLocation.newBuilder()
              .addUrl(STORE + suffix)
              .addEndpoint(emulator.getEndpoint().toString())
              .build());
    }

    assertThat(executeFsck()).as(output.toString()).isZero();
  }

  @Test
  void collectsGarbageAndFailsOnlyForDamage() throws Exception {
    long round = importKey("acme");
    String garbage = ObjectNames.getPageName("acme", 0, 1);
    putText(garbage);

    assertThat(executeFsck("--collect")).isZero();
    assertThat(output.toString().lines())
        .containsExactly(
            "collectable " + garbage + ": its key is at round " + round,
            "checked 1 keys, 3 pages, 0 logs and 0 runs: 0 damaged, 1 deleted");

    String head = ObjectNames.getHeadName("acme");
    putText(head);
    assertThat(executeFsck("--json")).isEqualTo(1);
    assertThat(output.toString().strip())
        .isEqualTo(
            """
            {"findings":[{"kind":"corrupt","object":"%s","detail":"truncated to 1 bytes"}],\
            "key_count":1,"page_count":2,"log_count":0,"run_count":0,"damage_count":1,\
            "deleted_count":0}\
            """
                .formatted(head));
  }

  @Test
  void reportsForeignObjectsThatKeyListingsSkip() throws Exception {
    importKey("acme");
    importKey("globex");
    String head = ObjectNames.getHeadName("acme");
    // The last name decodes to the key acme, but does not have its hash.
    List<String> names =
        List.of("heads/", "heads/.DS_Store", "heads/zz/", head + ".bak", "heads/00000000-YWNtZQ");
    for (String name : names) {
      putText(name);
    }
    putText("pages/");

    List<String> keys = new ArrayList<>();
    try (StoreReader reader = StoreReader.open(createLocation())) {
      String cursor = null;
      do {
        KeyPage page = reader.listKeys(cursor, 1).join();
        keys.addAll(page.keys());
        cursor = page.nextCursor();
      } while (cursor != null);
    }
    assertThat(keys).containsExactlyInAnyOrder("acme", "globex");

    assertThat(executeFsck("--collect")).isZero();
    assertThat(output.toString().lines())
        .hasSize(names.size() + 2)
        .containsAll(
            names.stream()
                .map(name -> "unreferenced " + name + ": not the name of a head")
                .toList())
        .contains("unreferenced pages/: not the name of a page")
        .endsWith("checked 2 keys, 4 pages, 0 logs and 0 runs: 0 damaged, 0 deleted");
  }

  @Test
  void failsForPrefixWithoutCluster() {
    assertThat(executeFsck()).isEqualTo(1);
    assertThat(output.toString()).contains(STORE);
  }

  @Test
  void explainsInvalidParallelism() {
    assertThat(executeFsck("--parallelism=0")).isEqualTo(2);
    assertThat(output.toString()).contains("--parallelism must be from 1 to 1024, got 0");
  }
}
