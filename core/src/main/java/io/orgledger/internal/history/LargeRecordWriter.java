package io.orgledger.internal.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.PooledReservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.state.LoggedWrites;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores each large change record as its own object, so that commits and the archive carry only a
 * reference. Until then its write and the key's later ones are in no commit or run (safety rule
 * 45), so no other key waits for that object.
 *
 * <p>The log cannot close the time of such a write, and all erasures wait for that. So a record
 * whose puts keep failing is logged whole. If it is too large for a root and for the readers, the
 * log ends, since nothing else discards an applied write.
 */
final class LargeRecordWriter {
  /** The record, and at most as much for its compression. */
  private static final int COPY_COUNT = 2;

  /** The heap that a reader reserves for each source covers a quarter of this. */
  private static final int MAX_LOGGED_RECORD_BYTES = 1 << 20;

  /** A record is logged whole after this time, and this many attempts. An upload needs two. */
  private static final long UPLOAD_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private static final int MIN_ATTEMPT_COUNT = 4;
  private static final long POLL_NANOS = SECONDS.toNanos(1);

  /** An erasure can wait for two such records in turn, and must complete within 2 minutes. */
  private static final int MAX_BLOCKING_POLL_COUNT = 40;

  private final Scheduler scheduler;
  private final Uploader uploader;
  private final PooledReservation memory;
  private final long limitBytes;
  private final RecordLog log;

  /** Returns the heap of the records in {@link #log} that are not archived. */
  private final LongSupplier loggedBytes;

  /** Returns false during an outage of the store, which the end of the log would not shorten. */
  private final BooleanSupplier storesIntervals;

  private final Consumer<String> onFailure;
  private final Map<LoggedRound, WriteQueue> queuesByRound = new LinkedHashMap<>();

  /** The heap of the small records in all queues. */
  private long smallBytes;

  private boolean isPolling;

  /** Adds a packed record to the next commit. */
  interface RecordLog {
    /** Returns the task that must run in place of {@code onSaved}. */
    Runnable logRecord(WireBuffer record, Runnable onSaved);
  }

  private static final class WaitingWrite {
    /** A small record, or the reference to a large one. */
    WireBuffer record;

    /** The large record, if it may replace its reference. */
    @Nullable WireBuffer wholeRecord;

    long uploadStartNanos;
    int attemptCount;

    /** The polls at which this write was the first of its queue, and the store was available. */
    int blockingPollCount;

    final long heapBytes;
    final boolean isLarge;

    /** Not null until the large record is stored. */
    @Nullable LoggedWrites precedingWrites;

    Runnable onSaved;

    WaitingWrite(
        WireBuffer record,
        long heapBytes,
        @Nullable LoggedWrites precedingWrites,
        Runnable onSaved) {
      this.record = record;
      this.heapBytes = heapBytes;
      isLarge = precedingWrites != null;
      this.precedingWrites = precedingWrites;
      this.onSaved = onSaved;
    }
  }

  /** The writes of one round, from the first whose large record is not stored. */
  private static final class WriteQueue {
    final Queue<WaitingWrite> writes = new ArrayDeque<>();
    final Runnable onLoggable;
    long smallBytes;
    long largeBytes;

    WriteQueue(Runnable onLoggable) {
      this.onLoggable = onLoggable;
    }
  }

  LargeRecordWriter(
      Scheduler scheduler,
      Uploader uploader,
      PooledReservation memory,
      long limitBytes,
      RecordLog log,
      LongSupplier loggedBytes,
      BooleanSupplier storesIntervals,
      Consumer<String> onFailure) {
    this.storesIntervals = storesIntervals;
    this.onFailure = onFailure;
    this.scheduler = scheduler;
    this.uploader = uploader;
    this.memory = memory;
    this.limitBytes = limitBytes;
    this.log = log;
    this.loggedBytes = loggedBytes;
  }

  long getHeapBytes() {
    return memory.getUsedBytes();
  }

  boolean hasWaitingWrites(LoggedRound round) {
    return !queuesByRound.isEmpty() && queuesByRound.containsKey(round);
  }

