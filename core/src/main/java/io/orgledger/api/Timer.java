package io.orgledger.api;

import java.time.Instant;

/**
 * A pending timer.
 *
 * @param id the timer's id within its key
 * @param dueTime the scheduled time, in whole milliseconds
 * @param commandName the name of the command to run
 * @param commandVersion its version
 * @param input its encoded input
 * @param failureCount how often the command has thrown or was not registered
 * @param lastError the code and message of the last failure; empty if there was none
 * @param nextAttemptTime {@code dueTime}, or after a failure the end of the backoff
 */
public record Timer(
    String id,
    Instant dueTime,
    String commandName,
    int commandVersion,
    byte[] input,
    int failureCount,
    String lastError,
    Instant nextAttemptTime) {}
