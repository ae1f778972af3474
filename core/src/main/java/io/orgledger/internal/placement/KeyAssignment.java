package io.orgledger.internal.placement;

/**
 * A holder's choice of the successor of a pinned key. It counts as that member's own pin, so one
 * wave of gossip moves the key and its requests.
 *
 * @param logId the primary log of the successor
 * @param failureCount the consecutive holders so far that could not serve the key without a delay
 */
public record KeyAssignment(long keyHash, long logId, int failureCount) {}
