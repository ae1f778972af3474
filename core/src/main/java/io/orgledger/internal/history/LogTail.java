package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.ChangeBlock;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.BatchCompression;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The records that one log has beyond a partition's manifest, closed or not: those of its interval
 * objects and of its root. They may be incomplete, which the chain of a key's records shows.
 */
final class LogTail {
  /** Bounds the requests of one attempt. */
  private static final int MAX_SECTION_COUNT = 64;

  /** A larger root or block belongs to a log whose archive is behind, or to a large commit. */
  private static final int MAX_ROOT_BYTES = 8 << 20;

  private LogTail() {}

  /** {@code filter} selects one key hash, and {@code root} includes the batches of its stream. */
  static void openSources(
      ArchiveTask task,
      List<Interval> intervals,
      Root root,
      int partition,
      ChangeFilter filter,
      ArchiveTask.Callback<List<ChangeSource>> callback) {
    if (filter.endTime() <= filter.afterTime()) {
      task.invoke(callback, List.of());
      return;
    }
    List<Interval> selected = new ArrayList<>();
    long totalBytes = 0;
    for (Interval interval :
        intervals.stream()
            .filter(
                object ->
                    object.getLogId() == root.getLogId()
                        && object.getKind() == Interval.Kind.KIND_OPEN
                        && object.getEndTime() > filter.afterTime()
                        && object.getAfterTime() < filter.endTime()
                        && IntervalListing.getSectionLength(object, partition) > 0)
            .sorted(Comparator.comparingLong(Interval::getStartTime))
            .toList()) {
      if (totalBytes < PartitionTail.MAX_TAIL_BYTES && selected.size() < MAX_SECTION_COUNT) {
        selected.add(interval);
        totalBytes += IntervalListing.getSectionLength(interval, partition);
      } else {
        // The root's records would follow a gap.
        readSections(task, selected, partition, filter, callback);
        return;
      }
    }
    readSections(
        task,
        selected,
        partition,
        filter,
        sources ->
            task.compute(
                () -> openRoot(root, filter),
                source ->
                    task.reserveStep(
                        source.getHeapBytes(),
                        () ->
                            task.invoke(
                                callback,
                                Stream.concat(sources.stream(), Stream.of(source)).toList()))));
  }

  private static void readSections(
      ArchiveTask task,
      List<Interval> intervals,
      int partition,
      ChangeFilter filter,
      ArchiveTask.Callback<List<ChangeSource>> callback) {
    PartitionTail.reserveSections(
        task,
        intervals,
        partition,
        PartitionTail.MAX_TAIL_BYTES,
        rangeBytes ->
            task.<Interval, ChangeSource>mapAll(
                intervals,
                (interval, onOpened) ->
                    PartitionTail.readSection(
                        task,
                        interval,
                        partition,
                        rangeBytes,
                        new HashSet<>(),
                        section -> onOpened.accept(ChangeSource.ofSection(section, filter))),
                callback));
  }

  /** Returns the root's first matching records, up to the size of a tail. */
  private static ChangeSource openRoot(Root root, ChangeFilter filter)
      throws CorruptObjectException {
    if (root.getSerializedSize() > MAX_ROOT_BYTES) {
      return ChangeSource.ofRecords(new byte[0], filter);
    }
    NavigableMap<Long, byte[]> recordsByTime = new TreeMap<>();
    ChangeFilter remaining = filter;
    long totalBytes = 0;
    String rootName = ObjectNames.getRootName(root.getLogId());
    for (ByteString batch : root.getBatchesList()) {
      for (ChangeBlock block : parseBatch(rootName, batch).getChangesList()) {
        if (block.getLength() > MAX_ROOT_BYTES) {
          return ChangeSource.ofRecords(new byte[0], filter);
        }
        totalBytes +=
            addRecords(ChangeBlocks.decompressBlock(rootName, block), remaining, recordsByTime);
        while (totalBytes > PartitionTail.MAX_TAIL_BYTES) {
          Map.Entry<Long, byte[]> last = recordsByTime.pollLastEntry();
          totalBytes -= last.getValue().length;
          remaining = filter.withTimes(filter.afterTime(), last.getKey() - 1);
        }
      }
    }
    var sorted = new WireBuffer(0);
    recordsByTime.values().forEach(record -> sorted.writeBytes(record, 0, record.length));
    return ChangeSource.ofRecords(Arrays.copyOf(sorted.getArray(), sorted.getLength()), filter);
  }

  /** Returns the bytes by which {@code recordsByTime} has grown. */
  private static long addRecords(
      byte[] records, ChangeFilter filter, Map<Long, byte[]> recordsByTime) {
    long addedBytes = 0;
    for (int offset = 0;
        offset < records.length;
        offset += PackedChanges.getLength(records, offset)) {
      if (filter.matchesRecord(records, offset)) {
        int length = PackedChanges.getLength(records, offset);
        byte[] replaced =
            recordsByTime.put(
                PackedChanges.getTime(records, offset),
                Arrays.copyOfRange(records, offset, offset + length));
        addedBytes += length - (replaced == null ? 0 : replaced.length);
      }
    }
    return addedBytes;
  }

  private static RecordBatch parseBatch(String rootName, ByteString batch)
      throws CorruptObjectException {
    try {
      return RecordBatch.parseFrom(BatchCompression.decompressBatch(rootName, batch));
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptObjectException(rootName, "malformed batch: " + e.getMessage());
    }
  }
}
