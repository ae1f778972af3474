package io.orgledger.internal.requestid;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.page.IdPageFilter;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.IdWindows;
import io.orgledger.internal.page.Page;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageReadStack;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.CollisionSearch;
import io.orgledger.internal.proto.CollisionSearch.Collision;
import io.orgledger.internal.proto.IdRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the ids that were saved again after the window in which lookups ignore the timestamp. It
 * probes the filters of the older runs with the ids of each new run, one range of sort keys at a
 * time. It runs within a checkpoint, which saves its progress. See
 * journal/decisions/state/id-collisions.md.
 */
public final class CollisionFinder {
  private static final Logger LOGGER = LoggerFactory.getLogger(CollisionFinder.class);
  private static final int MAX_LISTED_COUNT = 100;

  /** Bounds the reads of one range, when a small run meets large ones. */
  private static final int MAX_RANGE_PAGE_COUNT = 16;

  /** Older runs of this relative size have filters that are smaller than the new run. */
  private static final int CHEAP_SIZE_RATIO = 8;

  private final String key;
  private final Scheduler scheduler;
  private final StateSettings settings;
  private final List<IdRun> runs;
  private final long nowSeconds;
  private final Consumer<CollisionSearch> onDone;
  private final CollisionSearch.Builder search;
  private final PageReadStack reads;

  private final Function<PagePins, LongPredicate> undoneReader;
  private final PageStore pages;

  /** The pairs of writes with one id in the current range. */
  private final List<Collision> pairs = new ArrayList<>();

  private Runnable onRangeRead = () -> {};
  private @Nullable PageFailure failure;

  /** The id {@code request} may be the one at {@code index} of an older page. */
  private record Candidate(StoredRequest request, int index) {}

  /** {@code undoneReader} reads the key's state, and may miss a page. */
  public CollisionFinder(
      String key,
      Scheduler scheduler,
      PageStore pages,
      StateSettings settings,
      List<IdRun> runs,
      long nowSeconds,
      CollisionSearch search,
      Function<PagePins, LongPredicate> undoneReader,
      Consumer<CollisionSearch> onDone) {
    this.key = key;
    this.scheduler = scheduler;
    this.reads = new PageReadStack(pages, () -> onRangeRead.run());
    this.settings = settings;
    this.pages = pages;
    this.undoneReader = undoneReader;
    this.runs = runs;
    this.nowSeconds = nowSeconds;
    this.search = search.toBuilder();
    this.onDone = onDone;
  }

  /** Returns the timestamp below which {@code search} needs no id, or 0. */
  public static long getUnneededTimestampMillis(CollisionSearch search) {
    return search.getSearchedVersion() >= search.getExpiredVersion()
        ? search.getExpiredTimestampMillis()
        : 0;
  }

  /** Searches up to {@code rangeCount} ranges, each with at most one page of new ids. */
  public void searchRanges(int rangeCount) {
    for (int index = 0; index < runs.size(); index++) {
      IdRun run = runs.get(index);
      if (run.getLastVersion() <= search.getSearchedVersion()) {
        continue;
      }
      List<IdRun> olderRuns =
          runs.subList(0, index).stream()
              .filter(older -> IdWindows.mayHideCollision(older, run.getLastFlushSeconds()))
              .toList();
      if (olderRuns.isEmpty()) {
        advanceTo(run.getLastVersion());
      } else if (rangeCount > 0 && isDue(run, olderRuns)) {
        searchRange(run, olderRuns, () -> searchRanges(rangeCount - 1));
        return;
      } else {
        break;
      }
    }
    onDone.accept(search.build());
  }

  private void advanceTo(long version) {
    search.setSearchedVersion(version).clearPartialVersion().clearNextSortKey();
  }

  /**
   * A search reads all older filters, so a small run waits until it has stopped growing, or until
   * expired ids wait for it.
   */
  private boolean isDue(IdRun run, List<IdRun> olderRuns) {
    long olderBytes = olderRuns.stream().mapToLong(IdRun::getSizeBytes).sum();
    long pageBytes = (long) settings.idPageCount() * IdRecords.RECORD_BYTES;
    return search.getSearchedVersion() < search.getExpiredVersion()
        || olderBytes <= CHEAP_SIZE_RATIO * run.getSizeBytes() + pageBytes
        || !IdWindows.canShareRun(run.getFirstFlushSeconds(), nowSeconds);
  }

  private void searchRange(IdRun run, List<IdRun> olderRuns, Runnable next) {
    // A merge may have added later ids to the run since its first range was searched.
    long lastVersion =
        search.getPartialVersion() != 0 ? search.getPartialVersion() : run.getLastVersion();
    long firstKey = search.getNextSortKey();
    long lastKey =
        olderRuns.stream()
            .mapToLong(older -> findLastKey(older, firstKey, MAX_RANGE_PAGE_COUNT))
            .reduce(findLastKey(run, firstKey, 1), Math::min);
    onRangeRead =
        () -> removeUndonePairs(new PagePins(), () -> finishRange(lastVersion, lastKey, next));
    queueRead(
        getFilterAddress(run, IdReader.findPageIndex(run, firstKey)).toIdPage(),
        page -> {
          IdRecords ids = selectIds((IdRecords) page, lastVersion, firstKey, lastKey);
          if (ids.getCount() > 0) {
            olderRuns.forEach(older -> probeRun(older, ids));
          }
        });
    reads.startReads();
  }

  /** Returns the highest sort key of {@code pageCount} pages, from that of {@code sortKey} on. */
  private static long findLastKey(IdRun run, long sortKey, int pageCount) {
    int end = IdReader.findPageIndex(run, sortKey) + pageCount;
    return end < run.getPagesCount() ? run.getPages(end).getFirstKey() - 1 : Long.MAX_VALUE;
  }

