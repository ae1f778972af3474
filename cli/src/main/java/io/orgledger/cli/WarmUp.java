package io.orgledger.cli;

import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.ledger.Ledger;
import io.orgledger.server.LedgerServer;
import io.orgledger.server.ServerSettings;
import io.orgledger.testkit.load.AttemptListener;
import io.orgledger.testkit.load.HttpSettings;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadGenerator;
import io.orgledger.testkit.load.LoadSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * Has the JVM compile the write, forwarding and handoff paths before a replica joins, by running
 * them on two temporary replicas and an emulator on loopback. It never touches the real bucket.
 */
final class WarmUp {
  private static final String BUCKET = "warm-up";
  private static final int KEY_COUNT = 300;
  private static final int CONNECTION_COUNT = 50;
  private static final int PASS_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private WarmUp() {}

  static void run() throws IOException {
    Path directory = Files.createTempDirectory("orgledger-warm-up");
    try (Emulator emulator = Emulator.start(new EmulatorOptions(directory, BUCKET));
        Replica first = startReplica("warm-up-1", emulator.getEndpoint());
        Replica second = startReplica("warm-up-2", emulator.getEndpoint());
        LedgerServer server = startServer(first)) {
      List<URI> urls = List.of(URI.create(server.getUrl()));
      var settings =
          new LoadSettings(new KeySpace(KEY_COUNT, 0, 1), "calls", 1, 1, TIMEOUT, keyIndex -> null);
      var transports = new HttpSettings(() -> urls, CONNECTION_COUNT, null);
      try (var generator = new LoadGenerator(settings, transports, AttemptListener.NONE)) {
        for (int pass = 0; pass < PASS_COUNT; pass++) {
          generator.writeEveryKey(CONNECTION_COUNT).join();
        }
      }
      second.handOffKeys(Duration.ofMillis(500));
      first.handOffKeys(Duration.ofMillis(1));
    } finally {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private static Replica startReplica(String name, URI endpoint) {
    StoreLocation store =
        StoreLocation.newBuilder()
            .addUrl("s3://" + BUCKET)
            .addEndpoint(endpoint.toString())
            .setRegion("us-east-1")
            .setCredentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(BUCKET, BUCKET)))
            .build();
    Replica replica =
        Replica.newBuilder()
            .setName(name)
            .setStore(store)
            .setCommitInterval(Duration.ZERO)
            .setSlowCommandThreshold(TIMEOUT)
            .addApplication(Ledger.newApplication())
            .build();
    replica.start();
    return replica;
  }

  private static LedgerServer startServer(Replica replica) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return LedgerServer.start(
        replica,
        new ServerSettings(
            address, null, null, null, null, 1, ServerSettings.DEFAULT_MAX_IN_FLIGHT_BYTES));
  }
}
