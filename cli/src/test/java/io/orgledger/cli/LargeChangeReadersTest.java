package io.orgledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Readers of changes that each need most of the memory budget wait for each other. */
@Tag("slow")
@Timeout(180)
class LargeChangeReadersTest {
  private static final int VALUE_LENGTH = 7_000_000;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @Test
  void answersConcurrentReaders(@TempDir Path directory) throws Exception {
    var settings =
        new ProcessSettings(
            ProcessSettings.getCurrentLauncher(),
            List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"),
            List.of(),
            List.of());
    var replicaSettings =
        new ProcessSettings(
            settings.launcher(), settings.javaOptions(), List.of(), List.of("--warm-up=false"));
    try (var store = new LocalStore(directory, 1, settings);
        var cluster =
            new LocalCluster(
                directory, store.getAddress(), replicaSettings, LocalCluster.Routing.DIRECT)) {
      store.start();
      cluster.addReplicas(1);
      URI url = cluster.getUrls().get(0);
      saveLargeValue(url);
      TestDeployment.waitUntil(
          () -> sendGet(url.resolve("/v1/changes")).join().body().length > VALUE_LENGTH);

      for (String path : List.of("/v1/changes", "/v1/orgs/acme/changes")) {
        for (int round = 0; round < 3; round++) {
          assertThat(Stream.generate(() -> sendGet(url.resolve(path))).limit(3).toList())
              .extracting(response -> response.join().statusCode())
              .as("the statuses of %s", path)
              .containsOnly(200);
        }
      }
    }
  }

  private void saveLargeValue(URI url) throws Exception {
    String body =
        "{\"operations\":[{\"type\":\"put\",\"name\":\"document\",\"value\":\"%s\"}]}"
            .formatted("x".repeat(VALUE_LENGTH));
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve("/v1/orgs/acme/transactions"))
            .header("Idempotency-Key", "put")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    TestDeployment.waitUntil(
        () -> client.send(request, BodyHandlers.discarding()).statusCode() == 200);
  }

  private CompletableFuture<HttpResponse<byte[]>> sendGet(URI url) {
    return client.sendAsync(HttpRequest.newBuilder(url).build(), BodyHandlers.ofByteArray());
  }
}
