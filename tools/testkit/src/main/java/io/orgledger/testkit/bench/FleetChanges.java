package io.orgledger.testkit.bench;

import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.OperationsClient;
import io.orgledger.testkit.cluster.ServerProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Changes of a local fleet that are harder than a rolling deploy. */
final class FleetChanges {
  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(60);
  private static final int POLL_INTERVAL_MILLIS = 20;

  private final LocalCluster cluster;
  private final RollingDeploy deploy;
  private final Consumer<List<ServerProcess>> killReplicas;

  FleetChanges(
      LocalCluster cluster, RollingDeploy deploy, Consumer<List<ServerProcess>> killReplicas) {
    this.cluster = cluster;
    this.deploy = deploy;
    this.killReplicas = killReplicas;
  }

  /**
   * Kills in turn the holder of a drain, a joiner, a successor of a drain and a holder of a join,
   * each as soon as the first keys have moved. Leaves two replicas fewer.
   */
  void killInMoves() throws IOException, InterruptedException {
    List<ServerProcess> replicas = cluster.getReplicas();
    killInDrain(replicas.get(0), replicas.get(0));
    ServerProcess joiner = deploy.startReplica(cluster.createName());
    killAfterIncrease(joiner, "takeovers_total", 0, joiner);
    killInDrain(replicas.get(1), replicas.get(2));
    deploy.startReplica(cluster.createName());
    ServerProcess holder = replicas.get(3);
    killAfterIncrease(holder, "releases_total", readCounter(holder, "releases_total"), holder);
    deploy.startReplica(cluster.createName());
  }

  /** Drains a quarter of the replicas while as many start, all at the same time. */
  void replaceQuarter() throws IOException, InterruptedException {
    List<ServerProcess> replicas = cluster.getReplicas();
    runConcurrently(
        replicas.stream()
            .limit(replicas.size() / 4)
            .<Callable<?>>mapMulti(
                (replica, steps) -> {
                  steps.accept(() -> deploy.drainReplica(replica));
                  steps.accept(() -> deploy.startReplica(cluster.createName()));
                })
            .toList());
  }

  /** Kills all replicas, and starts as many under new names, which must find the open logs. */
  void startCold() throws IOException, InterruptedException {
    List<ServerProcess> replicas = cluster.getReplicas();
    killReplicas.accept(replicas);
    runConcurrently(
        replicas.stream()
            .<Callable<?>>map(unused -> () -> deploy.startReplica(cluster.createName()))
            .toList());
  }

  private void killInDrain(ServerProcess holder, ServerProcess victim)
      throws IOException, InterruptedException {
    long releaseCount = readCounter(holder, "releases_total");
    runConcurrently(
        List.of(
            () -> deploy.drainReplica(holder),
            () -> {
              killAfterIncrease(holder, "releases_total", releaseCount, victim);
              return null;
            }));
  }

  private void killAfterIncrease(
      ServerProcess observed, String counterName, long initialValue, ServerProcess victim)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (readCounter(observed, counterName) <= initialValue) {
      if (System.nanoTime() - startNanos > MOVE_TIMEOUT.toNanos()) {
        throw new IOException(observed.getName() + " moved no key within " + MOVE_TIMEOUT);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    killReplicas.accept(List.of(victim));
  }

  private static long readCounter(ServerProcess replica, String name) throws IOException {
    return OperationsClient.ANONYMOUS.getReplicaCounters(replica.getUrl()).entrySet().stream()
        .filter(series -> series.getKey().contains(name))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static void runConcurrently(List<Callable<?>> steps)
      throws IOException, InterruptedException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      for (Future<?> step : steps.stream().map(executor::submit).toList()) {
        step.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      executor.shutdownNow();
    }
  }
}
