package io.orgledger.internal.log;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.RecordBatch;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Locates the records of an encoded {@link RecordBatch}, and leaves their deltas encoded. Every
 * successor indexes a failed replica's root while writes wait, but needs only its own keys' deltas
 * (journal/decisions/membership/failover-stalls.md).
 */
final class BatchScanner {
  private static final int RECORD_TAG =
      RecordBatch.RECORDS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int KEY_TAG = LogRecord.KEY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int ROUND_TAG = LogRecord.ROUND_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int LISTING_TAG = LogRecord.LISTING_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int DELTA_TAG =
      LogRecord.DELTA_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int LAST_VERSION_TAG =
      Delta.LAST_VERSION_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int NEXT_DUE_TAG = Delta.NEXT_DUE_MILLIS_FIELD_NUMBER << 3 | WIRETYPE_VARINT;

  private BatchScanner() {}

  /** Passes each record of {@code batch} to {@code consumer}. The deltas share its bytes. */
  static void scanBatch(ByteString batch, Consumer<RecordFragment> consumer) throws IOException {
    CodedInputStream input = batch.newCodedInput();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (tag == RECORD_TAG) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        consumer.accept(scanRecord(batch, input));
        finishMessage(input, outerLimit);
      } else {
        skipField(input, tag);
      }
    }
  }

  private static RecordFragment scanRecord(ByteString batch, CodedInputStream input)
      throws IOException {
    String key = "";
    long round = 0;
    int listingNumber = 0;
    long lastVersion = 0;
    long nextDueMillis = 0;
    ByteString delta = ByteString.EMPTY;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case KEY_TAG -> key = input.readStringRequireUtf8();
        case ROUND_TAG -> round = input.readUInt64();
        case LISTING_TAG -> listingNumber = input.readEnum();
        case DELTA_TAG -> {
          int outerLimit = input.pushLimit(input.readRawVarint32());
          int startOffset = input.getTotalBytesRead();
          for (int deltaTag = input.readTag(); deltaTag != 0; deltaTag = input.readTag()) {
            switch (deltaTag) {
              case LAST_VERSION_TAG -> lastVersion = input.readUInt64();
              case NEXT_DUE_TAG -> nextDueMillis = input.readUInt64();
              default -> skipField(input, deltaTag);
            }
          }
          finishMessage(input, outerLimit);
          // Protobuf merges the occurrences of a message field, as it does their concatenation.
          delta = delta.concat(batch.substring(startOffset, input.getTotalBytesRead()));
        }
        default -> skipField(input, tag);
      }
    }
    Listing listing = requireNonNullElse(Listing.forNumber(listingNumber), Listing.UNRECOGNIZED);
    return new RecordFragment(key, round, listing, lastVersion, nextDueMillis, delta, 0, 0, 0);
  }

  private static void skipField(CodedInputStream input, int tag) throws IOException {
    if (!input.skipField(tag)) {
      throw new InvalidProtocolBufferException("end-group tag " + tag + " is outside a group");
    }
  }

  private static void finishMessage(CodedInputStream input, int outerLimit) throws IOException {
    if (input.getBytesUntilLimit() != 0) {
      throw new InvalidProtocolBufferException(
          "a message lacks its last " + input.getBytesUntilLimit() + " bytes");
    }
    input.popLimit(outerLimit);
  }
}
