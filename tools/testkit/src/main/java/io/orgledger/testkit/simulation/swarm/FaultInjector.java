package io.orgledger.testkit.simulation.swarm;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedNetwork;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.cluster.ViewFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Injects overlapping faults at random times, and undoes each after a random duration. */
final class FaultInjector {
  /** The longest time by which a message or store request is late. */
  static final Duration MAX_DELAY = Duration.ofSeconds(3);

  private static final List<String> OBJECT_PREFIXES =
      List.of(ObjectNames.HEAD_PREFIX, ObjectNames.LOG_PREFIX, ObjectNames.PAGE_PREFIX, "");

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final SimulatedStore store;
  private final SimulatedNetwork network;
  private final Sampler sampler;
  private final ProcessFaults processes;
  private final BlockingFaults blocking;
  private final List<Fault> faults;
  private final Duration meanGap;
  private final List<Runnable> pendingUndos = new ArrayList<>();
  private @Nullable String stopAtPutPrefix;
  private boolean stopped;

  FaultInjector(
      SimulatedCluster cluster, Sampler sampler, ProcessFaults processes, BlockingFaults blocking) {
    this.blocking = blocking;
    this.cluster = cluster;
    this.sampler = sampler;
    this.processes = processes;
    world = cluster.getWorld();
    store = world.getStore();
    network = world.getNetwork();
    faults =
        sampler.sampleSubset(
            List.of(Fault.values()), sampler.sampleElement(List.of(0.1, 0.25, 0.5, 0.9)));
    meanGap = sampler.sampleMillis(200, 2500);
    store.setMaxDelay(MAX_DELAY);
    store.addObserver((request, previous, current) -> stopAtPut(request));
  }

  boolean hasShardCuts() {
    return faults.contains(Fault.SHARD_CUT);
  }

  void start() {
    world.traceEvent(() -> "faults: mean gap " + meanGap + ", kinds " + faults);
    if (!faults.isEmpty()) {
      scheduleFault();
    }
  }

  /** Undoes all faults; requests and messages that are already late still arrive. */
  void stop() {
    stopped = true;
    processes.stop();
    store.heal();
    pendingUndos.forEach(Runnable::run);
    pendingUndos.clear();
  }

  private void scheduleFault() {
    world.schedule(
        sampler.sampleGapNanos(meanGap),
        () -> {
          if (stopped) {
            return;
          }
          List<SimulatedReplica> replicas = cluster.getLiveReplicas();
          if (replicas.isEmpty()) {
            processes.startNewReplica();
          } else {
            injectFault(sampler.sampleElement(faults), sampleTarget(replicas));
          }
          scheduleFault();
        });
  }

  /** Half of the faults hit a stream writer, if there is one. */
  private SimulatedReplica sampleTarget(List<SimulatedReplica> replicas) {
    List<SimulatedReplica> writers =
        replicas.stream().filter(replica -> replica.getMetric("stream_attachments") > 0).toList();
    return sampler.sampleElement(
        !writers.isEmpty() && sampler.sampleBoolean(0.5) ? writers : replicas);
  }

