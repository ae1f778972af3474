package io.orgledger.emulator.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads the records of one file in order, and verifies their checksums. */
final class RecordReader implements Closeable {
  record StoredRecord(Entry entry, String client, int flags, byte @Nullable [] body) {}

  private static final int NAME_LENGTH_OFFSET = 6;

  private final Path path;
  private final InputStream input;
  private final long fileBytes;
  private final CRC32C checksum = new CRC32C();
  private long validBytes;
  private boolean truncated;

  RecordReader(Path path) throws IOException {
    this.path = path;
    fileBytes = Files.size(path);
    input = new BufferedInputStream(Files.newInputStream(path), 256 * 1024);
  }

  /** Returns null at the end of the file, and at the first incomplete or damaged record. */
  @Nullable StoredRecord readNext() throws IOException {
    return readNext(/* damagedBodyAllowed= */ false);
  }

  /**
   * With {@code damagedBodyAllowed}, a record whose body is damaged is returned without it, unless
   * it is the last one and ends with a zero, as a write does whose last blocks are lost.
   */
  @Nullable StoredRecord readNext(boolean damagedBodyAllowed) throws IOException {
    byte[] headerBytes = readBytes(RecordWriter.HEADER_BYTES, validBytes);
    if (headerBytes == null) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(headerBytes);
    int headerChecksum = header.getInt();
    byte version = header.get();
    int flags = header.get();
    int nameLength = Short.toUnsignedInt(header.getShort());
    int clientLength = Byte.toUnsignedInt(header.get());
    long position = validBytes + headerBytes.length;
    byte[] text = readBytes(nameLength + clientLength, position);
    if (text == null) {
      return null;
    }
    checksum.reset();
    checksum.update(headerBytes, 4, headerBytes.length - 4);
    checksum.update(text);
    if ((int) checksum.getValue() != headerChecksum) {
      return null;
    }
    if (version != RecordWriter.FORMAT_VERSION) {
      throw new IOException(path + " has unsupported format version " + version);
    }
    position += text.length;
    Entry entry =
        new Entry(
            new String(text, 0, nameLength, ISO_8859_1),
            (flags & RecordWriter.FLAG_DELETE) != 0,
            header.getInt(),
            header.getInt(),
            header.getLong(),
            header.getLong(),
            header.getLong(),
            header.getInt(),
            header.getInt());
    byte[] body = null;
    if ((flags & RecordWriter.FLAG_HAS_BODY) != 0) {
      body = readBytes(entry.sizeBytes(), position);
      if (body == null) {
        return null;
      }
      checksum.reset();
      checksum.update(body);
      position += body.length;
      if ((int) checksum.getValue() != entry.bodyChecksum()) {
        if ((flags & RecordWriter.FLAG_DAMAGED_BODY) == 0
            && !(damagedBodyAllowed
                && (body[body.length - 1] != 0 || hasHeaderFrom(position, entry.segmentId())))) {
          return null;
        }
        body = null;
      }
    }
    validBytes = position;
    return new StoredRecord(
        entry, new String(text, nameLength, clientLength, ISO_8859_1), flags, body);
  }

  private byte @Nullable [] readBytes(int length, long position) throws IOException {
    truncated = length > fileBytes - position;
    if (truncated) {
      return null;
    }
    byte[] bytes = new byte[length];
    return input.readNBytes(bytes, 0, length) == length ? bytes : null;
  }

  /**
   * Returns whether a record of this segment starts at or after {@code startOffset}. A header
   * states its own position, so it is recognized without the lengths of the earlier records.
   */
  boolean hasHeaderFrom(long startOffset, int segmentId) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      ByteBuffer bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, fileBytes);
      for (int offset = Math.toIntExact(startOffset);
          offset + RecordWriter.HEADER_BYTES <= bytes.limit();
          offset++) {
        int textOffset = offset + RecordWriter.HEADER_BYTES;
        int textLength =
            Short.toUnsignedInt(bytes.getShort(offset + NAME_LENGTH_OFFSET))
                + Byte.toUnsignedInt(bytes.get(offset + NAME_LENGTH_OFFSET + Short.BYTES));
        if (bytes.getInt(textOffset - Integer.BYTES) == textOffset + textLength
            && bytes.getInt(textOffset - 2 * Integer.BYTES) == segmentId
            && bytes.get(offset + Integer.BYTES) == RecordWriter.FORMAT_VERSION) {
          return true;
        }
      }
      return false;
    }
  }

  long getValidBytes() {
    return validBytes;
  }

  /** Returns whether {@link #readNext} stopped at the end of the file and not at a bad checksum. */
  boolean isTruncated() {
    return truncated;
  }

  /** Fails unless every byte of the file was part of a valid record. */
  void checkFullyRead() throws IOException {
    if (validBytes != fileBytes) {
      throw new IOException(path + " is corrupt: invalid record at offset " + validBytes);
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
