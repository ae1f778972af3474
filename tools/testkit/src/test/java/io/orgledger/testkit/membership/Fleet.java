package io.orgledger.testkit.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.network.Network;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** Fake replicas with production membership in one simulated world. */
final class Fleet {
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  final SimulatedWorld world;

  /** Every process that was started, including dead ones. */
  final List<FakeReplica> replicas = new ArrayList<>();

  /** Selects the pairs of source and target address whose connections a firewall refuses. */
  BiPredicate<String, String> refusedLinks = (source, target) -> false;

  boolean loaded;
  long maxViewDelayNanos;
  private long stallEndNanos;
  private long lossEndNanos;

  long stallToleranceNanos = MembershipSettings.DEFAULT_STALL_TOLERANCE_NANOS;

  Fleet(long seed) {
    world = new SimulatedWorld(seed);
  }

  /**
   * Returns a fleet that has handled requests. Replicas commit continuously for odd seeds, and are
   * idle for even.
   */
  static Fleet start(long seed, int replicaCount) {
    Fleet fleet = new Fleet(seed);
    fleet.loaded = seed % 2 != 0;
    fleet.startReplicas(replicaCount);
    fleet.waitUntilConverged();
    fleet.warmUp();
    return fleet;
  }

  /** Exchanges messages until no replica asks for the longer seal wait of a cold process. */
  void warmUp() {
    for (int round = 0; round < 25; round++) {
      for (int index = 0; index < replicas.size(); index++) {
        long targetLogId = get((index + 1) % replicas.size()).getLogId();
        get(index).membership.send(targetLogId, OwnershipMessage.getDefaultInstance());
      }
      runForMillis(100);
    }
    replicas.forEach(replica -> replica.receivedMessages.clear());
    replicas.forEach(replica -> replica.senderLogIds.clear());
    runForMillis(300 + world.getRandom().nextInt(200));
  }

  /** Starts replicas under new names and addresses, within one second. */
  void startReplicas(int count) {
    for (int index = 0; index < count; index++) {
      startReplica("replica-" + replicas.size(), "host-" + replicas.size() + ":7000");
      world.runFor(Duration.ofSeconds(1).dividedBy(Math.max(count, 30)));
    }
  }

  FakeReplica startReplica(String name, String address) {
    MembershipSettings settings =
        MembershipSettings.of(name, address)
            .withDelays(/* standbyNanos= */ 0, maxViewDelayNanos)
            .withStallTolerance(stallToleranceNanos);
    SimulatedProcess process = world.startProcess(address);
    FakeReplica replica =
        new FakeReplica(process, new FirewalledNetwork(process), settings, loaded);
    replicas.add(replica);
    return replica;
  }

  FakeReplica get(int index) {
    return replicas.get(index);
  }

  List<String> getAddresses(int fromIndex, int toIndex) {
    return replicas.subList(fromIndex, toIndex).stream().map(FakeReplica::getAddress).toList();
  }

  List<FakeReplica> getRunningReplicas() {
    return replicas.stream()
        .filter(replica -> replica.process.getState() == SimulatedProcess.State.RUNNING)
        .filter(replica -> replica.fatalError == null)
        .toList();
  }

  List<FakeReplica> getServingReplicas() {
    return getRunningReplicas().stream().filter(FakeReplica::isServing).toList();
  }

