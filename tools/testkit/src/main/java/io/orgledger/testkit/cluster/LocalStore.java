package io.orgledger.testkit.cluster;

import io.orgledger.api.StoreLocation;
import io.orgledger.harness.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** One emulator process per shard. A shard keeps its port and data directory across restarts. */
public final class LocalStore implements AutoCloseable {
  private static final String BUCKET = "orgledger";
  private static final String PREFIX = "ledger/";

  // Static AWS settings, so that no credential chain is searched. The emulator accepts any.
  private static final String SECRET_KEY = "local-secret";
  private static final String REGION = "us-east-1";

  private final Path directory;
  private final ProcessSettings settings;
  private final StoreAddress address;
  private final List<ServerProcess> processes = new CopyOnWriteArrayList<>();

  public LocalStore(Path directory, int shardCount, ProcessSettings settings) throws IOException {
    this.directory = directory;
    this.settings = settings;
    var credentials = AwsBasicCredentials.create("local", SECRET_KEY);
    var location =
        StoreLocation.newBuilder()
            .addUrl("s3://" + BUCKET + "/" + PREFIX)
            .setRegion(REGION)
            .setCredentialsProvider(StaticCredentialsProvider.create(credentials));
    for (int index = 0; index < shardCount; index++) {
      location.addEndpoint("http://127.0.0.1:" + FreePorts.findPort());
    }
    address = new StoreAddress(location.build(), LocalStore::getEnvironment);
  }

  public StoreAddress getAddress() {
    return address;
  }

  /** Returns every process that was started, including those that have exited. */
  public List<ServerProcess> getProcesses() {
    return processes;
  }

  /** Starts all shards, the first time or after {@link #kill}, and waits until they serve. */
  public void start() throws IOException, InterruptedException {
    List<ServerProcess> started = new ArrayList<>();
    for (URI endpoint : address.getEndpoints()) {
      started.add(startShard(started.size(), endpoint));
    }
    for (ServerProcess process : started) {
      process.waitUntilReady("/_admin/stats");
    }
  }

  /** Sends SIGKILL to all shards and waits for their exit. */
  public void kill() {
    processes.forEach(ServerProcess::kill);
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

  private ServerProcess startShard(int index, URI endpoint) throws IOException {
    String name = "store-" + index;
    List<String> arguments = new ArrayList<>(List.of("store", "--bucket", BUCKET));
    arguments.addAll(List.of("--listen", endpoint.getAuthority(), "--stats-prefix", PREFIX));
    arguments.addAll(List.of("--data-dir", directory.resolve(name).toString()));
    Path logDirectory = directory.resolve("logs");
    var process =
        new ServerProcess(name, index, endpoint, arguments, settings, Map.of(), logDirectory);
    processes.add(process);
    return process;
  }
}
