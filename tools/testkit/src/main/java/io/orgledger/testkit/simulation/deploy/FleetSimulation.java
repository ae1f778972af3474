package io.orgledger.testkit.simulation.deploy;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.RequestCause;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreBill;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fleet with default settings on the reference machines, which runs a sequence of phases under
 * constant load. A lost or doubled write ends the run with an exception.
 */
public final class FleetSimulation {
  private static final Duration WARM_UP_PERIOD = Duration.ofSeconds(1);
  private static final Duration SLOW_BUCKET_DELAY = Duration.ofMillis(200);
  private static final Duration PHASE_GAP = Duration.ofSeconds(1);
  private static final Duration PAUSE_PERIOD = Duration.ofSeconds(3);

  /** The failures that a phase can inject. */
  public enum Fault {
    /** One replica is killed. */
    CRASH(Duration.ofSeconds(5)),
    /** One replica stops for 3 s, another one each time. */
    PAUSE(Duration.ofSeconds(6)),
    /** The replica of the previous pause, if there is one, stops for 3 s again. */
    REPEATED_PAUSE(Duration.ofSeconds(6)),
    /** Every third replica is killed. */
    THIRD(Duration.ofSeconds(15)),
    /** One zonal bucket does not answer during the phase. */
    BUCKET_LOST(Duration.ofSeconds(10)),
    /** One zonal bucket answers 200 ms later during the phase. */
    BUCKET_SLOW(Duration.ofSeconds(10)),
    /** The replicas of one zone lose power, and its bucket does not answer any more. */
    ZONE(Duration.ofSeconds(15));

    private final Duration period;

    Fault(Duration period) {
      this.period = period;
    }

