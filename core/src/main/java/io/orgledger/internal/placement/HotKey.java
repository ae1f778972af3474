package io.orgledger.internal.placement;

/**
 * A key whose forwards would cost its holder too many packets.
 *
 * @param relayCount the number of members that combine the forwards of the others
 */
public record HotKey(long keyHash, int relayCount) {}