  /** Returns the earliest time of a waiting write, or {@link Long#MAX_VALUE}. */
  long getMinTime() {
    return queuesByRound.values().stream()
        .mapToLong(queue -> PackedChanges.getTime(queue.writes.element().record.getArray(), 0))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A round with waiting writes must leave as much free as its small records take. */
  boolean admitsWrite(LoggedRound round) {
    return !hasWaitingWrites(round)
        || smallBytes + requireNonNull(queuesByRound.get(round)).smallBytes < limitBytes / 2;
  }

  /**
   * A round with waiting writes must leave as much free as its large records take. One record can
   * exceed the limit, so the first of any other round is admitted without the largest queue.
   */
  boolean admitsLargeRecord(LoggedRound round) {
    long largeBytes = getHeapBytes() - smallBytes;
    if (hasWaitingWrites(round)) {
      return largeBytes + requireNonNull(queuesByRound.get(round)).largeBytes < limitBytes;
    }
    return largeBytes < limitBytes / 2 || largeBytes - findLargestQueueBytes() < limitBytes / 2;
  }

  private long findLargestQueueBytes() {
    return queuesByRound.values().stream().mapToLong(queue -> queue.largeBytes).max().orElse(0);
  }

  /**
   * Queues the write of the packed {@code record}, and returns the task that must run in place of
   * {@code onSaved}.
   *
   * @param rest the bytes of a large record that follow {@code record}
   * @param precedingWrites null for a small record, which needs {@link #hasWaitingWrites}
   */
  Runnable addWrite(
      LoggedRound round,
      WireBuffer record,
      ByteString rest,
      @Nullable LoggedWrites precedingWrites,
      Runnable onSaved,
      Runnable onLoggable) {
    int length = record.getLength() + rest.size();
    WriteQueue queue = queuesByRound.computeIfAbsent(round, unused -> new WriteQueue(onLoggable));
    WaitingWrite write =
        precedingWrites == null
            ? new WaitingWrite(record, record.getArray().length, null, onSaved)
            : new WaitingWrite(
                createReference(round, record),
                (long) COPY_COUNT * length + precedingWrites.copiedBytes(),
                precedingWrites,
                onSaved);
    queue.writes.add(write);
    round.setLoggableWrites(queue.writes.element().precedingWrites);
    memory.addBytes(write.heapBytes);
    countBytes(queue, write, 1);
    if (precedingWrites != null) {
      ByteString content = record.toByteString().concat(rest);
      if (length <= MAX_LOGGED_RECORD_BYTES) {
        record.writeBytes(rest);
        write.wholeRecord = record;
      }
      write.uploadStartNanos = scheduler.getNanos();
      uploadRecord(round, record, content, write, () -> endWait(round, queue, write));
      schedulePoll();
    }
    return () -> write.onSaved.run();
  }

  private void endWait(LoggedRound round, WriteQueue queue, WaitingWrite write) {
    write.precedingWrites = null;
    write.wholeRecord = null;
    if (write.equals(queue.writes.peek())) {
      logRecords(round, queue);
      queue.onLoggable.run();
    }
  }

  private void schedulePoll() {
    if (!isPolling && !queuesByRound.isEmpty()) {
      isPolling = true;
      scheduler.schedule(
          POLL_NANOS,
          () -> {
            isPolling = false;
            new LinkedHashMap<>(queuesByRound).forEach(this::logFailingRecords);
            schedulePoll();
            reportBlockingRecord();
          });
    }
  }

  private void reportBlockingRecord() {
    if (!storesIntervals.getAsBoolean()) {
      return;
    }
    for (Map.Entry<LoggedRound, WriteQueue> entry : queuesByRound.entrySet()) {
      WaitingWrite write = entry.getValue().writes.element();
      if (++write.blockingPollCount >= MAX_BLOCKING_POLL_COUNT
          && write.attemptCount >= MIN_ATTEMPT_COUNT) {
        onFailure.accept(
            "the puts of a large change record of key \"%s\" keep failing, which stops erasures, the change feed and standbys"
                .formatted(Text.escapeForLog(new String(entry.getKey().getKeyBytes(), UTF_8))));
        return;
      }
    }
  }

  /** Every root has those records until they are archived, so they get an eighth of the limit. */
  private void logFailingRecords(LoggedRound round, WriteQueue queue) {
    WaitingWrite write = queue.writes.peek();
    while (write != null
        && write.wholeRecord != null
        && write.attemptCount >= MIN_ATTEMPT_COUNT
        && scheduler.getNanos() - write.uploadStartNanos >= UPLOAD_TIMEOUT_NANOS
        && loggedBytes.getAsLong() + write.wholeRecord.getLength() <= limitBytes / 8) {
      write.record = write.wholeRecord;
      endWait(round, queue, write);
      write = queue.writes.peek();
    }
  }

  private void countBytes(WriteQueue queue, WaitingWrite write, int sign) {
    if (write.isLarge) {
      queue.largeBytes += sign * write.heapBytes;
    } else {
      queue.smallBytes += sign * write.heapBytes;
      smallBytes += sign * write.heapBytes;
    }
  }

  private static WireBuffer createReference(LoggedRound round, WireBuffer record) {
    byte[] bytes = record.getArray();
    var reference = new WireBuffer(0);
    PackedChanges.writeReference(
        round,
        PackedChanges.getVersion(bytes, 0),
        PackedChanges.isErasure(bytes, 0),
        PackedChanges.getLength(bytes, 0),
        reference);
    PackedChanges.setTimes(
        reference.getArray(),
        0,
        PackedChanges.getPreviousTime(bytes, 0),
        PackedChanges.getTime(bytes, 0));
    return reference;
  }

  private void uploadRecord(
      LoggedRound round,
      WireBuffer record,
      ByteString content,
      WaitingWrite write,
      Runnable onEnded) {
    String name =
        HistoryNames.getLargeRecordName(
            ChangeRecord.newBuilder()
                .setKey(new String(round.getKeyBytes(), UTF_8))
                .setRound(round.getRound())
                .setVersion(PackedChanges.getVersion(record.getArray(), 0))
                .setTime(PackedChanges.getTime(record.getArray(), 0))
                .build());
    BooleanSupplier isAbandoned =
        () -> {
          write.attemptCount++;
          return write.precedingWrites == null;
        };
    // The end of the log cancels the upload without a callback.
    scheduler.computeAsync(
        () -> ChangeBlocks.encodeLargeRecord(content),
        body -> uploader.uploadObject(name, body, isAbandoned, isStored -> onEnded.run()));
  }

  /** Logs the records before the next large one that is not stored. */
  private void logRecords(LoggedRound round, WriteQueue queue) {
    while (!queue.writes.isEmpty() && queue.writes.element().precedingWrites == null) {
      WaitingWrite write = queue.writes.remove();
      write.onSaved = log.logRecord(write.record, write.onSaved);
      memory.removeBytes(write.heapBytes);
      countBytes(queue, write, -1);
    }
    if (queue.writes.isEmpty()) {
      queuesByRound.remove(round);
      round.setLoggableWrites(null);
    } else {
      round.setLoggableWrites(queue.writes.element().precedingWrites);
    }
  }
}
