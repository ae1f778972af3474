package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The files {@code golden/fleet-N.txt}, the bucket of a killed fleet with one object's name and
 * base64 body on each line, and {@code golden/fleet-N.json}, its {@link FleetRecording}. A released
 * file is never regenerated.
 */
public final class GoldenFleet {
  private GoldenFleet() {}

  /**
   * Runs the workload on processes of the launcher {@code arguments[0]}, with data in the directory
   * {@code arguments[1]}, and writes {@code arguments[2]} with both extensions.
   */
  public static void main(String[] arguments) throws Exception {
    List<String> launcher = List.of(arguments[0]);
    Path directory = Path.of(arguments[1]);
    try (var receiver = new RecordingReceiver();
        var store =
            new LocalStore(
                directory, 1, new ProcessSettings(launcher, List.of(), List.of(), List.of()));
        var cluster = createCluster(launcher, directory, store, receiver)) {
      store.start();
      FleetRecording recording = new FleetWorkload(receiver).run(cluster);
      cluster.killReplicas();
      ReplicaApi.MAPPER
          .writerWithDefaultPrettyPrinter()
          .writeValue(Path.of(arguments[2] + ".json").toFile(), recording);
      Files.write(
          Path.of(arguments[2] + ".txt"),
          readBucket(store.getAddress().location()).entrySet().stream()
              .map(
                  object ->
                      object.getKey()
                          + " "
                          + Base64.getEncoder().encodeToString(object.getValue().toByteArray()))
              .toList());
    }
  }

  static LocalCluster createCluster(
      List<String> launcher, Path directory, LocalStore store, RecordingReceiver receiver) {
    return new LocalCluster(
        directory,
        store.getAddress(),
        new ProcessSettings(
            launcher,
            List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"),
            List.of(),
            FleetWorkload.getReplicaFlags(receiver)),
        LocalCluster.Routing.DIRECT);
  }

  /** Returns the bodies of all objects by name. */
  static Map<String, ByteString> readBucket(StoreLocation location) {
    try (EventLoop loop = new EventLoop(Throwable::printStackTrace)) {
      var client =
          new StoreClient(
              Bucket.openReadOnly(loop, location, new Metrics()).getStore(), loop, () -> true);
      CompletableFuture<List<String>> names = new CompletableFuture<>();
      loop.execute(() -> client.listAll("", names::complete));
      Map<String, ByteString> objects = new TreeMap<>();
      for (String name : names.join()) {
        CompletableFuture<GetResult> result = new CompletableFuture<>();
        loop.execute(() -> client.get(GetRequest.of(name), result::complete));
        if (result.join() instanceof Found found) {
          objects.put(name, found.body());
        }
      }
      return objects;
    }
  }

  static Map<String, ByteString> loadObjects() throws IOException {
    return readResource("fleet-1.txt")
        .lines()
        .map(line -> line.split(" ", 2))
        .collect(
            Collectors.toMap(
                fields -> fields[0],
                fields -> ByteString.copyFrom(Base64.getDecoder().decode(fields[1]))));
  }

  static FleetRecording loadRecording() throws IOException {
    return ReplicaApi.MAPPER.readValue(readResource("fleet-1.json"), FleetRecording.class);
  }

  private static String readResource(String fileName) throws IOException {
    try (InputStream input = GoldenFleet.class.getResourceAsStream("/golden/" + fileName)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
