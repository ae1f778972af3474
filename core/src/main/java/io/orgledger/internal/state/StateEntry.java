package io.orgledger.internal.state;

import com.google.protobuf.ByteString;

/** One entry of a key's sorted map. */
public record StateEntry(String name, ByteString value) {}
