package io.orgledger.emulator.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes the record format that all files share. tools/emulator/README.md specifies the layout. */
final class RecordWriter implements Closeable {
  static final int HEADER_BYTES = 49;
  static final byte FORMAT_VERSION = 1;
  static final int FLAG_DELETE = 1;
  static final int FLAG_HAS_BODY = 2;
  static final int FLAG_AUDIT = 4;
  static final int FLAG_AUDIT_BODY = 8;

  /** Compaction copied a body that was damaged already, so the record is not a torn write. */
  static final int FLAG_DAMAGED_BODY = 16;

  private static final int BUFFER_BYTES = 512 * 1024;

  private final FileChannel channel;
  private final ByteBuf allocation = ByteBufAllocator.DEFAULT.directBuffer(BUFFER_BYTES);
  private final ByteBuffer buffer = allocation.nioBuffer(0, BUFFER_BYTES);
  private final CRC32C checksum = new CRC32C();
  private long flushedBytes;

  RecordWriter(Path path) throws IOException {
    channel = FileChannel.open(path, CREATE, WRITE, TRUNCATE_EXISTING);
  }

  long getPosition() {
    return flushedBytes + buffer.position();
  }

  /** Returns the position that the body of the next record will have. */
  int getNextBodyOffset(String name, String client) {
    return Math.toIntExact(getPosition() + HEADER_BYTES + name.length() + client.length());
  }

  void append(Entry entry, String client, int extraFlags, @Nullable ByteBuf body)
      throws IOException {
    if (buffer.remaining() < HEADER_BYTES + entry.name().length() + client.length()) {
      flush();
    }
    int flags =
        extraFlags | (entry.isDelete() ? FLAG_DELETE : 0) | (body == null ? 0 : FLAG_HAS_BODY);
    int start = buffer.position();
    buffer
        .putInt(0)
        .put(FORMAT_VERSION)
        .put((byte) flags)
        .putShort((short) entry.name().length())
        .put((byte) client.length())
        .putInt(entry.sizeBytes())
        .putInt(entry.bodyChecksum())
        .putLong(entry.md5High())
        .putLong(entry.md5Low())
        .putLong(entry.timeMillis())
        .putInt(entry.segmentId())
        .putInt(entry.bodyOffset())
        .put(entry.name().getBytes(ISO_8859_1))
        .put(client.getBytes(ISO_8859_1));
    checksum.reset();
    checksum.update(buffer.slice(start + 4, buffer.position() - start - 4));
    buffer.putInt(start, (int) checksum.getValue());
    if (body != null) {
      appendBody(body);
    }
  }

  void appendMetadata(Entry entry) throws IOException {
    append(entry, "", 0, null);
  }

  private void appendBody(ByteBuf body) throws IOException {
    int index = body.readerIndex();
    while (index < body.writerIndex()) {
      if (!buffer.hasRemaining()) {
        flush();
      }
      int length = Math.min(buffer.remaining(), body.writerIndex() - index);
      body.getBytes(index, buffer.limit(buffer.position() + length));
      buffer.limit(BUFFER_BYTES);
      index += length;
    }
  }

  void flush() throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      flushedBytes += channel.write(buffer);
    }
    buffer.clear();
  }

  void sync() throws IOException {
    flush();
    channel.force(false);
  }

  /** Discards what has not been flushed. */
  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      allocation.release();
      channel.close();
    }
  }
}
