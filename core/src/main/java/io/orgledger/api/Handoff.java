package io.orgledger.api;

import java.time.Duration;
import java.time.Instant;

/**
 * One takeover of a key by a replica.
 *
 * @param key the key
 * @param round the round that the takeover started
 * @param time when it completed
 * @param cause how the previous round ended: created, imported, idle, released or sealed
 * @param previousHolder the name of the previous holder; empty if there is none or it is unknown
 * @param duration how long the takeover took
 */
public record Handoff(
    String key, long round, Instant time, String cause, String previousHolder, Duration duration) {}
