package io.orgledger.internal.requestid;

import io.orgledger.api.SavedRequest;
import io.orgledger.internal.page.IdPageFilter;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.IdWindows;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.Request;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one key's request ids from its buffer and its runs. */
public final class IdReader {
  private static final RequestLookup NEW = new RequestLookup.New();

  private final String key;
  private final PageStore pages;
  private final IdBuffer buffer;
  private List<IdRun> runs = List.of();
  private RecentIdRuns recentRuns = RecentIdRuns.EMPTY;

  /**
   * The results and hashes of lower versions are erased, even if a buffer or page still has them.
   */
  private long erasedVersion;

  /** Matches the versions that {@link IdMatcher#filterUndone} takes for undone. */
  private final LongPredicate isUndone;

  public IdReader(String key, PageStore pages, IdBuffer buffer) {
    this(key, pages, buffer, version -> false);
  }

  private IdReader(String key, PageStore pages, IdBuffer buffer, LongPredicate isUndone) {
    this.isUndone = isUndone;
    this.key = key;
    this.pages = pages;
    this.buffer = buffer;
  }

  /** Returns a copy that skips the records whose versions match {@code undoneFilter}. */
  public IdReader withUndoneFilter(LongPredicate undoneFilter) {
    var reader = new IdReader(key, pages, buffer, undoneFilter);
    reader.erasedVersion = erasedVersion;
    reader.runs = runs;
    reader.recentRuns = recentRuns;
    return reader;
  }

  public IdReader copyReader() {
    return withUndoneFilter(isUndone);
  }

  /** Until the next call, lookups treat the runs that are recent at {@code nowSeconds} as such. */
  public void setRuns(List<IdRun> newRuns, long nowSeconds) {
    runs = newRuns;
    recentRuns =
        newRuns.isEmpty()
            ? RecentIdRuns.EMPTY
            : new RecentIdRuns(newRuns, IdWindows.countOldRuns(newRuns, nowSeconds));
  }

  /** Returns whether a run that lookups treat as recent is old at {@code nowSeconds}. */
  public boolean hasRunExpiredBy(long nowSeconds) {
    return recentRuns.firstRunIndex < runs.size()
        && !IdWindows.isRecent(runs.get(recentRuns.firstRunIndex), nowSeconds);
  }

  public void setErasedVersion(long version) {
    erasedVersion = version;
  }

  public int touchRuns() {
    return recentRuns.getRunCount();
  }

  public RequestLookup findRequest(
      long floorMillis, Request request, long nowMillis, PagePins pins) {
    // The sentinel must not stand for a supplied timestamp, which would then escape its window.
    long timestampMillis =
        request.hasIdTimestampMillis()
            ? Math.max(StoredRequest.NO_TIMESTAMP + 1, request.getIdTimestampMillis())
            : StoredRequest.NO_TIMESTAMP;
    IdRecords.Match match = null;
    if (!IdWindows.isPastGracePeriod(timestampMillis, nowMillis)) {
      match = buffer.find(request, isUndone);
      if (!IdMatcher.isExact(request, match, isUndone)) {
        match =
            IdMatcher.selectMatch(
                request, match, findInRuns(request, timestampMillis, pins), isUndone);
      }
    }
    if (match != null && (match.late() || !IdWindows.isTooOld(timestampMillis, nowMillis))) {
      if (match.request().version() < erasedVersion
          && request.getRequestHash() != SavedRequest.ANY_HASH) {
        // The hash must not select among the id's records either.
        return findRequest(
            floorMillis,
            request.toBuilder().setRequestHash(SavedRequest.ANY_HASH).build(),
            nowMillis,
            pins);
      }
      StoredRequest stored = match.request().hideErasedContent(erasedVersion);
      if (stored.requestHash() == StoredRequest.UNDECIDED_EXPIRY_HASH) {
        return new RequestLookup.Undecided();
      }
      return IdMatcher.hasSameContent(request, stored)
          ? new RequestLookup.Duplicate(
              stored.version(),
              stored.result(),
              stored.rejected(),
              stored.round(),
              IdMatcher.hasSameSubmission(request, stored))
          : new RequestLookup.Conflict(stored.version());
    }
    String refusal = IdWindows.findRefusal(timestampMillis, nowMillis, floorMillis);
    return refusal == null ? NEW : new RequestLookup.OutsideWindow(refusal);
  }

