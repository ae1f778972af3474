package io.orgledger.api;

import java.time.Instant;
import java.util.List;

/**
 * A page of the change feed.
 *
 * @param nextCursor where the feed continues, now or later; URL-safe, and valid for the retention
 * @param hasMore whether the next page has changes to read at once
 * @param completeTime this page and the earlier ones have all changes up to this time
 */
public record FeedPage(
    List<Change> changes, String nextCursor, boolean hasMore, Instant completeTime) {}
