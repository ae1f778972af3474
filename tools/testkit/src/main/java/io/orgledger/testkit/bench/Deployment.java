package io.orgledger.testkit.bench;

import static java.util.Objects.requireNonNullElse;

import io.orgledger.client.OrgledgerClient;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.OperationsClient;
import io.orgledger.testkit.cluster.ServerProcess;
import io.orgledger.testkit.cluster.StoreAddress;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system under test. Its store and its replicas are each either local processes or given. */
public final class Deployment implements AutoCloseable {
  private final StoreAddress store;
  private final @Nullable LocalStore localStore;
  private final List<AdminClient> emulators;
  private final List<AdminClient> zonalEmulators;
  private @Nullable LocalCluster localCluster;
  private volatile @Nullable SeedBalancer seedBalancer;
  private OperationsClient operationsClient = OperationsClient.ANONYMOUS;
  private volatile List<URI> replicaUrls = List.of();

  /** Takes ownership of a local store. */
  public Deployment(LocalStore localStore) {
    this(localStore.getAddress(), localStore, null);
  }

  /** Uses a given store. {@code secretKey} signs the admin requests, in case it is an emulator. */
  public Deployment(StoreAddress store, @Nullable String secretKey) {
    this(store, null, secretKey);
  }

  private Deployment(
      StoreAddress store, @Nullable LocalStore localStore, @Nullable String secretKey) {
    this.store = store;
    this.localStore = localStore;
    emulators = store.getEndpoints().stream().map(url -> new AdminClient(url, secretKey)).toList();
    zonalEmulators =
        store.getZonalEndpoints().stream().map(url -> new AdminClient(url, secretKey)).toList();
  }

  /** Takes ownership of {@code cluster}, and starts its replicas. */
  public void startReplicas(LocalCluster cluster, int replicaCount)
      throws IOException, InterruptedException {
    localCluster = cluster;
    cluster.addReplicas(replicaCount);
    replicaUrls = cluster.getUrls();
  }

  /** Uses replicas that already run. */
  public void setGivenReplicas(List<URI> urls, @Nullable String apiToken) {
    replicaUrls = List.copyOf(urls);
    operationsClient = new OperationsClient(apiToken);
  }

  public void setLatencyModel(LatencyModel model) throws IOException {
    for (AdminClient emulator : emulators) {
      emulator.setLatencyModel(model);
    }
  }

  public StoreAddress getStore() {
    return store;
  }

  /** Returns an admin client for each endpoint of the store, which need not be an emulator. */
  public List<AdminClient> getEmulators() {
    return emulators;
  }

  /** Like {@link #getEmulators}, for the zonal buckets. */
  public List<AdminClient> getZonalEmulators() {
    return zonalEmulators;
  }

  public @Nullable LocalStore getLocalStore() {
    return localStore;
  }

  public @Nullable LocalCluster getLocalCluster() {
    return localCluster;
  }

  /** Returns the view of the first replica that answers: peer addresses by replica name. */
  public Map<String, String> fetchMembers() throws IOException {
    IOException firstFailure = null;
    for (URI url : replicaUrls) {
      try {
        return operationsClient.getJoinedMembers(url);
      } catch (IOException e) {
        firstFailure = requireNonNullElse(firstFailure, e);
      }
    }
    throw requireNonNullElse(firstFailure, new IOException("the deployment has no replica"));
  }

  /** Returns the seeds of a Java client: the current replicas, and a balancer for later ones. */
  public synchronized List<String> fetchSeeds() throws IOException {
    List<String> seeds = new ArrayList<>(fetchMembers().values());
    if (seedBalancer == null) {
      seedBalancer = new SeedBalancer(() -> List.copyOf(fetchMembers().values()));
    }
    seeds.add(seedBalancer.getAddress());
    return seeds;
  }

  /** Returns a new Java client, which the caller closes. */
  public OrgledgerClient createClient() throws IOException {
    var builder = OrgledgerClient.newBuilder();
    fetchSeeds().forEach(builder::addSeed);
    String token = operationsClient.bearerToken();
    return (token == null ? builder : builder.setToken(token)).build();
  }

  public OperationsClient getOperationsClient() {
    return operationsClient;
  }

  /** Returns the replicas that receive load. The list object changes only with its contents. */
  public List<URI> getReplicaUrls() {
    return replicaUrls;
  }

  public synchronized void addReplicaUrl(URI url) {
    replicaUrls = Stream.concat(replicaUrls.stream(), Stream.of(url)).toList();
  }

  public synchronized void removeReplicaUrl(URI url) {
    replicaUrls = replicaUrls.stream().filter(listed -> !listed.equals(url)).toList();
  }

  /** Sends SIGKILL to the local replicas. */
  public void killReplicas() {
    if (localCluster != null) {
      localCluster.killReplicas();
    }
  }

  public List<ServerProcess> getReplicaProcesses() {
    return localCluster == null ? List.of() : localCluster.getProcesses();
  }

  public List<ServerProcess> getStoreProcesses() {
    return localStore == null ? List.of() : localStore.getProcesses();
  }

  /** Describes each local process that exited without a signal from this one. */
  public List<String> findCrashes() throws IOException {
    List<String> crashes = new ArrayList<>();
    for (var processes : List.of(getReplicaProcesses(), getStoreProcesses())) {
      for (ServerProcess process : processes) {
        if (process.hasCrashed()) {
          crashes.add(process.describeProblem("exited by itself"));
        }
      }
    }
    return crashes;
  }

  @Override
  public void close() {
    killReplicas();
    if (seedBalancer != null) {
      seedBalancer.close();
    }
    if (localStore != null) {
      localStore.close();
    }
  }
}
