package io.orgledger.internal.history;

import com.google.protobuf.ByteString;

/** Blocks of the object {@code objectName}. */
record StoredBlocks(String objectName, ByteString blocks) {}
