package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.PooledReservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.BatchCompression;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The change records that one open log has committed and not archived. Every root has them until an
 * interval object does (safety rule 45). It puts one such object at a time, with only saved records
 * and with the log's closed time (rules 47 and 48).
 */
final class IntervalWriter {
  /** Roots that save writes are kept this many times smaller than those of an attached log. */
  private static final int DETACHED_FLUSH_DIVISOR = 8;

  /** The part of the flush size from which small saved chunks are compressed together. */
  private static final int COALESCE_DIVISOR = 16;

  /** The part of a step's stored size that bounds the records of one object. */
  private static final int MAX_OBJECT_STEP_COUNT = 2;

  /**
   * An object costs 19 requests and compresses in 16 parts, so within this time of the previous one
   * an attached log waits for more records. That takes over 2 MB of them a second.
   */
  private static final long MIN_FLUSH_SPACING_NANOS = MILLISECONDS.toNanos(250);

  /** The multiple of the flush size that ends that wait. It bounds the root and the heap. */
  private static final int MAX_FLUSH_FACTOR = 4;

  /** The part of the limit of pending records that ends that wait. */
  private static final int PENDING_LIMIT_DIVISOR = 16;

  private final long logId;
  private final Scheduler scheduler;
  private final HistorySettings settings;
  private final StoreClient store;
  private final Uploader uploader;
  private final CausalClock clock;
  private final LongSupplier minUnloggedTime;
  private final Supplier<List<Long>> standbyIds;
  private final PooledReservation memory;
  private final Metrics.Counter objectCount;
  private final List<ChangeChunk> chunks = new ArrayList<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final long maxFlushBytes;
  private long nextFlushNanos;
  private long lastObjectNanos;
  private long lastChunkNumber;
  private long archivedTime;
  private long archivableBytes;
  private boolean isUploading;
  private boolean isIntervalOver;
  private boolean isAttached;

  private record Waiter(long chunkNumber, Runnable callback) {}

