package io.orgledger.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page of the change feed.
 *
 * @param cursor the {@link FeedPage#nextCursor} of the previous page, or null for the oldest change
 * @param limit the most changes of the page
 * @param endTime the inclusive upper bound of the changes' times, or null
 * @param partition one of up to {@link #MAX_PARTITION_COUNT} disjoint parts of the feed, whose keys
 *     differ from those of {@link KeyPartition#containsKey}. A cursor is valid only for the
 *     partition that returned it
 */
public record FeedRequest(
    @Nullable String cursor, int limit, @Nullable Instant endTime, KeyPartition partition) {
  /** The number of partitions of the archive. */
  public static final int MAX_PARTITION_COUNT = 16;

  /** Validates {@code limit} and {@code partition}. */
  public FeedRequest {
    Arguments.checkPositive("limit", limit);
    if (partition.count() > MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "the feed has at most " + MAX_PARTITION_COUNT + " partitions, got " + partition.count());
    }
  }

  /** Selects up to {@code limit} changes of all keys after {@code cursor}. */
  public static FeedRequest of(@Nullable String cursor, int limit) {
    return new FeedRequest(cursor, limit, null, KeyPartition.ALL);
  }
}
