package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Finds out when the archive has no record from before an erasure (safety rule 52). The erasure's
 * own record causes that work, so this class only reads, and repeats the sweep of a manifest.
 */
public final class ErasureWatcher {
  private static final int POLLS_PER_INTERVAL = 5;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final long pollNanos;
  private List<Watch> watches = new ArrayList<>();
  private boolean isPolling;

  private record Watch(String key, long time, Runnable onErased) {}

  /** {@code scheduler} must end with {@code store}. */
  public ErasureWatcher(Scheduler scheduler, StoreClient store, HistorySettings settings) {
    this.scheduler = scheduler;
    this.store = store;
    pollNanos = settings.intervalNanos() / POLLS_PER_INTERVAL;
  }

  /**
   * Runs {@code onErased} once no object of the archive has a record of {@code key} before the
   * erasure at {@code time}, or at once for 0. All logs must have been purged of those records.
   */
  public void awaitErasure(String key, long time, Runnable onErased) {
    if (time == 0 || pollNanos == 0) {
      onErased.run();
      return;
    }
    watches.add(new Watch(key, time, onErased));
    if (!isPolling) {
      isPolling = true;
      poll();
    }
  }

  private void poll() {
    // A listing says nothing about the logs' purges that end after its start.
    List<Watch> polled = List.copyOf(watches);
    IntervalListing.listIntervals(
        store,
        intervals -> {
          long afterTime =
              intervals.stream()
                  .filter(IntervalListing::hasContent)
                  .mapToLong(Interval::getAfterTime)
                  .min()
                  .orElse(Long.MAX_VALUE);
          Map<Integer, List<Watch>> watchesByPartition = new TreeMap<>();
          polled.stream()
              .filter(watch -> watch.time() <= afterTime)
              .forEach(
                  watch ->
                      watchesByPartition
                          .computeIfAbsent(
                              HistoryNames.getPartition(watch.key()), unused -> new ArrayList<>())
                          .add(watch));
          var task = new ArchiveTask(scheduler, store, failure -> finishPoll(List.of()));
          task.<Map.Entry<Integer, List<Watch>>, List<Watch>>mapAll(
              List.copyOf(watchesByPartition.entrySet()),
              (entry, onChecked) -> checkPartition(entry.getKey(), entry.getValue(), onChecked),
              erased -> finishPoll(erased.stream().flatMap(List::stream).toList()));
        });
  }

  private void checkPartition(
      int partition, List<Watch> candidates, Consumer<List<Watch>> callback) {
    var task = new ArchiveTask(scheduler, store, failure -> callback.accept(List.of()));
    StoredManifest.ofAbsent(partition)
        .reload(
            task,
            stored -> {
              List<Watch> erased =
                  candidates.stream().filter(watch -> isApplied(stored.manifest(), watch)).toList();
              if (erased.isEmpty()) {
                callback.accept(erased);
              } else {
                stored.sweepGarbage(task, () -> callback.accept(erased));
              }
            });
  }

  private static boolean isApplied(HistoryManifest manifest, Watch watch) {
    return manifest.getEndTime() >= watch.time()
        && manifest.getPendingErasuresList().stream()
            .noneMatch(
                erasure ->
                    erasure.getKey().equals(watch.key()) && erasure.getTime() <= watch.time());
  }

  private void finishPoll(List<Watch> erased) {
    Set<Watch> erasedSet = new HashSet<>(erased);
    watches.removeIf(erasedSet::contains);
    isPolling = !watches.isEmpty();
    if (isPolling) {
      scheduler.schedule(pollNanos, this::poll);
    }
    erased.forEach(watch -> watch.onErased().run());
  }
}
