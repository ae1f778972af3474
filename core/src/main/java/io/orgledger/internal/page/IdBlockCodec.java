package io.orgledger.internal.page;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;
import static com.google.protobuf.CodedOutputStream.encodeZigZag64;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.IdBlock;
import io.orgledger.internal.store.CorruptObjectException;
import java.io.IOException;

/**
 * Converts between {@link IdRecords} and an {@link IdBlock}. Only feature level 3 gives a record
 * its round, so a block without any round has the records of 32 bytes that every release reads.
 *
 * <p>A complete record has the id and the request hash, and then its version, round and timestamp
 * as differences from those of the previous record. That saves about as many bytes as the round and
 * the submission tag add. See journal/decisions/state/complete-id-records.md.
 */
public final class IdBlockCodec {
  private static final int MIN_RECORD_BYTES = IdRecords.ID_AND_HASH_BYTES + 2;

  private static final int TYPICAL_RECORD_BYTES = 36;

  /** The low bits of the varints of the version and of the round are flags. */
  private static final int FLAG_BITS = 2;

  // In the varint of the version.
  private static final int REJECTED = 1;
  private static final int LATE = 2;

  // In the varint of the round.
  private static final int HAS_TIMESTAMP = 1;
  private static final int HAS_TAG = 2;

  private IdBlockCodec() {}

  /** Returns the number of records in {@code block}, in either encoding. */
  public static int countRecords(String objectName, IdBlock block) throws CorruptObjectException {
    ByteString encoded = block.getCompleteRecords();
    if (encoded.isEmpty()) {
      return block.getRecords().size() / IdRecords.RECORD_BYTES;
    }
    try {
      int count = encoded.newCodedInput().readUInt32();
      if (count <= 0 || count > encoded.size() / MIN_RECORD_BYTES) {
        throw new IOException("count " + count + " does not match " + encoded.size() + " bytes");
      }
      return count;
    } catch (IOException e) {
      throw createCorruption(objectName, e);
    }
  }

  public static IdRecords decodeBlock(String objectName, IdBlock block)
      throws CorruptObjectException {
    IdRecords records = new IdRecords(countRecords(objectName, block));
    appendBlock(objectName, block, records);
    return records;
  }

  /** Appends the records and results of {@code block} to {@code records}. */
  public static void appendBlock(String objectName, IdBlock block, IdRecords records)
      throws CorruptObjectException {
    int start = records.getCount();
    int count = countRecords(objectName, block);
    boolean isComplete = !block.getCompleteRecords().isEmpty();
    if (block.getRecords().size() != (isComplete ? 0 : count * IdRecords.RECORD_BYTES)
        || block.getResultIndexesCount() != block.getResultsCount()) {
      throw new CorruptObjectException(objectName, "id block has a partial record or result");
    }
    if (isComplete) {
      records.reserve(count);
      decodeRecords(objectName, block.getCompleteRecords(), records);
    } else {
      records.appendFixedRecords(block.getRecords());
    }
    int previousIndex = -1;
    for (int result = 0; result < block.getResultsCount(); result++) {
      int index = block.getResultIndexes(result);
      if (index <= previousIndex || index >= count) {
        throw new CorruptObjectException(objectName, "invalid result index " + index);
      }
      records.setResult(start + index, block.getResults(result));
      previousIndex = index;
    }
  }

  /** Encodes the records from {@code start} (inclusive) to {@code end} (exclusive). */
  public static IdBlock encodeBlock(IdRecords records, int start, int end) {
    IdBlock.Builder block = IdBlock.newBuilder();
    if (hasRound(records, start, end)) {
      WireBuffer encoded = new WireBuffer((end - start) * TYPICAL_RECORD_BYTES);
      encodeRecords(records, start, end, encoded);
      block.setCompleteRecords(encoded.toByteString());
    } else {
      WireBuffer encoded = new WireBuffer((end - start) * IdRecords.RECORD_BYTES);
      records.writeFixedRecords(start, end, encoded);
      block.setRecords(encoded.toByteString());
    }
    for (int index = start; index < end && records.mayHaveResult(index); index++) {
      ByteString result = records.getResult(index);
      if (!result.isEmpty()) {
        block.addResultIndexes(index - start).addResults(result);
      }
    }
    return block.build();
  }

