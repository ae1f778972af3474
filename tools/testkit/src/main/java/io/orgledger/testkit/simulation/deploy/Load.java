package io.orgledger.testkit.simulation.deploy;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Placement;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.load.KeyDistribution;
import io.orgledger.testkit.simulation.ClientPorts;
import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedClient;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.deploy.Counters.Increment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Open-loop writes from callers that have CPU to spare. */
final class Load {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(20);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(1);
  private static final long FAULT_WINDOW_NANOS = SECONDS.toNanos(1);

  /** The first writes that one replica has pending, well below the bounds of its queues. */
  private static final int PRELOAD_BATCH_SIZE = 1000;

  private final SimulatedWorld world;
  private final FleetSettings settings;
  private final Fleet fleet;
  private final RandomGenerator random;
  private final Counters counters;
  private final HandoffRecorder handoffs;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private PhaseStatistics phase = new PhaseStatistics();
  private Set<SimulatedReplica> failedReplicas = Set.of();
  private long faultNanos;
  private long nextWriteNanos;
  private long pendingCount;
  private int writesPerReplicaSecond;
  private boolean stopped;
  private Traffic traffic = Traffic.DEFAULT;
  private @Nullable HttpCallers httpCallers;
  private KeyDistribution.@Nullable Sampler zipfSampler;
  private @Nullable ZipfSample zipfSample;

  Load(SimulatedWorld world, FleetSettings settings, Fleet fleet, RandomGenerator random) {
    this.world = world;
    this.settings = settings;
    this.fleet = fleet;
    this.random = random;
    writesPerReplicaSecond = settings.writesPerReplicaSecond();
    counters = new Counters(settings.getKeyCount());
    handoffs = new HandoffRecorder(settings.getKeyCount(), fleet::getLatestMoveCause);
  }

  /** Writes to each key once, at its preferred owner. */
  void preloadKeys() {
    List<SimulatedReplica> replicas = fleet.getReadyReplicas();
    Placement placement = replicas.get(0).getEngine().getView().getPlacement();
    Map<String, List<Integer>> keysByOwner =
        IntStream.range(0, settings.getKeyCount())
            .parallel()
            .boxed()
            .collect(
                Collectors.groupingBy(
                    keyIndex ->
                        requireNonNull(
                                placement.findPreferredOwner(
                                    Text.computeHash(KeyNames.formatKey(keyIndex))))
                            .name()));
    for (SimulatedReplica replica : replicas) {
      preloadBatch(
          replica, sortByHeadName(keysByOwner.getOrDefault(replica.getName(), List.of())), 0);
    }
    world.waitUntil(() -> pendingCount == 0, Duration.ofHours(1));
    check(phase.getFailedWriteCount() == 0, "%d first writes failed", phase.getFailedWriteCount());
  }

  void start() {
    for (int index = 0; index < settings.getClientCount(); index++) {
      SimulatedProcess process = world.startProcess("client-" + index);
      process.setMachine(Machine.UNLIMITED);
      clients.add(new SimulatedClient(world, process, ClientPorts.LOAD_BALANCER_ADDRESS));
    }
    nextWriteNanos = world.getNanos();
    runTick();
  }

  void setTraffic(Traffic newTraffic) {
    traffic = newTraffic;
    if (traffic.entry() != Traffic.Entry.CLIENT && httpCallers == null) {
      httpCallers = new HttpCallers(world, fleet, random);
    }
    if (traffic.keys() == Traffic.Keys.ZIPF) {
      int rankCount = settings.replicaCount() * FleetSettings.REFERENCE_KEYS_PER_REPLICA;
      zipfSampler = KeyDistribution.ZIPF.createSampler(rankCount, random.nextLong());
    }
    zipfSample =
        traffic.keys() == Traffic.Keys.ZIPF_SAMPLE ? new ZipfSample(settings.replicaCount()) : null;
  }

  void setWritesPerReplicaSecond(int writesPerReplicaSecond) {
    this.writesPerReplicaSecond = writesPerReplicaSecond;
  }

  /** Returns the statistics of the writes that begin between now and the next phase. */
  PhaseStatistics startPhase() {
    phase = new PhaseStatistics();
    return phase;
  }

  /** Makes the next second's writes to the keys that {@code replicas} hold the fault writes. */
  void reportFailure(List<SimulatedReplica> replicas) {
    failedReplicas = Set.copyOf(replicas);
    faultNanos = world.getNanos();
  }