  void runForMillis(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  /** Returns the simulated milliseconds until {@code condition} holds. */
  long waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = world.getNanos();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(world.getNanos() - startNanos))
          .as("seed %d: time until the condition holds", world.getSeed())
          .isLessThan(timeout);
      world.runFor(POLL_INTERVAL);
    }
    return (world.getNanos() - startNanos) / 1_000_000;
  }

  long waitUntilConverged() {
    return waitUntil(() -> isConverged(getRunningReplicas()), RECOVERY_TIMEOUT);
  }

  /** Returns whether {@code group} serves, and is exactly the candidates in each of its views. */
  static boolean isConverged(List<FakeReplica> group) {
    return group.stream()
            .allMatch(
                replica ->
                    replica.isServing()
                        && replica.membership.getView().getCandidates().size() == group.size())
        && group.stream()
            .allMatch(
                replica ->
                    group.stream()
                        .allMatch(
                            peer -> replica.findState(peer.getLogId()) == Member.State.JOINED));
  }

  /** Waits until no replica of {@code group} has {@code logId} as live in its view. */
  long waitUntilSealed(long logId, List<FakeReplica> group) {
    return waitUntil(
        () ->
            group.stream()
                .map(replica -> replica.membership.getView().findMember(logId))
                .allMatch(member -> member != null && !member.isLive()),
        RECOVERY_TIMEOUT);
  }

  /** Waits until the logs of the first {@code count} replicas are sealed in all other views. */
  long waitUntilFirstAreSealed(int count) {
    List<Long> logIds = replicas.subList(0, count).stream().map(FakeReplica::getLogId).toList();
    List<FakeReplica> others = replicas.subList(count, replicas.size());
    return logIds.stream().mapToLong(logId -> waitUntilSealed(logId, others)).sum();
  }

  /** Sends between all pairs, and reports and resends what is not delivered, as the engine does. */
  void waitUntilAllPairsDeliver(List<FakeReplica> group, Duration timeout) {
    group.forEach(replica -> replica.senderLogIds.clear());
    waitUntil(
        () -> {
          boolean delivered = true;
          for (FakeReplica sender : group) {
            for (FakeReplica target : group) {
              if (!target.senderLogIds.contains(sender.getLogId())) {
                delivered = false;
                sender.membership.send(target.getLogId(), OwnershipMessage.getDefaultInstance());
                sender.membership.reportUnresponsive(target.getLogId());
              }
            }
          }
          return delivered;
        },
        timeout);
  }

  long sumMetrics(String seriesPrefix) {
    return replicas.stream()
        .flatMap(replica -> replica.metrics.getValues().entrySet().stream())
        .filter(series -> series.getKey().startsWith(seriesPrefix))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  long getSealCount() {
    return sumMetrics("seals_total");
  }

  long getSealCount(String reason) {
    return sumMetrics("seals_total{reason=\"" + reason + "\"}");
  }

  List<String> listMemberObjects() {
    return world.getStore().getObjects().keySet().stream()
        .filter(name -> name.startsWith(ObjectNames.MEMBER_PREFIX))
        .toList();
  }

  /**
   * Drops, for up to {@code maxDelay}, the packets to each peer that a process has not contacted
   * before.
   */
  void delayFirstPackets(Duration maxDelay) {
    Map<List<String>, Long> usableNanos = new HashMap<>();
    world
        .getNetwork()
        .setDropFilter(
            (source, target, message) ->
                world.getNanos()
                    < usableNanos.computeIfAbsent(
                        List.of(source, target),
                        link -> world.getNanos() + world.getRandom().nextLong(maxDelay.toNanos())));
  }

  /** Runs for {@code millis}, and delays all messages until then. */
  void stallLinks(long millis) {
    stallLinks(millis, millis);
  }

  /** Like {@link #stallLinks(long)}, but new connections open after {@code lossMillis}. */
  void stallLinks(long millis, long lossMillis) {
    lossEndNanos = world.getNanos() + MILLISECONDS.toNanos(lossMillis);
    stallEndNanos = world.getNanos() + MILLISECONDS.toNanos(millis);
    runForMillis(millis);
  }

  private final class FirewalledNetwork implements Network {
    private final SimulatedProcess process;
    private Listener listener;

    FirewalledNetwork(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public void setListener(Listener listener) {
      this.listener = listener;
      process.getNetwork().setListener(listener);
    }

    /** Knows only the fault of {@link #stallLinks}, and fails with any other. */
    @Override
    public BooleanSupplier openTestConnection(String address) {
      boolean opens = world.getNanos() >= lossEndNanos && world.getNanos() < stallEndNanos;
      return () -> opens;
    }

    @Override
    public void send(String address, PeerMessage message) {
      if (refusedLinks.test(process.getAddress(), address)) {
        process.schedule(
            MILLISECONDS.toNanos(1),
            () -> listener.onConnectionFailure(address, /* refused= */ true));
      } else if (world.getNanos() < stallEndNanos) {
        process.schedule(
            stallEndNanos - world.getNanos(), () -> process.getNetwork().send(address, message));
      } else {
        process.getNetwork().send(address, message);
      }
    }
  }
}