  /** {@code minUnloggedTime} returns the earliest time of a record that no commit has yet. */
  IntervalWriter(
      long logId,
      Scheduler scheduler,
      HistorySettings settings,
      StoreClient store,
      Uploader uploader,
      CausalClock clock,
      LongSupplier minUnloggedTime,
      Supplier<List<Long>> standbyIds,
      PooledReservation memory,
      long maxPendingBytes,
      Metrics metrics) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.settings = settings;
    this.store = store;
    this.uploader = uploader;
    this.clock = clock;
    this.minUnloggedTime = minUnloggedTime;
    this.standbyIds = standbyIds;
    this.memory = memory;
    maxFlushBytes =
        Math.max(
            settings.flushBytes(),
            Math.min(
                (long) MAX_FLUSH_FACTOR * settings.flushBytes(),
                maxPendingBytes / PENDING_LIMIT_DIVISOR));
    nextFlushNanos = scheduler.getNanos();
    lastObjectNanos = nextFlushNanos;
    objectCount = metrics.getCounter("history_interval_objects_total");
  }

  /** Adds the records of the batch that is being built. */
  void addChunk(ChangeChunk chunk, boolean isLogAttached) {
    isAttached = isLogAttached;
    // A stream compresses a small batch as a whole.
    chunk.seal(
        ++lastChunkNumber,
        !isLogAttached || chunk.records.getLength() > BatchCompression.MAX_BATCH_BYTES / 2);
    chunks.add(chunk);
    memory.addBytes(chunk.getHeapBytes());
  }

  void onChunkSaved(ChangeChunk chunk) {
    archivableBytes += chunk.records.getLength();
    flushIfDue();
  }

  void endInterval() {
    isIntervalOver = true;
    flushIfDue();
  }

  /** Runs {@code callback} once the records of all batches so far are archived. */
  void runAfterArchive(Runnable callback) {
    waiters.add(new Waiter(lastChunkNumber, callback));
    runWaiters();
    flushIfDue();
  }

  /** Returns whether the store has accepted an interval object within the last two intervals. */
  boolean hasRecentObject() {
    return scheduler.getNanos() - lastObjectNanos <= 2 * settings.intervalNanos();
  }

  void fillRoot(Root.Builder root) {
    coalesceChunks();
    chunks.forEach(chunk -> root.addBatches(chunk.encodedBatch));
    root.setArchivedTime(archivedTime);
  }

  /** The few records of a commit compress badly, and a seal must put the whole root again. */
  private void coalesceChunks() {
    int minBytes = settings.flushBytes() / COALESCE_DIVISOR;
    int end = chunks.size();
    while (end > 0 && chunks.get(end - 1).unsavedCount > 0) {
      end--;
    }
    int start = end;
    int totalBytes = 0;
    for (; start > 0 && chunks.get(start - 1).isArchivable(); start--) {
      int length = chunks.get(start - 1).records.getLength();
      if (length >= minBytes || totalBytes >= settings.flushBytes()) {
        break;
      }
      totalBytes += length;
    }
    if (start == end || totalBytes < minBytes) {
      return;
    }
    List<ChangeChunk> inputs = chunks.subList(start, end);
    var merged = new ChangeChunk(totalBytes);
    inputs.forEach(merged::addChunk);
    merged.seal(inputs.get(0).number, /* compresses= */ true);
    inputs.forEach(input -> memory.removeBytes(input.getHeapBytes()));
    memory.addBytes(merged.getHeapBytes());
    inputs.clear();
    chunks.add(start, merged);
  }

  private long getFlushBytes() {
    if (!isAttached) {
      return settings.flushBytes() / DETACHED_FLUSH_DIVISOR;
    }
    return scheduler.getNanos() - nextFlushNanos < 0 ? maxFlushBytes : settings.flushBytes();
  }

  private void flushIfDue() {
    if (!isUploading
        && (isIntervalOver
            || (archivableBytes > 0
                && (archivableBytes >= getFlushBytes() || !waiters.isEmpty())))) {
      isUploading = true;
      // The callers are in the middle of a commit's completion.
      scheduler.execute(this::startUpload);
    }
  }

  private void startUpload() {
    isIntervalOver = false;
    nextFlushNanos = scheduler.getNanos() + MIN_FLUSH_SPACING_NANOS;
    long endTime = clock.takeTime(0);
    long closedTime = Math.min(endTime, minUnloggedTime.getAsLong() - 1);
    List<WireBuffer> inputs = new ArrayList<>();
    long inputBytes = 0;
    for (ChangeChunk chunk : chunks) {
      if (chunk.isArchivable()
          && inputBytes < (long) MAX_OBJECT_STEP_COUNT * settings.stepBytes()) {
        chunk.isUploading = true;
        inputs.add(chunk.records);
        inputBytes += chunk.records.getLength();
      } else {
        closedTime = Math.min(closedTime, chunk.minTime - 1);
      }
    }
    archivableBytes -= inputBytes;
    Interval header =
        Interval.newBuilder()
            .setLogId(logId)
            .setStartTime(archivedTime)
            .setEndTime(endTime)
            .setClosedTime(closedTime)
            .setRetentionMillis(settings.retentionMillis())
            .addAllStandbyIds(standbyIds.get())
            .build();
    IntervalBuilder.buildObject(scheduler, inputs, settings.blockBytes(), header, this::putObject);
  }

  private void putObject(Interval interval, ByteString body) {
    if (!store.isActive()) {
      return;
    }
    memory.addBytes(body.size());
    Runnable onStored =
        () -> {
          memory.removeBytes(body.size());
          finishUpload(interval.getEndTime());
        };
    String name = HistoryNames.getIntervalName(interval);
    if (body.isEmpty()) {
      store.put(name, body, onStored);
    } else {
      // The end of the log cancels the upload without a callback.
      uploader.uploadObject(name, body, () -> false, isStored -> onStored.run());
    }
  }

  private void finishUpload(long endTime) {
    objectCount.increment();
    lastObjectNanos = scheduler.getNanos();
    archivedTime = endTime;
    isUploading = false;
    chunks.stream()
        .filter(chunk -> chunk.isUploading)
        .forEach(chunk -> memory.removeBytes(chunk.getHeapBytes()));
    chunks.removeIf(chunk -> chunk.isUploading);
    runWaiters();
    flushIfDue();
  }

  private void runWaiters() {
    while (!waiters.isEmpty()
        && (chunks.isEmpty() || chunks.get(0).number > waiters.element().chunkNumber())) {
      waiters.remove().callback().run();
    }
  }
}
