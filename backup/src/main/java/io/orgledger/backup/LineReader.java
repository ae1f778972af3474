package io.orgledger.backup;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Splits a file into lines of bytes, so that a wrong encoding or length affects only its line. */
final class LineReader implements Closeable {
  static final int MAX_LINE_BYTES = 32 << 20;

  private final Path file;
  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;
  private long lineNumber;
  private long bufferOffset;
  private long lastLineOffset;

  /** The start of the line that follows {@code lineCount} lines. */
  record Position(long offset, long lineCount) {
    static final Position START = new Position(0, 0);
  }

  LineReader(Path file, Position start) throws IOException {
    this.file = file;
    input = Files.newInputStream(file);
    input.skipNBytes(start.offset());
    bufferOffset = start.offset();
    lineNumber = start.lineCount();
  }

  Position getPosition() {
    return new Position(bufferOffset + position, lineNumber);
  }

  /** Returns the next line, truncated once it exceeds {@link #MAX_LINE_BYTES}; null at the end. */
  byte @Nullable [] readLine() throws IOException {
    if (!fillBuffer()) {
      return null;
    }
    lineNumber++;
    lastLineOffset = bufferOffset + position;
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (fillBuffer()) {
      int start = position;
      while (position < limit && buffer[position] != '\n') {
        position++;
      }
      if (line.size() <= MAX_LINE_BYTES) {
        line.write(buffer, start, position - start);
      }
      if (position < limit) {
        position++;
        break;
      }
    }
    return line.toByteArray();
  }

  /** Returns the last line untruncated, up to 2 GiB, outside the heap. */
  ByteBuffer mapLastLine() throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.map(
          FileChannel.MapMode.READ_ONLY,
          lastLineOffset,
          Math.min(Integer.MAX_VALUE, bufferOffset + position - lastLineOffset));
    }
  }

  long getLineNumber() {
    return lineNumber;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private boolean fillBuffer() throws IOException {
    if (position == limit) {
      bufferOffset += limit;
      position = 0;
      limit = Math.max(0, input.read(buffer));
    }
    return position < limit;
  }
}
