package io.orgledger.api;

import org.jspecify.annotations.Nullable;

/**
 * The values of one entry before and after a write.
 *
 * @param name the {@linkplain Namespace#qualifyName qualified} name
 * @param oldValue null if the entry did not exist, or its value is not known
 * @param newValue null if the write deleted the entry
 * @param isOldValueKnown false if the write did not read the entry and its page was not cached, or
 *     if the write's old values exceed 4 MiB
 */
public record EntryChange(
    String name, byte @Nullable [] oldValue, byte @Nullable [] newValue, boolean isOldValueKnown) {}
