package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.ChangeBlock;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.store.Compression;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Compresses packed records into blocks. In an object, each block is a length and a frame. */
public final class ChangeBlocks {
  /** Above a write's input, result, and new and old values together. */
  private static final int MAX_BLOCK_BYTES = 128 << 20;

  /** The start of a block that has the length of its records: a tag and a varint. */
  static final int HEADER_BYTES = Integer.BYTES + ObjectFormat.HEADER_BYTES + 6;

  private ChangeBlocks() {}

  static ChangeBlock compressRecords(WireBuffer records) {
    return ChangeBlock.newBuilder()
        .setLength(records.getLength())
        .setCompressed(Compression.compressBytes(records.getArray(), records.getLength()))
        .build();
  }

  /** Returns the packed records of {@code block}; {@code objectName} appears in error messages. */
  public static byte[] decompressBlock(String objectName, ChangeBlock block)
      throws CorruptObjectException {
    byte[] records =
        block.getUncompressed().isEmpty()
            ? Compression.decompressBytes(
                objectName, block.getCompressed(), block.getLength(), MAX_BLOCK_BYTES)
            : block.getUncompressed().toByteArray();
    PackedChanges.checkLengths(objectName, records);
    return records;
  }

  /** Returns {@code records} as a block of an object. */
  static ByteString encodeBlock(WireBuffer records) {
    return frameBlock(compressRecords(records));
  }

  /** Like {@link #encodeBlock}, but allocates no array of the size of {@code record}. */
  static ByteString encodeLargeRecord(ByteString record) {
    return frameBlock(
        ChangeBlock.newBuilder()
            .setLength(record.size())
            .setCompressed(Compression.compressInPieces(record))
            .build());
  }

  private static ByteString frameBlock(ChangeBlock block) {
    ByteString frame = ObjectFormat.CHANGE_BLOCK.encode(block, FeatureLevel.LEVEL_3);
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, frame.size()))
        .concat(frame);
  }

  /** Returns the unverified length of the records in the block that starts with {@code header}. */
  static int parseRecordsLength(String objectName, ByteString header)
      throws CorruptObjectException {
    CodedInputStream input =
        header.substring(Integer.BYTES + ObjectFormat.HEADER_BYTES).newCodedInput();
    try {
      int length =
          WireFormat.getTagFieldNumber(input.readTag()) == ChangeBlock.LENGTH_FIELD_NUMBER
              ? input.readUInt32()
              : 0;
      if (length <= 0 || length > MAX_BLOCK_BYTES) {
        throw new CorruptObjectException(objectName, "a block has length " + length);
      }
      return length;
    } catch (IOException e) {
      throw new CorruptObjectException(objectName, "malformed block: " + e.getMessage());
    }
  }

  /** Returns how many bytes {@code blocks} lacks of its first block, or of that block's length. */
  static long countMissingBytes(ByteString blocks) {
    long frameLength =
        blocks.size() < Integer.BYTES
            ? 0
            : blocks.substring(0, Integer.BYTES).asReadOnlyByteBuffer().getInt();
    return Math.max(0, Integer.BYTES + frameLength - blocks.size());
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
