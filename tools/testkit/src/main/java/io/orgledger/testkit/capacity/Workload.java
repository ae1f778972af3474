package io.orgledger.testkit.capacity;

/**
 * A fleet and its load.
 *
 * @param meterCount meters with 30 days of unbilled usage on each key; with 0, keys start without
 *     usage, and all events are for one meter
 * @param writesPerSecond the rate of the whole fleet
 */
public record Workload(int replicaCount, int keyCount, int meterCount, double writesPerSecond) {}
