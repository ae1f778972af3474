package io.orgledger.emulator.storage;

import io.netty.buffer.ByteBuf;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Copies the audited records of one segment into its audit file. The file is synced only before the
 * segment's index file is written: until then, recovery rebuilds it from the segment.
 */
final class AuditWriter implements Closeable {
  private final Path path;
  private @Nullable RecordWriter writer;

  AuditWriter(Path path) {
    this.path = path;
  }

  void append(Entry entry, String client, int flags, @Nullable ByteBuf body) throws IOException {
    if ((flags & RecordWriter.FLAG_AUDIT) == 0) {
      return;
    }
    if (writer == null) {
      writer = new RecordWriter(path);
    }
    writer.append(entry, client, 0, (flags & RecordWriter.FLAG_AUDIT_BODY) == 0 ? null : body);
  }

  void flush() throws IOException {
    if (writer != null) {
      writer.flush();
    }
  }

  void sync() throws IOException {
    if (writer != null) {
      writer.sync();
      DataDirectory.syncPath(path.resolveSibling("."));
    }
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }
}
