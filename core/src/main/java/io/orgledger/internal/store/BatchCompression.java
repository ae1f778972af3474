package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.orgledger.internal.proto.RecordBatch;

/**
 * The compressed form of an encoded {@link RecordBatch}. A stream uploads each batch about four
 * times, and a write's log record and change record share most of their content
 * (journal/decisions/commit/segment-size.md).
 */
public final class BatchCompression {
  /** A log with larger batches is short of CPU before its segments' size matters. */
  public static final int MAX_BATCH_BYTES = 32 << 10;

  private static final int LENGTH_TAG =
      RecordBatch.DECOMPRESSED_LENGTH_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

  private BatchCompression() {}

  /** Returns {@code batch} itself if it is empty or too large. Requires feature level 3. */
  public static ByteString compressBatch(ByteString batch) {
    if (batch.isEmpty() || batch.size() > MAX_BATCH_BYTES) {
      return batch;
    }
    return RecordBatch.newBuilder()
        .setDecompressedLength(batch.size())
        .setCompressed(Compression.compressBytes(batch.toByteArray(), batch.size()))
        .build()
        .toByteString();
  }

  /** Returns the uncompressed form of {@code batch}, which is a part of {@code objectName}. */
  public static ByteString decompressBatch(String objectName, ByteString batch)
      throws CorruptObjectException, InvalidProtocolBufferException {
    if (batch.isEmpty() || batch.byteAt(0) != LENGTH_TAG) {
      return batch;
    }
    RecordBatch parsed = RecordBatch.parseFrom(batch);
    return UnsafeByteOperations.unsafeWrap(
        Compression.decompressBytes(
            objectName, parsed.getCompressed(), parsed.getDecompressedLength(), MAX_BATCH_BYTES));
  }
}
