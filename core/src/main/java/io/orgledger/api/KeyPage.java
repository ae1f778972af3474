package io.orgledger.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the keys in a bucket.
 *
 * @param keys the keys, in an arbitrary but fixed order; may be empty before the last page
 * @param nextCursor the cursor of the next page; null on the last page
 */
public record KeyPage(List<String> keys, @Nullable String nextCursor) {}
