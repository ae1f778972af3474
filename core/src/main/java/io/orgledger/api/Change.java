package io.orgledger.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One saved write, as the change history has recorded it. Immutable. */
public interface Change {
  /** Returns the key. */
  String getKey();

  /** Returns the round that saved the write. */
  long getRound();

  /** Returns the version of the write. */
  long getVersion();

  /** Returns the causal time: the holder's time, but always after the key's previous write. */
  Instant getTime();

  /** Returns the command's name; empty for the library's update of a timer or outbox entry. */
  String getCommandName();

  /** Returns the command's version. */
  int getCommandVersion();

  /**
   * Returns a copy of the command's encoded input; empty for a message, a stale restore, or a timer
   * that erases its key.
   */
  byte[] getInput();

  /** Returns the text of the request id; null for a timer, or an id without a text. */
  @Nullable String findRequestId();

  /** Returns the code of a saved rejection, which changes nothing; otherwise null. */
  @Nullable String findRejectionCode();

  /** Returns whether the write erased the key first. A copy of its earlier changes must go too. */
  boolean isErasure();

  /** Returns the encoded size of the record, by which a caller can bound its memory. */
  int getSizeBytes();

  /** Returns the entries that the write has set or deleted, without timers and outbox entries. */
  List<EntryChange> listEntries();

  /** Returns all undone versions of the key if the write is a restore; otherwise null. */
  @Nullable UndoneVersions findUndoneVersions();
}
