package io.orgledger.internal.execution;

import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.Application.OutboxBinding;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Outbox;
import io.orgledger.api.Outbox.RetryPolicy;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.proto.AttemptReport;
import io.orgledger.internal.proto.StoredOutboxEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The writes that advance an outbox entry.
 *
 * <ul>
 *   <li>Due: count an attempt and queue the entry for after its timeout and backoff, so that a
 *       holder that dies during the attempt leaves nothing to recover.
 *   <li>Due and past its maximum age: park it, outside the due queue.
 *   <li>An answer, from any attempt: remove it and run the completion.
 *   <li>An error from the latest attempt: record it, and queue the entry for after its backoff.
 * </ul>
 */
final class OutboxTransitions {
  /** The rejection of a report whose entry is gone, replaced, or in a later attempt. */
  static final String STALE_REPORT = "stale_report";

  private static final long UNSUPPORTED_DELAY_MILLIS = 10_000;

  /** Saves the outcome of an attempt, at whichever replica holds the key by then. */
  final Command<AttemptReport, Empty> reportCommand =
      Command.of(
          "orgledger.outbox.report",
          1,
          Codec.of(AttemptReport::toByteArray, OutboxTransitions::parseReport),
          Codec.EMPTY,
          this::applyReport);

  private final Map<String, OutboxBinding<?, ?>> bindings = new HashMap<>();
  private final Metrics.Counter parkedCount;

  /** A delivery that may start once the write that counted it is saved. */
  record Attempt(
      OutboxBinding<?, ?> binding, String key, long round, String id, StoredOutboxEntry entry) {}

  OutboxTransitions(List<OutboxBinding<?, ?>> outboxes, Metrics metrics) {
    outboxes.forEach(binding -> bindings.put(binding.outbox().name(), binding));
    parkedCount = metrics.getCounter("outbox_parked_total");
  }

  /** Applies one write for the entry {@code due}. Returns null if that starts no attempt. */
  @Nullable Attempt startAttempt(StateTransaction transaction, DueTable.Due due, long round) {
    String id = due.id();
    StoredOutboxEntry.Builder entry =
        DueTable.OUTBOX.getQueued(transaction.overlay, due).toBuilder();
    OutboxBinding<?, ?> binding = bindings.get(entry.getOutbox());
    long nowMillis = transaction.nowMillis;
    if (binding == null) {
      entry
          .setLastError(ErrorCodes.UNSUPPORTED_COMMAND + ": " + describeUnsupported(entry.build()))
          .setNextAttemptMillis(nowMillis + UNSUPPORTED_DELAY_MILLIS);
      applyEntry(transaction, id, entry);
      return null;
    }
    RetryPolicy policy = binding.outbox().retryPolicy();
    if (entry.getFirstAttemptMillis() == 0) {
      entry.setFirstAttemptMillis(nowMillis);
    } else if (nowMillis - entry.getFirstAttemptMillis() >= policy.maxAge().toMillis()) {
      applyEntry(transaction, id, entry.clearNextAttemptMillis());
      parkedCount.increment();
      return null;
    }
    entry.setAttemptCount(entry.getAttemptCount() + 1);
    queueAfterBackoff(entry, policy, nowMillis + policy.attemptTimeout().toMillis());
    applyEntry(transaction, id, entry);
    return new Attempt(binding, transaction.getKey(), round, id, entry.build());
  }

  private Empty applyReport(Transaction publicTransaction, AttemptReport report) {
    var transaction = (StateTransaction) publicTransaction;
    StoredOutboxEntry entry = DueTable.OUTBOX.find(transaction.overlay, report.getId());
    if (entry == null
        || entry.getEnqueueVersion() != report.getEnqueueVersion()
        || (report.hasError() && entry.getAttemptCount() != report.getAttempt())) {
      throw new RejectedException(STALE_REPORT, "the entry is removed or in a later attempt");
    }
    OutboxBinding<?, ?> binding = bindings.get(entry.getOutbox());
    if (binding == null) {
      throw new RejectedException(ErrorCodes.UNSUPPORTED_COMMAND, describeUnsupported(entry));
    }
    if (report.hasError()) {
      StoredOutboxEntry.Builder failed = entry.toBuilder().setLastError(report.getError());
      // Without these two times the entry is parked, or an operator has just retried it.
      if (entry.getNextAttemptMillis() != 0 && entry.getFirstAttemptMillis() != 0) {
        queueAfterBackoff(failed, binding.outbox().retryPolicy(), transaction.nowMillis);
      }
      transaction.setStoredOutboxEntry(report.getId(), failed.build());
    } else {
      transaction.setStoredOutboxEntry(report.getId(), null);
      runCompletion(binding.outbox(), transaction, entry, report);
    }
    return Empty.INSTANCE;
  }

  private static <M, A> void runCompletion(
      Outbox<M, A> outbox, Transaction transaction, StoredOutboxEntry entry, AttemptReport report) {
    M message = outbox.messageCodec().decode(entry.getMessage().toByteArray());
    A answer = outbox.answerCodec().decode(report.getAnswer().toByteArray());
    outbox.completion().complete(transaction, report.getId(), message, answer);
  }

  /** The backoff ends early at the maximum age, so that the entry is parked on time. */
  private static void queueAfterBackoff(
      StoredOutboxEntry.Builder entry, RetryPolicy policy, long attemptEndMillis) {
    long backoffMillis =
        DueRecords.computeBackoffMillis(
            entry.getAttemptCount(),
            policy.initialBackoff().toMillis(),
            policy.maxBackoff().toMillis());
    long remainingMillis =
        policy.maxAge().toMillis() - (attemptEndMillis - entry.getFirstAttemptMillis());
    entry.setNextAttemptMillis(
        attemptEndMillis + Math.max(1, Math.min(backoffMillis, remainingMillis)));
  }

  private static void applyEntry(
      StateTransaction transaction, String id, StoredOutboxEntry.Builder entry) {
    transaction.setStoredOutboxEntry(id, entry.build());
    Writes.applyBookkeeping(transaction);
  }

  private static String describeUnsupported(StoredOutboxEntry entry) {
    return "the key's holder has not registered the outbox " + entry.getOutbox();
  }

  private static AttemptReport parseReport(byte[] bytes) {
    try {
      return AttemptReport.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
