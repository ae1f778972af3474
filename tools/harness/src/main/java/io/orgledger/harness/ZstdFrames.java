package io.orgledger.harness;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Decompresses the change records and batches in an object, for searches of its content. */
public final class ZstdFrames {
  private ZstdFrames() {}

  /** Returns {@code body}, followed by the content of each frame that occurs anywhere in it. */
  public static byte[] expandFrames(byte[] body) {
    var expanded = new ByteArrayOutputStream(body.length);
    expanded.writeBytes(body);
    ByteBuffer words = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN);
    for (int offset = 0; offset + Integer.BYTES <= body.length; offset++) {
      if (words.getInt(offset) == Zstd.magicNumber()) {
        try {
          int length = (int) Zstd.findFrameCompressedSize(body, offset, body.length - offset);
          byte[] frame = Arrays.copyOfRange(body, offset, offset + length);
          expanded.writeBytes(
              expandFrames(Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame))));
          offset += length - 1;
        } catch (ZstdException notAFrame) {
          // Random bytes, such as a hash, can equal the magic number.
        }
      }
    }
    return expanded.toByteArray();
  }
}
