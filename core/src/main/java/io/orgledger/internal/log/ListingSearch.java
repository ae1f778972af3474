package io.orgledger.internal.log;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches logs for a record of a key, which proves that the key has had a head. It is needed only
 * while keys from below feature level 3 may lack their creation marker.
 */
public final class ListingSearch {
  /** Bounds the indexes that are in the heap besides those of the cache. */
  private static final int GROUP_LOG_COUNT = 8;

  private final Scheduler scheduler;
  private final LogReaderCache readers;
  private final long timeoutNanos;
  private final Runnable onProgress;

  /**
   * The outcome of a search.
   *
   * @param skipReason why a log that may list the key was not searched, or null
   */
  public record Result(boolean isListed, @Nullable String skipReason) {}

  /**
   * * The search skips a log that is damaged or is not read within {@code timeoutNanos}, since that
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
  public void searchLogs(List<Long> logIds, String key, Consumer<Result> callback) {
    searchLogs(logIds, key, new ArrayList<>(), callback);
  }

  private void searchLogs(
      List<Long> logIds, String key, List<String> skipReasons, Consumer<Result> callback) {
    if (logIds.isEmpty()) {
      callback.accept(new Result(false, skipReasons.isEmpty() ? null : skipReasons.get(0)));
      return;
    }
    onProgress.run();
    List<Long> group = logIds.subList(0, Math.min(logIds.size(), GROUP_LOG_COUNT));
    Set<Long> pendingLogIds = new TreeSet<>(group);
    Runnable searchRemainingLogs =
        () -> {
          pendingLogIds.forEach(
              logId ->
                  skipReasons.add("the read of " + ObjectNames.getLogPrefix(logId) + " timed out"));
          pendingLogIds.clear();
          searchLogs(logIds.subList(group.size(), logIds.size()), key, skipReasons, callback);
        };
    Scheduler.Cancellable timeout = scheduler.schedule(timeoutNanos, searchRemainingLogs);
    for (long logId : group) {
      Consumer<LogReader.Result> onRead =
          result -> {
            if (!pendingLogIds.remove(logId)) {
              return;
            }
            // A joining replica stores its member object before its first root.
            if (result instanceof LogReader.Unreadable log && !log.isRootAbsent()) {
              skipReasons.add(log.reason());
            }
            if (result instanceof LogReader.Records records
                && records.image().findListing(key) != null) {
              timeout.cancel();
              pendingLogIds.clear();
              callback.accept(new Result(true, null));
            } else if (pendingLogIds.isEmpty()) {
              timeout.cancel();
              searchRemainingLogs.run();
            }
          };
      readers.getReader(logId).readRecords(List.of(), onRead);
    }
  }
}
