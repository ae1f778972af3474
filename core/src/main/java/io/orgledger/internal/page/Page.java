package io.orgledger.internal.page;

import com.google.protobuf.ByteString;

/** The decoded, immutable contents of a page: a tree node, a value, a filter or request ids. */
public interface Page {
  long getHeapBytes();

  /** A value that is too large for a leaf. */
  record Value(ByteString bytes) implements Page {
    @Override
    public long getHeapBytes() {
      return bytes.size();
    }
  }
}
