package io.orgledger.testkit.audit;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Uncovers the compressed change records of an object, for searches of its content. */
public final class CompressedChanges {
  private CompressedChanges() {}

  /** Returns {@code body}, followed by the records of each block that occurs anywhere in it. */
  public static ByteString expandBlocks(ByteString body) {
    byte[] bytes = body.toByteArray();
    ByteString expanded = body;
    ByteBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int offset = 0; offset + Integer.BYTES <= bytes.length; offset++) {
      if (words.getInt(offset) == Zstd.magicNumber()) {
        try {
          int length = (int) Zstd.findFrameCompressedSize(bytes, offset, bytes.length - offset);
          byte[] frame = Arrays.copyOfRange(bytes, offset, offset + length);
          expanded =
              expanded.concat(
                  ByteString.copyFrom(
                      Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame))));
          offset += length - 1;
        } catch (ZstdException notABlock) {
          // Random bytes, such as a hash, can equal the magic number.
        }
      }
    }
    return expanded;
  }
}
