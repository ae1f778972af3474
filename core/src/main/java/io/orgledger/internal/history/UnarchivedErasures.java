package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.ChangeBlock;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The saved erasures that only a log has, whose holder may have failed before it stored their
 * {@linkplain ErasureMarkers markers}. The pages of one reader share each read of a log. An
 * unreadable log has none, so that the feed still returns what the archive has.
 */
public final class UnarchivedErasures {
  /** The closed time of a working log is one interval old, so a page does not read that log. */
  private static final long MAX_LAG_MICROS =
      2 * NANOSECONDS.toMicros(HistorySettings.DEFAULT.intervalNanos());

  private static final int MAX_CONCURRENCY = 8;

  private final LogSource source;
  private final Map<Long, LogScan> scansByLogId = new HashMap<>();

  /** The erasures that a log had at {@code time} or later. */
  private record LogScan(long time, List<ErasureMarkers.Marker> erasures) {}

  /** A root with the batches of its stream, and which of its records are those of saved writes. */
  public record SavedLog(Root root, Predicate<ChangeRecord> isSaved, long heapBytes) {}

  /** Reads logs, without the batches that an operator can still drop. */
  public interface LogSource {
    void readRoot(StoreClient store, long logId, Consumer<Root> onRead, Runnable onUnreadable);

    /** Reads the log of {@code earlier} again, with its indexes. */
    void readSavedLog(
        StoreClient store, Root earlier, Consumer<SavedLog> onRead, Runnable onUnreadable);
  }

  public UnarchivedErasures(LogSource source) {
    this.source = source;
  }

  /**
   * Reads each log that was neither closed nor read up to {@code maxTime}, if that has passed, and
   * in any case up to {@link #MAX_LAG_MICROS} ago. Passes on the erasures of all logs that were
   * read.
   */
  void findErasures(
      ArchiveTask task,
      IntervalListing listing,
      long manifestTime,
      long maxTime,
      Consumer<List<ErasureMarkers.Marker>> callback) {
    long now = MILLISECONDS.toMicros(task.scheduler.getWallMillis() + 1);
    long requiredTime = Math.max(now - MAX_LAG_MICROS, maxTime <= now ? maxTime : 0);
    Map<Long, Long> closedTimesByLogId = listing.computeClosedTimesByLogId(manifestTime, Set.of());
    scansByLogId.keySet().retainAll(closedTimesByLogId.keySet());
    List<Long> lateLogIds = new ArrayList<>();
    closedTimesByLogId.forEach(
        (logId, closedTime) -> {
          LogScan scan = scansByLogId.get(logId);
          if (Math.max(closedTime, manifestTime) < requiredTime
              && (scan == null || scan.time < requiredTime)) {
            lateLogIds.add(logId);
          }
        });
    task.<Long, Boolean>mapAll(
        lateLogIds,
        MAX_CONCURRENCY,
        (logId, onRead) -> scanLog(task.createSubtask(), logId, () -> onRead.accept(true)),
        unused ->
            callback.accept(
                scansByLogId.values().stream().flatMap(scan -> scan.erasures.stream()).toList()));
  }

  private void scanLog(ArchiveTask task, long logId, Runnable onScanned) {
    task.reserveStep(
        PartitionTail.MAX_TAIL_BYTES,
        () -> {
          long time = MILLISECONDS.toMicros(task.scheduler.getWallMillis() + 1);
          readErasures(
              task,
              logId,
              records -> {
                var erasures =
                    records.stream()
                        .map(record -> new ErasureMarkers.Marker(record.getKey(), record.getTime()))
                        .toList();
                scansByLogId.put(logId, new LogScan(time, erasures));
                task.finish();
                onScanned.run();
              });
        });
  }

  /** Reads the indexes of the log only if it has the record of an erasure. */
  private void readErasures(ArchiveTask task, long logId, Consumer<List<ChangeRecord>> callback) {
    source.readRoot(
        task.store,
        logId,
        root -> {
          task.coverStep(root.getSerializedSize());
          task.compute(
              () -> listErasures(root),
              erasures -> {
                if (erasures.isEmpty()) {
                  callback.accept(erasures);
                } else {
                  readSavedErasures(task, root, callback);
                }
              });
        },
        () -> callback.accept(List.of()));
  }

  /** A root also has the records of writes that wait for a run, and may never be saved. */
  private void readSavedErasures(
      ArchiveTask task, Root earlier, Consumer<List<ChangeRecord>> callback) {
    source.readSavedLog(
        task.store,
        earlier,
        log -> {
          task.coverStep(log.heapBytes);
          task.compute(
              () -> listErasures(log.root),
              erasures -> callback.accept(erasures.stream().filter(log.isSaved).toList()));
        },
        () -> callback.accept(List.of()));
  }

  /** Returns no records if {@code root} is damaged. */
  private static List<ChangeRecord> listErasures(Root root) {
    String rootName = ObjectNames.getRootName(root.getLogId());
    List<ChangeRecord> erasures = new ArrayList<>();
    try {
      for (ByteString batch : root.getBatchesList()) {
        for (ChangeBlock block : LogTail.parseBatch(rootName, batch).getChangesList()) {
          byte[] records = ChangeBlocks.decompressBlock(rootName, block);
          for (int offset = 0;
              offset < records.length;
              offset += PackedChanges.getLength(records, offset)) {
            if (PackedChanges.isErasure(records, offset)) {
              erasures.add(PackedChanges.decodeRecord(records, offset));
            }
          }
        }
      }
    } catch (CorruptObjectException e) {
      return List.of();
    }
    return erasures;
  }
}
