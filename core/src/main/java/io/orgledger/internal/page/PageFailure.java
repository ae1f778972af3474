package io.orgledger.internal.page;

/** A page that the current state references is absent, or else corrupt. */
public record PageFailure(String reason, boolean absent) implements LoadResult, CheckpointResult {}
