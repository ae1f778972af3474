package io.orgledger.emulator.storage;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A write that waits for its commit. The storage releases the body. */
public sealed interface Mutation {
  enum Outcome {
    ACCEPTED,
    PRECONDITION_FAILED,
    NOT_FOUND,
    /** The condition lost against a write in the same group commit. */
    CONFLICT,
    DISK_FULL,
    /** A disk error. The write may be present after a restart. */
    FAILED
  }

  /** Runs on the commit thread, after everything that the outcome depends on is durable. */
  interface Callback {
    void onCommit(Outcome outcome, @Nullable Entry entry);
  }

  String name();

  Callback callback();

  record Put(
      String name,
      String client,
      ByteBuf body,
      BodyDigest digest,
      @Nullable String ifMatch,
      boolean ifAbsent,
      Callback callback)
      implements Mutation {}

  record Delete(String name, String client, @Nullable String ifMatch, Callback callback)
      implements Mutation {}

  /** Compaction's copy of {@code source}, applied only if that is still the current version. */
  record Relocation(Entry source, ByteBuf body, boolean damaged, Callback callback)
      implements Mutation {
    @Override
    public String name() {
      return source.name();
    }
  }
}
