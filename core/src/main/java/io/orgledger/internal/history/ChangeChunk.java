package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.ChangeBlock;
import io.orgledger.internal.proto.RecordBatch;

/** The change records of one commit, or of several saved ones. */
final class ChangeChunk {
  final WireBuffer records;
  long minTime = Long.MAX_VALUE;
  long maxTime;

  /** The writes and acquires whose commit has not completed. Only at 0 may it be archived. */
  int unsavedCount;

  /** Whether the running upload has the records. */
  boolean isUploading;

  /** The number of the oldest commit with records in this chunk. */
  long number;

  /** An encoded {@link RecordBatch} with only these records; empty while records are added. */
  ByteString encodedBatch = ByteString.EMPTY;

  ChangeChunk(int capacity) {
    records = new WireBuffer(capacity);
  }

  void addTime(long time) {
    minTime = Math.min(minTime, time);
    maxTime = Math.max(maxTime, time);
  }

  void addChunk(ChangeChunk other) {
    records.writeBytes(other.records.getArray(), 0, other.records.getLength());
    addTime(other.minTime);
    addTime(other.maxTime);
  }

  /** Ends the additions. */
  void seal(long chunkNumber, boolean compresses) {
    number = chunkNumber;
    records.trimCapacity();
    ChangeBlock block =
        compresses
            ? ChangeBlocks.compressRecords(records)
            : ChangeBlock.newBuilder().setUncompressed(records.toByteString()).build();
    encodedBatch = RecordBatch.newBuilder().addChanges(block).build().toByteString();
  }

  boolean isArchivable() {
    return unsavedCount == 0 && !isUploading;
  }

  long getHeapBytes() {
    return (long) records.getArray().length + encodedBatch.size();
  }
}
