package io.orgledger.internal.state;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.CollisionSearch;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.state.KeyState.PageFailure;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a capture of one key's buffers into a snapshot that fits a head. While the buffers fit, it
 * writes no page. Otherwise it flushes the entries or the ids, whichever exceed half of the limit.
 */
final class CheckpointWriter {
  private final String key;
  private final long round;
  private final Scheduler scheduler;
  private final PageStore pages;
  private final StateSettings settings;
  private final IdCompactor compactor;
  private final Capture capture;
  private final List<IdRun> runs;
  private final List<PageAddress> droppedPages = new ArrayList<>();
  private final Consumer<Result> onWritten;
  private final Consumer<PageFailure> onFailure;
  private BooleanSupplier isAbandoned = () -> false;
  private Node root;
  private long idFloorMillis;

  /** Flushes of the tree and of the ids that are still running. */
  private int flushCount;

  private @Nullable PageFailure failure;
  private List<Item> bufferedItems;
  private int flushedIdCount;

  /**
   * The state at one version.
   *
   * @param erasedVersion the version of the latest erasure, below which results are omitted
   * @param items all buffered items, sorted by name
   * @param recentItems those after the base version, newest first
   * @param ids of which the first {@code idCount}, with a size of {@code idBytes}, are captured
   */
  record Capture(
      Layout layout,
      TimeBounds time,
      long erasedVersion,
      List<Item> items,
      List<Item> recentItems,
      IdRecords ids,
      int idCount,
      long idBytes) {}

  /** The new layout, whose pages are all stored, and what remains in the buffers. */
  record Result(
      Layout layout, SortedItems items, int flushedIdCount, List<PageAddress> droppedPages) {}

  CheckpointWriter(
      String key,
      long round,
      Scheduler scheduler,
      PageStore pages,
      StateSettings settings,
      IdCompactor compactor,
      Capture capture,
      Consumer<Result> onWritten,
      Consumer<PageFailure> onFailure) {
    this.key = key;
    this.round = round;
    this.scheduler = scheduler;
    this.pages = pages;
    this.settings = settings;
    this.compactor = compactor;
    this.capture = capture;
    this.onWritten = onWritten;
    this.onFailure = onFailure;
    this.root = capture.layout().root();
    this.runs = new ArrayList<>(capture.layout().idRuns());
    this.idFloorMillis = capture.layout().idFloorMillis();
    this.bufferedItems = capture.items();
  }

  /** Writes the pages, or fails at the first put after {@code isAbandoned} holds. */
  void start(BooleanSupplier isAbandoned) {
    this.isAbandoned = isAbandoned;
    int limitBytes = settings.headBufferBytes();
    long itemBytes = Item.sumPackedBytes(capture.items());
    boolean overflows = itemBytes + capture.idBytes() > limitBytes;
    flushCount = 2;
    List<Item> flushedItems =
        (overflows && itemBytes > limitBytes / 2) || deletesMostOfTree()
            ? selectFlushedItems(limitBytes / 4)
            : List.of();
    scheduler.execute(() -> flushItems(flushedItems, new PagePins()));
    scheduler.execute(
        (overflows && capture.idBytes() > limitBytes / 2) || hasErasedResults() || hasStaleIds()
            ? this::flushIds
            : this::finishFlush);
  }

  private boolean hasErasedResults() {
    return capture.ids().findFirstResultVersion() < capture.erasedVersion();
  }

  /** Only ids in runs expire and are searched for collisions, so a quiet key flushes daily. */
  private boolean hasStaleIds() {
    long startSeconds = capture.layout().idBufferStartSeconds();
    return startSeconds != 0
        && capture.time().earliestMillis() > IdWindows.getRecentUntilMillis(startSeconds);
  }

  /** The key may get no further write, and its pages must not outlive their entries. */
  private boolean deletesMostOfTree() {
    long tombstoneCount =
        capture.items().stream().filter(item -> item.kind() == Item.Kind.TOMBSTONE).count();
    return tombstoneCount > 0
        && root.items().getCount() > 0
        && 2 * tombstoneCount >= Node.sumItems(root.items().toList()).getEntryCount();
  }

  /** Leaves the newest values in the buffer, since they are the likeliest to be rewritten. */
  private List<Item> selectFlushedItems(int retainedLimitBytes) {
    Set<String> retainedNames = new HashSet<>();
    long retainedBytes = 0;
    for (Item item : capture.recentItems()) {
      if (item.kind() == Item.Kind.VALUE
          && retainedBytes + item.getPackedBytes() <= retainedLimitBytes) {
        retainedNames.add(item.name());
        retainedBytes += item.getPackedBytes();
      }
    }
    List<Item> flushedItems = new ArrayList<>();
    bufferedItems = new ArrayList<>();
    for (Item item : capture.items()) {
      (retainedNames.contains(item.name()) ? bufferedItems : flushedItems).add(item);
    }
    return flushedItems;
  }

