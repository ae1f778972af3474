package io.orgledger.api;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Selects a state of a key.
 *
 * @param time if not null, selects the last write with a {@linkplain Change#getTime time} up to it
 * @param version otherwise selects this version; {@link Long#MAX_VALUE} selects the latest
 * @param absenceRule spares the search for an old value that a change lacks
 */
public record PastPoint(@Nullable Instant time, long version, AbsenceRule absenceRule) {
  /** The state with all saved writes. It needs no history. */
  public static final PastPoint LATEST = ofVersion(Long.MAX_VALUE);

  /**
   * Resolves an entry whose first write after the point has no {@linkplain
   * EntryChange#isOldValueKnown old value}. Without an answer, the reader searches for the entry's
   * previous write, and fails if that has expired.
   */
  public interface AbsenceRule {
    /** Returns whether {@code pastState} shows that it had no entry {@code qualifiedName}. */
    boolean isAbsent(StateView pastState, String qualifiedName);
  }

  /** Validates that {@code version} is not negative. */
  public PastPoint {
    if (version < 0) {
      throw new IllegalArgumentException("version must not be negative, got " + version);
    }
  }

  /** Selects the state at {@code time}, which must be within the retention. */
  public static PastPoint ofTime(Instant time) {
    return new PastPoint(requireNonNull(time, "time"), 0, (pastState, name) -> false);
  }

  /** Selects the state after the write {@code version}; 0 selects the empty state. */
  public static PastPoint ofVersion(long version) {
    return new PastPoint(null, version, (pastState, name) -> false);
  }

  /** Returns a copy with {@code rule}. */
  public PastPoint withAbsenceRule(AbsenceRule rule) {
    return new PastPoint(time, version, rule);
  }
}
