package io.orgledger.internal.base;

/**
 * How one batch was saved, in the monotonic time of its holder.
 *
 * @param writerLogId the writer of the segment that saved it; 0 if a root did
 * @param slotWaitNanos the time from its arrival at that writer to the start of the put
 */
public record CommitTiming(
    long builtNanos, long savedNanos, long writerLogId, long slotWaitNanos, long putNanos) {}
