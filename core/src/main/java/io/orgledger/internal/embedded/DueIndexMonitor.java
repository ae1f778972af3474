package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.RangeListing;
import io.orgledger.internal.transfer.DueIndexClient;
import io.orgledger.internal.transfer.DueIndexClient.Condition;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Wakes the idle keys of a damaged partition of the due index, whose scheduled work would otherwise
 * never run. It finds them by their heads. They then stay held, since a release needs a saved entry
 * (journal/bugs/fixed/ownership/damaged-due-index.md).
 */
final class DueIndexMonitor {
  private static final long POLL_NANOS = SECONDS.toNanos(5);

  /** Covers later imports, and takeovers that have failed. */
  private static final long RESCAN_NANOS = SECONDS.toNanos(900);

  private static final int CONCURRENCY = 32;

  private final ImportMarkers markers;
  private final DueIndexClient index;
  private final ConcurrencyLimiter<String> reads;

  /** The damaged partitions that are placed on this replica, with the end of their last scan. */
  private final Map<Integer, Long> scanNanosByPartition = new TreeMap<>();

  /** The partitions that no probe has found intact since the latest sign of damage. */
  private final BitSet suspectedPartitions = new BitSet();

  /** For each log that has ended and is not retired, the number of polls that have seen it. */
  private Map<Long, Integer> pollCountsByEndedLogId = Map.of();

  private final Queue<Integer> uncheckedPartitions = new ArrayDeque<>();
  private long corruptionCount;
  private int pendingKeyCount;
  private Runnable onPageScanned = () -> {};

  DueIndexMonitor(ImportMarkers markers, DueIndexClient index) {
    this.markers = markers;
    this.index = index;
    reads = new ConcurrencyLimiter<>(markers.scheduler(), CONCURRENCY, this::wakeIfScheduled);
  }

  /** Repeats until the event loop closes. */
  void schedulePoll() {
    markers.scheduler().schedule(POLL_NANOS, this::readCorruptionCount);
  }

  void listProblems(Consumer<Problem> sink) {
    for (int partition : scanNanosByPartition.keySet()) {
      String description =
          "partition %02x of the due index is damaged, so its keys with scheduled work stay held; 'orgledger fsck' names the object"
              .formatted(partition);
      sink.accept(new Problem(Problem.Kind.DUE_INDEX, null, description));
    }
  }

  /**
   * A damaged partition is offered to its preferred owner repeatedly, which counts each failure.
   */
  private void readCorruptionCount() {
    var unused =
        markers
            .replica()
            .getMetrics()
            .thenAccept(
                values ->
                    markers
                        .scheduler()
                        .execute(
                            () -> startChecks(values.getOrDefault("corrupt_objects_total", 0L))));
  }

  private void startChecks(long newCorruptionCount) {
    boolean hasNewEndedLog = countEndedLogs();
    if (newCorruptionCount > corruptionCount || hasNewEndedLog) {
      suspectedPartitions.set(0, DueIndex.INDEX_KEYS.size());
    }
    for (int partition : suspectedPartitions.stream().toArray()) {
      if (markers.isTarget(DueIndex.INDEX_KEYS.get(partition))) {
        uncheckedPartitions.add(partition);
      } else {
        scanNanosByPartition.remove(partition);
      }
    }
    corruptionCount = newCorruptionCount;
    checkNextPartition();
  }

  /**
   * Returns whether a further log has been ended for two polls without being retired. If its root
   * or a run is unreadable, nobody offers its partitions, and so no takeover of them fails.
   */
  private boolean countEndedLogs() {
    View view = markers.view().get();
    Set<Long> logIds = new HashSet<>(view.getSealedLogIds());
    view.getMembers().stream()
        .filter(member -> member.state() == Member.State.LEAVING)
        .forEach(member -> logIds.add(member.logId()));
    Map<Long, Integer> pollCounts = new HashMap<>();
    logIds.forEach(id -> pollCounts.put(id, pollCountsByEndedLogId.getOrDefault(id, 0) + 1));
    pollCountsByEndedLogId = pollCounts;
    return pollCounts.containsValue(2);
  }

  private void checkNextPartition() {
    Integer partition = uncheckedPartitions.poll();
    if (partition == null) {
      schedulePoll();
      return;
    }
    index.checkDamaged(
        DueIndex.INDEX_KEYS.get(partition),
        condition -> {
          long nowNanos = markers.scheduler().getNanos();
          if (condition == Condition.UNKNOWN) {
            checkNextPartition();
          } else if (condition == Condition.INTACT) {
            suspectedPartitions.clear(partition);
            scanNanosByPartition.remove(partition);
            checkNextPartition();
          } else if (nowNanos
                  - scanNanosByPartition.computeIfAbsent(
                      partition, unused -> nowNanos - RESCAN_NANOS)
              >= RESCAN_NANOS) {
            scanHeads(partition, null);
          } else {
            checkNextPartition();
          }
        });
  }

  private void scanHeads(int partition, @Nullable String token) {
    new RangeListing(markers.store(), new HashRange(partition, partition + 1))
        .listPage(
            ObjectNames.HEAD_PREFIX,
            token,
            page -> {
              List<String> keys =
                  ObjectNames.parseMarkerNames(ObjectNames.HEAD_PREFIX, page.names()).stream()
                      .filter(key -> !DueIndex.isIndexKey(key))
                      .toList();
              onPageScanned = () -> continueScan(partition, page.continuationToken());
              pendingKeyCount = keys.size() + 1;
              keys.forEach(reads::submitTask);
              countFinishedKey();
            });
  }

  private void continueScan(int partition, @Nullable String token) {
    if (token == null) {
      scanNanosByPartition.put(partition, markers.scheduler().getNanos());
      checkNextPartition();
    } else {
      scanHeads(partition, token);
    }
  }

  private void wakeIfScheduled(String key) {
    Runnable onFinished =
        () -> {
          reads.finishTask();
          countFinishedKey();
        };
    markers
        .store()
        .get(
            HeadPrefix.createRequest(key),
            result -> {
              Head head = ImportMarkers.findSmallHead(key, result);
              if (head != null && head.getIdle().getWakeMillis() == 0) {
                onFinished.run();
              } else {
                markers.acquireKey(key, status -> onFinished.run());
              }
            });
  }

  private void countFinishedKey() {
    if (--pendingKeyCount == 0) {
      onPageScanned.run();
    }
  }
}
