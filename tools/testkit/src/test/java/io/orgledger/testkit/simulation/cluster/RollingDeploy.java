package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Replaces every replica under load, a twentieth of the fleet at a time, while each view learns of
 * each change up to 5 s late. A step starts new replicas, waits until they are ready, and drains as
 * many old ones. Settings are the production defaults.
 */
public final class RollingDeploy {
  private static final int STEP_COUNT = 20;
  private static final int KEYS_PER_REPLICA = 20;
  private static final int WRITES_PER_REPLICA_SECOND = 2;
  private static final Duration MAX_VIEW_DELAY = Duration.ofSeconds(5);
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(9);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedWorld world;
  private final SimulatedCluster cluster;
  private final int replicaCount;
  private final List<String> keys;
  private final List<SimulatedReplica> servingReplicas = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final SortedMap<String, Long> requestCounts = new TreeMap<>();
  private boolean loadStopped;

  /**
   * The figures of the deploy itself, without the start of the fleet.
   *
   * @param placementChangeCount how often a key's preferred owner differed from one step to the
   *     next
   * @param roundCount the number of takeovers
   * @param suspicionSealCount seals other than those of replicas that left
   * @param requestCounts by method and kind of object, including those of the load
   */
  public record Report(
      int keyCount,
      long placementChangeCount,
      long roundCount,
      long suspicionSealCount,
      int writeCount,
      long failedWriteCount,
      Duration p99Latency,
      Duration maxLatency,
      Map<String, Long> requestCounts) {}

  public RollingDeploy(long seed, int replicaCount) {
    this.replicaCount = replicaCount;
    world = new SimulatedWorld(seed);
    cluster =
        new SimulatedCluster(
            world, ClusterSettings.DEFAULT.withDefaultStandby().withMaxViewDelay(MAX_VIEW_DELAY));
    keys = IntStream.range(0, KEYS_PER_REPLICA * replicaCount).mapToObj(i -> "key-" + i).toList();
  }

  /** Runs the deploy, and throws if a promise is broken. */
  public Report run() {
    startReplicas("old-", 0, replicaCount);
    world.runFor(MAX_VIEW_DELAY.multipliedBy(2));
    keys.forEach(this::submitWrite);
    world.runFor(WRITE_TIMEOUT);
    calls.forEach(call -> check(call.isAcknowledged(), "%s", call));
    calls.clear();
    long initialRoundCount = sumRounds();
    world.getStore().setFaultSelector(this::countRequest);
    scheduleWrite();
    long placementChangeCount = replaceReplicas();
    loadStopped = true;
    world.runFor(WRITE_TIMEOUT);
    world.getStore().heal();
    List<Call> reads = keys.stream().map(cluster::submitStoreRead).toList();
    reads.forEach(read -> world.waitUntil(read::isDone, WRITE_TIMEOUT));

    List<Duration> latencies = calls.stream().map(Call::getLatency).sorted().toList();
    return new Report(
        keys.size(),
        placementChangeCount,
        sumRounds() - initialRoundCount,
        cluster.getAllReplicas().stream()
            .mapToLong(
                r -> r.getMetric("seals_total") - r.getMetric("seals_total{reason=\"left\"}"))
            .sum(),
        calls.size(),
        calls.stream().filter(call -> !call.isAcknowledged()).count(),
        latencies.get(latencies.size() * 99 / 100),
        latencies.get(latencies.size() - 1),
        requestCounts);
  }

  private long replaceReplicas() {
    long placementChangeCount = 0;
    int batchSize = Math.max(1, replicaCount / STEP_COUNT);
    for (int first = 0; first < replicaCount; first += batchSize) {
      int count = Math.min(batchSize, replicaCount - first);
      List<String> previousOwners = computeOwners();
      startReplicas("new-", first, count);
      for (int index = 0; index < count; index++) {
        servingReplicas.remove(0).drain(DRAIN_TIMEOUT);
      }
      List<String> owners = computeOwners();
      for (int index = 0; index < keys.size(); index++) {
        placementChangeCount += owners.get(index).equals(previousOwners.get(index)) ? 0 : 1;
      }
      world.runFor(STEP_INTERVAL);
    }
    return placementChangeCount;
  }

  private void startReplicas(String prefix, int firstIndex, int count) {
    List<SimulatedReplica> started = new ArrayList<>();
    for (int index = firstIndex; index < firstIndex + count; index++) {
      started.add(cluster.startReplica(prefix + index, prefix + index));
    }
    started.forEach(replica -> world.waitUntil(replica::isReady, START_TIMEOUT));
    servingReplicas.addAll(started);
  }

  private List<String> computeOwners() {
    View view =
        new View(
            servingReplicas.stream()
                .map(r -> new Member(r.getLogId(), r.getName(), 1, "", Member.State.JOINED))
                .toList());
    return keys.stream()
        .map(key -> String.valueOf(view.getPlacement().findPreferredOwner(Text.computeHash(key))))
        .toList();
  }

  private long sumRounds() {
    return keys.stream().mapToLong(key -> cluster.getAudit().getHead(key).getRound()).sum();
  }

  private void scheduleWrite() {
    double meanGapNanos = 1e9 / WRITES_PER_REPLICA_SECOND / replicaCount;
    world.schedule(
        (long) (meanGapNanos * world.getRandom().nextExponential()),
        () -> {
          if (!loadStopped) {
            submitWrite(keys.get(world.getRandom().nextInt(keys.size())));
            scheduleWrite();
          }
        });
  }

  private void submitWrite(String key) {
    calls.add(
        cluster.submitWrite(
            servingReplicas.get(world.getRandom().nextInt(servingReplicas.size())),
            cluster.createWrite(key, Action.Kind.ADD, 0, 1, /* timestamped= */ true),
            WRITE_TIMEOUT));
  }

  private StoreFault countRequest(StoreRequest request) {
    String name = request.name();
    int separator = name.indexOf('/');
    String kind = separator < 0 ? name : name.substring(0, separator);
    if (name.startsWith(ObjectNames.LOG_PREFIX)) {
      kind = name.endsWith("/root") ? "roots" : "runs";
    }
    requestCounts.merge(request.method() + " " + kind, 1L, Long::sum);
    return StoreFault.NONE;
  }
}
