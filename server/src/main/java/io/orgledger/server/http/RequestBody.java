package io.orgledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orgledger.server.http.HttpMemory.BufferReservation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the body of one request, and reserves its memory as the bytes arrive. Declaring a large
 * length reserves nothing, since it costs the client nothing. Not thread-safe.
 */
final class RequestBody {
  private static final int MAX_BYTES = 10 << 20;

  /** Far below the size at which G1 gives an array whole regions, which it never compacts. */
  static final int MAX_SEGMENT_BYTES = 64 << 10;

  private static final byte[] NO_BYTES = {};

  private final BufferReservation reservation;
  private final int headBytes;
  private final List<byte[]> fullSegments = new ArrayList<>();
  private byte[] segment = NO_BYTES;
  private int segmentLength;
  private int length;
  private boolean compressed;

  /** {@code headBytes} is the memory of the request without its body. */
  RequestBody(BufferReservation reservation, int headBytes) {
    this.reservation = reservation;
    this.headBytes = headBytes;
  }

  /** Reserves the memory of the request's head, or throws a {@link Problem}. */
  void beginBody(long declaredLength, @Nullable String encoding) {
    compressed = "gzip".equalsIgnoreCase(encoding) || "x-gzip".equalsIgnoreCase(encoding);
    if (encoding != null && !compressed && !encoding.equalsIgnoreCase("identity")) {
      throw new Problem(415, "invalid", "Content-Encoding must be gzip or identity");
    }
    checkLength(declaredLength);
    reservation.setExpectedBytes(declaredLength);
    // A body that arrives with its head then needs no second update of the shared counters.
    reserveCapacity(declaredLength <= headBytes ? (int) declaredLength : 0);
  }

  private static void checkLength(long byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new Problem(413, "limit_exceeded", "the body exceeds " + MAX_BYTES + " bytes");
    }
  }

  int getLength() {
    return length;
  }

  long getReservedBytes() {
    return reservation.getByteCount();
  }

  /** Appends {@code chunk}, or throws a {@link Problem}. */
  void appendChunk(ByteBuf chunk) {
    checkLength((long) length + chunk.readableBytes());
    while (chunk.isReadable()) {
      if (segmentLength == segment.length) {
        addSegment(Math.min(MAX_SEGMENT_BYTES, Math.max(length, chunk.readableBytes())));
      }
      int byteCount = Math.min(chunk.readableBytes(), segment.length - segmentLength);
      chunk.readBytes(segment, segmentLength, byteCount);
      segmentLength += byteCount;
      length += byteCount;
    }
  }

  boolean isCompressed() {
    return compressed;
  }

  /**
   * Replaces the complete gzip content by its plain form, under the same size limit and memory
   * reservation as an upload, or throws a {@link Problem}.
   */
  void decompressContent() {
    compressed = false;
    var source = new ByteArrayInputStream(getBytes());
    clearContent();
    byte[] chunk = new byte[8192];
    // The JDK's stream recurses for each empty member, and ends silently at a damaged later one.
    try (InputStream input =
        GzipCompressorInputStream.builder()
            .setInputStream(source)
            .setDecompressConcatenated(true)
            .get()) {
      for (int count; (count = input.readNBytes(chunk, 0, chunk.length)) > 0; ) {
        appendChunk(Unpooled.wrappedBuffer(chunk, 0, count));
      }
    } catch (IOException e) {
      throw new Problem(400, "invalid", "the body is not complete and valid gzip: " + e);
    }
  }

  /** Records that the last chunk has arrived. Idempotent. */
  void finishUpload() {
    reservation.finishUpload();
  }

  /** Returns the content as one array, which replaces the segments. */
  byte[] getBytes() {
    if (segment.length != length || segmentLength != length) {
      byte[] joined = new byte[length];
      int offset = 0;
      for (byte[] fullSegment : fullSegments) {
        System.arraycopy(fullSegment, 0, joined, offset, fullSegment.length);
        offset += fullSegment.length;
      }
      System.arraycopy(segment, 0, joined, offset, segmentLength);
      fullSegments.clear();
      segment = joined;
      segmentLength = length;
    }
    return segment;
  }

  /** Drops the content. The reservation then stands for what was parsed from it. */
  void clearContent() {
    fullSegments.clear();
    segment = NO_BYTES;
    segmentLength = 0;
    length = 0;
  }

  void releaseMemory() {
    clearContent();
    reservation.release();
  }

  private void addSegment(int capacity) {
    reserveCapacity(length + capacity);
    if (segmentLength > 0) {
      fullSegments.add(segment);
    }
    segment = new byte[capacity];
    segmentLength = 0;
  }

  private void reserveCapacity(int capacity) {
    if (!reservation.tryResizeBody((long) headBytes + capacity)) {
      throw HttpMemory.newRefusal();
    }
  }
}
