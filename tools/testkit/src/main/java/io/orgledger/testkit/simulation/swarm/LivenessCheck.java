package io.orgledger.testkit.simulation.swarm;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.ErrorResponses;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.Call;
import io.orgledger.testkit.simulation.cluster.GarbageCheck;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The phase after all faults have ended, in which the cluster must recover unaided. */
final class LivenessCheck {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration STABLE_PERIOD = Duration.ofSeconds(10);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration JOB_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration TIME_PER_JOB = Duration.ofMillis(250);
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration MERGE_PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Fits the smallest memory budget that a run can draw. */
  private static final int BATCH_SIZE = 48;

  /** Ends the wait for a key that saves writes forever without finishing its jobs. */
  private static final int MAX_JOB_COUNT = 1_000;

  /** Each is 0 on an idle replica. */
  private static final List<String> WORK_GAUGES =
      List.of(
          "pending_requests",
          "takeover_slots_used",
          "checkpoint_slots_used",
          "id_merges_running",
          "store_queued_requests");

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final StoreAudit audit;
  private final Sampler sampler;

  /** Excludes the keys that are rightly refused because their owner holds too many. */
  private final List<String> keys;

  /** Runs after each poll interval of a wait. */
  private Runnable pollCheck = () -> {};

  LivenessCheck(SimulatedCluster cluster, Sampler sampler, List<String> keys) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.keys = new ArrayList<>(keys);
    world = cluster.getWorld();
    audit = cluster.getAudit();
  }

  void run(ProcessFaults processes, BlockingFaults blocking) {
    waitUntilResolved(() -> findReplica(SimulatedReplica::isDraining, "draining"), EXIT_TIMEOUT);
    // An idle process without peers learns of its successor only from its next listing.
    waitUntilResolved(this::findDuplicateName, CLEANUP_TIMEOUT);
    // A process whose name a dead one has taken stops at whatever time it learns of that.
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      if (replica.isFatalErrorAllowed()) {
        processes.crashReplica(replica);
      }
    }
    if (cluster.getLiveReplicas().isEmpty()) {
      processes.startNewReplica();
    }
    List<Integer> blockCounts = blocking.getRunCounts();
    blocking.waitForStablePeriod(STABLE_PERIOD, blockCounts);
    long lastFaultNanos = world.getNanos() - STABLE_PERIOD.toNanos();
    cluster.getLiveReplicas().forEach(SimulatedReplica::checkCallsAnswered);
    // A write would wake a key whose timer is orphaned, so keys with jobs get theirs afterwards.
    List<String> keysWithJobs = keys.stream().filter(this::hasJobs).toList();
    checkWrites(keys.stream().filter(key -> !keysWithJobs.contains(key)).toList());

    // An idle replica finds a seal that nobody has announced only at its next commit.
    waitUntilResolved(() -> findReplica(replica -> !replica.isReady(), "not ready"), WRITE_TIMEOUT);
    waitForJobs();
    checkWrites(keysWithJobs);
    checkReads(cluster::submitStoreRead);
    checkReads(key -> cluster.submitRead(sampleReplica(), key, WRITE_TIMEOUT));
    for (String key : keys) {
      check(
          !cluster.getModel().hasPendingJobs(key),
          "promise 7: key=%s has a job, but no due time in the store",
          key);
    }
    waitUntilResolved(
        () -> cluster.getErasures().findPendingErasure(keys),
        ERASURE_TIMEOUT.minusNanos(world.getNanos() - lastFaultNanos));
    blocking.waitUntilContained(blockCounts);
    waitUntilResolved(this::findMisplacedKey, CLEANUP_TIMEOUT);
    GarbageCheck garbage = new GarbageCheck(cluster);
    // On tiny pages, merges can put new segments for minutes, so each segment has its own deadline.
    pollCheck = () -> checkSegmentAges(garbage);
    pollCheck.run();
    waitUntilResolved(
        hasDefaultPages() ? garbage::findLogGarbage : garbage::findGarbageExceptSegments,
        CLEANUP_TIMEOUT);
    waitUntilResolved(() -> garbage.findPageGarbage(keys), CLEANUP_TIMEOUT);
    waitForMerges();
    waitUntilResolved(this::findLeakedReservation, CLEANUP_TIMEOUT);
    waitUntilResolved(this::findLeakedSlot, CLEANUP_TIMEOUT);
    waitUntilResolved(garbage::findLogGarbage, CLEANUP_TIMEOUT);
    pollCheck = () -> {};
    // Last, since a checkpoint during such a read may fail it, and the caller then reads the store.
    checkReads(key -> cluster.submitNoTakeoverRead(sampleReplica(), key, WRITE_TIMEOUT));
  }

  /** Checks promise 5 while one replica lacks a shard, also after another one has died. */
  void runWithLastingShardCut(FaultInjector faults) {
    List<SimulatedReplica> replicas = cluster.getLiveReplicas();
    if (replicas.size() < 2) {
      return;
    }
    faults.cutShard(replicas.get(0));
    if (replicas.size() > 2) {
      replicas.get(1).getProcess().crash();
    }
    world.runFor(STABLE_PERIOD);
    checkWrites(List.copyOf(keys));
  }

  private void runPollInterval() {
    world.runFor(POLL_INTERVAL);
    pollCheck.run();
  }

  private static void checkSegmentAges(GarbageCheck garbage) {
    String segment = garbage.findOldSegment(CLEANUP_TIMEOUT);
    if (segment != null) {
      throw new Violation(segment + " after " + CLEANUP_TIMEOUT);
    }
  }

  private boolean hasDefaultPages() {
    return cluster.getSettings().engine().state().equals(StateSettings.DEFAULT);
  }

  /** Polls {@code findProblem}, which returns null once there is none. */
  private void waitUntilResolved(Supplier<@Nullable String> findProblem, Duration timeout) {
    long deadlineNanos = world.getNanos() + timeout.toNanos();
    for (String problem = findProblem.get(); problem != null; problem = findProblem.get()) {
      if (world.getNanos() >= deadlineNanos) {
        throw new Violation(problem + " after " + timeout);
      }
      runPollInterval();
    }
  }

  private @Nullable String findLeakedReservation() {
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      for (MemoryBudget.Account account :
          replica.getMemoryBudgets().stream()
              .flatMap(memory -> memory.getAccounts().stream())
              .toList()) {
        if (account.getHeldBytes() != 0) {
          return "memory: idle %s reserves %d bytes in account %s"
              .formatted(replica.getAddress(), account.getHeldBytes(), account.getName());
        }
      }
    }
    return null;
  }

  private @Nullable String findLeakedSlot() {
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      for (String gauge : WORK_GAUGES) {
        if (replica.getMetric(gauge) != 0) {
          return "slots: idle %s has %s=%d"
              .formatted(replica.getAddress(), gauge, replica.getMetric(gauge));
        }
      }
    }
    return null;
  }

  private @Nullable String findDuplicateName() {
    List<String> names = new ArrayList<>();
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      if (names.contains(replica.getName())) {
        return "two processes still have the name " + replica.getName();
      }
      names.add(replica.getName());
    }
    return null;
  }

  private @Nullable String findReplica(Predicate<SimulatedReplica> filter, String problem) {
    return cluster.getLiveReplicas().stream()
        .filter(filter)
        .map(replica -> replica.getAddress() + " is still " + problem)
        .findFirst()
        .orElse(null);
  }

  /**
   * A key fires one job at a time, and on tiny pages each misses several. So each key's deadline
   * grows with its own saved writes; those of other keys and unsaved executions do not extend it.
   * With the default pages and cache, nothing extends it.
   */
  private void waitForJobs() {
    Duration timePerJob = hasDefaultPages() ? Duration.ZERO : TIME_PER_JOB;
    long startNanos = world.getNanos();
    Map<String, Long> startVersions = new LinkedHashMap<>();
    keys.forEach(key -> startVersions.put(key, audit.getSavedVersion(key)));
    while (keys.stream().anyMatch(this::hasJobs)) {
      Duration elapsed = Duration.ofNanos(world.getNanos() - startNanos);
      startVersions.forEach(
          (key, startVersion) -> {
            long writeCount = audit.getSavedVersion(key) - startVersion;
            Duration timeout =
                JOB_TIMEOUT.plus(timePerJob.multipliedBy(Math.min(writeCount, MAX_JOB_COUNT)));
            check(
                !hasJobs(key) || elapsed.compareTo(timeout) < 0,
                "promise 7: key=%s still has a job after %s and %s saved writes",
                key,
                elapsed,
                writeCount);
          });
      runPollInterval();
    }
  }

  /**
   * On tiny pages, a burst of writes leaves hundreds of id runs, and a replica that merges them is
   * not idle. So the checks of idle replicas start once the number of runs has stopped falling for
   * {@link #MERGE_PROGRESS_TIMEOUT}. With the default pages, they start at once.
   */
  private void waitForMerges() {
    if (hasDefaultPages()) {
      return;
    }
    int minCount = countIdRuns();
    long progressNanos = world.getNanos();
    while ((findLeakedReservation() != null || findLeakedSlot() != null)
        && world.getNanos() - progressNanos < MERGE_PROGRESS_TIMEOUT.toNanos()) {
      runPollInterval();
      if (countIdRuns() < minCount) {
        minCount = countIdRuns();
        progressNanos = world.getNanos();
      }
    }
  }

  private int countIdRuns() {
    return keys.stream().mapToInt(key -> audit.getHead(key).getSnapshot().getIdRunsCount()).sum();
  }

  private boolean hasJobs(String key) {
    return audit.getSavedDueMillis(key) != 0;
  }

  private void checkWrites(List<String> targetKeys) {
    List<Call> calls = new ArrayList<>();
    for (String key : targetKeys) {
      var write = createWrite(key);
      calls.add(cluster.submitWrite(sampleReplica(), write, WRITE_TIMEOUT));
      waitIfBatchIsFull(calls);
    }
    waitForResponses(calls);
    for (int index = 0; index < calls.size(); index++) {
      Call call = calls.get(index);
      if (isRefusedAtKeyLimit(targetKeys.get(index), call)
          || isRefusedOnReplicaAfterClientTimeout(targetKeys.get(index), call)) {
        keys.remove(targetKeys.get(index));
      } else {
        check(call.isAcknowledged(), "promise 5: %s", call);
      }
    }
  }

  /**
   * The Java client retries a refusal until its timeout, so its last attempt may have had no time
   * for an answer. The key must then be refused in a single attempt on a replica.
   */
  private boolean isRefusedOnReplicaAfterClientTimeout(String key, Call call) {
    if (call.getStatus() != Response.Status.STATUS_UNKNOWN
        || !call.getResponse().getErrorMessage().startsWith("no result before the timeout")) {
      return false;
    }
    Call attempt =
        cluster.runWithoutJavaClient(
            () -> cluster.submitWrite(sampleReplica(), createWrite(key), WRITE_TIMEOUT));
    waitForResponses(List.of(attempt));
    return isRefusedAtKeyLimit(key, attempt);
  }

  private SimulatedCluster.ClientWrite createWrite(String key) {
    return cluster.createWrite(key, Action.Kind.ADD, 0, 1, /* timestamped= */ false);
  }

  /** Only a key that has never had a holder may be refused, and only by a replica at the limit. */
  private boolean isRefusedAtKeyLimit(String key, Call call) {
    int maxHeldKeys = cluster.getSettings().engine().ownership().maxHeldKeys();
    Response response = call.getResponse();
    // The refusal is reported as unknown if a fenced replica had an earlier attempt.
    boolean isUnknownRefusal =
        response.getStatus() == Response.Status.STATUS_UNKNOWN
            && response.getErrorMessage().endsWith(ErrorResponses.TOO_MANY_KEYS.getErrorMessage());
    return (response.getErrorCode().equals(ErrorCodes.TOO_MANY_KEYS) || isUnknownRefusal)
        && audit.getHead(key).getRound() == 0
        && cluster.getAllReplicas().stream()
            .anyMatch(replica -> replica.getPeakKeyCount() >= maxHeldKeys);
  }

  private void checkReads(Function<String, Call> sender) {
    List<Call> calls = new ArrayList<>();
    for (String key : keys) {
      calls.add(sender.apply(key));
      waitIfBatchIsFull(calls);
    }
    waitForResponses(calls);
    for (Call call : calls) {
      check(call.getStatus() == Response.Status.STATUS_READ, "promise 5: %s", call);
    }
  }

  private SimulatedReplica sampleReplica() {
    return sampler.sampleElement(cluster.getLiveReplicas());
  }

  private void waitIfBatchIsFull(List<Call> calls) {
    if (calls.size() % BATCH_SIZE == 0) {
      waitForResponses(calls);
    }
  }

  private void waitForResponses(List<Call> calls) {
    calls.forEach(call -> world.runUntil(call::isDone, WRITE_TIMEOUT.multipliedBy(2)));
  }

  private @Nullable String findMisplacedKey() {
    for (String key : keys) {
      long holderLogId = audit.getHead(key).getLogId();
      for (SimulatedReplica replica : cluster.getLiveReplicas()) {
        Member preferred =
            replica.getEngine().getView().getPlacement().findPreferredOwner(Text.computeHash(key));
        boolean isHolder = replica.getLogIds().contains(holderLogId);
        if (preferred == null
            || (preferred.logId() != holderLogId && !audit.getHead(key).hasIdle())
            || replica.holdsKey(key) != isHolder
            || replica.getLogIds().stream()
                .anyMatch(logId -> audit.isListed(logId, key) != (logId == holderLogId))) {
          return "promise 5: key=%s: %s holds, lists or places it differently from its head"
              .formatted(key, replica.getAddress());
        }
      }
    }
    return null;
  }
}
