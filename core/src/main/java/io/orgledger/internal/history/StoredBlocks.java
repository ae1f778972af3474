package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of the object {@code objectName}.
 *
 * @param remainder the unread range of a large section, in which the last block may end
 */
record StoredBlocks(String objectName, ByteString blocks, @Nullable GetRequest remainder) {
  StoredBlocks(String objectName, ByteString blocks) {
    this(objectName, blocks, null);
  }
}
