package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The sections of interval objects that have a partition's records after some time.
 *
 * @param endTime the sections have all records up to this time, and some later ones
 * @param closedTime at least {@code endTime}; later if further sections did not fit
 */
record PartitionTail(long endTime, long closedTime, List<StoredBlocks> sections) {
  /** The stored size of the interval objects' sections that one step of a read loads. */
  static final int MAX_TAIL_BYTES = 4 << 20;

  /** The least that a section counts, so that the size limit also bounds their number. */
  private static final int MIN_SECTION_BYTES = 4 << 10;

  /** Smaller sections are always read with one request. */
  static final int MIN_RANGE_BYTES = 32 << 10;

  /**
   * The part of the tail to load.
   *
   * @param afterTime at least the manifest's end time
   * @param maxBytes the stored size at which the tail ends before {@code maxEndTime}. It omits the
   *     objects that start by {@code afterTime}: every log has one, so in a large fleet those alone
   *     would reach it, and the tail would advance by one object
   * @param isFixed whether the tail must not end early, since its reader has chosen the end
   */
  record Range(long afterTime, long maxEndTime, long maxBytes, boolean isFixed) {
    Range(long afterTime, long maxEndTime, long maxBytes) {
      this(afterTime, maxEndTime, maxBytes, /* isFixed= */ false);
    }
  }

  static void load(
      ArchiveTask task,
      IntervalListing listing,
      StoredManifest stored,
      Range range,
      ArchiveTask.Callback<PartitionTail> callback) {
    load(task, listing, stored, range, new SpanningSections(/* maxBytes= */ 0), callback);
  }

  /** Takes sections from {@code spanning}, and leaves there those that the next step needs. */
  static void load(
      ArchiveTask task,
      IntervalListing listing,
      StoredManifest stored,
      Range range,
      SpanningSections spanning,
      ArchiveTask.Callback<PartitionTail> callback) {
    stored.checkNotDeleted(
        task, () -> loadSections(task, listing, stored, range, spanning, callback));
  }

  private static void loadSections(
      ArchiveTask task,
      IntervalListing listing,
      StoredManifest stored,
      Range range,
      SpanningSections spanning,
      ArchiveTask.Callback<PartitionTail> callback) {
    long manifestTime = stored.manifest().getEndTime();
    int partition = stored.partition();
    long endTime = Math.min(range.maxEndTime(), listing.computeClosedTime(manifestTime, Set.of()));
    List<Interval> selected = new ArrayList<>();
    long totalBytes = 0;
    List<Interval> pending = listing.listUsableObjects(range.afterTime());
    for (Interval interval : sortSections(pending, partition)) {
      if (!range.isFixed()
          && totalBytes >= range.maxBytes()
          && interval.getAfterTime() > range.afterTime()) {
        endTime = Math.min(endTime, interval.getAfterTime());
      }
      if (Math.max(interval.getAfterTime(), range.afterTime()) >= endTime) {
        break;
      }
      selected.add(interval);
      if (interval.getAfterTime() > range.afterTime()) {
        totalBytes += computeCountedBytes(interval, partition, range.maxBytes());
      }
    }
    long selectedTime = endTime;
    Set<Interval> placeholders = new HashSet<>();
    reserveSections(
        task,
        selected,
        partition,
        range.maxBytes(),
        rangeBytes ->
            task.<Interval, StoredBlocks>mapAll(
                selected,
                task.computeConcurrency(pending.size()),
                (interval, onRead) -> {
                  StoredBlocks section = spanning.findSection(interval);
                  if (section == null) {
                    readSection(task, interval, partition, rangeBytes, placeholders, onRead);
                  } else {
                    onRead.accept(section);
                  }
                },
                sections -> {
                  Interval lost = listing.findObjectWithSuccessor(placeholders);
                  if (lost != null) {
                    // A delayed put can leave a placeholder once a later manifest has the records.
                    task.fail(
                        /* isStale= */ true,
                        "object " + HistoryNames.getIntervalName(lost) + ": has no content");
                    return;
                  }
                  long closedTime = listing.computeClosedTime(manifestTime, placeholders);
                  long tailEndTime = Math.min(selectedTime, closedTime);
                  spanning.updateSections(selected, sections, tailEndTime);
                  callback.accept(new PartitionTail(tailEndTime, closedTime, sections));
                }));
  }

