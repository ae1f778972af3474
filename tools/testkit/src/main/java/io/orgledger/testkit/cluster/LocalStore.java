package io.orgledger.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.admin.Zone;
import io.orgledger.harness.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** One emulator process for each shard, and for each zonal bucket. */
public final class LocalStore implements AutoCloseable {
  private static final String BUCKET = "orgledger";
  private static final String PREFIX = "ledger/";

  // Static AWS settings, so that no credential chain is searched. The emulator accepts any.
  private static final String SECRET_KEY = "local-secret";
  private static final String REGION = "us-east-1";

  private final StoreAddress address;
  private final List<LocalEmulator> shards = new ArrayList<>();
  private final List<LocalZone> zones = new ArrayList<>();

  public LocalStore(Path directory, int shardCount, ProcessSettings settings) throws IOException {
    this(directory, shardCount, settings, /* zonalSettings= */ null);
  }

  /** With {@code zonalSettings}, the store also has a directory bucket in each of three zones. */
  public LocalStore(
      Path directory,
      int shardCount,
      ProcessSettings settings,
      @Nullable ProcessSettings zonalSettings)
      throws IOException {
    StoreLocation location =
        createLocation(shardCount, zonalSettings == null ? 0 : LocalZone.COUNT);
    address = new StoreAddress(location, LocalStore::getEnvironment);
    for (StoreLocation.Shard shard : location.getShards()) {
      int index = shards.size();
      shards.add(new LocalEmulator("store-" + index, index, shard, directory, settings));
    }
    for (StoreLocation.Shard bucket : location.getZonalBuckets()) {
      int index = zones.size();
      Zone zone = new Zone(index, LocalZone.COUNT);
      var emulator =
          new LocalEmulator(
              LocalZone.getBucketName(index),
              shardCount + index,
              bucket,
              directory,
              requireNonNull(zonalSettings).withFlags("--zone", zone.toString()));
      zones.add(new LocalZone(zone, emulator));
    }
  }

  private static StoreLocation createLocation(int shardCount, int zoneCount) throws IOException {
    var credentials = AwsBasicCredentials.create("local", SECRET_KEY);
    var location =
        StoreLocation.newBuilder()
            .addUrl("s3://" + BUCKET + "/" + PREFIX)
            .setRegion(REGION)
            .setCredentialsProvider(StaticCredentialsProvider.create(credentials));
    for (int index = 0; index < shardCount; index++) {
      location.addEndpoint("http://127.0.0.1:" + FreePorts.findPort());
    }
    for (int index = 0; index < zoneCount; index++) {
      location.addZonalUrl("s3://%s--local-az%d--x-s3/%s".formatted(BUCKET, index, PREFIX));
      location.addZonalEndpoint("http://127.0.0.1:" + FreePorts.findPort());
    }
    return location.build();
  }

  public StoreAddress getAddress() {
    return address;
  }

  /** Returns the zones, or none if the store has no zonal buckets. */
  public List<LocalZone> getZones() {
    return zones;
  }

  /** Returns every process that was started, including those that have exited. */
  public List<ServerProcess> getProcesses() {
    return listEmulators().stream().flatMap(emulator -> emulator.getProcesses().stream()).toList();
  }

  /** Starts all emulators, and waits until they serve. */
  public void start() throws IOException, InterruptedException {
    startEmulators(listEmulators());
  }

  /** Sends SIGKILL to the regional shards, and starts them again after {@code downtime}. */
  public void restartShards(Duration downtime) throws IOException, InterruptedException {
    shards.forEach(LocalEmulator::kill);
    Thread.sleep(downtime.toMillis());
    startEmulators(shards);
  }

  /** Sends SIGKILL to all emulators and waits for their exit. */
  public void kill() {
    listEmulators().forEach(LocalEmulator::kill);
  }

  @Override
  public void close() {
    kill();
  }

  /** A replica's access key id is its name, by which the emulator's fault rules select it. */
  private static Map<String, String> getEnvironment(String replicaName) {
    return Map.of(
        "AWS_ACCESS_KEY_ID",
        replicaName,
        "AWS_SECRET_ACCESS_KEY",
        SECRET_KEY,
        "AWS_REGION",
        REGION);
  }

  private List<LocalEmulator> listEmulators() {
    return Stream.concat(shards.stream(), zones.stream().map(LocalZone::bucket)).toList();
  }

  private static void startEmulators(List<LocalEmulator> emulators)
      throws IOException, InterruptedException {
    for (LocalEmulator emulator : emulators) {
      emulator.startProcess();
    }
    for (LocalEmulator emulator : emulators) {
      emulator.waitUntilReady();
    }
  }
}
