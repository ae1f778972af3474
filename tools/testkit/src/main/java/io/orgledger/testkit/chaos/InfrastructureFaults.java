package io.orgledger.testkit.chaos;

import static java.util.Objects.requireNonNull;

import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.FaultRule.Action;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.cluster.Partition;
import io.orgledger.testkit.cluster.ProxyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Injects faults into the emulators and the network. */
final class InfrastructureFaults implements FaultInjector {
  private static final double ERROR_PROBABILITY = 0.1;
  private static final int MAX_PUT_DELAY_MILLIS = 8_000;
  private static final int THROTTLED_REQUESTS_PER_SECOND = 50;
  private static final Duration SLOW_SHARD_DELAY = Duration.ofMillis(600);

  private final Deployment deployment;
  private final ProxyNetwork network;

  InfrastructureFaults(Deployment deployment, ProxyNetwork network) {
    this.deployment = deployment;
    this.network = network;
  }

  @Override
  public String injectFault(FaultKind kind, Duration duration, Random random)
      throws IOException, InterruptedException {
    return switch (kind) {
      case STORE_ERRORS ->
          applyRules(duration, createPutRule(Action.CONFLICT), createRule(Action.ERROR));
      case STORE_LOST_RESPONSES ->
          applyRules(
              duration, createRule(Action.DROP_RESPONSE), createPutRule(Action.ERROR_AFTER_APPLY));
      case STORE_LATE_PUTS ->
          applyRules(
              duration,
              FaultRule.ofDelay(Duration.ofMillis(random.nextInt(MAX_PUT_DELAY_MILLIS)))
                  .withMethod(RequestType.PUT)
                  .withProbability(ERROR_PROBABILITY),
              createPutRule(Action.HOLD));
      case STORE_THROTTLE ->
          applyRules(duration, FaultRule.ofRateLimit(THROTTLED_REQUESTS_PER_SECOND));
      case STORE_OUTAGE ->
          applyRules(
              duration, FaultRule.of(random.nextBoolean() ? Action.TIMEOUT : Action.DISCONNECT));
      case SHARD_CUT -> applyToReplica(FaultRule.of(Action.TIMEOUT), duration, random);
      case SLOW_SHARD -> applyToReplica(FaultRule.ofDelay(SLOW_SHARD_DELAY), duration, random);
      case THROTTLED_ROOT ->
          applyRules(
              duration,
              FaultRule.of(Action.THROTTLE)
                  .withMethod(RequestType.PUT)
                  .withNamePattern("/root$")
                  .withClient(selectReplicaName(random)));
      case KILL_STORE -> killStore(duration);
      case PARTITION -> partitionNetwork(Partition.FULL, duration, random);
      case PARTITION_ONE_WAY -> partitionNetwork(Partition.ONE_WAY, duration, random);
      case PARTITION_BRIDGE -> partitionNetwork(Partition.BRIDGE, duration, random);
      case PARTITION_PEERS -> partitionNetwork(Partition.PEERS, duration, random);
      case PARTITION_STORE -> partitionNetwork(Partition.STORE, duration, random);
      default -> throw new IllegalArgumentException(kind + " is not a store or network fault");
    };
  }

  private String partitionNetwork(Partition kind, Duration duration, Random random)
      throws InterruptedException {
    List<String> names = new ArrayList<>();
    requireNonNull(deployment.getLocalCluster()).getReplicas().forEach(r -> names.add(r.getName()));
    if (names.size() < 2) {
      return "skipped: fewer than 2 replicas run";
    }
    Collections.shuffle(names, random);
    String bridge = names.remove(0);
    int sizeBound = kind == Partition.BRIDGE ? names.size() - 1 : names.size();
    Set<String> side = new TreeSet<>(names.subList(0, 1 + random.nextInt(Math.max(1, sizeBound))));
    network.cutLinks(kind.selectLinks(side, bridge));
    Thread.sleep(duration.toMillis());
    network.restoreLinks();
    return String.join(" ", side) + (kind == Partition.BRIDGE ? " via " + bridge : "");
  }

  /** Applies {@code rule} to the requests of one replica to one shard. */
  private String applyToReplica(FaultRule rule, Duration duration, Random random)
      throws IOException, InterruptedException {
    String name = selectReplicaName(random);
    int shardIndex = random.nextInt(deployment.getEmulators().size());
    AdminClient emulator = deployment.getEmulators().get(shardIndex);
    emulator.addFault(rule.withClient(name));
    Thread.sleep(duration.toMillis());
    emulator.clearFaults();
    return name + " shard " + shardIndex;
  }

  /** A replica's name is also its access key id. */
  private String selectReplicaName(Random random) {
    var replicas = requireNonNull(deployment.getLocalCluster()).getReplicas();
    return replicas.isEmpty() ? "none" : replicas.get(random.nextInt(replicas.size())).getName();
  }

  private String killStore(Duration downtime) throws IOException, InterruptedException {
    requireNonNull(deployment.getLocalStore()).restartShards(downtime);
    return "all shards";
  }

  private String applyRules(Duration duration, FaultRule... rules)
      throws IOException, InterruptedException {
    return applyRules(deployment.getEmulators(), duration, rules);
  }

  /** Returns the names of the actions. */
  static String applyRules(List<AdminClient> emulators, Duration duration, FaultRule... rules)
      throws IOException, InterruptedException {
    for (AdminClient emulator : emulators) {
      for (FaultRule rule : rules) {
        emulator.addFault(rule);
      }
    }
    Thread.sleep(duration.toMillis());
    for (AdminClient emulator : emulators) {
      emulator.clearFaults();
    }
    return Stream.of(rules).map(rule -> rule.action().name()).collect(Collectors.joining(" "));
  }

  private static FaultRule createRule(Action action) {
    return FaultRule.of(action).withProbability(ERROR_PROBABILITY);
  }

  private static FaultRule createPutRule(Action action) {
    return createRule(action).withMethod(RequestType.PUT);
  }
}
