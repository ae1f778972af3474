package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Sets an entry, or deletes it if {@code value} is null. */
public record Mutation(String name, @Nullable ByteString value) {
  /** Removes every entry, in constant time. Compared by identity, and only valid as the first. */
  public static final Mutation CLEAR = new Mutation("", null);
}
