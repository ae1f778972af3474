package io.orgledger.testkit.load;

import org.jspecify.annotations.Nullable;

/** A write or an owner read, from its scheduled send time through all of its attempts. */
public final class Operation {
  /** About 100 KB of a preloaded key. */
  static final int LISTED_ENTRY_COUNT = 100;

  public final int keyIndex;

  /** The event to write, or null for a read. */
  public final @Nullable Event event;

  /** Whether a read lists the key's entries, in place of its usage. */
  final boolean isListing;

  long scheduledNanos;
  long attemptNanos;

  /** When an HTTP request with only this operation was last written to a socket, or 0. */
  long sentNanos;

  int attemptCount;

  /** For a read, the key's highest version in any answer before the attempt was sent. */
  long minimumVersion;

  Operation(int keyIndex, @Nullable Event event) {
    this(keyIndex, event, /* isListing= */ false);
  }

  Operation(int keyIndex, @Nullable Event event, boolean isListing) {
    this.isListing = isListing;
    this.keyIndex = keyIndex;
    this.event = event;
  }

  /** Returns the {@link EpochClock} time at which the latest attempt was sent. */
  public long getAttemptNanos() {
    return attemptNanos;
  }

  /** Returns the {@link EpochClock} time for which the first attempt was scheduled. */
  public long getScheduledNanos() {
    return scheduledNanos;
  }
}
