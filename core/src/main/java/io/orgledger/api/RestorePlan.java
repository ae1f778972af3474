package io.orgledger.api;

import java.util.List;

/**
 * The difference between the current state of a key and a past one.
 *
 * @param current the state that the plan was computed from
 * @param targetVersion the past state's version; the current one if there is nothing to undo
 * @param entries each entry that differs, with its current value as old and its past one as new
 * @param timerCount the number of timers that the restore replaces or removes
 * @param content the argument of {@link Transaction#applyRestore}
 */
public record RestorePlan(
    KeyVersion current,
    long targetVersion,
    List<EntryChange> entries,
    int timerCount,
    byte[] content) {}