  private void injectFault(Fault fault, SimulatedReplica target) {
    world.traceEvent(() -> "fault " + fault + " at " + target.getAddress());
    switch (fault) {
      case CRASH -> processes.crashReplica(target);
      case POWER_LOSS -> processes.powerOffReplica(target);
      case MASS_FAILURE ->
          sampler.sampleSubset(cluster.getLiveReplicas(), 0.8).forEach(processes::killReplica);
      case PAUSE -> pauseProcess(target.getProcess());
      case REPEATED_PAUSES ->
          scheduleUndo(
              target
                  .getProcess()
                  .pauseRepeatedly(sampler.sampleMillis(150, 900), sampler.sampleMillis(20, 500)));
      case SLOWDOWN -> slowProcess(target.getProcess());
      case STOP_AT_PUT -> stopAtPutPrefix = sampler.sampleElement(OBJECT_PREFIXES);
      case BLOCKING_COMMAND -> blocking.injectFault(target);
      case MEMORY_PRESSURE -> reserveMemory(target.getMemoryBudget());
      case DRAIN -> processes.drainReplica(target);
      case JOIN -> processes.startNewReplica();
      case DUPLICATE_NAME -> processes.startDuplicate(target);
      case CLOCK_JUMP -> jumpClock(target.getProcess()::jumpClock, sampler.sampleMillis(10, 5000));
      case LARGE_CLOCK_JUMP ->
          jumpClock(
              target.getProcess()::jumpClock, Duration.ofHours(sampler.sampleMagnitude(1, 2000)));
      case CLOCK_SKEW ->
          jumpClock(
              target.getProcess()::jumpClock, Duration.ofSeconds(sampler.sampleMagnitude(6, 900)));
      case STORE_CLOCK_JUMP ->
          jumpClock(store::jumpClock, Duration.ofSeconds(sampler.sampleMagnitude(6, 7_200_000)));
      case PARTITION, ONE_WAY_PARTITION, RANDOM_LINK_CUTS -> cutLinks(fault);
      case ISOLATION -> isolateReplica(target);
      case MESSAGE_FAULTS -> injectMessageFaults();
      case STORE_DISCONNECT -> disconnectStore(target);
      case SHARD_CUT -> scheduleUndo(cutShard(sampler.sampleBoolean(0.8) ? target : null));
      case THROTTLED_OBJECT -> throttleObject(target);
      case DELETED_HEAD -> hideHead();
      case STORE_OUTAGE -> injectStoreFaults(1, List.of(sampleStoreFault()));
      case STORE_FAULTS ->
          injectStoreFaults(
              sampler.sampleElement(List.of(0.03, 0.15, 0.5)),
              List.of(sampleStoreFault(), sampleStoreFault(), sampleStoreFault()));
      case HELD_REQUEST -> holdRequest();
      case READER_PAUSE -> pauseProcess(cluster.getReaderProcess());
      case FALSE_VIEW -> falsifyView(target);
      case PLACEMENT_CHURN -> startPlacementChurn();
      case FALSE_SEAL ->
          cluster.sendSeal(target.getLogId(), /* isUrgent= */ target.getLogId() % 2 == 0);
    }
  }

  private void reserveMemory(MemoryBudget memory) {
    MemoryBudget.Reservation reservation =
        memory
            .getAccount("requests", MemoryBudget.Priority.REQUEST)
            .selectBySize(sampler.sampleBoolean(0.5) ? 0 : Long.MAX_VALUE)
            .createReservation();
    reservation.resize(sampler.random().nextLong(2 * memory.getLimitBytes()));
    scheduleUndo(reservation::release);
  }

  private void scheduleUndo(Runnable undo) {
    pendingUndos.add(undo);
    world.schedule(
        sampler.sampleMillis(100, 8000).toNanos(),
        () -> {
          if (pendingUndos.remove(undo)) {
            undo.run();
          }
        });
  }

  private void pauseProcess(SimulatedProcess process) {
    process.pause();
    scheduleUndo(process::resume);
  }

  private void slowProcess(SimulatedProcess process) {
    process.setContention(sampler.sampleMagnitude(3, 100));
    scheduleUndo(() -> process.setContention(1));
  }

