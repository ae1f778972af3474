package io.orgledger.internal.requestid;

import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.page.IdPageFilter;
import io.orgledger.internal.page.PageHandle;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.IdRun;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runs that every lookup searches, flattened into arrays. A write's time goes into CPU cache
 * misses, and this reaches a filter in three of them instead of eleven.
 */
final class RecentIdRuns {
  /** Most keys have no run. They share this object, which therefore stays in the CPU cache. */
  static final RecentIdRuns EMPTY = new RecentIdRuns(List.of(), 0);

  /** The index of the oldest run that was recent when this object was created. */
  final int firstRunIndex;

  /** The latest timestamp in the runs before that one. */
  final long olderMaxTimestampMillis;

  /** For each run, the index of its first page in the other arrays, followed by the total. */
  private final int[] pageStarts;

  private final long[] firstKeys;
  private final @Nullable PageHandle[] filters;

  RecentIdRuns(List<IdRun> runs, int first) {
    long maxTimestampMillis = StoredRequest.NO_TIMESTAMP;
    for (IdRun run : runs.subList(0, first)) {
      if (run.hasMaxTimestampMillis()) {
        maxTimestampMillis = Math.max(maxTimestampMillis, run.getMaxTimestampMillis());
      }
    }
    firstRunIndex = first;
    olderMaxTimestampMillis = maxTimestampMillis;
    List<IdRun> recent = runs.subList(first, runs.size());
    pageStarts = new int[recent.size() + 1];
    for (int index = 0; index < recent.size(); index++) {
      pageStarts[index + 1] = pageStarts[index] + recent.get(index).getPagesCount();
    }
    firstKeys = new long[pageStarts[recent.size()]];
    int pageIndex = 0;
    for (IdRun run : recent) {
      for (IdRun.Page page : run.getPagesList()) {
        firstKeys[pageIndex++] = page.getFirstKey();
      }
    }
    filters = new PageHandle[firstKeys.length];
  }

  int getRunCount() {
    return pageStarts.length - 1;
  }

  /** Returns true only if the filters of all recent runs are at hand and none has the key. */
  boolean excludes(long sortKey) {
    if (getRunCount() == 0) {
      return true;
    }
    var runFilters = new IdPageFilter[getRunCount()];
    for (int run = 0; run < runFilters.length; run++) {
      PageHandle handle = filters[findPage(run, sortKey)];
      if (handle == null || !(handle.usePageForLookup(sortKey) instanceof IdPageFilter filter)) {
        return false;
      }
      runFilters[run] = filter;
    }
    // A hot key has about 20 runs, whose cache misses overlap only in a loop without branches.
    int sum = 0;
    for (IdPageFilter filter : runFilters) {
      sum += filter.touchCandidate(sortKey);
    }
    CpuCache.consumeValue(sum);
    for (IdPageFilter filter : runFilters) {
      if (filter.findCandidate(sortKey, 0) >= 0) {
        return false;
      }
    }
    return true;
  }

  /** Keeps the filter that a lookup of {@code sortKey} has used in the run at {@code runIndex}. */
  void setFilter(int runIndex, long sortKey, @Nullable PageHandle handle) {
    filters[findPage(runIndex - firstRunIndex, sortKey)] = handle;
  }

  private int findPage(int run, long sortKey) {
    int position = Arrays.binarySearch(firstKeys, pageStarts[run], pageStarts[run + 1], sortKey);
    return position >= 0 ? position : Math.max(pageStarts[run], -position - 2);
  }
}
