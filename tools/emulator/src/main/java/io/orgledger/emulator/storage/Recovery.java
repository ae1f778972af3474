package io.orgledger.emulator.storage;

import io.netty.buffer.Unpooled;
import io.orgledger.emulator.storage.DataDirectory.FileType;
import io.orgledger.emulator.storage.RecordReader.StoredRecord;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the index from the newest snapshot and the later index files. It reads bodies only from
 * segments that have no index file yet, which is normally one.
 *
 * @param unsnapshottedBytes total size of the index files that were replayed
 */
record Recovery(ObjectIndex index, int nextSegmentId, long snapshotBytes, long unsnapshottedBytes) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);
  private static final int ESTIMATED_METADATA_RECORD_BYTES = 100;

  static Recovery recover(DataDirectory directory) throws IOException {
    NavigableSet<Integer> snapshotIds = directory.listIds(FileType.SNAPSHOT);
    NavigableSet<Integer> indexIds = directory.listIds(FileType.INDEX);
    NavigableSet<Integer> segmentIds = directory.listIds(FileType.SEGMENT);
    int firstId = snapshotIds.isEmpty() ? 0 : snapshotIds.last();
    int nextId = Math.max(firstId, Math.max(getNextId(indexIds), getNextId(segmentIds)));

    Path snapshotPath = directory.getPath(FileType.SNAPSHOT, firstId);
    long snapshotBytes = snapshotIds.isEmpty() ? 0 : Files.size(snapshotPath);
    Map<String, Entry> entries =
        new ConcurrentHashMap<>(Math.toIntExact(snapshotBytes / ESTIMATED_METADATA_RECORD_BYTES));
    if (!snapshotIds.isEmpty()) {
      replayFile(snapshotPath, entries);
    }
    long unsnapshottedBytes = 0;
    for (int id = firstId; id < nextId; id++) {
      if (!indexIds.contains(id)) {
        indexSegment(directory, id, id == nextId - 1);
      }
      unsnapshottedBytes += replayFile(directory.getPath(FileType.INDEX, id), entries);
    }

    for (Entry entry : entries.values()) {
      if (!segmentIds.contains(entry.segmentId())) {
        throw new IOException(
            directory.getPath(FileType.SEGMENT, entry.segmentId())
                + " is missing; it holds the object "
                + ObjectNames.toText(entry.name()));
      }
    }
    List<Segment> segments = new ArrayList<>();
    for (int id : segmentIds) {
      segments.add(new Segment(id, directory.getPath(FileType.SEGMENT, id)));
    }
    return new Recovery(
        new ObjectIndex(entries, segments), nextId, snapshotBytes, unsnapshottedBytes);
  }

  private static int getNextId(NavigableSet<Integer> ids) {
    return ids.isEmpty() ? 0 : ids.last() + 1;
  }

  private static long replayFile(Path path, Map<String, Entry> entries) throws IOException {
    try (RecordReader reader = new RecordReader(path)) {
      for (StoredRecord stored = reader.readNext(); stored != null; stored = reader.readNext()) {
        Entry entry = stored.entry();
        if (entry.isDelete()) {
          entries.remove(entry.name());
        } else {
          entries.put(entry.name(), entry);
        }
      }
      reader.checkFullyRead();
      return reader.getValidBytes();
    }
  }

  /** Rebuilds the audit file and the index file of a segment, and truncates a torn tail. */
  private static void indexSegment(DataDirectory directory, int id, boolean isNewest)
      throws IOException {
    Path path = directory.getPath(FileType.SEGMENT, id);
    Path auditPath = directory.getPath(FileType.AUDIT, id);
    Files.deleteIfExists(auditPath);
    List<Entry> entries = new ArrayList<>();
    try (RecordReader reader = new RecordReader(path);
        AuditWriter audit = new AuditWriter(auditPath);
        FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      for (StoredRecord stored;
          (stored = reader.readNext(/* damagedBodyAllowed= */ true)) != null; ) {
        byte[] body = stored.body();
        entries.add(stored.entry());
        audit.append(
            stored.entry(),
            stored.client(),
            stored.flags(),
            body == null ? null : Unpooled.wrappedBuffer(body));
      }
      // An older segment was synced before the next was created, and nothing follows a torn tail.
      if (!isNewest || reader.hasHeaderFrom(reader.getValidBytes() + 1, id)) {
        reader.checkFullyRead();
      }
      if (reader.getValidBytes() < channel.size()) {
        LOGGER.warn("Truncating the torn tail of {} at offset {}", path, reader.getValidBytes());
      }
      channel.truncate(reader.getValidBytes());
      // After kill -9 the last records may be only in the page cache, and they become visible now.
      channel.force(true);
      audit.sync();
    }
    directory.writeMetadataFile(FileType.INDEX, id, entries);
  }
}
