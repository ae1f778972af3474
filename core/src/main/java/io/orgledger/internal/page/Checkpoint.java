package io.orgledger.internal.page;

import io.orgledger.internal.proto.Snapshot;

/**
 * A snapshot whose pages are all stored. Run {@code onSaved} once the head is known to hold it:
 * that moves the base version and deletes the dropped pages. If that never happens, discard the
 * state.
 */
public record Checkpoint(Snapshot snapshot, Runnable onSaved) implements CheckpointResult {}
