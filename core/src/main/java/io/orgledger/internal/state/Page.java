package io.orgledger.internal.state;

import com.google.protobuf.ByteString;

/** The decoded, immutable contents of a {@link PageAddress}. */
sealed interface Page permits Node, Page.Value, IdPageFilter, IdRecords {
  long getHeapBytes();

  /** A value that is too large for a leaf. */
  record Value(ByteString bytes) implements Page {
    @Override
    public long getHeapBytes() {
      return bytes.size();
    }
  }
}
