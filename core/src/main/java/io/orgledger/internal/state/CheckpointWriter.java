package io.orgledger.internal.state;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.Countdown;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.IdWindows;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.ItemCursor;
import io.orgledger.internal.page.Layout;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.SortedItems;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.WriteSizeProbe;
import io.orgledger.internal.proto.CollisionSearch;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.requestid.CollisionFinder;
import io.orgledger.internal.requestid.IdCompactor;
import io.orgledger.internal.requestid.IdMerge;
import io.orgledger.internal.requestid.IdRunWriter;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.time.TimeBounds;
import io.orgledger.internal.tree.CapturedEntries;
import io.orgledger.internal.tree.ChunkedItems;
import io.orgledger.internal.tree.FlushProgress;
import io.orgledger.internal.tree.TreeRewrite;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a capture of one key's buffers into a snapshot that fits a head. While the buffers fit, it
 * writes no page. Otherwise it flushes the entries or the ids, whichever exceed half of the limit.
 * A partial checkpoint ends between two batches, and leaves the other entries in the head.
 */
final class CheckpointWriter {
  /** Bounds the time of one event, and the heap of its unpacked items. */
  private static final int MAX_BATCH_ITEM_COUNT = 64 << 10;

  /** Bounds the heap of the pages of ids that are written at once. */
  private static final int MAX_ID_BATCH_BYTES = 4 << 20;

  private final String key;
  private final long round;
  private final Scheduler scheduler;
  private final PageStore pages;
  private final StateSettings settings;
  private final IdCompactor compactor;
  private final Capture capture;
  private final List<IdRun> runs;

  /** Whether ids have expired that may hide a reuse, so that all later ids must be searched. */
  private final boolean marksExpiry;

  private final List<PageAddress> droppedPages = new ArrayList<>();
  private final List<PageAddress> writtenPages = new ArrayList<>();
  private final Consumer<Result> onWritten;
  private final Consumer<PageFailure> onFailure;
  private BooleanSupplier isAbandoned = () -> false;
  private boolean isRewriteStopped;
  private boolean isPartialRequested;
  private boolean hasProbedSize;

  /** No later checkpoint may come to flush the remaining tombstones, so this one is complete. */
  private boolean freesMostPages;

  private Node root;
  private long idFloorMillis;

  /** Flushes of the tree and of the ids that are still running. */
  private int flushCount;

  private @Nullable PageFailure failure;
  private ChunkedItems bufferedItems = ChunkedItems.EMPTY;
  private int flushedIdCount;

  /**
   * The state at one version.
   *
   * @param erasedVersion the version of the latest erasure, below which results are omitted
   * @param newestNames the values that stay in the buffer, as the likeliest to be rewritten
   * @param ids of which the first {@code idCount}, with a size of {@code idBytes}, are captured
   * @param undoneReader reads the current state, which may have a later version
   */
  record Capture(
      Layout layout,
      TimeBounds time,
      long erasedVersion,
      CapturedEntries entries,
      Set<String> newestNames,
      IdRecords ids,
      int idCount,
      long idBytes,
      boolean idFlushRequested,
      Function<PagePins, LongPredicate> undoneReader) {}

