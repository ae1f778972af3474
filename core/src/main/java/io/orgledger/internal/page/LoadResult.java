package io.orgledger.internal.page;

/** The outcome of loading the pages that a read missed. */
public sealed interface LoadResult permits Loaded, PageFailure {}
