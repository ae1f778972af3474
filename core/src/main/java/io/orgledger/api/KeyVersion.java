package io.orgledger.api;

/**
 * A position in the history of a key.
 *
 * @param round 0 if the key has never had a holder
 * @param version 0 if the key has no write
 */
public record KeyVersion(long round, long version) {}
