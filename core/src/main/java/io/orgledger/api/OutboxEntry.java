package io.orgledger.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A message whose answer is not saved yet.
 *
 * @param id the entry's id within its key and outbox
 * @param outboxName the name of its {@link Outbox}
 * @param messageVersion the version of the {@link Outbox} that enqueued it
 * @param message the encoded message
 * @param enqueueTime when it was enqueued
 * @param attemptCount the number of deliveries that have started
 * @param firstAttemptTime the start of its maximum age; null before the first attempt
 * @param nextAttemptTime when it is delivered next; null if it is parked
 * @param lastError why the last attempt failed; empty if none has
 */
public record OutboxEntry(
    String id,
    String outboxName,
    int messageVersion,
    byte[] message,
    Instant enqueueTime,
    int attemptCount,
    @Nullable Instant firstAttemptTime,
    @Nullable Instant nextAttemptTime,
    String lastError) {
  /** Creates an entry with a message of version 1. */
  public OutboxEntry(
      String id,
      String outboxName,
      byte[] message,
      Instant enqueueTime,
      int attemptCount,
      @Nullable Instant firstAttemptTime,
      @Nullable Instant nextAttemptTime,
      String lastError) {
    this(
        id,
        outboxName,
        1,
        message,
        enqueueTime,
        attemptCount,
        firstAttemptTime,
        nextAttemptTime,
        lastError);
  }

  /** Returns whether the entry waits for {@link Transaction#retryOutboxEntry}. */
  public boolean isParked() {
    return nextAttemptTime == null;
  }
}
