package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.orgledger.api.Application.OutboxBinding;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Erasure;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Outbox;
import io.orgledger.api.Outbox.RetryPolicy;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.proto.AttemptReport;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.proto.StoredOutboxEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes that advance an outbox entry.
 *
 * <ul>
 *   <li>Due: count an attempt and queue the entry for after its timeout and backoff, so that a
 *       holder that dies during the attempt leaves nothing to recover.
 *   <li>A renewal of the latest attempt, whose handler is not called yet: restart its timeout.
 *   <li>Due and past its maximum age: park it, outside the due queue.
 *   <li>An answer, from any attempt: remove it and run the completion. If it is gone, run the late
 *       completion.
 *   <li>An error from the latest attempt: record it, and queue the entry for after its backoff.
 *   <li>An abandoned latest attempt: the same without a backoff. Its receiver may still act, so the
 *       attempt's deadline stays.
 * </ul>
 */
final class OutboxTransitions {
  /** The rejection of a report whose entry is gone, replaced, or in a later attempt. */
  static final String STALE_REPORT = "stale_report";

  private static final long UNSUPPORTED_DELAY_MILLIS = 10_000;
  private static final long CLOCK_CONFLICT_DELAY_MILLIS = 2_000;

  private static final Codec<AttemptReport> REPORT_CODEC =
      Codec.of(AttemptReport::toByteArray, OutboxTransitions::parseReport);

  /** Saves the outcome of an attempt, at whichever replica holds the key by then. */
  final Command<AttemptReport, Empty> reportCommand =
      Command.of(Messages.REPORT_COMMAND, 1, REPORT_CODEC, Codec.EMPTY, this::applyReport);

  /** Confirms there that a delayed attempt may still start. Its input has no outcome. */
  final Command<AttemptReport, Empty> renewCommand =
      Command.of("orgledger.outbox.renew", 1, REPORT_CODEC, Codec.EMPTY, this::renewAttempt);

  private final Map<OutboxVersion, OutboxBinding<?, ?>> bindings = new HashMap<>();
  private final InvocationInterceptor interceptor;
  private final UnsupportedWork unsupportedWork;
  private final Metrics.Counter parkedCount;

  /** Performs one attempt on the protocol thread, and runs one of its callbacks there. */
  interface DirectHandler {
    void deliver(ByteString message, Consumer<ByteString> onAnswer, Consumer<String> onError);
  }

  /**
   * A delivery that may start once the write that counted it is saved.
   *
   * @param directHandler replaces the handler of {@code binding}, unless it is null
   */
  record Attempt(
      OutboxBinding<?, ?> binding,
      String key,
      long round,
      String id,
      StoredOutboxEntry entry,
      ByteString message,
      @Nullable DirectHandler directHandler) {
    Attempt withDirectHandler(DirectHandler handler) {
      return new Attempt(binding, key, round, id, entry, message, handler);
    }
  }

  private record OutboxVersion(String name, int version) {
    OutboxVersion(StoredOutboxEntry entry) {
      this(entry.getOutbox(), DueRecords.getMessageVersion(entry));
    }
  }

  OutboxTransitions(
      List<OutboxBinding<?, ?>> outboxes,
      InvocationInterceptor interceptor,
      UnsupportedWork unsupportedWork,
      Metrics metrics) {
    this.unsupportedWork = unsupportedWork;
    this.interceptor = interceptor;
    for (OutboxBinding<?, ?> binding : outboxes) {
      bindings.put(new OutboxVersion(binding.outbox().name(), binding.outbox().version()), binding);
    }
    parkedCount = metrics.getCounter("outbox_parked_total");
  }

  /**
   * Returns {@code entry} on a clock that has stepped back. A parked one that is too old by that
   * clock too stays parked, since the retry of a queued entry would not restart its maximum age.
   */
  StoredOutboxEntry restartDelay(StoredOutboxEntry entry, long nowMillis) {
    StoredOutboxEntry.Builder adjusted = Delays.adjustToClock(entry, nowMillis);
    OutboxBinding<?, ?> binding = bindings.get(new OutboxVersion(entry));
    if (entry.getNextAttemptMillis() == 0
        && binding != null
        && Delays.getAgeMillis(adjusted, nowMillis)
            >= binding.outbox().retryPolicy().maxAge().toMillis()) {
      adjusted.clearNextAttemptMillis();
    }
    return adjusted.build();
  }