  /** Returns the objects that have records of {@code partition}, by their first times. */
  static List<Interval> sortSections(List<Interval> intervals, int partition) {
    return intervals.stream()
        .filter(object -> IntervalListing.getSectionLength(object, partition) > 0)
        .sorted(Comparator.comparingLong(Interval::getAfterTime))
        .toList();
  }

  /** Returns what a section counts against a limit of {@code maxBytes}. */
  static long computeCountedBytes(Interval interval, int partition, long maxBytes) {
    return Math.max(
        IntervalListing.getSectionLength(interval, partition),
        Math.min(MIN_SECTION_BYTES, maxBytes / 16));
  }

  /**
   * Reserves the first range of each section, their open records, and an output of those ranges'
   * size. Passes on the size of a range, at which the ranges total up to twice {@code maxBytes}.
   */
  static void reserveSections(
      ArchiveTask task,
      List<Interval> intervals,
      int partition,
      long maxBytes,
      IntConsumer callback) {
    IntToLongFunction sumRanges =
        limit ->
            intervals.stream()
                .mapToLong(interval -> Math.min(limit, interval.getSectionLengths(partition)))
                .sum();
    int rangeBytes = (int) maxBytes;
    while (rangeBytes > Math.min(MIN_RANGE_BYTES, maxBytes / 2)
        && sumRanges.applyAsLong(rangeBytes) > 2 * maxBytes) {
      rangeBytes /= 2;
    }
    int selectedBytes = rangeBytes;
    long storedBytes = sumRanges.applyAsLong(rangeBytes);
    task.reserveStep(
        storedBytes + Math.min(storedBytes, maxBytes) + task.getOpenBytes(intervals.size()),
        () -> callback.accept(selectedBytes));
  }

  /** Reads up to {@code rangeBytes} of a section. */
  static void readSection(
      ArchiveTask task,
      Interval interval,
      int partition,
      int rangeBytes,
      Set<Interval> placeholders,
      Consumer<StoredBlocks> callback) {
    boolean isMarker = interval.getKind() == Interval.Kind.KIND_END;
    String name =
        HistoryNames.getIntervalName(
            isMarker ? interval.toBuilder().setKind(Interval.Kind.KIND_SEALED).build() : interval);
    long offset = IntStream.range(0, partition).mapToLong(interval::getSectionLengths).sum();
    int sectionLength = interval.getSectionLengths(partition);
    int length = Math.min(sectionLength, rangeBytes);
    GetRequest remainder =
        length == sectionLength
            ? null
            : GetRequest.ofRange(name, offset + length, sectionLength - length);
    GetRequest request = GetRequest.ofRange(name, offset, length);
    ArchiveTask.Callback<ByteString> onRead =
        body -> callback.accept(new StoredBlocks(name, body, remainder));
    Consumer<GetResult> onStartRead =
        start -> {
          if (!isMarker && start instanceof Found found && Uploader.isPlaceholder(found.body())) {
            // The upload is running, or its log was sealed first.
            placeholders.add(interval);
            callback.accept(new StoredBlocks(name, ByteString.EMPTY));
          } else {
            // The object is truncated, unless its upload has just ended.
            task.readContent(request, onRead);
          }
        };
    task.store.get(
        request,
        result -> {
          if (!(result instanceof Found found)) {
            task.fail(/* isStale= */ true, "object " + name + ": absent");
          } else if (found.body().size() == length) {
            task.invoke(onRead, found.body());
          } else {
            task.store.get(Uploader.createPlaceholderRequest(name), onStartRead);
          }
        });
  }

  List<ChangeSource> openSources(ChangeFilter filter) {
    return sections.stream().map(section -> ChangeSource.ofSection(section, filter)).toList();
  }
}
