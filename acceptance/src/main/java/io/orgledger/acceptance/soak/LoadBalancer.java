package io.orgledger.acceptance.soak;

import io.orgledger.acceptance.workload.Tasks;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Selects among the replicas whose latest readiness probe succeeded, or among all if none did. */
final class LoadBalancer implements AutoCloseable {
  private static final long PROBE_INTERVAL_MILLIS = 200;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  private final List<URI> replicas;
  private final Set<URI> readyReplicas = ConcurrentHashMap.newKeySet();
  private final HttpClient client = SoakClient.newHttpClient();
  private final List<CompletableFuture<Void>> probes;
  private volatile boolean closed;

  LoadBalancer(List<URI> replicas) {
    this.replicas = replicas;
    probes = replicas.stream().map(url -> Tasks.startTask(() -> probeReplica(url))).toList();
  }

  URI selectReplica() {
    List<URI> ready = new ArrayList<>(readyReplicas);
    List<URI> candidates = ready.isEmpty() ? replicas : ready;
    return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
  }

  List<URI> getReplicas() {
    return replicas;
  }

  boolean areAllReady() {
    return readyReplicas.size() == replicas.size();
  }

  private void probeReplica(URI replica) {
    HttpRequest request =
        HttpRequest.newBuilder(replica.resolve("/readyz")).timeout(PROBE_TIMEOUT).build();
    while (!closed) {
      boolean isReady =
          client
              .sendAsync(request, HttpResponse.BodyHandlers.discarding())
              .handle((response, failure) -> failure == null && response.statusCode() == 200)
              .join();
      if (isReady) {
        readyReplicas.add(replica);
      } else {
        readyReplicas.remove(replica);
      }
      Tasks.sleepMillis(PROBE_INTERVAL_MILLIS);
    }
  }

  @Override
  public void close() {
    closed = true;
    probes.forEach(CompletableFuture::join);
  }
}
