package io.orgledger.internal.history;

import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.BlockIndex;
import io.orgledger.internal.proto.ChangeBounds;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the matching records of a section or of consecutive files, which it loads. It keeps
 * only a bounded part of a block decompressed, and decompresses the block again for the next part.
 */
final class ChangeSource {
  private static final byte[] NO_RECORDS = new byte[0];

  private final ChangeFilter filter;
  private final String namePrefix;
  private final Queue<ChangeFile> files = new ArrayDeque<>();
  private final Queue<GetRequest> ranges = new ArrayDeque<>();
  private final Deque<StoredBlocks> loadedRanges = new ArrayDeque<>();
  private final int rangeBytes;
  private long loadedBytes;

  /** The unread range of a section, which continues the only loaded range. */
  private @Nullable GetRequest sectionRemainder;

  /** The offset in the first loaded block of the first record that has not been open. */
  private int blockOffset;

  /** Whether the record at {@link #blockOffset} matches, and has the next two fields' position. */
  private boolean hasDeferredRecord;

  private long deferredKeyHash;
  private long deferredTime;
  private long decompressedBytes;

  /** The open records, and the offset of the current one after {@link #openRecord}. */
  byte[] records = NO_RECORDS;

  int offset;
  long keyHash;
  long time;

  private ChangeSource(ChangeFilter filter, String namePrefix, int rangeBytes) {
    this.filter = filter;
    this.namePrefix = namePrefix;
    this.rangeBytes = rangeBytes;
  }

  static ChangeSource ofSection(StoredBlocks section, ChangeFilter filter) {
    var source = new ChangeSource(filter, "", section.blocks().size());
    source.addRange(section);
    source.sectionRemainder = section.remainder();
    return source;
  }

  /** {@code records} are packed, and sorted by key hash and time. */
  static ChangeSource ofRecords(byte[] records, ChangeFilter filter) {
    var source = new ChangeSource(filter, "", 0);
    source.records = records;
    return source;
  }

  /** {@code rangeBytes} is the size of one read, of which the source keeps at most two. */
  static ChangeSource ofFiles(
      int partition, List<ChangeFile> files, ChangeFilter filter, int rangeBytes) {
    var source = new ChangeSource(filter, HistoryNames.getPartitionPrefix(partition), rangeBytes);
    files.stream()
        .filter(file -> filter.overlapsBounds(file.getBounds()))
        .forEach(source.files::add);
    return source;
  }

  /** Like {@link #openRemainingRecords}, but fails if records that match may have been lost. */
  static void openRuns(
      ArchiveTask task,
      StoredManifest stored,
      List<ChangeRun> runs,
      ChangeFilter filter,
      int totalRangeBytes,
      ArchiveTask.Callback<List<ChangeSource>> callback) {
    Optional<ChangeBounds> lost = stored.listLostRanges(filter).stream().findFirst();
    if (lost.isEmpty()) {
      openRemainingRecords(task, stored, runs, filter, totalRangeBytes, callback);
    } else {
      task.fail(
          /* isStale= */ false,
          "object %s: records up to %s were lost with a damaged file"
              .formatted(
                  HistoryNames.getManifestName(stored.partition()),
                  Instant.EPOCH.plus(lost.get().getMaxTime(), ChronoUnit.MICROS)));
    }
  }

  /**
   * Opens a source for each of {@code runs} that {@code filter} overlaps. Reserves their ranges and
   * open records, and an output of the ranges' size.
   */
  static void openRemainingRecords(
      ArchiveTask task,
      StoredManifest stored,
      List<ChangeRun> runs,
      ChangeFilter filter,
      int totalRangeBytes,
      ArchiveTask.Callback<List<ChangeSource>> callback) {
    List<ChangeRun> overlapping = runs.stream().filter(filter::overlapsRun).toList();
    int rangeBytes = totalRangeBytes / Math.max(1, overlapping.size());
    task.<ChangeRun, ChangeSource>mapAll(
        overlapping,
        (run, onOpened) ->
            stored.readFiles(
                task,
                run,
                files -> onOpened.accept(ofFiles(stored.partition(), files, filter, rangeBytes))),
        sources -> {
          long storedBytes =
              sources.stream()
                  .flatMap(source -> source.files.stream())
                  .mapToLong(ChangeFile::getBlocksLength)
                  .sum();
          task.reserveStep(
              2 * Math.min(storedBytes, 2L * totalRangeBytes) + task.getOpenBytes(sources.size()),
              () -> task.invoke(callback, sources));
        });
  }

  private void addRange(StoredBlocks range) {
    if (!range.blocks().isEmpty()) {
      loadedRanges.add(range);
      loadedBytes += range.blocks().size();
    }
  }

  boolean hasUnloadedBlocks() {
    return sectionRemainder != null || !ranges.isEmpty() || !files.isEmpty();
  }

  /** Returns the size of the stored blocks and the open records. */
  long getHeapBytes() {
    return loadedBytes + records.length;
  }

  /** Returns the bytes that have been decompressed since the previous call. */
  long pollDecompressedBytes() {
    long byteCount = decompressedBytes;
    decompressedBytes = 0;
    return byteCount;
  }

  private long countMissingBytes() {
    return sectionRemainder == null || loadedRanges.isEmpty()
        ? 0
        : ChangeBlocks.countMissingBytes(loadedRanges.element().blocks());
  }

  /** Holds early, so that the sources of a merge load together. */
  boolean needsLoad() {
    return hasUnloadedBlocks() && (loadedBytes <= rangeBytes / 2 || countMissingBytes() > 0);
  }