  /** The new layout, whose pages are all stored, and what remains in the buffers. */
  record Result(
      Layout layout, ChunkedItems items, int flushedIdCount, List<PageAddress> droppedPages) {}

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
    this.marksExpiry = capture.layout().needsExpiryMark(capture.time());
    this.idFloorMillis = capture.layout().idFloorMillis();
  }

  /** Writes the pages, or fails at the first put after {@code isAbandoned} holds. */
  void start(BooleanSupplier isAbandoned) {
    this.isAbandoned = isAbandoned;
    int limitBytes = settings.headBufferBytes();
    List<Item> firstItems = readBatch(capture.entries().openCursor(""), Set.of());
    long itemBytes = Item.sumPackedBytes(firstItems);
    boolean overflows = itemBytes + capture.idBytes() > limitBytes;
    flushCount = 2;
    freesMostPages = deletesMostOfTree(firstItems);
    if ((overflows && itemBytes > limitBytes / 2) || freesMostPages) {
      List<Item> newestItems =
          capture.entries().changes().stream()
              .filter(item -> capture.newestNames().contains(item.name()))
              .toList();
      bufferedItems = ChunkedItems.of(SortedItems.of(newestItems));
      var progress = new FlushProgress(capture.entries(), selectStartName());
      scheduler.execute(() -> flushItems(progress, new PagePins()));
    } else {
      bufferedItems = ChunkedItems.of(SortedItems.of(firstItems));
      scheduler.execute(this::finishFlush);
    }
    scheduler.execute(
        (overflows && capture.idBytes() > limitBytes / 2)
                || hasErasedResults()
                || hasErasedHashes()
                || hasStaleIds()
                || marksExpiry
                || capture.idFlushRequested()
            ? this::flushIds
            : this::finishFlush);
  }

  /** With a fixed start, the partial checkpoints of a large tree would never reach its end. */
  private String selectStartName() {
    boolean isLargeTree =
        root.height() > 1 || root.items().getCount() > TreeRewrite.MAX_BATCH_PAGE_COUNT;
    return isLargeTree ? capture.entries().base().sampleChunkStart(scheduler.getRandom()) : "";
  }

  /**
   * Fails in place of the next batch, so that no put is left in flight. Returns false, and has no
   * effect, if the capture has no tree.
   */
  boolean tryStopRewrite() {
    isRewriteStopped = capture.layout().root().items().getCount() > 0;
    return isRewriteStopped;
  }

  /** See {@link KeyState#requestPartialCheckpoint}. */
  void requestPartialCheckpoint() {
    isPartialRequested = true;
  }

  /** Returns whether the store is known to accept that size. Starts at most one probe. */
  private boolean confirmHeadSize(long sizeBytes) {
    WriteSizeProbe sizeProbe = pages.getSizeProbe();
    PagePins.Prerequisite probe = sizeProbe.findProbe(sizeBytes);
    if (probe != null && !hasProbedSize) {
      hasProbedSize = true;
      probe.start(() -> {});
    }
    return probe == null && sizeBytes <= sizeProbe.getMaxWriteBytes();
  }

  private boolean hasErasedResults() {
    return capture.ids().findFirstResultVersion() < capture.erasedVersion();
  }

  private boolean hasErasedHashes() {
    return capture.erasedVersion() > 0
        && IdRunWriter.erasesHashes(pages)
        && IntStream.range(0, capture.idCount())
            .anyMatch(index -> capture.ids().getVersion(index) < capture.erasedVersion());
  }

  /** Only ids in runs expire and are searched for collisions, so a quiet key flushes daily. */
  private boolean hasStaleIds() {
    long startSeconds = capture.layout().idBufferStartSeconds();
    return startSeconds != 0
        && capture.time().earliestMillis() > IdWindows.getRecentUntilMillis(startSeconds);
  }

  /** The key may get no further write, and its pages must not outlive their entries. */
  private boolean deletesMostOfTree(List<Item> items) {
    long tombstoneCount = items.stream().filter(item -> item.kind() == Item.Kind.TOMBSTONE).count();
    return tombstoneCount > 0
        && root.items().getCount() > 0
        && 2 * tombstoneCount >= Node.sumItems(root.items().toList()).getEntryCount();
  }

  /** Returns the items of {@code cursor}: all of them, or more than a head may buffer. */
  private List<Item> readBatch(ItemCursor cursor, Set<String> skippedNames) {
    long maxBytes = (long) TreeRewrite.MAX_BATCH_PAGE_COUNT * settings.pageBytes();
    List<Item> items = new ArrayList<>();
    long sizeBytes = 0;
    while (sizeBytes <= settings.headBufferBytes()
        || (sizeBytes < maxBytes && items.size() < MAX_BATCH_ITEM_COUNT)) {
      Item item = cursor.readNext();
      if (item == null) {
        break;
      }
      if (!skippedNames.contains(item.name())) {
        items.add(item);
        sizeBytes += item.getPackedBytes();
      }
    }
    return items;
  }

  /** Flushes the remaining items. None stays unpacked during a store request. */
  private void flushItems(FlushProgress progress, PagePins pins) {
    List<Item> items = readBatch(progress.openCursor(), capture.newestNames());
    if (items.isEmpty() && progress.tryWrapAround()) {
      items = readBatch(progress.openCursor(), capture.newestNames());
    }
    if (items.isEmpty()) {
      finishFlush();
      return;
    }
    if (isRewriteStopped) {
      failFlush(new PageFailure("the tree was cleared", /* absent= */ false));
      return;
    }
    // Unless the changes are scattered, their pages cost about as much as a head that carries them.
    if (isPartialRequested
        && !freesMostPages
        && progress.isScattered()
        && confirmHeadSize(progress.estimateRemainingBytes() + settings.pageBytes())) {
      bufferedItems = progress.packRemainingItems(capture.newestNames());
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
      pins.abandonLoadsWhen(isAbandoned);
      pages.loadMisses(
          pins,
          PageStore.Priority.BACKGROUND,
          loadFailure -> {
            if (loadFailure == null) {
              flushItems(progress, pins);
            } else {
              failFlush(loadFailure);
            }
          });
      return;
    }
    droppedPages.addAll(rewrite.droppedPages);
    rewrite.newPages.forEach(page -> writtenPages.add(page.address()));
    progress.addBatch(items.subList(0, count));
    Countdown writes =
        new Countdown(
            scheduler,
            rewrite.newPages.size(),
            writeFailure -> {
              if (writeFailure == null) {
                flushItems(progress, new PagePins());
              } else {
                failFlush(writeFailure);
              }
            });
    rewrite.newPages.forEach(page -> pages.write(page, isAbandoned, writes::succeed, writes::fail));
  }

  /** Writes the next pages of ids in parallel, each as a run. */
  private void flushIds() {
    int remainingCount = capture.idCount() - flushedIdCount;
    if (remainingCount == 0) {
      finishFlush();
      return;
    }
    int runCount = (remainingCount - 1) / settings.idPageCount() + 1;
    long pageBytes = (long) settings.idPageCount() * IdRecords.RECORD_BYTES;
    int batchRunCount =
        (int)
            Math.max(
                1,
                Math.min(
                    Math.min(runCount, TreeRewrite.MAX_BATCH_PAGE_COUNT),
                    MAX_ID_BATCH_BYTES / pageBytes));
    IdRun[] written = new IdRun[batchRunCount];
    var writes =
        new Countdown(
            scheduler,
            batchRunCount,
            writeFailure -> {
              if (writeFailure == null) {
                runs.addAll(List.of(written));
                flushIds();
              } else {
                failFlush(writeFailure);
              }
            });
    for (int index = 0; index < batchRunCount; index++) {
      int start = flushedIdCount;
      flushedIdCount += (capture.idCount() - start) / (runCount - index);
      int runIndex = index;
      Consumer<IdRun> onRunWritten =
          run -> {
            written[runIndex] = run;
            writtenPages.addAll(PageAddress.listFilters(key, run));
            writes.succeed();
          };
      scheduler.computeAsync(
          capture.ids().copyRange(start, flushedIdCount)::sort,
          sorted ->
              writeIdRun(sorted, /* followsLastRun= */ runIndex == 0, onRunWritten, writes::fail));
    }
  }

  private void writeIdRun(
      IdRecords sorted,
      boolean followsLastRun,
      Consumer<IdRun> onRunWritten,
      Consumer<PageFailure> onRunFailed) {
    IdRunWriter writer =
        new IdRunWriter(
            key,
            round,
            capture.erasedVersion(),
            scheduler,
            pages,
            settings,
            onRunWritten,
            onRunFailed);
    if (followsLastRun && canExtendLastRun(sorted)) {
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
      // No head will reference them, and each retry writes its own.
      pages.delete(writtenPages);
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
            marksExpiry ? markExpiry() : capture.layout().collisions(),
            capture.undoneReader(),
            this::finish)
        .searchRanges(rangeCount);
  }

  private CollisionSearch markExpiry() {
    return capture.layout().collisions().toBuilder()
        .setExpiredVersion(runs.stream().mapToLong(IdRun::getLastVersion).max().orElse(0))
        .setExpiredTimestampMillis(IdWindows.getOldestTimestampMillis(capture.time()))
        .build();
  }

  private void finish(CollisionSearch collisions) {
    dropExpiredRuns(collisions);
    onWritten.accept(
        new Result(
            new Layout(
                root,
                List.copyOf(runs),
                idFloorMillis,
                collisions,
                getIdBufferStartSeconds(),
                getConfirmedSeconds()),
            bufferedItems,
            flushedIdCount,
            droppedPages));
  }

  /** Never 0, which stands for a head that has only the times of its runs. */
  private long getConfirmedSeconds() {
    return Math.max(
        capture.layout().confirmedSeconds(), Math.max(1, capture.time().getEarliestSeconds()));
  }

  private long getIdBufferStartSeconds() {
    if (flushedIdCount == capture.idCount()) {
      return 0;
    }
    long startSeconds = capture.layout().idBufferStartSeconds();
    return startSeconds != 0 ? startSeconds : capture.time().getLatestSeconds();
  }

  private void dropExpiredRuns(CollisionSearch collisions) {
    long unneededMillis = CollisionFinder.getUnneededTimestampMillis(collisions);
    for (Iterator<IdRun> iterator = runs.iterator(); iterator.hasNext(); ) {
      IdRun run = iterator.next();
      boolean isSearched =
          run.hasMaxTimestampMillis()
              ? run.getMaxTimestampMillis() < unneededMillis
              : run.getLastVersion() <= collisions.getSearchedVersion();
      if (isSearched
          && IdWindows.getExpiryDelayMillis(run, capture.time()) < 0
          && !compactor.isInput(run)) {
        iterator.remove();
        dropRun(run);
        if (run.hasMaxTimestampMillis()) {
          idFloorMillis = Math.max(idFloorMillis, run.getMaxTimestampMillis() + 1);
        }
      }
    }
  }
}
