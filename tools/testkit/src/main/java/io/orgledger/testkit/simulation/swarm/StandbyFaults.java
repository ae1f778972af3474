package io.orgledger.testkit.simulation.swarm;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.standby.Replicator;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs the replicators and promotions of a standby. Until {@link #stop}, they crash, pause and run
 * twice, and the standby's store has faults.
 */
final class StandbyFaults {
  static final ClusterLink STANDBY_LINK =
      ClusterLink.newBuilder().setClusterId(1).addUrls("s3://standby/").build();

  private static final List<StoreFault> STORE_FAULTS =
      List.of(
          StoreFault.FAIL,
          StoreFault.THROTTLE,
          StoreFault.PROXY_ERROR,
          StoreFault.TIME_OUT,
          StoreFault.DROP_RESPONSE,
          StoreFault.LAND_LATE,
          StoreFault.DELAY);

  private final SimulatedWorld world;
  private final Sampler sampler;
  private final SimulatedStore store;
  private final EngineSettings engine;
  private final Duration applyInterval;
  private final long heapBytes;
  private final Duration meanGap;

  /** The running processes, each with the task that starts another one like it. */
  private final Map<SimulatedProcess, Runnable> startersByProcess = new LinkedHashMap<>();

  private final List<String> failures = new ArrayList<>();
  private int processCount;
  private boolean isStopped;

  StandbyFaults(SimulatedCluster cluster, Sampler sampler) {
    this.sampler = sampler;
    world = cluster.getWorld();
    engine = cluster.getSettings().engine();
    applyInterval = sampler.sampleMillis(500, 20_000);
    heapBytes = sampler.sampleMagnitude(1 << 20, 1 << 29);
    meanGap = sampler.sampleMillis(1000, 20_000);
    store = world.createStore();
    store.setMaxDelay(FaultInjector.MAX_DELAY);
    store.setListPageSize(sampler.sampleElement(List.of(5, 1000)));
    ClusterRecord record =
        ClusterRecord.newBuilder()
            .setClusterId(STANDBY_LINK.getClusterId())
            .setShardCount(1)
            .setFeatureLevel(FeatureLevel.LATEST.getNumber())
            .setKeysMarked(true)
            .setOrigin(
                StandbyOrigin.newBuilder()
                    .setPrimary(ClusterLink.newBuilder().addUrls("s3://primary/")))
            .build();
    store
        .getObjects()
        .put(ObjectNames.CLUSTER, new Found(FeatureLevelStore.encodeRecord(record), "created"));
  }

  SimulatedStore getStore() {
    return store;
  }

  /** Returns the reasons with which processes have exited. Each was started again. */
  List<String> getFailures() {
    return failures;
  }

  void startReplicators() {
    forEachShare(this::startReplicator);
    scheduleFault();
  }

  /** Promotes until {@code onPromoted} has a report from every share. */
  void startPromotion(boolean hasPrimary, Consumer<Promotion.Report> onPromoted) {
    forEachShare(settings -> startPromoter(settings, hasPrimary, onPromoted));
  }

  boolean isIdle() {
    return startersByProcess.isEmpty();
  }

  void stop() {
    isStopped = true;
    store.heal();
  }

  private void forEachShare(Consumer<ReplicationSettings> action) {
    int count = sampler.sampleElement(List.of(1, 1, 2, 3));
    for (int number = 1; number <= count; number++) {
      List<Integer> partitions = ReplicationSettings.ofShare(number, count, 0, 0).partitions();
      action.accept(
          new ReplicationSettings(
              partitions, applyInterval.toNanos(), heapBytes, engine.history(), engine.state()));
    }
  }

  private void startReplicator(ReplicationSettings settings) {
    SimulatedProcess process = startProcess("replicator", () -> startReplicator(settings));
    var replicator =
        new Replicator(
            process,
            getPrimary(process),
            store.createClient(process),
            STANDBY_LINK,
            settings,
            new Metrics(),
            () -> exitProcess(process),
            reason -> handleFailure(process, reason));
    process.execute(replicator::start);
  }

  private void startPromoter(
      ReplicationSettings settings, boolean hasPrimary, Consumer<Promotion.Report> onPromoted) {
    SimulatedProcess process =
        startProcess("promoter", () -> startPromoter(settings, hasPrimary, onPromoted));
    var promotion =
        new Promotion(
            process,
            hasPrimary ? getPrimary(process) : null,
            store.createClient(process),
            STANDBY_LINK,
            settings,
            new PromotionLosses(/* allowsIncomplete= */ !hasPrimary, /* discardsHistory= */ false),
            report -> {
              exitProcess(process);
              onPromoted.accept(report);
            },
            reason -> handleFailure(process, reason));
    process.execute(promotion::start);
  }

  /**
   * A listing of keys expects shards in turn, but the simulated store lists in the order of names.
   */
  private static ObjectStore getPrimary(SimulatedProcess process) {
    return new ForwardingObjectStore(process.getStore()) {
      @Override
      public int getShardIndex(String name) {
        return 0;
      }
    };
  }

  private SimulatedProcess startProcess(String role, Runnable starter) {
    SimulatedProcess process = world.startProcess(role + "-" + processCount++);
    startersByProcess.put(process, starter);
    return process;
  }

  private void exitProcess(SimulatedProcess process) {
    startersByProcess.remove(process);
    world.schedule(0, process::crash);
  }

  private void handleFailure(SimulatedProcess process, String reason) {
    world.traceEvent(() -> process.getAddress() + " fails: " + reason);
    failures.add(reason);
    world.schedule(0, () -> restartProcess(process));
  }

  private void restartProcess(SimulatedProcess process) {
    if (process.isAlive()) {
      process.crash();
      world.schedule(
          sampler.sampleMillis(100, 5000).toNanos(),
          () -> {
            Runnable starter = startersByProcess.remove(process);
            if (starter != null) {
              starter.run();
            }
          });
    }
  }

  private void scheduleFault() {
    world.schedule(
        sampler.sampleGapNanos(meanGap),
        () -> {
          if (!isStopped) {
            if (!isIdle()) {
              injectFault(sampler.sampleElement(List.copyOf(startersByProcess.keySet())));
            }
            scheduleFault();
          }
        });
  }

  private void injectFault(SimulatedProcess target) {
    long durationNanos = sampler.sampleMillis(200, 30_000).toNanos();
    switch (sampler.random().nextInt(3)) {
      case 0 -> restartProcess(target);
      case 1 -> {
        // Its replacement runs beside it once it resumes.
        target.pause();
        world.schedule(durationNanos, target::resume);
        if (startersByProcess.size() < 6) {
          requireNonNull(startersByProcess.get(target)).run();
        }
      }
      default -> {
        store.setFaultProbabilities(
            Map.of(sampler.sampleElement(STORE_FAULTS), sampler.sampleElement(List.of(0.03, 0.3))));
        world.schedule(durationNanos / 4, store::heal);
      }
    }
  }
}
