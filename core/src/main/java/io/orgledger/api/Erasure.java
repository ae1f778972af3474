package io.orgledger.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A key's latest {@link Transaction#clearKey}.
 *
 * @param version the version of the write that cleared the key
 * @param startTime the wall time of that write
 * @param completionTime when the holder had deleted the last copy of the earlier content from the
 *     bucket, or null until then
 */
public record Erasure(long version, Instant startTime, @Nullable Instant completionTime) {
  /** Returns whether no object of the bucket has content from before {@link #version}. */
  public boolean isComplete() {
    return completionTime != null;
  }
}