  void loadBlocks(ArchiveTask task, Runnable onLoaded) {
    if (sectionRemainder != null) {
      extendSection(task, sectionRemainder, onLoaded);
      return;
    }
    GetRequest range = ranges.poll();
    ChangeFile file = range == null ? files.poll() : null;
    if (range != null) {
      task.readContent(
          range,
          blocks -> {
            addRange(new StoredBlocks(range.name(), blocks));
            onLoaded.run();
          });
    } else if (file == null) {
      onLoaded.run();
    } else {
      listRanges(task, file, unused -> loadBlocks(task, onLoaded));
    }
  }

  private void extendSection(ArchiveTask task, GetRequest remainder, Runnable onLoaded) {
    String name = remainder.name();
    int length = (int) Math.min(remainder.length(), Math.max(rangeBytes, countMissingBytes()));
    task.readContent(
        GetRequest.ofRange(name, remainder.offset(), length),
        blocks -> {
          StoredBlocks loaded = loadedRanges.poll();
          loadedRanges.add(
              new StoredBlocks(name, loaded == null ? blocks : loaded.blocks().concat(blocks)));
          loadedBytes += blocks.size();
          sectionRemainder =
              length == remainder.length()
                  ? null
                  : GetRequest.ofRange(
                      name, remainder.offset() + length, remainder.length() - length);
          onLoaded.run();
        });
  }

  /** Adds the ranges of {@code file} that the filter overlaps, and passes on all unloaded ones. */
  void listRanges(ArchiveTask task, ChangeFile file, Consumer<List<GetRequest>> callback) {
    String name = namePrefix + file.getName();
    if (file.getIndexLength() == 0) {
      ranges.add(GetRequest.ofRange(name, 0, file.getBlocksLength()));
      callback.accept(List.copyOf(ranges));
      return;
    }
    task.readContent(
        GetRequest.ofRange(name, file.getBlocksLength(), file.getIndexLength()),
        frame -> {
          selectRanges(name, ObjectFormat.CHANGE_INDEX.decode(name, frame, BlockIndex.parser()));
          callback.accept(List.copyOf(ranges));
        });
  }

  private void selectRanges(String name, BlockIndex index) {
    long end = 0;
    int length = 0;
    for (int block = 0; block <= index.getLengthsCount(); block++) {
      boolean matches =
          block < index.getLengthsCount() && filter.overlapsBounds(index.getBounds(block));
      if (length > 0 && (!matches || length >= rangeBytes)) {
        ranges.add(GetRequest.ofRange(name, end - length, length));
        length = 0;
      }
      if (block < index.getLengthsCount()) {
        end += index.getLengths(block);
        length += matches ? index.getLengths(block) : 0;
      }
    }
  }

  void skipRecord() {
    offset += PackedChanges.getLength(records, offset);
  }

  /**
   * Sets the position to that of the first matching record from the current one on; false if none
   * is loaded. Keeps at most {@code maxOpenBytes} of a further block.
   */
  boolean findRecord(long maxOpenBytes) throws CorruptObjectException {
    while (true) {
      for (; offset < records.length; skipRecord()) {
        if (filter.matchesRecord(records, offset)) {
          keyHash = PackedChanges.getKeyHash(records, offset);
          time = PackedChanges.getTime(records, offset);
          return true;
        }
      }
      records = NO_RECORDS;
      offset = 0;
      if (hasDeferredRecord) {
        keyHash = deferredKeyHash;
        time = deferredTime;
        return true;
      }
      if (loadedRanges.isEmpty() || countMissingBytes() > 0) {
        return false;
      }
      openBlock(maxOpenBytes);
    }
  }

  /** Puts the record that {@link #findRecord} has found at {@link #offset}, whatever its size. */
  void openRecord(long maxOpenBytes) throws CorruptObjectException {
    if (records.length == 0) {
      openBlock(maxOpenBytes);
    }
  }

  /** Opens the next matching records of the first loaded block, and at least a deferred one. */
  private void openBlock(long maxOpenBytes) throws CorruptObjectException {
    StoredBlocks range = loadedRanges.element();
    byte[] block = ChangeBlocks.decodeFirstBlock(range.objectName(), range.blocks());
    decompressedBytes += block.length;
    if (blockOffset == 0 && block.length <= maxOpenBytes) {
      records = block;
      dropBlock();
      return;
    }
    var open = new WireBuffer((int) Math.min(maxOpenBytes, block.length - blockOffset));
    for (; blockOffset < block.length; blockOffset += PackedChanges.getLength(block, blockOffset)) {
      if (filter.matchesRecord(block, blockOffset)) {
        int length = PackedChanges.getLength(block, blockOffset);
        if (!hasDeferredRecord && open.getLength() + length > maxOpenBytes) {
          hasDeferredRecord = true;
          deferredKeyHash = PackedChanges.getKeyHash(block, blockOffset);
          deferredTime = PackedChanges.getTime(block, blockOffset);
          break;
        }
        hasDeferredRecord = false;
        open.writeBytes(block, blockOffset, length);
      }
    }
    records = Arrays.copyOf(open.getArray(), open.getLength());
    if (blockOffset == block.length) {
      dropBlock();
    }
  }

  private void dropBlock() throws CorruptObjectException {
    StoredBlocks range = loadedRanges.remove();
    int length = ChangeBlocks.getFirstLength(range.objectName(), range.blocks());
    loadedBytes -= length;
    blockOffset = 0;
    hasDeferredRecord = false;
    if (length < range.blocks().size()) {
      loadedRanges.addFirst(new StoredBlocks(range.objectName(), range.blocks().substring(length)));
    }
  }
}