  /** Applies one write for the due entry {@code stored}. Returns null if that starts no attempt. */
  @Nullable Attempt startAttempt(
      StateTransaction transaction, String id, StoredOutboxEntry stored, long round) {
    long nowMillis = transaction.nowMillis;
    StoredOutboxEntry.Builder entry = Delays.adjustToClock(stored, nowMillis);
    OutboxBinding<?, ?> binding = bindings.get(new OutboxVersion(stored));
    // An attempt whose completion cannot run would only repeat the external effect.
    QuarantineEntry quarantined =
        interceptor
            .quarantine()
            .checkRun(
                transaction.getKey(),
                InvocationInterceptor.getOutboxOperation(stored.getOutbox()),
                /* input= */ null);
    if (binding == null) {
      unsupportedWork.recordWait(describeUnsupported(stored));
    }
    if (binding == null || quarantined != null) {
      entry.setLastError(
          quarantined != null
              ? ErrorCodes.QUARANTINED + ": " + QuarantinedException.describeEntry(quarantined)
              : ErrorCodes.UNSUPPORTED_COMMAND + ": " + describeUnsupported(stored));
      applyEntry(transaction, id, Delays.startDelay(entry, nowMillis, UNSUPPORTED_DELAY_MILLIS));
      return null;
    }
    RetryPolicy policy = binding.outbox().retryPolicy();
    long maxAgeMillis = policy.maxAge().toMillis();
    if (entry.getFirstAttemptMillis() == 0 && transaction.mayLackAttempts(stored)) {
      entry.setFirstAttemptMillis(stored.getEnqueueMillis());
    }
    if (entry.getFirstAttemptMillis() == 0) {
      entry.setFirstAttemptMillis(nowMillis);
    } else if (Delays.getAgeMillis(entry, nowMillis) >= maxAgeMillis) {
      // If only lateness makes the entry too old, the clock may be ahead, and its return unparks
      // the entry. One that is parked on schedule must stay so, even if a clock falls behind.
      boolean reversible = Delays.getAgeMillis(entry, stored.getNextAttemptMillis()) < maxAgeMillis;
      entry.clearNextAttemptMillis().setDelayStartMillis(reversible ? nowMillis : 0);
      applyEntry(transaction, id, entry);
      parkedCount.increment();
      return null;
    } else if (Delays.getAgeMillis(entry, transaction.time.latestMillis()) >= maxAgeMillis) {
      entry.setLastError("not sent: the clock of the holder or the store is past the maximum age");
      applyEntry(transaction, id, Delays.startDelay(entry, nowMillis, CLOCK_CONFLICT_DELAY_MILLIS));
      return null;
    }
    entry
        .setAttemptCount(entry.getAttemptCount() + 1)
        .setEarlierDeadlineMillis(entry.getAttemptDeadlineMillis())
        .setAttemptDeadlineMillis(nowMillis + policy.attemptTimeout().toMillis());
    queueAfterBackoff(entry, policy, nowMillis, policy.attemptTimeout().toMillis());
    ByteString message = Payloads.readMessage(transaction.overlay, id, stored);
    transaction.recordDelivery(binding.outbox());
    applyEntry(transaction, id, entry);
    return new Attempt(
        binding,
        transaction.getKey(),
        round,
        id,
        entry.build(),
        message,
        /* directHandler= */ null);
  }

  /** Returns the registered definition of the outbox of {@code entry}, or null. */
  @Nullable Outbox<?, ?> findOutbox(StoredOutboxEntry entry) {
    OutboxBinding<?, ?> binding = bindings.get(new OutboxVersion(entry));
    return binding == null ? null : binding.outbox();
  }

  /** Returns the entry that {@code report} is about, or null if it is removed or replaced. */
  private static @Nullable StoredOutboxEntry findEntry(
      StateTransaction transaction, AttemptReport report) {
    StoredOutboxEntry entry =
        OutboxRecords.findEntry(
            DueTable.OUTBOX.find(transaction.overlay, report.getId()), report.getOutbox());
    return entry != null && entry.getEnqueueVersion() == report.getEnqueueVersion() ? entry : null;
  }

  private Empty renewAttempt(Transaction publicTransaction, AttemptReport report) {
    var transaction = (StateTransaction) publicTransaction;
    long nowMillis = transaction.readTimeMillis();
    StoredOutboxEntry stored = findEntry(transaction, report);
    if (stored == null
        || stored.getAttemptCount() != report.getAttempt()
        || stored.getAttemptDeadlineMillis() <= nowMillis
        || !isQueuedByAttempt(stored)
        || RestorePause.stopsOutbox(transaction, stored.getOutbox())) {
      throw new RejectedException(STALE_REPORT, "the attempt has ended, or the key is paused");
    }
    RetryPolicy policy = getBinding(stored).outbox().retryPolicy();
    long timeoutMillis = policy.attemptTimeout().toMillis();
    StoredOutboxEntry.Builder entry =
        Delays.adjustToClock(stored, nowMillis).setAttemptDeadlineMillis(nowMillis + timeoutMillis);
    queueAfterBackoff(entry, policy, nowMillis, timeoutMillis);
    transaction.putStoredOutboxEntry(report.getId(), entry.build());
    return Empty.INSTANCE;
  }

  /** Returns false if {@code entry} is parked, or an operator has just unparked it. */
  private static boolean isQueuedByAttempt(StoredOutboxEntry entry) {
    return entry.getNextAttemptMillis() != 0 && entry.getFirstAttemptMillis() != 0;
  }

  private OutboxBinding<?, ?> getBinding(StoredOutboxEntry entry) {
    OutboxBinding<?, ?> binding = bindings.get(new OutboxVersion(entry));
    if (binding == null) {
      throw new RejectedException(ErrorCodes.UNSUPPORTED_COMMAND, describeUnsupported(entry));
    }
    return binding;
  }

