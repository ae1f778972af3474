package io.orgledger.internal.history;

import io.orgledger.internal.store.CorruptObjectException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Merges sources in the order of key hash and time, and drops the repetitions of a record. The
 * sources share a fixed size of decompressed records, however many they are.
 */
final class ChangeMerge {
  private final ArchiveTask task;
  private final List<ChangeSource> sources;
  private final Sink sink;
  private final PriorityQueue<ChangeSource> readySources =
      new PriorityQueue<>(ChangeMerge::compareSources);
  private final long sourceOpenBytes;

  /** The sources that have no current record, and may have further ones. */
  private final Deque<ChangeSource> unpositionedSources;

  /** What the sink has got at the last position, which keys with the same hash can share. */
  private final List<ByteBuffer> lastRecords = new ArrayList<>();

  private long lastKeyHash = Long.MIN_VALUE;
  private long lastTime;

  /** Receives packed records, off the protocol thread. */
  interface Sink {
    void addRecord(byte[] records, int offset) throws CorruptObjectException;

    /** Returns whether the merge must stop before the next position. */
    boolean isFull();
  }

  /** How a merge has ended, and the position of its last record, if it had one. */
  record Result(boolean isComplete, long keyHash, long time) {}

  private enum Progress {
    RUNNING,
    FULL,
    COMPLETE
  }

  private ChangeMerge(ArchiveTask task, List<ChangeSource> sources, Sink sink) {
    this.task = task;
    this.sources = sources;
    this.sink = sink;
    unpositionedSources = new ArrayDeque<>(sources);
    sourceOpenBytes = task.getOpenBytes(sources.size()) / Math.max(1, sources.size());
  }

  static void mergeSources(
      ArchiveTask task,
      List<ChangeSource> sources,
      Sink sink,
      ArchiveTask.Callback<Result> callback) {
    new ChangeMerge(task, sources, sink).runSlices(callback);
  }

  private void runSlices(ArchiveTask.Callback<Result> callback) {
    boolean isStarved = !unpositionedSources.isEmpty() && unpositionedSources.element().needsLoad();
    task.<ChangeSource, Boolean>mapAll(
        isStarved ? sources.stream().filter(ChangeSource::needsLoad).toList() : List.of(),
        (source, onLoaded) -> source.loadBlocks(task, () -> onLoaded.accept(true)),
        unused -> {
          if (isStarved) {
            // A source needs a whole stored block, which can exceed its range.
            task.coverStep(
                sources.stream().mapToLong(ChangeSource::getHeapBytes).sum()
                    + task.getOpenBytes(sources.size()));
          }
          task.compute(this::runSlice, progress -> finishSlice(progress, callback));
        });
  }

  private void finishSlice(Progress progress, ArchiveTask.Callback<Result> callback)
      throws CorruptObjectException {
    if (progress == Progress.RUNNING) {
      runSlices(callback);
    } else {
      callback.accept(new Result(progress == Progress.COMPLETE, lastKeyHash, lastTime));
    }
  }

  private Progress runSlice() throws CorruptObjectException {
    long sliceBytes = 0;
    while (!unpositionedSources.isEmpty()) {
      ChangeSource source = unpositionedSources.element();
      if (sliceBytes >= ArchiveTask.SLICE_BYTES) {
        return Progress.RUNNING;
      } else if (source.findRecord(sourceOpenBytes)) {
        readySources.add(source);
        sliceBytes += source.pollDecompressedBytes() / 4;
      } else if (source.hasUnloadedBlocks()) {
        return Progress.RUNNING;
      }
      unpositionedSources.remove();
    }
    ChangeSource source = readySources.poll();
    while (source != null) {
      if (sink.isFull() && !hasLastPosition(source)) {
        return Progress.FULL;
      }
      source.openRecord(sourceOpenBytes);
      sliceBytes += passRecord(source);
      source.skipRecord();
      boolean hasRecord = source.findRecord(sourceOpenBytes);
      sliceBytes += source.pollDecompressedBytes() / 4;
      if (hasRecord ? sliceBytes >= ArchiveTask.SLICE_BYTES : source.hasUnloadedBlocks()) {
        unpositionedSources.add(source);
        return Progress.RUNNING;
      }
      ChangeSource next = readySources.peek();
      if (!hasRecord) {
        source = readySources.poll();
      } else if (next != null && compareSources(next, source) < 0) {
        readySources.add(source);
        source = readySources.remove();
      }
    }
    return Progress.COMPLETE;
  }

  /** Passes the current record to the sink unless it is a repetition, and returns its length. */
  private int passRecord(ChangeSource source) throws CorruptObjectException {
    if (!hasLastPosition(source)) {
      lastRecords.clear();
      lastKeyHash = source.keyHash;
      lastTime = source.time;
    }
    int length = PackedChanges.getLength(source.records, source.offset);
    ByteBuffer record = ByteBuffer.wrap(source.records, source.offset, length);
    if (!lastRecords.contains(record)) {
      sink.addRecord(source.records, source.offset);
      lastRecords.add(record);
    }
    return length;
  }

  private boolean hasLastPosition(ChangeSource source) {
    return !lastRecords.isEmpty() && lastTime == source.time && lastKeyHash == source.keyHash;
  }

  private static int compareSources(ChangeSource left, ChangeSource right) {
    return left.keyHash != right.keyHash
        ? Long.compare(left.keyHash, right.keyHash)
        : Long.compare(left.time, right.time);
  }
}
