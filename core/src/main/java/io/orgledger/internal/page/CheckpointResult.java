package io.orgledger.internal.page;

/** The outcome of writing the pages of a checkpoint. */
public sealed interface CheckpointResult permits Checkpoint, PageFailure {}
