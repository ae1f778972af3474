package io.orgledger.testkit.simulation.deploy;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Replica;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The replicas of a run, their machines, and the holder of each key. */
final class Fleet {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  /** Ends the routing rules for recent joins. */
  private static final Duration SETTLE_PERIOD = Duration.ofSeconds(61);

  /**
   * Fifty times the default, at which measuring all states took 40% of a run. No run is long enough
   * for a scan to find a due checkpoint or excess memory.
   */
  private static final long SCAN_PAUSE_NANOS_PER_KEY =
      50 * OwnershipSettings.DEFAULT_SCAN_PAUSE_NANOS_PER_KEY;

  private final SimulatedWorld world;
  private final ClusterSettings settings;
  private final int engineCount;
  private final @Nullable FleetZones zones;
  private final RandomGenerator machineRandom;
  private final List<SimulatedReplica> allReplicas = new ArrayList<>();
  private final Map<String, Machine> machinesByName = new HashMap<>();
  private final @Nullable SimulatedReplica[] holders;
  private final long[] holderLogIds;
  private final @Nullable MoveCause[] moveCauses;
  private long moveCount;
  private double totalSlowdown = 1;

  /** Starts the replicas, whose work takes no time until {@link #enableCpuCosts}. */
  Fleet(
      SimulatedWorld world,
      FleetSettings fleetSettings,
      @Nullable FleetZones zones,
      RandomGenerator machineRandom) {
    this.zones = zones;
    engineCount = fleetSettings.engineCount();
    this.world = world;
    this.machineRandom = machineRandom;
    EngineSettings engine = ClusterSettings.DEFAULT.engine();
    ClusterSettings streamSettings =
        new ClusterSettings(
                new EngineSettings(
                    engine.log(),
                    engine.ownership().withScanPauseNanosPerKey(SCAN_PAUSE_NANOS_PER_KEY),
                    engine.state()),
                ClusterSettings.DEFAULT.listInterval(),
                fleetSettings.maxViewDelay())
            .withDefaultStandby()
            .withHistory(fleetSettings.history());
    settings =
        fleetSettings.commitStreamEnabled() ? streamSettings : streamSettings.withoutAttachments();
    holders = new SimulatedReplica[fleetSettings.getKeyCount()];
    holderLogIds = new long[holders.length];
    moveCauses = new MoveCause[holders.length];
    for (int index = 0; index < fleetSettings.replicaCount(); index++) {
      startReplica("replica-" + index);
    }
    allReplicas.forEach(replica -> world.waitUntil(replica::isReady, START_TIMEOUT));
    world.runFor(SETTLE_PERIOD);
  }

  /** Starts a process whose address is {@code name}. */
  SimulatedReplica startReplica(String name) {
    SimulatedProcess process = world.startProcess(name);
    process.setMachine(Machine.UNLIMITED);
    ClusterSettings zoneSettings =
        zones == null
            ? settings
            : settings.withStream(StreamSettings.forZone("zone-" + zones.getZone(name)));
    SimulatedReplica replica =
        new SimulatedReplica(world, name, process, zoneSettings, engineCount, Counters.APPLICATION);
    replica.setAcquisitionListener(
        key -> world.schedule(0, () -> recordMove(KeyNames.parseIndex(key), replica)));
    allReplicas.add(replica);
    return replica;
  }

  void enableCpuCosts() {
    allReplicas.forEach(replica -> replica.getProcess().setMachine(getMachine(replica.getName())));
  }

  void scaleMachines(double slowdown) {
    machinesByName.replaceAll((name, machine) -> scaleMachine(machine, slowdown));
    totalSlowdown *= slowdown;
    enableCpuCosts();
  }

  /** Lets the host of each present machine steal from its core for {@code timeFraction}. */
  void startStolenTime(double timeFraction) {
    for (String name : getLiveReplicas().stream().map(SimulatedReplica::getName).toList()) {
      new StolenTime(
          world,
          new SplittableRandom(machineRandom.nextLong()),
          timeFraction,
          factor ->
              getLiveReplicas().stream()
                  .filter(replica -> replica.getName().equals(name))
                  .forEach(replica -> replica.getProcess().setContention(factor)));
    }
  }

  /** Returns the machine of all processes with {@code name}. */
  Machine getMachine(String name) {
    return machinesByName.computeIfAbsent(
        name, unused -> scaleMachine(Machine.sampleReference(machineRandom), totalSlowdown));
  }

  private static Machine scaleMachine(Machine machine, double slowdown) {
    return new Machine(machine.costs(), machine.slowdown() * slowdown);
  }

  /** Returns the replicas whose processes run or are paused, oldest first. */
  List<SimulatedReplica> getLiveReplicas() {
    return allReplicas.stream().filter(replica -> replica.getProcess().isAlive()).toList();
  }

  List<SimulatedReplica> getReplicasOfZone(int zone) {
    return getLiveReplicas().stream()
        .filter(replica -> requireNonNull(zones).getZone(replica.getName()) == zone)
        .toList();
  }

  /** Returns the replicas that are ready, oldest first. */
  List<SimulatedReplica> getReadyReplicas() {
    return allReplicas.stream().filter(SimulatedReplica::isReady).toList();
  }

  /** Returns the replicas that are ready or have withdrawn, oldest first. */
  List<SimulatedReplica> getServingReplicas() {
    return getLiveReplicas().stream()
        .filter(
            replica ->
                replica.isReady()
                    || Replica.WITHDRAWN_REASON.equals(replica.getEngine().findUnreadyReason()))
        .toList();
  }

  /** Returns the running replicas whose streams have open attachments, oldest first. */
  List<SimulatedReplica> getStreamWriters() {
    return getLiveReplicas().stream()
        .filter(replica -> replica.getMetric("stream_attachments") > 0)
        .toList();
  }

  /** Returns the replica that acquired the key last, which may have stopped since. */
  SimulatedReplica getHolder(int keyIndex) {
    return requireNonNull(holders[keyIndex]);
  }

  MoveCause getLatestMoveCause(int keyIndex) {
    return requireNonNull(moveCauses[keyIndex]);
  }

  long getMoveCount() {
    return moveCount;
  }

  /** Returns the number of seals other than those of replicas that left. */
  long countSeals() {
    return sumMetric("seals_total") - sumMetric("seals_total{reason=\"left\"}");
  }

  long sumMetric(String prefix) {
    return allReplicas.stream().mapToLong(replica -> replica.getMetric(prefix)).sum();
  }

  private void recordMove(int keyIndex, SimulatedReplica newHolder) {
    SimulatedReplica previous = holders[keyIndex];
    if (previous != null) {
      moveCount++;
      if (previous.isDraining()) {
        moveCauses[keyIndex] = MoveCause.DRAIN;
      } else {
        boolean isLive = newHolder.getEngine().getView().isLive(holderLogIds[keyIndex]);
        Member self = newHolder.getEngine().getView().findMember(newHolder.getLogId());
        boolean isJoining = self != null && self.state() == Member.State.JOINING;
        moveCauses[keyIndex] =
            !isLive ? MoveCause.FAILURE : isJoining ? MoveCause.JOIN : MoveCause.BALANCE;
      }
    }
    holders[keyIndex] = newHolder;
    holderLogIds[keyIndex] = newHolder.getLogId();
  }
}
