package io.orgledger.testkit.bench;

import io.orgledger.testkit.bench.Timeline.ReplicaEvent;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent.Kind;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.ServerProcess;
import io.orgledger.testkit.load.EpochClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Replaces local replicas, oldest first, at a fixed interval. Replacements overlap, so a slow drain
 * does not lower their rate until half of the replicas are being replaced.
 */
final class RollingDeploy {
  private final Deployment deployment;
  private final LocalCluster cluster;
  private final ResourceMonitor monitor;
  private final Consumer<String> progress;
  private final List<ReplicaEvent> events = new CopyOnWriteArrayList<>();

  RollingDeploy(
      Deployment deployment,
      LocalCluster cluster,
      ResourceMonitor monitor,
      Consumer<String> progress) {
    this.deployment = deployment;
    this.cluster = cluster;
    this.monitor = monitor;
    this.progress = progress;
  }

  /** Begins replacements until {@code endNanos}, and returns their events when all have ended. */
  List<ReplicaEvent> replaceUntil(Scenario scenario, Duration interval, long endNanos)
      throws IOException, InterruptedException {
    runReplacements(
        cluster.getReplicas(),
        oldest -> () -> replaceReplica(scenario, oldest),
        interval,
        endNanos);
    return events;
  }

  /** {@code replacer} creates the task that replaces a replica and returns the new one. */
  static <T> void runReplacements(
      List<T> replicas, Function<T, Callable<T>> replacer, Duration interval, long endNanos)
      throws IOException, InterruptedException {
    Queue<T> idleReplicas = new ArrayDeque<>(replicas);
    int maxRunningCount = Math.max(1, idleReplicas.size() / 2);
    ExecutorService executor = Executors.newCachedThreadPool();
    CompletionService<T> replacements = new ExecutorCompletionService<>(executor);
    try {
      int runningCount = 0;
      for (long stepNanos = EpochClock.getNanos(); stepNanos < endNanos; ) {
        EpochClock.sleepUntil(stepNanos);
        replacements.submit(replacer.apply(idleReplicas.remove()));
        if (++runningCount == maxRunningCount) {
          idleReplicas.add(replacements.take().get());
          runningCount--;
        }
        stepNanos = Math.max(EpochClock.getNanos(), stepNanos + interval.toNanos());
      }
      for (; runningCount > 0; runningCount--) {
        replacements.take().get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      executor.shutdownNow();
    }
  }

  private ServerProcess replaceReplica(Scenario scenario, ServerProcess oldReplica)
      throws IOException, InterruptedException {
    if (scenario == Scenario.ROLLING_RESTART) {
      drainReplica(oldReplica);
      return startReplica(oldReplica.getName());
    }
    ServerProcess newReplica = startReplica(cluster.createName());
    drainReplica(oldReplica);
    return newReplica;
  }

  /** Returns the time from SIGTERM to the exit. */
  Duration drainReplica(ServerProcess replica) throws IOException, InterruptedException {
    monitor.scrapeReplica(replica.getUrl());
    deployment.removeReplicaUrl(replica.getUrl());
    recordEvent(Kind.TERM, replica.getName());
    Duration drainTime = replica.terminate();
    recordEvent(Kind.EXIT, replica.getName());
    progress.accept(replica.getName() + " exited " + drainTime.toMillis() + " ms after SIGTERM");
    return drainTime;
  }

  ServerProcess startReplica(String name) throws IOException, InterruptedException {
    recordEvent(Kind.START, name);
    ServerProcess replica = cluster.startReplica(name);
    long startMillis = cluster.waitUntilReady(replica).toMillis();
    recordEvent(Kind.READY, name);
    deployment.addReplicaUrl(replica.getUrl());
    progress.accept(name + " was ready " + startMillis + " ms after its start");
    return replica;
  }

  private void recordEvent(Kind kind, String name) {
    events.add(new ReplicaEvent(EpochClock.getNanos(), kind, name));
  }
}
