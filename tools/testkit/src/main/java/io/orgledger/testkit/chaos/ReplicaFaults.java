package io.orgledger.testkit.chaos;

import static java.util.Objects.requireNonNull;

import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalZone;
import io.orgledger.testkit.cluster.ServerProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Kills, pauses and deploys replica processes, and restores their number. */
final class ReplicaFaults implements FaultInjector {
  private static final List<String> VIEW_DELAY_FLAGS = List.of("--max-view-delay-ms", "5000");
  private static final int MAX_CRASH_DELAY_MILLIS = 500;
  private static final int PAUSE_MILLIS = 450;
  private static final int RUN_MILLIS = 50;

  private final Deployment deployment;
  private final LocalCluster cluster;
  private final Duration pauseDuration;
  private final int replicaCount;

  ReplicaFaults(Deployment deployment, Duration pauseDuration) {
    this.deployment = deployment;
    this.pauseDuration = pauseDuration;
    cluster = requireNonNull(deployment.getLocalCluster());
    replicaCount = cluster.getReplicas().size();
  }

  @Override
  public synchronized String injectFault(FaultKind kind, Duration duration, Random random)
      throws IOException, InterruptedException {
    // A replica that failed is reported, and replaced so that the run can find further violations.
    while (cluster.getReplicas().size() < replicaCount) {
      addWhenReady(cluster.startReplica(cluster.createName()));
    }
    List<ServerProcess> replicas = new ArrayList<>(cluster.getReplicas());
    Collections.shuffle(replicas, random);
    return switch (kind) {
      case KILL -> killReplicas(replicas.subList(0, 1), duration, random.nextBoolean());
      case KILL_MANY -> {
        int count = random.nextInt(2, replicas.size() + 1);
        yield killReplicas(replicas.subList(0, count), duration, /* keepsNames= */ true);
      }
      case PAUSE -> pauseReplica(replicas.get(0));
      case REPEATED_PAUSES -> pauseRepeatedly(replicas.get(0), duration);
      case DEPLOY, DEPLOY_CRASH, DELAYED_VIEWS -> deployReplicas(kind, replicas, random);
      default -> throw new IllegalArgumentException(kind + " is not a replica fault");
    };
  }

  /** Kills the replicas of {@code zone}, and starts them again after {@code downtime}. */
  String killZone(LocalZone zone, Duration downtime) throws IOException, InterruptedException {
    return killReplicas(zone.listReplicas(cluster), downtime, /* keepsNames= */ true);
  }

  private String killReplicas(List<ServerProcess> victims, Duration downtime, boolean keepsNames)
      throws IOException, InterruptedException {
    victims.forEach(ServerProcess::sendKill);
    for (ServerProcess victim : victims) {
      victim.kill();
      deployment.removeReplicaUrl(victim.getUrl());
    }
    Thread.sleep(downtime.toMillis());
    List<ServerProcess> successors = new ArrayList<>();
    for (ServerProcess victim : victims) {
      successors.add(cluster.startReplica(keepsNames ? victim.getName() : cluster.createName()));
    }
    for (ServerProcess successor : successors) {
      addWhenReady(successor);
    }
    return victims.stream().map(ServerProcess::getName).collect(Collectors.joining(" "));
  }

  private String pauseReplica(ServerProcess victim) throws IOException, InterruptedException {
    victim.pause();
    Thread.sleep(pauseDuration.toMillis());
    victim.resume();
    return victim.getName();
  }

  private String pauseRepeatedly(ServerProcess victim, Duration duration)
      throws IOException, InterruptedException {
    for (long millis = 0; millis < duration.toMillis(); millis += PAUSE_MILLIS + RUN_MILLIS) {
      victim.pause();
      Thread.sleep(PAUSE_MILLIS);
      victim.resume();
      Thread.sleep(RUN_MILLIS);
    }
    return victim.getName();
  }

  private String deployReplicas(FaultKind kind, List<ServerProcess> replicas, Random random)
      throws IOException, InterruptedException {
    boolean keepsNames = random.nextBoolean();
    int crashIndex = kind == FaultKind.DEPLOY_CRASH ? random.nextInt(replicas.size()) : -1;
    List<String> flags = kind == FaultKind.DELAYED_VIEWS ? VIEW_DELAY_FLAGS : List.of();
    for (int index = 0; index < replicas.size(); index++) {
      ServerProcess replica = replicas.get(index);
      if (!keepsNames) {
        addWhenReady(cluster.startReplica(cluster.createName(), flags));
      }
      deployment.removeReplicaUrl(replica.getUrl());
      if (index == crashIndex) {
        long delayMillis = random.nextInt(MAX_CRASH_DELAY_MILLIS);
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS)
            .execute(replica::sendKill);
      }
      replica.terminate();
      if (keepsNames) {
        addWhenReady(cluster.startReplica(replica.getName(), flags));
      }
    }
    return (keepsNames ? "same names" : "new names")
        + (crashIndex < 0 ? "" : ", kill " + replicas.get(crashIndex).getName() + " in its drain");
  }

  private void addWhenReady(ServerProcess replica) throws IOException, InterruptedException {
    cluster.waitUntilReady(replica);
    deployment.addReplicaUrl(replica.getUrl());
  }
}
