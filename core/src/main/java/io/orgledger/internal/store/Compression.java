package io.orgledger.internal.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.github.luben.zstd.util.Native;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The zstd frames inside stored messages. */
public final class Compression {
  /** Higher levels save under a tenth of the bytes, for over twice the time. */
  private static final int LEVEL = 1;

  /** Holds the output for a block of the history, and so for all but the largest commits. */
  private static final int SCRATCH_BYTES = 80 << 10;

  /** Spares each block a zeroed array of three times its compressed size. */
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

  private Compression() {}

  /** Loads the native library, which would otherwise delay or fail the first commit. */
  public static void loadLibrary() {
    Native.load();
  }

  /** Compresses the first {@code length} bytes of {@code input}. */
  public static ByteString compressBytes(byte[] input, int length) {
    int maxBytes = (int) Zstd.compressBound(length);
    byte[] output = maxBytes <= SCRATCH_BYTES ? SCRATCH.get() : new byte[maxBytes];
    long outputLength = Zstd.compressByteArray(output, 0, output.length, input, 0, length, LEVEL);
    return ByteString.copyFrom(output, 0, (int) outputLength);
  }

  /** Like {@link #compressBytes}, but the result is a concatenation of arrays of about 128 KB. */
  public static ByteString compressInPieces(ByteString input) {
    List<ByteString> pieces = new ArrayList<>();
    var collector =
        new OutputStream() {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            pieces.add(ByteString.copyFrom(bytes, offset, length));
          }

          @Override
          public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
          }
        };
    try (var output = new ZstdOutputStreamNoFinalizer(collector, LEVEL)) {
      // ByteString.writeTo would copy each whole array.
      input.newInput().transferTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(pieces);
  }

  /**
   * Returns the content of {@code frame}, which must have {@code length} bytes, and at most {@code
   * maxLength}. {@code objectName} appears in error messages.
   */
  public static byte[] decompressBytes(
      String objectName, ByteString frame, int length, int maxLength)
      throws CorruptObjectException {
    if (Integer.compareUnsigned(length, maxLength) > 0) {
      throw new CorruptObjectException(objectName, "a block has length " + length);
    }
    byte[] content = new byte[length];
    try {
      long actualLength = Zstd.decompress(content, frame.toByteArray());
      if (actualLength != length) {
        throw new CorruptObjectException(
            objectName, "a block has " + actualLength + " bytes, expected " + length);
      }
    } catch (ZstdException e) {
      throw new CorruptObjectException(objectName, "malformed block: " + e.getMessage());
    }
    return content;
  }
}
