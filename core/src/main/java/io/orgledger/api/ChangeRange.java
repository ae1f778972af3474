package io.orgledger.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one key that satisfy all bounds.
 *
 * @param afterVersion the exclusive lower bound of the versions
 * @param afterTime the exclusive lower bound of the {@linkplain Change#getTime times}, or null
 * @param lastVersion the inclusive upper bound of the versions
 * @param skipsMissingStart whether the scan starts at the oldest record that the history has,
 *     instead of failing without an earlier one
 */
public record ChangeRange(
    long afterVersion, @Nullable Instant afterTime, long lastVersion, boolean skipsMissingStart) {
  /** The changes from the oldest one that the history has. */
  public static final ChangeRange RETAINED = new ChangeRange(0, null, Long.MAX_VALUE, true);

  /** Returns the changes after {@code version}. */
  public static ChangeRange ofVersionsAfter(long version) {
    return new ChangeRange(version, null, Long.MAX_VALUE, false);
  }

  /** Returns a copy with the lower bound {@code time}. */
  public ChangeRange withAfterTime(@Nullable Instant time) {
    return new ChangeRange(afterVersion, time, lastVersion, skipsMissingStart);
  }

  /** Returns a copy that ends at {@code version}. */
  public ChangeRange withLastVersion(long version) {
    return new ChangeRange(afterVersion, afterTime, version, skipsMissingStart);
  }
}
