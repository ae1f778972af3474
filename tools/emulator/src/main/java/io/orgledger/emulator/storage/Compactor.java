package io.orgledger.emulator.storage;

import io.netty.buffer.ByteBuf;
import io.orgledger.emulator.storage.Committer.SegmentLog;
import io.orgledger.emulator.storage.DataDirectory.FileType;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background work: writes the index files of full segments, replaces index files by snapshots, and
 * reclaims the space of overwritten and deleted objects.
 *
 * <p>An index file outlives its segment until a snapshot covers it, so compaction never has to copy
 * the record of a delete.
 */
final class Compactor implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);
  private static final int GARBAGE_SEGMENT_COUNT = 4;
  private static final int MAX_INDEX_FILE_COUNT = 256;
  // Limits the delay that relocations add to the client writes in the same group commit.
  private static final int RELOCATION_BATCH_BYTES = 2 << 20;

  private final DataDirectory directory;
  private final ObjectIndex index;
  private final int segmentBytes;
  private final Consumer<Mutation> committer;
  private final BlockingQueue<SegmentLog> fullLogs;
  private final Map<Segment, Long> indexedSegmentBytes = new HashMap<>();
  private int nextUnindexedId;
  private int indexFileCount;
  private long snapshotBytes;
  private long unsnapshottedBytes;
  private volatile boolean stopping;

  Compactor(
      DataDirectory directory,
      Recovery recovery,
      int segmentBytes,
      Consumer<Mutation> committer,
      BlockingQueue<SegmentLog> fullLogs)
      throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.committer = committer;
    this.fullLogs = fullLogs;
    index = recovery.index();
    nextUnindexedId = recovery.nextSegmentId();
    snapshotBytes = recovery.snapshotBytes();
    unsnapshottedBytes = recovery.unsnapshottedBytes();
    for (Segment segment : index.getSegments()) {
      if (segment.getId() < nextUnindexedId) {
        indexedSegmentBytes.put(segment, segment.getFileBytes());
      }
    }
  }

  void stop() {
    stopping = true;
  }

  @Override
  public void run() {
    try {
      boolean idle = false;
      while (!stopping) {
        SegmentLog log = fullLogs.poll(idle ? 50 : 0, TimeUnit.MILLISECONDS);
        for (; log != null; log = fullLogs.poll()) {
          writeIndexFile(log);
        }
        deleteEmptySegments();
        if (unsnapshottedBytes > Math.max(snapshotBytes, segmentBytes / 8)
            || indexFileCount > MAX_INDEX_FILE_COUNT + snapshotBytes / (64 << 10)) {
          writeSnapshot();
        }
        idle = !compactSegment();
      }
    } catch (IOException | InterruptedException e) {
      LOGGER.error("Compaction of {} stopped until a restart", directory.root(), e);
    }
  }

  private void writeIndexFile(SegmentLog log) throws IOException {
    try (log) {
      log.audit().sync();
      unsnapshottedBytes += directory.writeMetadataFile(FileType.INDEX, log.id(), log.entries());
      indexedSegmentBytes.put(index.findSegment(log.id()), log.writer().getPosition());
    }
    indexFileCount++;
    nextUnindexedId = log.id() + 1;
  }

  private void deleteEmptySegments() throws IOException {
    for (Segment segment : List.copyOf(indexedSegmentBytes.keySet())) {
      if (segment.getLiveBytes() == 0) {
        indexedSegmentBytes.remove(segment);
        index.removeSegment(segment);
        segment.close();
        Files.delete(directory.getPath(FileType.SEGMENT, segment.getId()));
      }
    }
  }

  /** Commits continue meanwhile. Recovery replays them, so the snapshot may have any of them. */
  private void writeSnapshot() throws IOException {
    snapshotBytes =
        directory.writeMetadataFile(FileType.SNAPSHOT, nextUnindexedId, index.getEntries());
    unsnapshottedBytes = 0;
    indexFileCount = 0;
    for (FileType type : List.of(FileType.SNAPSHOT, FileType.INDEX)) {
      for (int id : directory.listIds(type).headSet(nextUnindexedId)) {
        Files.delete(directory.getPath(type, id));
      }
    }
  }

  /** Empties the sparsest segment if there is too much garbage, and returns whether it did. */
  private boolean compactSegment() throws IOException, InterruptedException {
    long liveBytes = 0;
    long garbageBytes = 0;
    Segment sparsest = null;
    double minLiveFraction = 1;
    for (Map.Entry<Segment, Long> candidate : indexedSegmentBytes.entrySet()) {
      long segmentLiveBytes = candidate.getKey().getLiveBytes();
      liveBytes += segmentLiveBytes;
      garbageBytes += candidate.getValue() - segmentLiveBytes;
      double liveFraction = (double) segmentLiveBytes / candidate.getValue();
      if (liveFraction < minLiveFraction) {
        minLiveFraction = liveFraction;
        sparsest = candidate.getKey();
      }
    }
    long garbageLimit =
        Math.min(
            (long) GARBAGE_SEGMENT_COUNT * segmentBytes + liveBytes / 2,
            directory.getUsableBytes() / 2);
    // Copying a nearly full segment would occupy the disk and free almost nothing.
    if (sparsest == null || garbageBytes <= garbageLimit || minLiveFraction > 0.9) {
      return false;
    }
    relocateObjects(sparsest);
    return sparsest.getLiveBytes() == 0;
  }

  private void relocateObjects(Segment segment) throws IOException, InterruptedException {
    List<Entry> entries = new ArrayList<>();
    for (String name : segment.listLiveNames()) {
      Entry entry = index.getEntry(name);
      if (entry != null && entry.segmentId() == segment.getId()) {
        entries.add(entry);
      }
    }
    entries.sort(Comparator.comparingInt(Entry::bodyOffset));
    Semaphore completions = new Semaphore(0);
    int pendingCount = 0;
    long pendingBytes = 0;
    for (Entry entry : entries) {
      ByteBuf body = segment.readBytes(entry.bodyOffset(), entry.sizeBytes());
      committer.accept(
          new Mutation.Relocation(
              entry,
              body,
              BodyDigest.computeChecksum(new CRC32C(), body) != entry.bodyChecksum(),
              (outcome, relocated) -> completions.release()));
      pendingCount++;
      pendingBytes += entry.getRecordBytes();
      if (pendingBytes >= RELOCATION_BATCH_BYTES) {
        completions.acquire(pendingCount);
        pendingCount = 0;
        pendingBytes = 0;
      }
    }
    completions.acquire(pendingCount);
  }
}
