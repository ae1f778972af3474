package io.orgledger.emulator.storage;

import io.netty.buffer.ByteBuf;
import io.orgledger.emulator.storage.DataDirectory.FileType;
import io.orgledger.emulator.storage.Mutation.Outcome;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit. One thread evaluates the conditions of a batch in order, appends the accepted
 * records, syncs once, and only then updates the index and reports the outcomes.
 */
final class Committer implements Runnable {
  /** The open files of one segment, and the entries for its index file. */
  record SegmentLog(int id, RecordWriter writer, AuditWriter audit, List<Entry> entries)
      implements Closeable {
    @Override
    public void close() throws IOException {
      writer.close();
      audit.close();
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Committer.class);
  private static final int MAX_BATCH_BYTES = 8 << 20;
  private static final int MAX_BATCH_SIZE = 8192;
  // Puts stop early, because deletes and compaction need space in order to free space.
  private static final int RESERVED_SEGMENT_COUNT = 4;
  private static final Duration LOW_SPACE_TIMEOUT = Duration.ofSeconds(10);

  private static final class PendingWrite {
    final Mutation mutation;
    Outcome outcome = Outcome.FAILED;
    @Nullable Entry entry;
    boolean createsObject;
    String auditClient = "";
    int auditFlags;

    PendingWrite(Mutation mutation) {
      this.mutation = mutation;
    }
  }

  private final StorageOptions options;
  private final DataDirectory directory;
  private final ObjectIndex index;
  private final Consumer<SegmentLog> fullSegmentConsumer;
  private final CommitQueue queue;
  private final List<PendingWrite> batch = new ArrayList<>();
  private final Map<String, Entry> uncommittedEntries = new HashMap<>();
  private SegmentLog log;
  private boolean failed;
  private volatile boolean stopping;
  private volatile long meanCommitNanos;

  Committer(
      StorageOptions options,
      DataDirectory directory,
      ObjectIndex index,
      int segmentId,
      Consumer<SegmentLog> fullSegmentConsumer)
      throws IOException {
    this.options = options;
    this.directory = directory;
    this.index = index;
    this.fullSegmentConsumer = fullSegmentConsumer;
    long reservedBytes = (long) RESERVED_SEGMENT_COUNT * options.segmentBytes();
    queue = new CommitQueue(() -> directory.getUsableBytes() < reservedBytes, LOW_SPACE_TIMEOUT);
    log = createSegment(segmentId);
  }

  void submit(Mutation mutation) {
    queue.submit(mutation);
  }

  /** Makes {@link #run} return once the queue is empty. */
  void stop() {
    stopping = true;
  }

  long getMeanCommitNanos() {
    return meanCommitNanos;
  }

  @Override
  public void run() {
    try {
      while (!stopping || !queue.isEmpty()) {
        Mutation first = queue.awaitFirst();
        if (first != null) {
          commitBatch(first);
        }
      }
      log.close();
    } catch (InterruptedException | IOException e) {
      LOGGER.error("The commit thread of {} stopped", directory.root(), e);
    }
  }

  private void commitBatch(Mutation first) {
    batch.add(new PendingWrite(first));
    if (!failed) {
      try {
        writeBatch();
      } catch (IOException | RuntimeException e) {
        // The file contents are unknown after a failed write or fsync; only recovery can tell.
        LOGGER.error("Commit failed in {}; writes fail until a restart", directory.root(), e);
        failed = true;
      }
    }
    for (PendingWrite write : batch) {
      ByteBuf body = getBody(write.mutation);
      if (body != null) {
        body.release();
      }
      write.mutation.callback().onCommit(failed ? Outcome.FAILED : write.outcome, write.entry);
    }
    batch.clear();
    uncommittedEntries.clear();
  }

  private void writeBatch() throws IOException {
    long startNanos = System.nanoTime();
    if (log.writer().getPosition() >= options.segmentBytes()) {
      SegmentLog fullLog = log;
      log = createSegment(fullLog.id() + 1);
      fullSegmentConsumer.accept(fullLog);
    }
    long timeMillis = System.currentTimeMillis();
    long endPosition =
        log.writer().getPosition() + Math.min(MAX_BATCH_BYTES, options.segmentBytes());
    appendWrite(batch.get(0), timeMillis);
    while (batch.size() < MAX_BATCH_SIZE && log.writer().getPosition() < endPosition) {
      Mutation mutation = queue.pollNext();
      if (mutation == null) {
        break;
      }
      PendingWrite write = new PendingWrite(mutation);
      batch.add(write);
      appendWrite(write, timeMillis);
    }
    if (uncommittedEntries.isEmpty()) {
      return;
    }
    log.writer().sync();
    publishBatch();
    long previousMeanNanos = meanCommitNanos;
    meanCommitNanos = previousMeanNanos + (System.nanoTime() - startNanos - previousMeanNanos) / 16;
  }

  private void publishBatch() throws IOException {
    // The audit trail must contain every write that a client can have seen.
    for (PendingWrite write : batch) {
      if (write.entry != null) {
        log.audit()
            .append(write.entry, write.auditClient, write.auditFlags, getBody(write.mutation));
      }
    }
    log.audit().flush();
    for (PendingWrite write : batch) {
      if (write.entry != null) {
        if (write.createsObject) {
          index.addName(write.entry.name());
        }
        index.applyEntry(write.entry);
        log.entries().add(write.entry);
      }
    }
  }

  private void appendWrite(PendingWrite write, long timeMillis) throws IOException {
    Mutation mutation = write.mutation;
    Entry uncommitted = uncommittedEntries.get(mutation.name());
    Entry latest = uncommitted == null ? index.getEntry(mutation.name()) : uncommitted;
    Entry current = latest == null || latest.isDelete() ? null : latest;
    write.outcome = evaluateCondition(mutation, current, isChangedInBatch(uncommitted));
    ByteBuf body = getBody(mutation);
    if (write.outcome != Outcome.ACCEPTED || (body == null && current == null)) {
      return;
    }
    BodyDigest digest = BodyDigest.NONE;
    long modifiedMillis = timeMillis;
    int damageFlag = 0;
    if (mutation instanceof Mutation.Put put) {
      digest = put.digest();
      setAuditFields(write, put.client());
    } else if (mutation instanceof Mutation.Delete delete) {
      setAuditFields(write, delete.client());
    } else if (mutation instanceof Mutation.Relocation relocation) {
      Entry source = relocation.source();
      digest = new BodyDigest(source.md5High(), source.md5Low(), source.bodyChecksum());
      modifiedMillis = source.timeMillis();
      damageFlag = relocation.damaged() ? RecordWriter.FLAG_DAMAGED_BODY : 0;
    }
    // Reusing the string of the current version keeps one copy of the name in the heap.
    String name = current == null ? mutation.name() : current.name();
    Entry entry =
        new Entry(
            name,
            body == null,
            body == null ? 0 : body.readableBytes(),
            digest.checksum(),
            digest.md5High(),
            digest.md5Low(),
            modifiedMillis,
            log.id(),
            log.writer().getNextBodyOffset(name, write.auditClient));
    log.writer().append(entry, write.auditClient, write.auditFlags | damageFlag, body);
    uncommittedEntries.put(name, entry);
    write.entry = entry;
    write.createsObject = current == null;
  }

  /** A relocation keeps the version of an object, so it must not cause a conflict. */
  private boolean isChangedInBatch(@Nullable Entry uncommitted) {
    if (uncommitted == null) {
      return false;
    }
    Entry durable = index.getEntry(uncommitted.name());
    return durable == null || !uncommitted.getEtag().equals(durable.getEtag());
  }

  private Outcome evaluateCondition(
      Mutation mutation, @Nullable Entry current, boolean isConcurrent) {
    if (mutation instanceof Mutation.Relocation relocation) {
      return current == relocation.source() ? Outcome.ACCEPTED : Outcome.PRECONDITION_FAILED;
    }
    if (mutation instanceof Mutation.Delete delete) {
      return evaluateIfMatch(delete.ifMatch(), current, isConcurrent);
    }
    Mutation.Put put = (Mutation.Put) mutation;
    if (queue.isDiskFull()) {
      return Outcome.DISK_FULL;
    }
    if (put.ifAbsent() && current != null) {
      return Outcome.PRECONDITION_FAILED;
    }
    if (put.ifAbsent() && isConcurrent) {
      return Outcome.CONFLICT;
    }
    return evaluateIfMatch(put.ifMatch(), current, isConcurrent);
  }

  private static Outcome evaluateIfMatch(
      @Nullable String ifMatch, @Nullable Entry current, boolean isConcurrent) {
    if (ifMatch == null) {
      return Outcome.ACCEPTED;
    }
    if (current == null) {
      return Outcome.NOT_FOUND;
    }
    if (current.matchesEtag(ifMatch)) {
      return Outcome.ACCEPTED;
    }
    return isConcurrent ? Outcome.CONFLICT : Outcome.PRECONDITION_FAILED;
  }

  private void setAuditFields(PendingWrite write, String client) {
    if (!options.auditEnabled()) {
      return;
    }
    Pattern pattern = options.auditBodyPattern();
    boolean keepsBody =
        pattern != null && pattern.matcher(ObjectNames.toText(write.mutation.name())).find();
    write.auditClient = client;
    write.auditFlags = RecordWriter.FLAG_AUDIT | (keepsBody ? RecordWriter.FLAG_AUDIT_BODY : 0);
  }

  private static @Nullable ByteBuf getBody(Mutation mutation) {
    if (mutation instanceof Mutation.Put put) {
      return put.body();
    }
    return mutation instanceof Mutation.Relocation relocation ? relocation.body() : null;
  }

  private SegmentLog createSegment(int id) throws IOException {
    RecordWriter writer = new RecordWriter(directory.getPath(FileType.SEGMENT, id));
    DataDirectory.syncPath(directory.root());
    index.addSegment(new Segment(id, directory.getPath(FileType.SEGMENT, id)));
    return new SegmentLog(
        id, writer, new AuditWriter(directory.getPath(FileType.AUDIT, id)), new ArrayList<>());
  }
}