  private Empty applyReport(Transaction publicTransaction, AttemptReport report) {
    var transaction = (StateTransaction) publicTransaction;
    StoredOutboxEntry entry = findEntry(transaction, report);
    if (entry == null || report.hasError()) {
      transaction.exemptFromStateLimit();
    }
    if (entry == null) {
      applyLateAnswer(transaction, report);
      return Empty.INSTANCE;
    }
    if (report.hasError() && entry.getAttemptCount() != report.getAttempt()) {
      throw new RejectedException(STALE_REPORT, "the entry is in a later attempt");
    }
    OutboxBinding<?, ?> binding = getBinding(entry);
    if (report.hasError()) {
      StoredOutboxEntry.Builder failed =
          Delays.adjustToClock(entry, transaction.readTimeMillis()).setLastError(report.getError());
      if (!report.getAbandoned()) {
        failed.setAttemptDeadlineMillis(failed.getEarlierDeadlineMillis());
      }
      if (isQueuedByAttempt(entry)) {
        StoredOutboxEntry.Builder requeued = failed.clone();
        if (report.getAbandoned()) {
          Delays.startDelay(requeued, transaction.nowMillis, 0);
        } else {
          queueAfterBackoff(requeued, binding.outbox().retryPolicy(), transaction.nowMillis, 0);
        }
        // The attempt's start has queued the entry for after a backoff, which a late error must not
        // repeat.
        if (requeued.getNextAttemptMillis() < failed.getNextAttemptMillis()) {
          failed = requeued;
        }
      }
      transaction.putStoredOutboxEntry(report.getId(), failed.build());
    } else {
      ByteString message = Payloads.readMessage(transaction.overlay, report.getId(), entry);
      transaction.removeStoredOutboxEntry(entry.getOutbox(), report.getId());
      runCompletion(binding.outbox(), /* isLate= */ false, transaction, message, report);
    }
    return Empty.INSTANCE;
  }

  private void applyLateAnswer(StateTransaction transaction, AttemptReport report) {
    // The completion could store an erased message again.
    Erasure erasure = transaction.findErasure();
    if (erasure != null && report.getEnqueueVersion() < erasure.version()) {
      throw new RejectedException(STALE_REPORT, "the entry is erased");
    }
    OutboxBinding<?, ?> binding =
        bindings.get(new OutboxVersion(report.getOutbox(), report.getMessageVersion()));
    if (!report.hasMessage() || binding == null) {
      throw new RejectedException(STALE_REPORT, "the entry is removed");
    }
    runCompletion(binding.outbox(), /* isLate= */ true, transaction, report.getMessage(), report);
  }

  private <M, A> void runCompletion(
      Outbox<M, A> outbox,
      boolean isLate,
      StateTransaction transaction,
      ByteString encodedMessage,
      AttemptReport report) {
    Outbox.Completion<M, A> completion = isLate ? outbox.lateCompletion() : outbox.completion();
    if (completion != null) {
      transaction.recordDelivery(outbox);
      String operation = InvocationInterceptor.getOutboxOperation(outbox.name());
      interceptor.checkNotQuarantined(transaction.getKey(), operation);
      interceptor.guard().setOperation(operation);
      M message = outbox.messageCodec().decode(encodedMessage.toByteArray());
      A answer = outbox.answerCodec().decode(report.getAnswer().toByteArray());
      completion.complete(transaction, ScheduledItems.toLocalId(report.getId()), message, answer);
    }
  }

  /**
   * Queues {@code entry} for after {@code attemptMillis} and the backoff. The backoff ends early at
   * the maximum age, so that the entry is parked on time.
   */
  private static void queueAfterBackoff(
      StoredOutboxEntry.Builder entry, RetryPolicy policy, long nowMillis, long attemptMillis) {
    long backoffMillis =
        DueRecords.computeBackoffMillis(
            entry.getAttemptCount(),
            policy.initialBackoff().toMillis(),
            policy.maxBackoff().toMillis());
    long remainingMillis =
        policy.maxAge().toMillis() - Delays.getAgeMillis(entry, nowMillis + attemptMillis);
    Delays.startDelay(
        entry, nowMillis, attemptMillis + Math.max(1, Math.min(backoffMillis, remainingMillis)));
  }

  private static void applyEntry(
      StateTransaction transaction, String id, StoredOutboxEntry.Builder entry) {
    transaction.putStoredOutboxEntry(id, entry.build());
    transaction.applyBookkeeping();
  }

  private static String describeUnsupported(StoredOutboxEntry entry) {
    return "the key's holder has not registered the outbox "
        + entry.getOutbox()
        + " version "
        + DueRecords.getMessageVersion(entry);
  }

  private static AttemptReport parseReport(byte[] bytes) {
    // The message and the answer share the array, which halves the heap of a large report.
    CodedInputStream input = Messages.wrapBytes(bytes).newCodedInput();
    input.enableAliasing(true);
    try {
      return AttemptReport.parseFrom(input);
    } catch (IOException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
