package io.orgledger.testkit.cluster;

import io.orgledger.harness.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Replica processes on one store. Faults are methods of {@link ServerProcess}. Thread safe. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration VIEW_TIMEOUT = Duration.ofMinutes(2);
  private static final int POLL_INTERVAL_MILLIS = 100;

  private final Path logDirectory;
  private final StoreAddress store;
  private final ProcessSettings settings;
  private final Routing routing;
  private final List<ServerProcess> processes = new CopyOnWriteArrayList<>();

  private int nextNameIndex;

  /** Decides how a replica reaches the store, and how its peers reach it. */
  public interface Routing {
    Routing DIRECT = (name, peerPort, store) -> store.toFlags();

    /**
     * Returns the store flags, and any {@code --advertise}, of a replica that is about to start.
     */
    List<String> createFlags(String name, int peerPort, StoreAddress store) throws IOException;

    default void onProcessStarted(ServerProcess process) {}
  }

  public LocalCluster(
      Path directory, StoreAddress store, ProcessSettings settings, Routing routing) {
    this.routing = routing;
    this.logDirectory = directory.resolve("logs");
    this.store = store;
    this.settings = settings;
  }

  /** Starts replicas under new names, and waits until every replica's view has them all. */
  public void addReplicas(int count) throws IOException, InterruptedException {
    List<ServerProcess> started = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      started.add(startReplica(createName()));
    }
    for (ServerProcess replica : started) {
      waitUntilReady(replica);
    }
    waitUntilViewsAgree();
  }

  /** Returns a replica name that this cluster has not used. */
  public synchronized String createName() {
    return "replica-" + nextNameIndex++;
  }

  /** Starts a replica on new ports, and returns before it is ready. */
  public ServerProcess startReplica(String name) throws IOException {
    return startReplica(name, List.of());
  }

  /** Like {@link #startReplica(String)}, with further flags for this process only. */
  public synchronized ServerProcess startReplica(String name, List<String> flags)
      throws IOException {
    int peerPort = FreePorts.findPort();
    URI url = URI.create("http://127.0.0.1:" + FreePorts.findPort());
    List<String> arguments = new ArrayList<>(List.of("replica", "--name", name));
    arguments.addAll(List.of("--listen", "127.0.0.1:" + peerPort));
    arguments.addAll(List.of("--http", url.getAuthority()));
    arguments.addAll(routing.createFlags(name, peerPort, store));
    arguments.addAll(flags);
    var replica =
        new ServerProcess(
            name,
            findCpuListIndex(),
            url,
            arguments,
            settings,
            store.environment().apply(name),
            logDirectory);
    processes.add(replica);
    routing.onProcessStarted(replica);
    return replica;
  }

  /** Waits for {@code /readyz}, and returns the time since the replica's start. */
  public Duration waitUntilReady(ServerProcess replica) throws IOException, InterruptedException {
    return replica.waitUntilReady("/readyz");
  }

  /** Returns the replicas that run, oldest first. */
  public List<ServerProcess> getReplicas() {
    return processes.stream().filter(ServerProcess::isAlive).toList();
  }

  public Routing getRouting() {
    return routing;
  }

  public List<URI> getUrls() {
    return getReplicas().stream().map(ServerProcess::getUrl).toList();
  }

  /** Returns every process that was started, including those that have exited. */
  public List<ServerProcess> getProcesses() {
    return processes;
  }

  /** Sends SIGKILL to all replicas at once, and waits for their exit. */
  public void killReplicas() {
    processes.forEach(ServerProcess::sendKill);
    processes.forEach(ServerProcess::kill);
  }

  @Override
  public void close() {
    killReplicas();
  }

  /** Returns the lowest index that no running replica has, so a successor gets a free CPU. */
  private int findCpuListIndex() {
    Set<Integer> usedIndexes = new HashSet<>();
    getReplicas().forEach(replica -> usedIndexes.add(replica.getIndex()));
    int index = 0;
    while (usedIndexes.contains(index)) {
      index++;
    }
    return index;
  }

  private void waitUntilViewsAgree() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + VIEW_TIMEOUT.toNanos();
    List<ServerProcess> replicas = getReplicas();
    Set<String> names = replicas.stream().map(ServerProcess::getName).collect(Collectors.toSet());
    for (ServerProcess replica : replicas) {
      while (!OperationsClient.ANONYMOUS
          .getJoinedMembers(replica.getUrl())
          .keySet()
          .equals(names)) {
        if (System.nanoTime() > deadlineNanos) {
          throw replica.createFailure(
              "did not have the view " + names + " after " + VIEW_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }
}
