package io.orgledger.internal.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.protobuf.ByteString;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.ChangeBlock;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Compresses packed records into blocks. In an object, each block is a length and a frame. */
public final class ChangeBlocks {
  /** Higher levels save under a tenth of the bytes, for over twice the time. */
  private static final int COMPRESSION_LEVEL = 1;

  /** Above a write's input, result, and new and old values together. */
  private static final int MAX_BLOCK_BYTES = 128 << 20;

  private ChangeBlocks() {}

  /** Loads the native library, which would otherwise delay or fail the first commit. */
  static void loadLibrary() {
    Native.load();
  }

  static ChangeBlock compressRecords(WireBuffer records) {
    byte[] output = new byte[(int) Zstd.compressBound(records.getLength())];
    long length =
        Zstd.compressByteArray(
            output,
            0,
            output.length,
            records.getArray(),
            0,
            records.getLength(),
            COMPRESSION_LEVEL);
    return ChangeBlock.newBuilder()
        .setLength(records.getLength())
        .setCompressed(ByteString.copyFrom(output, 0, (int) length))
        .build();
  }

  /** Returns the packed records of {@code block}; {@code objectName} appears in error messages. */
  public static byte[] decompressBlock(String objectName, ChangeBlock block)
      throws CorruptObjectException {
    if (Integer.compareUnsigned(block.getLength(), MAX_BLOCK_BYTES) > 0) {
      throw new CorruptObjectException(objectName, "a block has length " + block.getLength());
    }
    byte[] records = new byte[block.getLength()];
    try {
      long length = Zstd.decompress(records, block.getCompressed().toByteArray());
      if (length != records.length) {
        throw new CorruptObjectException(
            objectName, "a block has " + length + " bytes, expected " + records.length);
      }
    } catch (ZstdException e) {
      throw new CorruptObjectException(objectName, "malformed block: " + e.getMessage());
    }
    PackedChanges.checkLengths(objectName, records);
    return records;
  }

  /** Returns {@code records} as a block of an object. */
  static ByteString encodeBlock(WireBuffer records) {
    ByteString frame =
        ObjectFormat.CHANGE_BLOCK.encode(compressRecords(records), FeatureLevel.LEVEL_3);
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, frame.size()))
        .concat(frame);
  }

  /** Returns the length of the first block of {@code blocks}. */
  static int getFirstLength(String objectName, ByteString blocks) throws CorruptObjectException {
    int frameLength =
        blocks.size() < Integer.BYTES
            ? -1
            : blocks.substring(0, Integer.BYTES).asReadOnlyByteBuffer().getInt();
    if (frameLength < 0 || frameLength > blocks.size() - Integer.BYTES) {
      throw new CorruptObjectException(
          objectName, "truncated block of " + blocks.size() + " bytes");
    }
    return Integer.BYTES + frameLength;
  }

  /** Returns the packed records of the first block of {@code blocks}. */
  static byte[] decodeFirstBlock(String objectName, ByteString blocks)
      throws CorruptObjectException {
    ByteString frame = blocks.substring(Integer.BYTES, getFirstLength(objectName, blocks));
    return decompressBlock(
        objectName, ObjectFormat.CHANGE_BLOCK.decode(objectName, frame, ChangeBlock.parser()));
  }

  /** Decodes all records of {@code blocks}. */
  public static List<ChangeRecord> decodeRecords(String objectName, ByteString blocks)
      throws CorruptObjectException {
    List<ChangeRecord> records = new ArrayList<>();
    for (ByteString rest = blocks;
        !rest.isEmpty();
        rest = rest.substring(getFirstLength(objectName, rest))) {
      records.addAll(PackedChanges.decodeRecords(objectName, decodeFirstBlock(objectName, rest)));
    }
    return records;
  }
}
