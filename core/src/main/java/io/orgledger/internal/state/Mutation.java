package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Sets an entry, or deletes it if {@code value} is null. */
public record Mutation(String name, @Nullable ByteString value) {}
