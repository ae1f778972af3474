package io.orgledger.internal.quarantine;

/**
 * One run of a command, query or outbox completion on the protocol thread.
 *
 * @param sequence differs between any two runs of a replica
 */
public record Invocation(long sequence, String key, String operation) {}
