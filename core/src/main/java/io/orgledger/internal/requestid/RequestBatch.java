package io.orgledger.internal.requestid;

import io.orgledger.internal.page.StoredRequest;
import java.util.List;
import java.util.OptionalLong;

/**
 * Request ids, possibly none, and the cursor of the next batch unless this is the last.
 *
 * @param old whether all were saved more than 24 hours ago
 * @param resultExpiryMillis the epoch time at which those without a timestamp expire; {@link
 *     Long#MAX_VALUE} for the buffer
 */
public record RequestBatch(
    List<StoredRequest> requests, boolean old, long resultExpiryMillis, OptionalLong nextCursor) {}
