package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.ClockRecord;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The steps that scripted scenarios share. The cluster's checkers judge all that they cause. */
final class Scenario {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A key that prefers replica a, then b, then c, then d. */
  static final String KEY = findKeys("a", "b", "c", "d").findFirst().orElseThrow();

  static final String HEAD_NAME = ObjectNames.getHeadName(KEY);

  private static final int ENTRY_COUNT = 8;
  private static final int VALUE_BYTES = 100;

  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedStore store = world.getStore();
  final SimulatedCluster cluster;
  final StoreAudit audit;
  private int writeCount;

  Scenario(ClusterSettings settings) {
    cluster = new SimulatedCluster(world, settings);
    audit = cluster.getAudit();
  }

  /** Returns the keys that rank the replicas {@code names} in that order. */
  static Stream<String> findKeys(String... names) {
    View view =
        new View(
            Stream.of(names)
                .map(
                    name ->
                        new Member(
                            Integer.toUnsignedLong(name.hashCode()),
                            name,
                            1,
                            name,
                            Member.State.JOINED))
                .toList());
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(
            key ->
                IntStream.range(0, names.length)
                    .allMatch(
                        rank ->
                            view.getPlacement().getRank(Text.computeHash(key), names[rank])
                                == rank));
  }

  /** Starts a replica whose address is its name, and lets the others learn of it. */
  SimulatedReplica startReplica(String name) {
    SimulatedReplica replica = cluster.startReplica(name, name);
    waitUntil(replica::isReady);
    world.runFor(Duration.ofMillis(500));
    return replica;
  }

  void waitUntil(BooleanSupplier condition) {
    world.waitUntil(condition, TIMEOUT);
  }

  /** Advances the wall clocks, and the cluster's clock at the next poll of {@code replica}. */
  void skipTime(SimulatedReplica replica, Duration duration) {
    boolean[] skipped = {false};
    runAtRequest(
        request ->
            request.clientAddress().equals(replica.getAddress())
                && request.name().equals(ObjectNames.CLOCK),
        0,
        () -> {
          world.advanceWallClocks(duration);
          var time = ClockRecord.Time.newBuilder().setMillis(replica.getProcess().getWallMillis());
          var record = ClockRecord.newBuilder().setRecent(time).setRetention(time).build();
          store
              .getObjects()
              .put(
                  ObjectNames.CLOCK,
                  new Found(ObjectFormat.CLOCK.encode(record), "skip-" + time.getMillis()));
          skipped[0] = true;
        });
    world.waitUntil(() -> skipped[0], Duration.ofMinutes(2));
  }

  Call waitForResponse(Call call) {
    world.waitUntil(call::isDone, TIMEOUT.plusSeconds(1));
    return call;
  }

  ClientWrite createWrite(String key) {
    return cluster.createWrite(
        key, Action.Kind.PUT, writeCount++ % ENTRY_COUNT, VALUE_BYTES, /* timestamped= */ true);
  }

  Call submitWrite(SimulatedReplica replica) {
    return cluster.submitWrite(replica, createWrite(KEY), TIMEOUT);
  }

  Call sendWrite(SimulatedReplica replica, ClientWrite write) {
    return waitForResponse(cluster.submitWrite(replica, write, TIMEOUT));
  }

  Call saveWrite(SimulatedReplica replica, ClientWrite write) {
    Call call = sendWrite(replica, write);
    assertThat(call).matches(Call::isAcknowledged);
    return call;
  }

  void saveWrites(SimulatedReplica replica, int count) {
    for (int index = 0; index < count; index++) {
      saveWrite(replica, createWrite(KEY));
    }
  }

  long readStoredVersion(String key) {
    return waitForResponse(cluster.submitStoreRead(key)).getResponse().getVersion();
  }

  Head getHead() {
    return audit.getHead(KEY);
  }

  void waitForCheckpoint() {
    waitUntil(
        () -> getHead().getSnapshot().getBuffer().getLastVersion() == audit.getSavedVersion(KEY));
  }

  void waitForLogState(long logId, LogState state) {
    waitUntil(() -> audit.getRoot(logId).getState().compareTo(state) >= 0);
  }

  /** Cuts {@code replica} off from its peers and from the store. */
  void isolateReplica(SimulatedReplica replica) {
    List<String> addresses =
        cluster.getLiveReplicas().stream().map(SimulatedReplica::getAddress).toList();
    world.getNetwork().partition(List.of(replica.getAddress()), addresses);
    store.disconnectClient(replica.getAddress());
  }

  void healAll() {
    world.getNetwork().heal();
    store.heal();
  }

  /** Runs {@code action} just before the matching request number {@code index} is sent. */
  void runAtRequest(Predicate<StoreRequest> filter, int index, Runnable action) {
    int[] count = {0};
    store.setFaultSelector(
        request -> {
          if (filter.test(request) && count[0]++ == index) {
            action.run();
          }
          return StoreFault.NONE;
        });
  }

  /** Gives {@code fault} to the first {@code count} matching requests. */
  void injectFault(Predicate<StoreRequest> filter, int count, StoreFault fault) {
    int[] remainingCount = {count};
    store.setFaultSelector(
        request -> filter.test(request) && remainingCount[0]-- > 0 ? fault : StoreFault.NONE);
  }

  /** Matches the requests of {@code replica} for heads, roots and runs. */
  static Predicate<StoreRequest> matchProtocolRequests(SimulatedReplica replica) {
    return request ->
        request.clientAddress().equals(replica.getAddress())
            && (request.name().startsWith(ObjectNames.HEAD_PREFIX)
                || request.name().startsWith(ObjectNames.LOG_PREFIX));
  }

  static Predicate<StoreRequest> matchCommits(SimulatedReplica replica) {
    String rootName = ObjectNames.getRootName(replica.getLogId());
    return request ->
        request.clientAddress().equals(replica.getAddress()) && request.isPut(rootName);
  }
}
