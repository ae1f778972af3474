package io.orgledger.internal.page;

/** The read can run again, and may then need further pages. */
public record Loaded() implements LoadResult {}
