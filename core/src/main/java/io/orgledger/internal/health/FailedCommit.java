package io.orgledger.internal.health;

/** A commit in flight, of which an attempt has failed with {@code reason}. */
public record FailedCommit(String rootName, String reason) {}