  private IdRecords.@Nullable Match findInRuns(
      Request request, long timestampMillis, PagePins pins) {
    long sortKey = IdRecords.computeSortKey(request.getIdHigh(), request.getIdLow());
    boolean mayBeOlder =
        timestampMillis != StoredRequest.NO_TIMESTAMP
            && timestampMillis <= recentRuns.olderMaxTimestampMillis;
    boolean mayBeRecent = !recentRuns.excludes(sortKey);
    if (!mayBeOlder && !mayBeRecent) {
      return null;
    }
    IdRecords.Match match = null;
    // A miss does not end the search, so that the filters of all runs load in parallel.
    boolean missed = false;
    int runCount = mayBeRecent ? runs.size() : recentRuns.firstRunIndex;
    for (int index = runCount - 1;
        index >= 0 && !IdMatcher.isExact(request, match, isUndone);
        index--) {
      IdRun run = runs.get(index);
      boolean isRecent = index >= recentRuns.firstRunIndex;
      if (!isRecent && !IdWindows.coversTimestamp(run, timestampMillis)) {
        continue;
      }
      PageAddress address =
          PageAddress.ofFilter(key, run.getRound(), run.getPages(findPageIndex(run, sortKey)));
      try {
        match =
            IdMatcher.selectMatch(
                request, match, findInPage(address, isRecent, sortKey, request, pins), isUndone);
      } catch (PageMissException e) {
        missed = true;
      }
      if (isRecent) {
        recentRuns.setFilter(index, sortKey, pages.getCache().findProtected(address));
      } else {
        // Late events must not evict the filters that every write needs.
        pages.getCache().unprotectFilter(address);
      }
    }
    if (missed) {
      throw new PageMissException();
    }
    return match;
  }

  /** Returns the last page whose first key is at most {@code sortKey}, or else the first. */
  static int findPageIndex(IdRun run, long sortKey) {
    int low = 0;
    int high = run.getPagesCount() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (run.getPages(middle).getFirstKey() <= sortKey) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private IdRecords.@Nullable Match findInPage(
      PageAddress address, boolean isRecent, long sortKey, Request request, PagePins pins) {
    IdPageFilter filter = (IdPageFilter) pages.get(address, pins, isRecent);
    int candidate = filter.findCandidate(sortKey, 0);
    if (candidate >= 0
        && isRecent
        && pins.find(address) == null
        && pages.getCache().requestFilterReload(address)) {
      // The whole filter resolves a false match in one read, as the block would.
      pins.addMiss(address);
      throw new PageMissException();
    }
    IdRecords.Match match = null;
    while (candidate >= 0) {
      int block = filter.findBlock(candidate);
      IdRecords records = (IdRecords) pages.get(address.toBlock(filter, block), pins, false);
      for (int index = candidate - filter.getBlockStart(block);
          index < records.getCount();
          index++) {
        if (records.hasId(index, request.getIdHigh(), request.getIdLow())) {
          match =
              IdMatcher.selectMatch(
                  request,
                  match,
                  IdMatcher.filterUndone(request, records.get(index), isUndone),
                  isUndone);
        }
      }
      candidate = filter.findCandidate(sortKey, filter.getBlockStart(block + 1));
    }
    return match;
  }

  /**
   * Returns the page with index {@code cursor}, counted over all runs, or else the buffer. The
   * newest run is first, since a merge replaces a run the sooner the smaller it is.
   */
  public RequestBatch scan(long cursor, PagePins pins) {
    long pageIndex = cursor;
    for (int index = runs.size() - 1; index >= 0; index--) {
      IdRun run = runs.get(index);
      if (pageIndex < run.getPagesCount()) {
        PageAddress address =
            PageAddress.ofFilter(key, run.getRound(), run.getPages((int) pageIndex)).toIdPage();
        return new RequestBatch(
            listRequests((IdRecords) pages.get(address, pins, false)),
            index < recentRuns.firstRunIndex,
            computeRecentUntilMillis(index),
            OptionalLong.of(cursor + 1));
      }
      pageIndex -= run.getPagesCount();
    }
    return new RequestBatch(
        listRequests(buffer.getRecords()), /* old= */ false, Long.MAX_VALUE, OptionalLong.empty());
  }

  /** A run stays recent for as long as any earlier one does. */
  private long computeRecentUntilMillis(int runIndex) {
    return IdWindows.getRecentUntilMillis(
        runs.subList(0, runIndex + 1).stream()
            .mapToLong(IdRun::getLastFlushSeconds)
            .reduce(0, Math::max));
  }

  private List<StoredRequest> listRequests(IdRecords records) {
    return IntStream.range(0, records.getCount())
        .mapToObj(index -> records.get(index).request().hideErasedContent(erasedVersion))
        .toList();
  }
}
