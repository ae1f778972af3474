package io.orgledger.emulator.admin;

/**
 * An installed fault rule.
 *
 * @param affectedCount the requests that the rule has affected
 * @param heldCount the requests that a {@code HOLD} rule holds now
 */
public record FaultStatus(long id, FaultRule rule, long affectedCount, int heldCount) {}