  private void stopAtPut(StoreRequest request) {
    if (stopped || stopAtPutPrefix == null || !request.isPut(stopAtPutPrefix)) {
      return;
    }
    stopAtPutPrefix = null;
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      if (replica.getAddress().equals(request.clientAddress())) {
        if (sampler.sampleBoolean(0.5)) {
          pauseProcess(replica.getProcess());
        } else {
          processes.killReplica(replica);
        }
      }
    }
  }

  private void jumpClock(Consumer<Duration> clock, Duration size) {
    Duration offset = sampler.sampleBoolean(0.5) ? size : size.negated();
    Consumer<Duration> recordedClock = clock.andThen(step -> cluster.recordClockStep());
    recordedClock.accept(offset);
    scheduleUndo(() -> recordedClock.accept(offset.negated()));
  }

  private List<String> getAddresses() {
    return cluster.getLiveReplicas().stream().map(SimulatedReplica::getAddress).toList();
  }

  private void cutLinks(Fault fault) {
    List<String> addresses = new ArrayList<>(getAddresses());
    addresses.add(SimulatedCluster.JAVA_CLIENT_ADDRESS);
    List<String> side = sampler.sampleSubset(addresses, 0.5);
    List<String> otherSide = addresses.stream().filter(address -> !side.contains(address)).toList();
    switch (fault) {
      case PARTITION -> network.partition(side, otherSide);
      case ONE_WAY_PARTITION -> network.partitionOneWay(side, otherSide);
      default ->
          addresses.forEach(
              source ->
                  network.partitionOneWay(List.of(source), sampler.sampleSubset(addresses, 0.4)));
    }
    scheduleUndo(network::heal);
  }

  private void isolateReplica(SimulatedReplica replica) {
    network.partition(List.of(replica.getAddress()), getAddresses());
    scheduleUndo(network::heal);
    disconnectStore(replica);
  }

  private void disconnectStore(SimulatedReplica replica) {
    store.disconnectClient(replica.getAddress());
    scheduleUndo(() -> store.reconnectClient(replica.getAddress()));
  }

  /** Cuts a shard off from {@code replica}, or from all if that is null, and returns the repair. */
  Runnable cutShard(@Nullable SimulatedReplica replica) {
    int shardIndex = sampler.random().nextInt(store.getShardCount());
    StoreFault fault =
        sampler.sampleElement(
            List.of(
                StoreFault.TIME_OUT,
                StoreFault.THROTTLE,
                StoreFault.DROP_RESPONSE,
                StoreFault.NONE));
    world.traceEvent(() -> "shard " + shardIndex + " has the fault " + fault);
    return store.addRule(
        request ->
            store.getShardIndex(request.name()) == shardIndex
                && (replica == null || request.clientAddress().equals(replica.getAddress())),
        fault,
        fault == StoreFault.NONE ? MAX_DELAY : Duration.ZERO);
  }

  private void throttleObject(SimulatedReplica replica) {
    String headName =
        store
            .getObjects()
            .ceilingKey(
                ObjectNames.HEAD_PREFIX + Integer.toHexString(sampler.random().nextInt(16)));
    String name =
        headName != null && sampler.sampleBoolean(0.3)
            ? headName
            : ObjectNames.getRootName(replica.getLogId());
    world.traceEvent(() -> "puts of " + name + " are throttled");
    scheduleUndo(store.addRule(request -> request.isPut(name), StoreFault.THROTTLE, Duration.ZERO));
  }

  private void hideHead() {
    String prefix = ObjectNames.CREATION_MARKER_PREFIX;
    List<String> names =
        store.getObjects().keySet().stream().filter(name -> name.startsWith(prefix)).toList();
    if (!names.isEmpty()) {
      String key = sampler.sampleElement(ObjectNames.parseMarkerNames(prefix, names));
      scheduleUndo(store.hideObject(ObjectNames.getHeadName(key)));
    }
  }

  private void injectMessageFaults() {
    List<Double> probabilities = List.of(0.0, 0.03, 0.3, 0.6);
    network.setFaults(
        new SimulatedNetwork.Faults(
            sampler.sampleElement(probabilities),
            sampler.sampleElement(probabilities),
            sampler.sampleElement(probabilities),
            sampler.sampleMillis(10, (int) MAX_DELAY.toMillis())));
    scheduleUndo(() -> network.setFaults(SimulatedNetwork.Faults.NONE));
  }

  private StoreFault sampleStoreFault() {
    return sampler.sampleElement(List.copyOf(EnumSet.range(StoreFault.FAIL, StoreFault.DELAY)));
  }

  private void injectStoreFaults(double totalProbability, List<StoreFault> kinds) {
    Map<StoreFault, Double> probabilities = new EnumMap<>(StoreFault.class);
    kinds.forEach(kind -> probabilities.merge(kind, totalProbability / kinds.size(), Double::sum));
    store.setFaultProbabilities(probabilities);
    scheduleUndo(() -> store.setFaultProbabilities(Map.of()));
  }

  private void holdRequest() {
    String prefix = sampler.sampleElement(OBJECT_PREFIXES);
    StoreRequest.Method method =
        sampler.sampleBoolean(0.6)
            ? StoreRequest.Method.PUT
            : sampler.sampleElement(List.of(StoreRequest.Method.values()));
    boolean[] expired = {false};
    HeldRequest hold =
        store.holdNext(
            request ->
                !expired[0] && request.method() == method && request.name().startsWith(prefix));
    scheduleUndo(
        () -> {
          expired[0] = true;
          if (hold.isCaptured()) {
            hold.release();
          }
        });
  }

  private void falsifyView(SimulatedReplica replica) {
    long salt = sampler.random().nextLong();
    replica.setViewFilter(member -> falsifyMember(member, salt));
    scheduleUndo(() -> replica.setViewFilter(ViewFilter.NONE));
  }

  private void startPlacementChurn() {
    Duration meanInterval = sampler.sampleMillis(100, 1500);
    boolean[] ended = {false};
    scheduleUndo(
        () -> {
          ended[0] = true;
          cluster.getLiveReplicas().forEach(replica -> replica.setViewFilter(ViewFilter.NONE));
        });
    changePlacement(meanInterval, () -> ended[0]);
  }

  private void changePlacement(Duration meanInterval, BooleanSupplier hasEnded) {
    if (hasEnded.getAsBoolean()) {
      return;
    }
    long salt = sampler.random().nextLong();
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      replica.setViewFilter(
          sampler.sampleBoolean(0.75)
              ? member -> renameMember(member, salt)
              : member -> falsifyMember(member, salt));
    }
    world.schedule(
        sampler.sampleGapNanos(meanInterval), () -> changePlacement(meanInterval, hasEnded));
  }

  /** Never invents a seal, which a view may claim only as a fact about the store. */
  private static @Nullable Member falsifyMember(Member member, long salt) {
    return switch (new SplittableRandom(member.logId() ^ salt).nextInt(6)) {
      case 0, 1 -> null;
      case 2 -> member.withState(salt % 2 == 0 ? Member.State.JOINED : Member.State.JOINING);
      case 3 -> member.withState(salt % 3 == 0 ? Member.State.STANDBY : Member.State.DRAINING);
      case 4 -> renameMember(member, salt);
      default -> member;
    };
  }

  /** Another name gives the member an unrelated set of keys. */
  private static Member renameMember(Member member, long salt) {
    return new Member(
            member.logId(),
            member.name() + salt,
            member.generation(),
            member.address(),
            member.state())
        .withAdvertisement(inventAdvertisement(member.logId() ^ salt));
  }

  /** The load of a run is too low for hot keys, and seldom lowers a weight. */
  private static Advertisement inventAdvertisement(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    long keyHash = Text.computeHash("key-" + random.nextInt(3));
    return new Advertisement(
        /* revision= */ 1,
        /* configuredWeight= */ 1,
        random.nextBoolean() ? 1 : 0.5,
        random.nextInt(4) == 0 ? List.of(keyHash) : List.of(),
        random.nextInt(3) == 0 ? List.of(new HotKey(keyHash, 1 + random.nextInt(2))) : List.of(),
        LoadClass.values()[random.nextInt(LoadClass.WITHDRAWN.ordinal() + 1)]);
  }
}
