package io.orgledger.internal.requestid;

import com.google.protobuf.ByteString;

/** The outcome of {@link KeyState#findRequest}. Only {@link New} may be applied. */
public sealed interface RequestLookup {
  /** No retained write has this id. */
  record New() implements RequestLookup {}

  /** The write with {@code version}, which may not be saved yet, has this id and request hash. */
  record Duplicate(long version, ByteString result, boolean rejected) implements RequestLookup {}

  /** The write with {@code version} has this id and another request hash. */
  record Conflict(long version) implements RequestLookup {}

  /** The id has expired only by an unconfirmed time, so the request may be a retry or a reuse. */
  record Undecided() implements RequestLookup {}

  /** The id's timestamp is too old or too far in the future; {@code reason} names the bound. */
  record OutsideWindow(String reason) implements RequestLookup {}
}