    public boolean isZonal() {
      return this == BUCKET_LOST || this == BUCKET_SLOW || this == ZONE;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** The ways in which a stream loses its writer. */
  public enum WriterFault {
    CRASH,
    /** The writer stops for 3 s. */
    PAUSE,
    /** The writer loses its peers for 3 s. */
    PARTITION,
    DRAIN
  }

  /**
   * What happened in one phase. The figures of the writes are final after {@link #finish}.
   *
   * @param moveCount the number of takeovers
   * @param sealCount seals other than those of replicas that left
   * @param dollarsPerMillionWrites omits checkpoints and merges that a longer phase would have
   * @param busyProfile of the replicas that were ready at the start of the phase
   * @param deploy null unless the phase is a deploy
   */
  public record Phase(
      String name,
      Duration duration,
      PhaseStatistics writes,
      long moveCount,
      long sealCount,
      long peerMessageCount,
      long putCount,
      long getCount,
      long listCount,
      long peakStoreRequestsPerSecond,
      Map<RequestCause, Double> dollarsPerMillionWrites,
      BusyProfile busyProfile,
      FleetState endState,
      @Nullable Deploy deploy) {}

  private final SimulatedWorld world;
  private final FleetSettings settings;
  private final Fleet fleet;
  private final Load load;
  private final StoreBill bill;
  private int pauseCount;
  private @Nullable SimulatedReplica lastPausedReplica;

  /**
   * Starts the replicas, writes to every key, and starts the load. {@code threadCount} does not
   * change the run.
   */
  public FleetSimulation(long seed, FleetSettings settings, int threadCount) {
    this(seed, settings, threadCount, /* hasZonalBuckets= */ false);
  }

  public FleetSimulation(
      long seed, FleetSettings settings, int threadCount, boolean hasZonalBuckets) {
    this.settings = settings;
    world = new SimulatedWorld(seed);
    world.setThreadCount(threadCount);
    // The machines and writes of a seed then stay the same when the protocol changes.
    SplittableRandom random = new SplittableRandom(world.getRandom().nextLong());
    fleet =
        new Fleet(world, settings, hasZonalBuckets ? new FleetZones(world) : null, random.split());
    load = new Load(world, settings, fleet, random.split());

    load.preloadKeys();

    bill = new StoreBill(world);
    load.start();
    world.runFor(WARM_UP_PERIOD);
    fleet.enableCpuCosts();
  }

  /**
   * Sets {@code has_marker} in every head and keeps its ETag, as if each key had had a checkpoint
   * or a move. Otherwise each takeover after a crash also reads the key's creation marker.
   */
  public void recordMarkersInHeads() {
    for (int keyIndex = 0; keyIndex < settings.getKeyCount(); keyIndex++) {
      getStore()
          .getObjects()
          .computeIfPresent(
              ObjectNames.getHeadName(KeyNames.formatKey(keyIndex)), FleetSimulation::recordMarker);
    }
  }

  private static Found recordMarker(String headName, Found found) {
    try {
      Head head = ObjectFormat.HEAD.decode(headName, found.body(), Head.parser());
      Head marked = head.toBuilder().setHasMarker(true).build();
      return new Found(ObjectFormat.HEAD.encode(marked, FeatureLevel.LEVEL_3), found.etag());
    } catch (CorruptObjectException e) {
      throw new IllegalStateException(e);
    }
  }

  public Phase runSteadyLoad(Duration duration) {
    return runPhase("steady", () -> world.runFor(duration), null);
  }

  /** Restarts {@code restartCount} replicas, one for each {@code interval}. */
  public Phase runDeploy(Deploy.Style style, int restartCount, Duration interval) {
    Deploy deploy = new Deploy(world, fleet, settings);
    return runPhase("deploy", () -> deploy.run(style, restartCount, interval), deploy);
  }

  /**
   * Starts a process with a cold JVM, on the machine of the earlier processes with {@code name}.
   */
  public void startReplica(String name) {
    fleet.startReplica(name).getProcess().setColdMachine(fleet.getMachine(name));
  }

  public Phase runFault(Fault fault) {
    // Otherwise the takeovers after the fault would make the previous phase's last writes handoff
    // writes.
    load.startPhase();
    world.runFor(PHASE_GAP);
    if (fault.isZonal()) {
      return runPhase(fault.toString(), () -> injectZonalFault(fault), null);
    }
    List<SimulatedReplica> replicas = fleet.getReadyReplicas();
    List<SimulatedReplica> targets =
        fault == Fault.THIRD
            ? IntStream.range(0, replicas.size())
                .filter(index -> index % 3 == 0)
                .mapToObj(replicas::get)
                .toList()
            : List.of(selectTarget(fault, replicas));
    return runPhase(
        fault.toString(),
        () -> {
          load.reportFailure(targets);
          for (SimulatedReplica target : targets) {
            if (fault == Fault.PAUSE || fault == Fault.REPEATED_PAUSE) {
              target.getProcess().pause();
              world.schedule(PAUSE_PERIOD.toNanos(), target.getProcess()::resume);
            } else {
              target.getProcess().crash();
            }
          }
          world.runFor(fault.period);
        },
        null);
  }

  private void injectZonalFault(Fault fault) {
    boolean isSlow = fault == Fault.BUCKET_SLOW;
    Runnable repair =
        world
            .getZones()
            .getBucket(0)
            .addRule(
                request -> true,
                isSlow ? StoreFault.NONE : StoreFault.TIME_OUT,
                isSlow ? SLOW_BUCKET_DELAY : Duration.ZERO);
    if (fault == Fault.ZONE) {
      List<SimulatedReplica> targets = fleet.getReplicasOfZone(0);
      load.reportFailure(targets);
      targets.forEach(target -> target.getProcess().powerOff());
    } else {
      world.schedule(fault.period.toNanos(), repair);
    }
    world.runFor(fault.period);
  }

  /** Applies {@code fault} to the oldest replica that writes a stream. */
  public Phase runWriterFault(WriterFault fault) {
    SimulatedReplica writer = fleet.getStreamWriters().get(0);
    List<String> addresses =
        fleet.getLiveReplicas().stream().map(SimulatedReplica::getAddress).toList();
    return runPhase(
        "writer " + fault.name().toLowerCase(Locale.ROOT),
        () -> {
          load.reportFailure(List.of(writer));
          switch (fault) {
            case CRASH -> writer.getProcess().crash();
            case PAUSE -> writer.getProcess().pause();
            case PARTITION -> world.getNetwork().partition(List.of(writer.getAddress()), addresses);
            case DRAIN -> writer.drain(Deploy.DRAIN_TIMEOUT);
          }
          world.runFor(PAUSE_PERIOD);
          if (fault == WriterFault.PAUSE) {
            writer.getProcess().resume();
          }
          world.getNetwork().heal();
        },
        null);
  }

  /** Returns the number of streams that have open attachments. */
  public int countStreams() {
    return fleet.getStreamWriters().size();
  }

  /** Returns the sum of the series that start with {@code prefix}, over all replicas so far. */
  public long sumMetric(String prefix) {
    return fleet.sumMetric(prefix);
  }

  /** Changes the later writes; with Zipf keys, each call selects other keys as the busiest. */
  public void setTraffic(Traffic traffic) {
    load.setTraffic(traffic);
  }

  /** Returns the replicas whose processes run or are paused, oldest first. */
  public List<SimulatedReplica> getLiveReplicas() {
    return fleet.getLiveReplicas();
  }

  public void setWritesPerReplicaSecond(int writesPerReplicaSecond) {
    load.setWritesPerReplicaSecond(writesPerReplicaSecond);
  }

  /** A replica that was paused shortly before has few keys, and asks for a longer seal wait. */
  private SimulatedReplica selectTarget(Fault fault, List<SimulatedReplica> replicas) {
    if (fault == Fault.REPEATED_PAUSE
        && lastPausedReplica != null
        && lastPausedReplica.getProcess().isAlive()) {
      return lastPausedReplica;
    }
    SimulatedReplica target = replicas.get(pauseCount % replicas.size());
    if (fault != Fault.CRASH) {
      pauseCount++;
      lastPausedReplica = target;
    }
    return target;
  }

  /** Leaves each replica one part in {@code factor} of its core; initially 1. */
  public void setContention(double factor) {
    fleet.getLiveReplicas().forEach(replica -> replica.getProcess().setContention(factor));
  }

  /** Like {@link #setContention}, for the replicas that write a stream now. */
  public void setWriterContention(double factor) {
    fleet.getStreamWriters().forEach(replica -> replica.getProcess().setContention(factor));
  }

  /** From now on, each host withholds 30 to 60% of a core for {@code timeFraction} of the time. */
  public void startStolenTime(double timeFraction) {
    fleet.startStolenTime(timeFraction);
  }

  /** Multiplies the CPU costs on all machines by {@code factor}. */
  public void setSlowdown(double factor) {
    fleet.scaleMachines(factor);
  }

  public SimulatedStore getStore() {
    return world.getStore();
  }

  /** Stops the load, waits for the pending writes, and checks the totals of all keys. */
  public void finish() {
    load.stop();
  }

  /** Returns a value that is equal for two runs only if they had the same events and puts. */
  public long getDigest() {
    return world.getDigest();
  }

  private long countStoreRequests() {
    return Stream.of(Method.values()).mapToLong(world.getStore()::getRequestCount).sum();
  }

  private Phase runPhase(String name, Runnable body, @Nullable Deploy deploy) {
    long startNanos = world.getNanos();
    long startMoveCount = fleet.getMoveCount();
    long startSealCount = fleet.countSeals();
    long startMessageCount = world.getNetwork().getMessageCount();
    long startPutCount = world.getStore().getRequestCount(Method.PUT);
    long startGetCount = world.getStore().getRequestCount(Method.GET);
    long startListCount = world.getStore().getRequestCount(Method.LIST);
    PhaseStatistics writes = load.startPhase();
    BusyProfile busyProfile = new BusyProfile(world, Long.MAX_VALUE);
    fleet.getReadyReplicas().forEach(replica -> busyProfile.addProcess(replica.getProcess()));
    PeakRate storeRate = new PeakRate(world, this::countStoreRequests);
    bill.startPeriod();
    body.run();
    busyProfile.stopSampling();
    return new Phase(
        name,
        Duration.ofNanos(world.getNanos() - startNanos),
        writes,
        fleet.getMoveCount() - startMoveCount,
        fleet.countSeals() - startSealCount,
        world.getNetwork().getMessageCount() - startMessageCount,
        world.getStore().getRequestCount(Method.PUT) - startPutCount,
        world.getStore().getRequestCount(Method.GET) - startGetCount,
        world.getStore().getRequestCount(Method.LIST) - startListCount,
        storeRate.stopSampling(),
        bill.getDollarsPerMillionWrites(
            (double) settings.replicaCount() * settings.writesPerReplicaSecond()),
        busyProfile,
        FleetState.measureFleet(world, fleet),
        deploy);
  }
}
