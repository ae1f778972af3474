package io.orgledger.testkit.capacity;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.embedded.EngineFactory;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.engine.ReplicaNode;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.execution.ExecutionSettings;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.ledger.Ledger;
import io.orgledger.testkit.bench.KeyHistory;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Simulated replicas that run the ledger, without the checkers that would slow a long run. */
final class ModelFleet {
  /** Creates the given number of meters, each with 30 days of unbilled usage. */
  static final Command<Long, Empty> PRELOAD =
      Command.of(
          "model.preload",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, meterCount) -> {
            new KeyHistory(0, meterCount.intValue(), 30)
                .writeUsage(transaction, new SplittableRandom(1), transaction.getTime());
            return Empty.INSTANCE;
          });

  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final SimulatedWorld world;
  private final EngineSettings settings;
  private final List<Node> nodes = new ArrayList<>();
  private int startedCount;
  private int replacementCount;

  record Node(String name, SimulatedProcess process, ReplicaProtocol engine, Metrics metrics) {}

  ModelFleet(SimulatedWorld world, int replicaCount, EngineSettings settings) {
    this.world = world;
    this.settings = settings;
    for (int index = 0; index < replicaCount; index++) {
      nodes.add(startNode());
    }
    for (Node node : nodes) {
      world.waitUntil(
          () -> node.engine.getView().getCandidates().size() == replicaCount, START_TIMEOUT);
    }
  }

  /** Starts a replica under a new name, and drains the oldest one once the new one is ready. */
  void replaceOldestNode() {
    replacementCount++;
    drainOldestNodeAfterStart(startNode());
  }

  void waitForReplacements() {
    world.waitUntil(() -> replacementCount == 0, START_TIMEOUT.plus(DRAIN_TIMEOUT));
  }

  private void drainOldestNodeAfterStart(Node successor) {
    if (!successor.engine.isReady()) {
      world.schedule(POLL_INTERVAL.toNanos(), () -> drainOldestNodeAfterStart(successor));
      return;
    }
    nodes.add(successor);
    Node oldest = nodes.remove(0);
    Runnable exitProcess =
        () -> {
          oldest.process.crash();
          replacementCount--;
        };
    oldest.process.execute(
        () -> oldest.engine.drain(DRAIN_TIMEOUT.toNanos(), () -> world.schedule(0, exitProcess)));
  }

  /** Omits the last replica, so that no client has to resend after {@link #killLastNode}. */
  Node selectIngress() {
    return nodes.get(world.getRandom().nextInt(Math.max(1, nodes.size() - 1)));
  }

  private Node startNode() {
    String name = "replica-" + startedCount++;
    SimulatedProcess process = world.startProcess(name);
    Metrics metrics = new Metrics();
    var factory =
        new EngineFactory(process, process.getStore(), metrics, TimeSource.DEFAULT_MAX_SKEW);
    ReplicaProtocol engine =
        new ReplicaNode(
            factory.createMembership(process.getNetwork(), MembershipSettings.of(name, name)),
            List.of(
                factory.createAssembler(
                    process::execute,
                    process::execute,
                    Application.newBuilder()
                        .addAll(Ledger.newApplication())
                        .addCommand(PRELOAD)
                        .build(),
                    () -> process::execute,
                    ExecutionSettings.DEFAULT,
                    settings,
                    new MemoryBudget(settings.memoryBytes()))));
    process.execute(
        () -> factory.getInterceptor().quarantine().start(/* processId= */ 1, () -> {}));
    process.execute(() -> engine.start(new FailOnErrorListener()));
    factory.createFeatureLevelMonitor(engine::getView, Duration.ZERO).start();
    return new Node(name, process, engine, metrics);
  }

  /** Returns the replicas that serve, oldest first. */
  List<Node> getNodes() {
    return nodes;
  }

  void killLastNode() {
    nodes.remove(nodes.size() - 1).process.crash();
  }

  long sumMetric(String series) {
    return nodes.stream().mapToLong(n -> n.metrics.getValues().getOrDefault(series, 0L)).sum();
  }

  private static final class FailOnErrorListener implements ReplicaProtocol.Listener {
    @Override
    public void onReady() {}

    @Override
    public void onFatalError(String reason) {
      throw new IllegalStateException(reason);
    }

    @Override
    public void onKeyAcquired(String key, long round) {}

    @Override
    public void onKeyLost(String key, long round) {}
  }
}
