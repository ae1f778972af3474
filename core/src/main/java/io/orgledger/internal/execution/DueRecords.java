package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.Timer;
import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Converts timers and outbox entries between their public and stored forms. */
final class DueRecords {
  private DueRecords() {}

  /** Returns the queue position of {@code millis}; 0 is reserved for "not queued". */
  static long toQueueMillis(long millis) {
    return Math.max(1, Math.min(millis, OperationRunner.PAUSED_DUE_MILLIS - 1));
  }

  /** Returns the delay after failure number {@code failureCount}, which doubles up to a limit. */
  static long computeBackoffMillis(int failureCount, long initialMillis, long maxMillis) {
    return new Backoff(initialMillis, maxMillis).getDelay(failureCount - 1);
  }

  static Timer decodeTimer(String id, StoredTimer timer, ByteString input) {
    return new Timer(
        id,
        Instant.ofEpochMilli(timer.getDueMillis()),
        timer.getCommand(),
        timer.getCommandVersion(),
        input.toByteArray(),
        timer.getFailureCount(),
        timer.getLastError(),
        Instant.ofEpochMilli(timer.getNextAttemptMillis()));
  }

  static StoredTimer encodeTimer(Timer timer) {
    return StoredTimer.newBuilder()
        .setDueMillis(timer.dueTime().toEpochMilli())
        .setCommand(timer.commandName())
        .setCommandVersion(timer.commandVersion())
        .setInput(Messages.wrapBytes(timer.input()))
        .setFailureCount(timer.failureCount())
        .setLastError(timer.lastError())
        .setNextAttemptMillis(encodeOptionalTime(timer.nextAttemptTime()))
        .build();
  }

  static OutboxEntry decodeOutboxEntry(String id, StoredOutboxEntry entry, ByteString message) {
    return new OutboxEntry(
        id,
        entry.getOutbox(),
        getMessageVersion(entry),
        message.toByteArray(),
        Instant.ofEpochMilli(entry.getEnqueueMillis()),
        entry.getAttemptCount(),
        decodeOptionalTime(entry.getFirstAttemptMillis()),
        decodeOptionalTime(entry.getNextAttemptMillis()),
        entry.getLastError());
  }

  static StoredOutboxEntry encodeOutboxEntry(OutboxEntry entry, long enqueueVersion) {
    return StoredOutboxEntry.newBuilder()
        .setOutbox(entry.outboxName())
        .setMessageVersion(entry.messageVersion() == 1 ? 0 : entry.messageVersion())
        .setMessage(Messages.wrapBytes(entry.message()))
        .setEnqueueVersion(enqueueVersion)
        .setEnqueueMillis(entry.enqueueTime().toEpochMilli())
        .setAttemptCount(entry.attemptCount())
        .setFirstAttemptMillis(encodeOptionalTime(entry.firstAttemptTime()))
        .setNextAttemptMillis(encodeOptionalTime(entry.nextAttemptTime()))
        .setLastError(entry.lastError())
        .build();
  }

  static int getMessageVersion(StoredOutboxEntry entry) {
    return Math.max(1, entry.getMessageVersion());
  }

  static long encodeOptionalTime(@Nullable Instant time) {
    return time == null ? 0 : toQueueMillis(time.toEpochMilli());
  }

  private static @Nullable Instant decodeOptionalTime(long millis) {
    return millis == 0 ? null : Instant.ofEpochMilli(millis);
  }
}