  private PageAddress getFilterAddress(IdRun run, int pageIndex) {
    return PageAddress.ofFilter(key, run.getRound(), run.getPages(pageIndex));
  }

  private IdRecords selectIds(IdRecords page, long lastVersion, long firstKey, long lastKey) {
    IdRecords ids = new IdRecords(0);
    for (int index = 0; index < page.getCount(); index++) {
      long version = page.getVersion(index);
      long sortKey = page.getSortKey(index);
      if (version > search.getSearchedVersion()
          && version <= lastVersion
          && sortKey >= firstKey
          && sortKey <= lastKey) {
        ids.appendWithoutResult(page, index);
      }
    }
    return ids;
  }

  private void probeRun(IdRun older, IdRecords ids) {
    int lastIndex = IdReader.findPageIndex(older, ids.getSortKey(ids.getCount() - 1));
    for (int index = IdReader.findPageIndex(older, ids.getSortKey(0));
        index <= lastIndex;
        index++) {
      PageAddress address = getFilterAddress(older, index);
      queueRead(address, filter -> probeFilter(address, (IdPageFilter) filter, ids));
    }
  }

  private void probeFilter(PageAddress address, IdPageFilter filter, IdRecords ids) {
    reads.beginTask();
    scheduler.computeAsync(
        () -> findCandidates(filter, ids),
        candidatesByBlock -> {
          candidatesByBlock.forEach(
              (block, candidates) -> {
                int start = filter.getBlockStart(block);
                queueRead(
                    address.toBlock(filter, block),
                    records -> compareIds(candidates, (IdRecords) records, start));
              });
          reads.finishTask();
        });
  }

  private static Map<Integer, List<Candidate>> findCandidates(IdPageFilter filter, IdRecords ids) {
    Map<Integer, List<Candidate>> candidatesByBlock = new TreeMap<>();
    for (int id = 0; id < ids.getCount(); id++) {
      long sortKey = ids.getSortKey(id);
      for (int index = filter.findCandidate(sortKey, 0);
          index >= 0;
          index = filter.findCandidate(sortKey, index + 1)) {
        candidatesByBlock
            .computeIfAbsent(filter.findBlock(index), unused -> new ArrayList<>())
            .add(new Candidate(ids.get(id).request(), index));
      }
    }
    return candidatesByBlock;
  }

  private void compareIds(List<Candidate> candidates, IdRecords block, int blockStart) {
    for (Candidate candidate : candidates) {
      StoredRequest later = candidate.request();
      int index = candidate.index() - blockStart;
      if (index < block.getCount() && block.hasId(index, later.idHigh(), later.idLow())) {
        addCollision(block.get(index).request(), later);
      }
    }
  }

  private void addCollision(StoredRequest first, StoredRequest later) {
    // An id without a timestamp has expired, and only shares a run with ids that have not.
    // Only a restore lets an id be saved again with its timestamp.
    if (first.timestampMillis() == StoredRequest.NO_TIMESTAMP
        || first.timestampMillis() == later.timestampMillis()
        || first.version() >= later.version()
        || first.rejected()
        || later.rejected()) {
      return;
    }
    Collision.Builder collision =
        Collision.newBuilder()
            .setIdHigh(first.idHigh())
            .setIdLow(first.idLow())
            .setFirstVersion(first.version())
            .setFirstTimestampMillis(first.timestampMillis())
            .setVersion(later.version());
    if (later.timestampMillis() != StoredRequest.NO_TIMESTAMP) {
      collision.setTimestampMillis(later.timestampMillis());
    }
    pairs.add(collision.build());
  }

  /** A restore frees the ids of the writes that it undoes. */
  private void removeUndonePairs(PagePins pins, Runnable next) {
    if (!pairs.isEmpty() && failure == null) {
      try {
        LongPredicate isUndone = undoneReader.apply(pins);
        pairs.removeIf(
            pair -> isUndone.test(pair.getFirstVersion()) || isUndone.test(pair.getVersion()));
      } catch (PageMissException e) {
        pages.loadMisses(
            pins,
            PageStore.Priority.BACKGROUND,
            loadFailure -> {
              failure = loadFailure;
              removeUndonePairs(pins, next);
            });
        return;
      }
    }
    next.run();
  }

  private void finishRange(long lastVersion, long lastKey, Runnable next) {
    if (failure != null) {
      // The checkpoint does not need the search, and the next one repeats this range.
      LOGGER.warn(
          "key \"{}\": cannot search for reused request ids: {}",
          Text.escapeForLog(key),
          failure.reason());
      // Otherwise a damaged page would keep all runs from expiring, including its own.
      onDone.accept(search.clearExpiredVersion().build());
      return;
    }
    Map<Long, Collision> collisions = new TreeMap<>();
    for (Collision pair : pairs) {
      collisions.merge(
          pair.getVersion(),
          pair,
          (left, right) -> left.getFirstVersion() < right.getFirstVersion() ? left : right);
    }
    search.setCount(search.getCount() + collisions.size());
    search.getLatestList().forEach(listed -> collisions.put(listed.getVersion(), listed));
    search.clearLatest();
    collisions.values().stream()
        .skip(Math.max(0, collisions.size() - MAX_LISTED_COUNT))
        .forEach(search::addLatest);
    pairs.clear();
    if (lastKey == Long.MAX_VALUE) {
      advanceTo(lastVersion);
    } else {
      search.setPartialVersion(lastVersion).setNextSortKey(lastKey + 1);
    }
    next.run();
  }

  private void queueRead(PageAddress address, Consumer<Page> onLoaded) {
    // Blocks come before further filters, which bounds the candidates in memory.
    reads.pushRead(address, onLoaded, newFailure -> failure = newFailure);
  }
}
