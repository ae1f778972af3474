package io.orgledger.internal.requestid;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The outcome of {@link KeyState#findRequest}. Only {@link New} and {@link Undone} may be applied.
 */
public sealed interface RequestLookup {
  /** No retained write has this id. */
  record New() implements RequestLookup {}

  /** Only the writes with {@code versions} have this id, and restores have undone them. */
  record Undone(List<Long> versions) implements RequestLookup {}

  /**
   * The write with {@code version}, which may not be saved yet, has this id and request hash.
   *
   * @param round the round that saved it, or 0 if its record has none
   * @param isSameSubmission whether the request is a resend of the submission that was applied
   */
  record Duplicate(
      long version, ByteString result, boolean rejected, long round, boolean isSameSubmission)
      implements RequestLookup {
    /** Describes a record without a round and a submission tag. */
    public Duplicate(long version, ByteString result, boolean rejected) {
      this(version, result, rejected, 0, false);
    }

    public Duplicate withoutResult() {
      return new Duplicate(version, ByteString.EMPTY, rejected, round, isSameSubmission);
    }
  }

  /** The write with {@code version} has this id and another request hash. */
  record Conflict(long version) implements RequestLookup {}

  /** The id has expired only by an unconfirmed time, so the request may be a retry or a reuse. */
  record Undecided() implements RequestLookup {}

  /** The id's timestamp is too old or too far in the future; {@code reason} names the bound. */
  record OutsideWindow(String reason) implements RequestLookup {}
}