  /** Waits for the pending writes, and checks the totals. */
  void stop() {
    stopped = true;
    world.waitUntil(() -> pendingCount == 0, WRITE_TIMEOUT.multipliedBy(2));
    handoffs.classifyWritesBefore(Long.MAX_VALUE);
    counters.checkTotalsAreDistinct();
  }

  /** In this order all replicas use one part of the store's index at a time, which stays cached. */
  private static int[] sortByHeadName(List<Integer> keyIndexes) {
    Map<String, Integer> indexesByName = new TreeMap<>();
    keyIndexes.forEach(
        index -> indexesByName.put(ObjectNames.getHeadName(KeyNames.formatKey(index)), index));
    return indexesByName.values().stream().mapToInt(Integer::intValue).toArray();
  }

  private void preloadBatch(SimulatedReplica replica, int[] keyIndexes, int startIndex) {
    int endIndex = Math.min(keyIndexes.length, startIndex + PRELOAD_BATCH_SIZE);
    int[] remainingCount = {endIndex - startIndex};
    for (int index = startIndex; index < endIndex; index++) {
      Increment increment = counters.startIncrement(keyIndexes[index], world.getWallMillis());
      Consumer<Response> recorder = startWrite(increment);
      Consumer<Response> onResponse =
          response -> {
            recorder.accept(response);
            if (--remainingCount[0] == 0) {
              preloadBatch(replica, keyIndexes, endIndex);
            }
          };
      replica
          .getProcess()
          .execute(
              () ->
                  replica
                      .getEngine()
                      .submit(
                          increment.encodeRequest(),
                          WRITE_TIMEOUT.toNanos(),
                          response -> world.schedule(0, () -> onResponse.accept(response))));
    }
  }

  private void runTick() {
    if (stopped) {
      return;
    }
    double rateFactor = zipfSample == null ? 1 : zipfSample.getRateFactor();
    double meanGapNanos = 1e9 / writesPerReplicaSecond / settings.replicaCount() / rateFactor;
    while (nextWriteNanos <= world.getNanos()) {
      nextWriteNanos += Math.round(meanGapNanos * random.nextExponential());
      Increment increment = counters.startIncrement(drawKeyIndex(), world.getWallMillis());
      submitIncrement(increment);
    }
    world.schedule(TICK_NANOS, this::runTick);
  }

  private int drawKeyIndex() {
    return switch (traffic.keys()) {
      case UNIFORM -> random.nextInt(settings.getKeyCount());
      case ZIPF -> requireNonNull(zipfSampler).drawKeyIndex(random, 0) % settings.getKeyCount();
      case ZIPF_SAMPLE -> requireNonNull(zipfSample).drawRank(random) % settings.getKeyCount();
      case ONE -> 0;
    };
  }

  private void submitIncrement(Increment increment) {
    Consumer<Response> recorder = startWrite(increment);
    if (traffic.entry() != Traffic.Entry.CLIENT) {
      SimulatedReplica replica =
          traffic.entry() == Traffic.Entry.HTTP ? null : fleet.getHolder(increment.keyIndex());
      requireNonNull(httpCallers)
          .submitRequest(replica, increment.encodeRequest(), WRITE_TIMEOUT, recorder);
      return;
    }
    SimulatedClient client = clients.get(random.nextInt(clients.size()));
    // In the client's turn, the encoding runs in parallel with other work.
    client
        .getProcess()
        .execute(() -> client.submitRequest(increment.encodeRequest(), WRITE_TIMEOUT, recorder));
  }

  /** Returns the recorder of the write's response. */
  private Consumer<Response> startWrite(Increment increment) {
    long startNanos = world.getNanos();
    PhaseStatistics startPhase = phase;
    boolean followsFault =
        !failedReplicas.isEmpty() && startNanos - faultNanos < FAULT_WINDOW_NANOS;
    boolean isFaultWrite =
        followsFault && failedReplicas.contains(fleet.getHolder(increment.keyIndex()));
    pendingCount++;
    return response -> {
      pendingCount--;
      boolean saved = counters.finishIncrement(increment, response);
      long latencyNanos = world.getNanos() - startNanos;
      startPhase.getAllWrites().addLatency(latencyNanos);
      if (isFaultWrite) {
        startPhase.getFaultWrites().addLatency(latencyNanos);
      } else if (followsFault) {
        startPhase.getOtherKeyWrites().addLatency(latencyNanos);
      }
      if (!saved) {
        startPhase.countFailedWrite();
      }
      handoffs.addWrite(
          increment.keyIndex(),
          saved ? response.getRound() : 0,
          startNanos,
          world.getNanos(),
          startPhase);
    };
  }
}
