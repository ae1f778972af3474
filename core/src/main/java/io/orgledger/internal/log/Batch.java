package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.log.LogKeyEntry.EncodedRecord;
import io.orgledger.internal.proto.RecordBatch;
import java.util.ArrayList;
import java.util.List;

/** The records that one commit adds to the root, as an encoded {@link RecordBatch}. */
final class Batch {
  /** A little above the record of one usage event. */
  static final int TYPICAL_RECORD_BYTES = 128;

  private final WireBuffer buffer;
  private final List<EncodedRecord> records;

  Batch(int expectedKeyCount) {
    buffer = new WireBuffer(expectedKeyCount * TYPICAL_RECORD_BYTES);
    records = new ArrayList<>(expectedKeyCount);
  }

  /** Adds the record of {@code key}, and returns false if it has none for this commit. */
  boolean addKey(LogKeyEntry key, int maxRecordBytes, WireBuffer recordCache) {
    int previousLength = buffer.getLength();
    int start = buffer.beginField(RecordBatch.RECORDS_FIELD_NUMBER);
    long afterVersion = key.getLoggedVersion();
    if (!key.writeRootRecord(maxRecordBytes, recordCache, buffer)) {
      buffer.truncate(previousLength);
      return false;
    }
    int length = buffer.getLength() - start;
    buffer.endField(start);
    records.add(key.describeLoggedRecord(afterVersion, buffer, length));
    return true;
  }

  /** Frees the room of the records that were too large, since a batch is kept until its spill. */
  void trimCapacity() {
    buffer.trimCapacity();
  }

  List<EncodedRecord> getRecords() {
    return records;
  }

  int getSizeBytes() {
    return buffer.getLength();
  }

  ByteString getBytes() {
    return buffer.toByteString();
  }
}
