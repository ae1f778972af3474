package io.orgledger.internal.routing;

import io.orgledger.internal.base.WriteTiming;

/**
 * An acknowledged write, as its entry replica has timed it.
 *
 * @param holder the name of the replica that saved it; empty if that was the entry replica
 * @param writer the name of the stream writer; empty if no stream saved it
 */
public record TimedWrite(
    String key, long endWallMillis, String holder, String writer, WriteTiming timing) {}
