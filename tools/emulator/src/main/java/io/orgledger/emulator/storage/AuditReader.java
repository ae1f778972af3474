package io.orgledger.emulator.storage;

import io.orgledger.emulator.storage.DataDirectory.FileType;
import io.orgledger.emulator.storage.RecordReader.StoredRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.function.Consumer;

/** Reads the audit trail from the data directory of a running or stopped emulator. */
public final class AuditReader {
  private AuditReader() {}

  /**
   * Passes the records to {@code consumer} in commit order. They include every write that was
   * visible before this call. After a power loss, restart the emulator first.
   *
   * @return the number of records
   * @throws IOException if a record is damaged
   */
  public static long readRecords(Path dataDirectory, Consumer<AuditRecord> consumer)
      throws IOException {
    DataDirectory directory = new DataDirectory(dataDirectory);
    NavigableSet<Integer> ids = directory.listIds(FileType.AUDIT);
    long sequence = 0;
    for (int id : ids) {
      try (RecordReader reader = new RecordReader(directory.getPath(FileType.AUDIT, id))) {
        for (StoredRecord stored = reader.readNext(); stored != null; stored = reader.readNext()) {
          Entry entry = stored.entry();
          consumer.accept(
              new AuditRecord(
                  ++sequence,
                  entry.timeMillis(),
                  stored.client(),
                  ObjectNames.toText(entry.name()),
                  entry.isDelete(),
                  entry.sizeBytes(),
                  entry.isDelete() ? null : entry.getEtag(),
                  stored.body()));
        }
        // Only the newest file can end in a record that is still being written.
        if (id != ids.last() || !reader.isTruncated()) {
          reader.checkFullyRead();
        }
      }
    }
    return sequence;
  }
}
