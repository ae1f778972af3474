package io.orgledger.internal.history;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.store.CorruptObjectException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges sources in the order of key hash and time, and drops the repetitions of a record. */
final class ChangeMerge {
  private final ArchiveTask task;
  private final List<ChangeSource> sources;
  private final Sink sink;
  private final PriorityQueue<ChangeSource> readySources =
      new PriorityQueue<>(ChangeMerge::compareSources);

  /** The sources that have no current record, and may have further ones. */
  private final Deque<ChangeSource> unpositionedSources;

  // The last record that the sink has got.
  private byte @Nullable [] lastRecords;
  private int lastOffset;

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
        unused -> task.compute(this::runSlice, progress -> finishSlice(progress, callback)));
  }

  private void finishSlice(Progress progress, ArchiveTask.Callback<Result> callback)
      throws CorruptObjectException {
    if (progress == Progress.RUNNING) {
      runSlices(callback);
    } else if (lastRecords == null) {
      callback.accept(new Result(progress == Progress.COMPLETE, Long.MIN_VALUE, 0));
    } else {
      callback.accept(
          new Result(
              progress == Progress.COMPLETE,
              PackedChanges.getKeyHash(lastRecords, lastOffset),
              PackedChanges.getTime(lastRecords, lastOffset)));
    }
  }

  private Progress runSlice() throws CorruptObjectException {
    long sliceBytes = 0;
    while (!unpositionedSources.isEmpty()) {
      ChangeSource source = unpositionedSources.element();
      if (sliceBytes >= ArchiveTask.SLICE_BYTES) {
        return Progress.RUNNING;
      } else if (source.findRecord()) {
        readySources.add(source);
        sliceBytes += source.records.length / 4;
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
      sliceBytes += PackedChanges.getLength(source.records, source.offset);
      if (!repeatsLastRecord(source)) {
        sink.addRecord(source.records, source.offset);
        lastRecords = source.records;
        lastOffset = source.offset;
      }
      source.skipRecord();
      boolean hasRecord = source.findRecord();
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

  private boolean hasLastPosition(ChangeSource source) {
    return lastRecords != null
        && PackedChanges.getTime(lastRecords, lastOffset) == source.time
        && PackedChanges.getKeyHash(lastRecords, lastOffset) == source.keyHash;
  }

  private boolean repeatsLastRecord(ChangeSource source) {
    return hasLastPosition(source)
        && compareBytes(requireNonNull(lastRecords), lastOffset, source) == 0;
  }

  /** Only repetitions, and keys with the same hash, have the same position. */
  private static int compareSources(ChangeSource left, ChangeSource right) {
    if (left.keyHash != right.keyHash) {
      return Long.compare(left.keyHash, right.keyHash);
    }
    return left.time != right.time
        ? Long.compare(left.time, right.time)
        : compareBytes(left.records, left.offset, right);
  }

  private static int compareBytes(byte[] records, int offset, ChangeSource source) {
    return Arrays.compare(
        records,
        offset,
        offset + PackedChanges.getLength(records, offset),
        source.records,
        source.offset,
        source.offset + PackedChanges.getLength(source.records, source.offset));
  }
}