  private void flushItems(List<Item> items, PagePins pins) {
    if (items.isEmpty()) {
      finishFlush();
      return;
    }
    TreeRewrite rewrite = new TreeRewrite(key, round, pages, settings.pageBytes(), pins);
    int count;
    try {
      count = rewrite.selectBatch(root, items);
      root = rewrite.apply(root, items.subList(0, count));
    } catch (CorruptObjectException e) {
      failFlush(new PageFailure(String.valueOf(e.getMessage()), /* absent= */ false));
      return;
    } catch (PageMissException e) {
      pages.loadMisses(
          pins,
          PageStore.Priority.BACKGROUND,
          loadFailure -> {
            if (loadFailure == null) {
              flushItems(items, pins);
            } else {
              failFlush(loadFailure);
            }
          });
      return;
    }
    droppedPages.addAll(rewrite.droppedPages);
    List<Item> remainingItems = items.subList(count, items.size());
    Countdown writes =
        new Countdown(
            scheduler,
            rewrite.newPages.size(),
            writeFailure -> {
              if (writeFailure == null) {
                flushItems(remainingItems, new PagePins());
              } else {
                failFlush(writeFailure);
              }
            });
    rewrite.newPages.forEach(page -> pages.write(page, isAbandoned, writes::succeed, writes::fail));
  }

  /** Writes the next page of ids as a run. */
  private void flushIds() {
    int start = flushedIdCount;
    if (start == capture.idCount()) {
      finishFlush();
      return;
    }
    int remainingCount = capture.idCount() - start;
    int runCount = (remainingCount - 1) / settings.idPageCount() + 1;
    flushedIdCount += remainingCount / runCount;
    IdRecords unsorted = capture.ids().copyRange(start, flushedIdCount);
    scheduler.computeAsync(unsorted::sort, this::writeIdRun);
  }

  private void writeIdRun(IdRecords sorted) {
    IdRunWriter writer =
        new IdRunWriter(
            key,
            round,
            capture.erasedVersion(),
            scheduler,
            pages,
            settings,
            run -> {
              runs.add(run);
              flushIds();
            },
            this::failFlush);
    if (canExtendLastRun(sorted)) {
      IdRun extended = runs.remove(runs.size() - 1);
      writer.addRun(extended);
      dropRun(extended);
    }
    writer.addRecords(sorted, capture.time().getLatestSeconds());
    writer.start(isAbandoned);
  }

  /** Rewriting a small run costs no more PUTs than adding one, and saves a filter. */
  private boolean canExtendLastRun(IdRecords added) {
    if (runs.isEmpty()) {
      return false;
    }
    IdRun last = runs.get(runs.size() - 1);
    return last.getSizeBytes() + added.getSizeBytes() <= settings.getSmallRunBytes()
        && IdWindows.canShareRun(last.getFirstFlushSeconds(), capture.time().getLatestSeconds())
        && !compactor.isInput(last);
  }

  private void dropRun(IdRun run) {
    droppedPages.addAll(PageAddress.listFilters(key, run));
  }

  private void failFlush(PageFailure newFailure) {
    failure = newFailure;
    finishFlush();
  }

  private void finishFlush() {
    if (--flushCount > 0) {
      return;
    }
    if (failure != null) {
      onFailure.accept(failure);
      return;
    }
    for (IdMerge merge : compactor.publishOutputs(runs)) {
      merge.inputs.forEach(this::dropRun);
      idFloorMillis = Math.max(idFloorMillis, merge.getFloorMillis());
    }
    // Twice the pages that this checkpoint adds, so that the search keeps up with a busy key.
    int rangeCount = 2 * (1 + flushedIdCount / settings.idPageCount());
    new CollisionFinder(
            key,
            scheduler,
            pages,
            settings,
            runs,
            capture.time().getEarliestSeconds(),
            capture.layout().collisions(),
            this::finish)
        .searchRanges(rangeCount);
  }

  private void finish(CollisionSearch collisions) {
    dropExpiredRuns();
    onWritten.accept(
        new Result(
            new Layout(
                root, List.copyOf(runs), idFloorMillis, collisions, getIdBufferStartSeconds()),
            SortedItems.of(bufferedItems),
            flushedIdCount,
            droppedPages));
  }

  private long getIdBufferStartSeconds() {
    if (flushedIdCount == capture.idCount()) {
      return 0;
    }
    long startSeconds = capture.layout().idBufferStartSeconds();
    return startSeconds != 0 ? startSeconds : capture.time().getLatestSeconds();
  }

  private void dropExpiredRuns() {
    long nowMillis = capture.time().earliestMillis();
    for (Iterator<IdRun> iterator = runs.iterator(); iterator.hasNext(); ) {
      IdRun run = iterator.next();
      if (nowMillis > IdWindows.getExpiryMillis(run) && !compactor.isInput(run)) {
        iterator.remove();
        dropRun(run);
        if (run.hasMaxTimestampMillis()) {
          idFloorMillis = Math.max(idFloorMillis, run.getMaxTimestampMillis() + 1);
        }
      }
    }
  }
}
