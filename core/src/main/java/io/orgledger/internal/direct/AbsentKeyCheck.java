package io.orgledger.internal.direct;

import io.orgledger.internal.log.ListingSearch;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no log lists a key, before an import creates its head. Unlike {@link ListingSearch}
 * it skips no log. Concurrent checks share one pass over the logs, which starts after their calls.
 */
final class AbsentKeyCheck {
  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  private final StoreClient store;
  private final LogReaderCache logs;
  private final Queue<Long> unreadLogIds = new ArrayDeque<>();
  private final Set<Long> readingLogIds = new TreeSet<>();
  private List<Check> runningChecks = List.of();
  private List<Check> waitingChecks = new ArrayList<>();

  private static final class Check {
    final String key;
    final Runnable onProgress;
    final Consumer<@Nullable String> callback;
    @Nullable String problem;

    Check(String key, Runnable onProgress, Consumer<@Nullable String> callback) {
      this.key = key;
      this.onProgress = onProgress;
      this.callback = callback;
    }
  }

  AbsentKeyCheck(StoreClient store, LogReaderCache logs) {
    this.store = store;
    this.logs = logs;
  }

  /** {@code callback} gets null if no log lists {@code key}, and otherwise why that is unproven. */
  void checkKey(String key, Runnable onProgress, Consumer<@Nullable String> callback) {
    waitingChecks.add(new Check(key, onProgress, callback));
    startPass();
  }

  /** Returns a clause that names the logs that are being read, or the empty string. */
  String describePendingReads() {
    return readingLogIds.isEmpty()
        ? ""
        : "; new keys wait for the reads of "
            + readingLogIds.stream().map(ObjectNames::getLogPrefix).toList();
  }

  private void startPass() {
    if (!runningChecks.isEmpty() || waitingChecks.isEmpty()) {
      return;
    }
    runningChecks = waitingChecks;
    waitingChecks = new ArrayList<>();
    ListingSearch.listLogIds(
        store,
        logIds -> {
          unreadLogIds.addAll(logIds);
          continuePass();
        });
  }

  /** A cached sealed log is inspected within its read, so this method is reentrant. */
  private void continuePass() {
    runningChecks.forEach(check -> check.onProgress.run());
    waitingChecks.forEach(check -> check.onProgress.run());
    if (unreadLogIds.isEmpty() && readingLogIds.isEmpty()) {
      List<Check> finishedChecks = runningChecks;
      runningChecks = List.of();
      finishedChecks.forEach(check -> check.callback.accept(check.problem));
      startPass();
      return;
    }
    while (readingLogIds.size() < MAX_CONCURRENT_READ_COUNT && !unreadLogIds.isEmpty()) {
      long logId = unreadLogIds.remove();
      readingLogIds.add(logId);
      logs.getReader(logId).readRecords(List.of(), result -> inspectLog(logId, result));
    }
  }

  private void inspectLog(long logId, LogReader.Result result) {
    for (Check check : runningChecks) {
      if (result instanceof LogReader.Records records
          && records.image().findListing(check.key) != null) {
        check.problem = ListingSearch.describeMissingHead(check.key);
      } else if (result instanceof LogReader.Unreadable log
          && !log.isRootAbsent()
          && check.problem == null) {
        check.problem = "it has no head, but a damaged log may have its writes: " + log.reason();
      }
    }
    readingLogIds.remove(logId);
    continuePass();
  }
}
