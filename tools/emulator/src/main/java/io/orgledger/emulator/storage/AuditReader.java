package io.orgledger.emulator.storage;

import io.orgledger.emulator.storage.DataDirectory.FileType;
import io.orgledger.emulator.storage.RecordReader.StoredRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the audit trail from the data directory of a running or stopped emulator. */
public final class AuditReader implements Closeable {
  private final DataDirectory directory;
  private final NavigableSet<Integer> remainingIds;
  private @Nullable RecordReader reader;
  private long sequence;

  /**
   * The records include every write that was visible before this call. After a power loss, restart
   * the emulator first.
   */
  public AuditReader(Path dataDirectory) throws IOException {
    directory = new DataDirectory(dataDirectory);
    remainingIds = directory.listIds(FileType.AUDIT);
  }

  /** Passes all records to {@code consumer}, and returns their number. */
  public static long readRecords(Path dataDirectory, Consumer<AuditRecord> consumer)
      throws IOException {
    try (AuditReader trail = new AuditReader(dataDirectory)) {
      for (AuditRecord record = trail.readNext(); record != null; record = trail.readNext()) {
        consumer.accept(record);
      }
      return trail.sequence;
    }
  }

  /**
   * Returns the next record in commit order, or null at the end.
   *
   * @throws IOException if a record is damaged
   */
  public @Nullable AuditRecord readNext() throws IOException {
    while (true) {
      if (reader == null) {
        Integer id = remainingIds.pollFirst();
        if (id == null) {
          return null;
        }
        reader = new RecordReader(directory.getPath(FileType.AUDIT, id));
      }
      StoredRecord stored = reader.readNext();
      if (stored != null) {
        return toAuditRecord(stored);
      }
      // Only the newest file can end in a record that is still being written.
      if (!remainingIds.isEmpty() || !reader.isTruncated()) {
        reader.checkFullyRead();
      }
      close();
    }
  }

  @Override
  public void close() throws IOException {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private AuditRecord toAuditRecord(StoredRecord stored) {
    Entry entry = stored.entry();
    return new AuditRecord(
        ++sequence,
        entry.timeMillis(),
        stored.client(),
        ObjectNames.toText(entry.name()),
        entry.isDelete(),
        entry.sizeBytes(),
        entry.isDelete() ? null : entry.getEtag(),
        stored.body());
  }
}