  /** Appends the encoded {@link IdBlock} of the records from {@code start} on to {@code output}. */
  public static void writeBlock(IdRecords records, int start, WireBuffer output) {
    int end = records.getCount();
    if (records.mayHaveResult(start)) {
      output.writeBytes(encodeBlock(records, start, end).toByteString());
    } else if (hasRound(records, start, end)) {
      int fieldStart = output.beginField(IdBlock.COMPLETE_RECORDS_FIELD_NUMBER);
      encodeRecords(records, start, end, output);
      output.endField(fieldStart);
    } else {
      output.writeDelimitedTag(IdBlock.RECORDS_FIELD_NUMBER);
      output.writeVarint((long) (end - start) * IdRecords.RECORD_BYTES);
      records.writeFixedRecords(start, end, output);
    }
  }

  private static boolean hasRound(IdRecords records, int start, int end) {
    for (int index = start; index < end; index++) {
      if (records.getRound(index) != 0) {
        return true;
      }
    }
    return false;
  }

  private static void encodeRecords(IdRecords records, int start, int end, WireBuffer output) {
    output.writeVarint(end - start);
    long previousVersion = 0;
    long previousRound = 0;
    long previousMillis = 0;
    for (int index = start; index < end; index++) {
      long version = records.getVersion(index);
      long round = records.getRound(index);
      long millis = records.getTimestampMillis(index);
      boolean hasTimestamp = millis != StoredRequest.NO_TIMESTAMP;
      boolean hasTag = records.getSubmissionTag(index) != 0;
      records.writeIdAndHash(index, output);
      output.writeVarint(
          encodeZigZag64(version - previousVersion) << FLAG_BITS
              | (records.isRejected(index) ? REJECTED : 0)
              | (records.isLate(index) ? LATE : 0));
      output.writeVarint(
          encodeZigZag64(round - previousRound) << FLAG_BITS
              | (hasTimestamp ? HAS_TIMESTAMP : 0)
              | (hasTag ? HAS_TAG : 0));
      if (hasTimestamp) {
        output.writeVarint(encodeZigZag64(millis - previousMillis));
        previousMillis = millis;
      }
      if (hasTag) {
        records.writeSubmissionTag(index, output);
      }
      previousVersion = version;
      previousRound = round;
    }
  }

  /** Appends the records of {@code encoded} to {@code records}, without results. */
  private static void decodeRecords(String objectName, ByteString encoded, IdRecords records)
      throws CorruptObjectException {
    CodedInputStream input = encoded.newCodedInput();
    long version = 0;
    long round = 0;
    long millis = 0;
    try {
      for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
        long idHigh = input.readFixed64();
        int idLow = input.readFixed32();
        long requestHash = input.readFixed64();
        long versionField = input.readUInt64();
        long roundField = input.readUInt64();
        version += decodeZigZag64(versionField >>> FLAG_BITS);
        round += decodeZigZag64(roundField >>> FLAG_BITS);
        boolean hasTimestamp = (roundField & HAS_TIMESTAMP) != 0;
        millis += hasTimestamp ? input.readSInt64() : 0;
        long tag = (roundField & HAS_TAG) != 0 ? readSubmissionTag(input) : 0;
        if (version < 0
            || version > StateSettings.MAX_VERSION
            || round < 0
            || round > StoredRequest.MAX_ROUND) {
          throw new IOException("version " + version + " or round " + round + " is out of range");
        }
        records.append(
            new StoredRequest(
                idHigh,
                idLow,
                requestHash,
                hasTimestamp ? millis : StoredRequest.NO_TIMESTAMP,
                version,
                ByteString.EMPTY,
                (versionField & REJECTED) != 0,
                round,
                tag),
            version,
            (versionField & LATE) != 0);
      }
      if (!input.isAtEnd()) {
        throw new IOException("bytes follow the last record");
      }
    } catch (IOException e) {
      throw createCorruption(objectName, e);
    }
  }

  private static long readSubmissionTag(CodedInputStream input) throws IOException {
    return Integer.toUnsignedLong(input.readFixed32())
        | Byte.toUnsignedLong(input.readRawByte()) << Integer.SIZE;
  }

  private static CorruptObjectException createCorruption(String objectName, IOException cause) {
    return new CorruptObjectException(objectName, "invalid id records: " + cause.getMessage());
  }
}
