package io.orgledger.internal.log;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Searches logs for a record of a key, which proves that the key has had a head. */
public final class ListingSearch {
  /** Bounds the indexes that are in the heap besides those of the cache. */
  private static final int GROUP_LOG_COUNT = 8;

  private final Scheduler scheduler;
  private final LogReaderCache readers;
  private final long timeoutNanos;
  private final Runnable onProgress;

  /**
   * The search skips a log that is damaged or is not read within {@code timeoutNanos}, since that
   * log must not fail the keys of others. {@code onProgress} runs before each group of reads.
   */
  public ListingSearch(
      Scheduler scheduler, LogReaderCache readers, long timeoutNanos, Runnable onProgress) {
    this.scheduler = scheduler;
    this.readers = readers;
    this.timeoutNanos = timeoutNanos;
    this.onProgress = onProgress;
  }

  public static String describeMissingHead(String key) {
    return "object " + ObjectNames.getHeadName(key) + ": absent, but a log lists its key";
  }

  /** Lists the logs that have a member object, which includes all that are not retired. */
  public static void listLogIds(StoreClient store, Consumer<List<Long>> callback) {
    store.listAll(
        ObjectNames.MEMBER_PREFIX,
        names ->
            callback.accept(
                names.stream()
                    .flatMapToLong(name -> ObjectNames.parseMemberLogId(name).stream())
                    .distinct()
                    .boxed()
                    .toList()));
  }

  /** Reports whether one of the distinct {@code logIds} has a record of {@code key}. */
  public void searchLogs(List<Long> logIds, String key, Consumer<Boolean> callback) {
    if (logIds.isEmpty()) {
      callback.accept(false);
      return;
    }
    onProgress.run();
    List<Long> group = logIds.subList(0, Math.min(logIds.size(), GROUP_LOG_COUNT));
    Set<Long> pendingLogIds = new HashSet<>(group);
    Runnable searchRemainingLogs =
        () -> {
          pendingLogIds.clear();
          searchLogs(logIds.subList(group.size(), logIds.size()), key, callback);
        };
    Scheduler.Cancellable timeout = scheduler.schedule(timeoutNanos, searchRemainingLogs);
    for (long logId : group) {
      Consumer<LogReader.Result> onRead =
          result -> {
            if (!pendingLogIds.remove(logId)) {
              return;
            }
            if (result instanceof LogReader.Records records
                && records.image().findListing(key) != null) {
              timeout.cancel();
              pendingLogIds.clear();
              callback.accept(true);
            } else if (pendingLogIds.isEmpty()) {
              timeout.cancel();
              searchRemainingLogs.run();
            }
          };
      readers.getReader(logId).readRecords(List.of(), onRead);
    }
  }
}
