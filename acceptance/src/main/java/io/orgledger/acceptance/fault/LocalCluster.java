package io.orgledger.acceptance.fault;

import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.history.Request;
import io.orgledger.acceptance.workload.Deployment;
import io.orgledger.acceptance.workload.Session;
import io.orgledger.acceptance.workload.Tasks;
import io.orgledger.harness.ChildProcess;
import io.orgledger.harness.FreePorts;
import io.orgledger.harness.LinkProxies;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;

/** The emulator and the replicas as child processes, with a proxy on each replica's links. */
public final class LocalCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String API_TOKEN = "acceptance-token";
  private static final String ADMIN_TOKEN = "acceptance-admin-token";
  static final String STORE_URL = "s3://acceptance";
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          "AWS_ACCESS_KEY_ID", "acceptance",
          "AWS_SECRET_ACCESS_KEY", "acceptance-secret",
          "AWS_REGION", "us-east-1",
          "JAVA_OPTS", "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1");

  /** The launcher may have to build the distribution first. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** Short enough that checkpoints and garbage collection overlap with the faults. */
  private static final String CHECKPOINT_PERIOD_SECONDS = "5";

  private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(1);

  /** A nonzero count of the logs that a replica writes segments for. */
  private static final Pattern STREAM_WRITER_METRIC =
      Pattern.compile("(?m)^orgledger_stream_attachments [1-9]");

  record Replica(String name, URI url, ManagedProcess process) {}

  record Store(int port, ManagedProcess process) {}

  private final String launcher;
  private final List<String> replicaFlags;
  private final Path directory;
  private final Recorder recorder;

  private final List<ManagedProcess> processes = new CopyOnWriteArrayList<>();
  private final List<Replica> replicas = new CopyOnWriteArrayList<>();
  private final List<String> unrequestedExits = new CopyOnWriteArrayList<>();
  private final LinkProxies links = new LinkProxies();
  private final HttpClient adminClient =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private volatile boolean restartsOnExit;
  private Store store;
  private boolean isForFaults;
  private int providerPort;
  private String webhookSecret = "";

  public LocalCluster(String launcher, List<String> replicaFlags, Path directory, Recorder recorder)
      throws IOException {
    this.launcher = launcher;
    this.replicaFlags = new ArrayList<>(replicaFlags);
    this.directory = directory;
    this.recorder = recorder;
    store = newStore("store");
  }

  /** Applies to the replicas that {@link #startProcesses} starts. */
  void addReplicaFlags(String... flags) {
    replicaFlags.addAll(List.of(flags));
  }

  Store newStore(String name) throws IOException {
    return newStore(name, "acceptance", "s3-standard");
  }

  Store newStore(String name, String bucket, String latencyModel) throws IOException {
    int port = FreePorts.findPort();
    List<String> arguments =
        List.of(
            "store",
            "--listen=" + HOST + ":" + port,
            "--data-dir=" + directory.resolve(name),
            "--bucket=" + bucket,
            "--latency=" + latencyModel);
    return new Store(port, newProcess(name, arguments, Map.of()));
  }

  /**
   * Starts everything. Without {@code isForFaults}, links have no proxies, and checkpoints their
   * default period.
   */
  public Deployment startProcesses(
      int replicaCount, boolean isForFaults, int providerPort, String webhookSecret)
      throws IOException {
    this.isForFaults = isForFaults;
    this.providerPort = providerPort;
    this.webhookSecret = webhookSecret;
    startStore();
    for (int index = 0; index < replicaCount; index++) {
      startReplica("replica-" + index, URI.create(formatEndpoint(FreePorts.findPort())));
    }
    return describeDeployment(store);
  }

  /** Kills the replicas and the store, and starts replicas of {@code newStore} at the same URLs. */
  void moveToStore(Store newStore, String namePrefix) throws IOException {
    killReplicasAndStore();
    store = newStore;
    List<Replica> oldReplicas = List.copyOf(replicas);
    replicas.clear();
    for (Replica replica : oldReplicas) {
      startReplica(namePrefix + replica.name(), replica.url());
    }
  }

  private void startReplica(String name, URI url) throws IOException {
    int peerPort = FreePorts.findPort();
    int advertisedPort = isForFaults ? FreePorts.findPort() : peerPort;
    int storeProxyPort = isForFaults ? FreePorts.findPort() : store.port();
    if (isForFaults) {
      links.openPeerProxy(name, advertisedPort, peerPort);
      links.openStoreProxy(name, storeProxyPort, store.port());
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "replica",
                "--name=" + name,
                "--listen=" + HOST + ":" + peerPort,
                "--advertise=" + HOST + ":" + advertisedPort,
                "--http=" + url.getAuthority(),
                "--store=" + STORE_URL,
                "--endpoint=" + formatEndpoint(storeProxyPort),
                "--webhook-url=http://" + HOST + ":" + providerPort + "/"));
    if (isForFaults) {
      arguments.add("--checkpoint-period=" + CHECKPOINT_PERIOD_SECONDS);
    }
    arguments.addAll(replicaFlags);

    ManagedProcess process =
        newProcess(
            name,
            arguments,
            Map.of(
                "ORGLEDGER_API_TOKEN",
                API_TOKEN,
                "ORGLEDGER_ADMIN_TOKEN",
                ADMIN_TOKEN,
                "ORGLEDGER_WEBHOOK_SECRET",
                webhookSecret));
    replicas.add(new Replica(name, url, process));
    process.startProcess();
  }

  Deployment describeDeployment(Store target) {
    return new Deployment(
        replicas.stream().map(Replica::url).toList(),
        API_TOKEN,
        ADMIN_TOKEN,
        launcher,
        STORE_URL,
        formatEndpoint(target.port()),
        ENVIRONMENT);
  }

  /** Returns once the emulator accepts connections. */
  public void startStore() {
    startStore(store);
  }

  void startStore(Store target) {
    target.process().startProcess();
    if (!Tasks.waitUntil(() -> isListening(target.port()), START_TIMEOUT)) {
      throw new IllegalStateException("the emulator did not start; see its log in " + directory);
    }
  }

  public void killReplicasAndStore() {
    restartsOnExit = false;
    replicas.forEach(replica -> replica.process().killProcess());
    store.process().killProcess();
  }

  public int getReplicaCount() {
    return replicas.size();
  }

  /** Sends SIGKILL to a replica, and starts it again. */
  public void restartReplica(int index) {
    replicas.get(index).process().killProcess();
    replicas.get(index).process().startProcess();
  }

  /** From now on starts a replica again when it exits by itself, as a supervisor would. */
  public void enableRestartOnExit() {
    restartsOnExit = true;
  }

  /** Describes each exit without a signal from here. */
  public List<String> getUnrequestedExits() {
    return List.copyOf(unrequestedExits);
  }

  List<Replica> getReplicas() {
    return replicas;
  }

  LinkProxies getLinks() {
    return links;
  }

  Store getStore() {
    return store;
  }

  /** Returns the first of {@code candidates} whose metrics show an attached log. */
  Optional<Replica> findStreamWriter(List<Replica> candidates) {
    return candidates.stream().filter(this::isStreamWriter).findFirst();
  }

  private boolean isStreamWriter(Replica replica) {
    HttpRequest request =
        HttpRequest.newBuilder(replica.url().resolve("/metrics"))
            .header("Authorization", "Bearer " + API_TOKEN)
            .timeout(METRICS_TIMEOUT)
            .build();
    return adminClient
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> STREAM_WRITER_METRIC.matcher(response.body()).find())
        // A replica that is restarting refuses the connection.
        .exceptionally(failure -> false)
        .join();
  }

  /** Sends a request to the emulator's list of fault rules. */
  void sendFaultRequest(String method, String body) {
    sendFaultRequest(store, method, body);
  }

  void sendFaultRequest(Store target, String method, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(formatEndpoint(target.port()) + "/_admin/faults"))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    var response = adminClient.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    if (response.statusCode() >= 300) {
      throw new IllegalStateException("the emulator refused " + body + ": " + response.body());
    }
  }

  static String formatEndpoint(int port) {
    return "http://" + HOST + ":" + port;
  }

  ManagedProcess newProcess(String name, List<String> arguments, Map<String, String> secrets) {
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(arguments);
    Map<String, String> environment = new HashMap<>(ENVIRONMENT);
    environment.putAll(secrets);
    var process =
        new ManagedProcess(
            ChildProcess.newBuilder(command, environment),
            directory.resolve(name + ".log"),
            handle -> links.setProcess(name, handle),
            exitCode -> recordExit(name, exitCode));
    processes.add(process);
    return process;
  }

  private void recordExit(String name, int exitCode) {
    String description = name + " exited by itself with code " + exitCode;
    Session.printProgress(description);
    unrequestedExits.add(description);
    recorder.recordCall(
        Request.ofRead(Kind.UNREQUESTED_EXIT, "", name),
        recorder.getTimeMicros(),
        200,
        Json.newObject("exit_code", exitCode));
    replicas.stream()
        .filter(replica -> restartsOnExit && replica.name().equals(name))
        .forEach(replica -> replica.process().startProcess());
  }

  private static boolean isListening(int port) {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    killReplicasAndStore();
    processes.forEach(ManagedProcess::killProcess);
    links.close();
  }
}
