package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * The version that an import has created, which has no change record. Its time is no causal time:
 * the importer's clock must not delay the key's later writes.
 *
 * @param timeMicros the importer's wall clock
 */
public record ImportPosition(long version, long timeMicros) {
  static ImportPosition decodePosition(ByteString value) {
    ByteBuffer buffer = value.asReadOnlyByteBuffer();
    return new ImportPosition(buffer.getLong(), buffer.getLong());
  }

  ByteString encodePosition() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(version).putLong(timeMicros).array());
  }
}
