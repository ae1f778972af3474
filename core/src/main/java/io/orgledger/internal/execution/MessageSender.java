package io.orgledger.internal.execution;

import io.orgledger.api.Outbox.RetryPolicy;
import io.orgledger.internal.execution.OutboxQueues.Front;
import io.orgledger.internal.proto.MessageAttempt;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.FeatureLevel;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Attempts due messages within their {@link MessageWindow} and {@link ReceiverPermits}. */
final class MessageSender {
  /** The due messages after a given one that a write may attempt in its place, or postpone too. */
  private static final int LOOKAHEAD_COUNT = 128;

  private final OutboxTransitions outboxes;
  private final MessageTransitions messages;
  private final OutboxDispatcher dispatcher;
  private final ReceiverPermits receiverPermits;

  MessageSender(
      OutboxTransitions outboxes,
      MessageTransitions messages,
      OutboxDispatcher dispatcher,
      ReceiverPermits receiverPermits) {
    this.outboxes = outboxes;
    this.messages = messages;
    this.dispatcher = dispatcher;
    this.receiverPermits = receiverPermits;
  }

  /**
   * Returns the message at or soon after the due {@code front} that {@link #advanceMessage} must
   * get. Returns null if the key waits for a permit.
   */
  @Nullable Front requestGrant(StateTransaction transaction, Front front) {
    String key = transaction.getKey();
    Front selected = selectMessage(transaction, front);
    if (selected == null) {
      receiverPermits.addWaitingSender(getReceiverId(front), key);
      dispatcher.cancelGrant(key, getEntry(transaction, front));
      return null;
    }
    // A postponement needs no permit.
    return receiverPermits.getUnresponsiveMillis(getReceiverId(selected)) > 0
            || dispatcher.requestGrant(key, getEntry(transaction, selected))
        ? selected
        : null;
  }

  private @Nullable Front selectMessage(StateTransaction transaction, Front front) {
    return receiverPermits.isBlocking(getReceiverId(front))
        ? listDueAfter(transaction, front)
            .filter(later -> !receiverPermits.isBlocking(getReceiverId(later)))
            .findFirst()
            .orElse(null)
        : front;
  }

  /** Applies one write. Returns the action that starts its attempt, or null if it has none. */
  @Nullable Runnable advanceMessage(
      StateTransaction transaction, KeyState state, Front due, long round, Submitter submitter) {
    StoredOutboxEntry entry = getEntry(transaction, due);
    MessageAttempt header = findHeaderOrPostpone(transaction, due);
    OutboxTransitions.Attempt attempt =
        header == null
            ? null
            : outboxes.startAttempt(transaction, due.position().id(), entry, round);
    if (header == null || attempt == null) {
      dispatcher.cancelGrant(transaction.getKey(), entry);
      return null;
    }
    // A holder of release 0.3.0 would take the rejection of a first attempt for a receipt.
    if (attempt.entry().getAttemptCount() == 1
        && transaction.getFeatureLevel() >= FeatureLevel.LEVEL_4.getNumber()) {
      header = header.toBuilder().setIsFirst(true).build();
    }
    Submitter ordered = new CausalFloor().orderWritesAfter(state.getChangeTime(), submitter);
    return dispatcher.reserve(
        attempt.withDirectHandler(messages.createHandler(attempt.key(), header, ordered)), ordered);
  }

  /** Returns the header of the attempt, or null after a write that postpones the message. */
  private @Nullable MessageAttempt findHeaderOrPostpone(StateTransaction transaction, Front due) {
    long unresponsiveMillis = receiverPermits.getUnresponsiveMillis(getReceiverId(due));
    if (unresponsiveMillis > 0) {
      postponeMessages(
          transaction, due, unresponsiveMillis, "the receiver has not answered earlier messages");
      return null;
    }
    MessageWindow.Position position =
        MessageWindow.findPosition(transaction.overlay, due.position().id());
    if (position instanceof MessageWindow.Inside inside) {
      return inside.header();
    }
    // Messages with one due time are attempted in the order of their sequences.
    postponeMessages(
        transaction,
        due,
        ((MessageWindow.Outside) position).retryMillis() - transaction.nowMillis,
        MessageWindow.SIZE + " earlier messages to the receiver are pending");
    return null;
  }

  /** Applies one write that queues {@code first} again, with later due messages to its receiver. */
  private static void postponeMessages(
      StateTransaction transaction, Front first, long delayMillis, String reason) {
    RetryPolicy policy = MessageTransitions.RETRY_POLICY;
    long boundedMillis =
        Math.min(
            policy.maxBackoff().plus(policy.attemptTimeout()).toMillis(),
            Math.max(policy.initialBackoff().toMillis(), delayMillis));
    List<Front> postponed =
        Stream.concat(Stream.of(first), listDueAfter(transaction, first))
            .filter(due -> getReceiverId(due).equals(getReceiverId(first)))
            .filter(due -> due.position().id().compareTo(first.position().id()) >= 0)
            .toList();
    for (Front due : postponed) {
      StoredOutboxEntry.Builder entry =
          Delays.adjustToClock(getEntry(transaction, due), transaction.nowMillis)
              .setLastError("not sent: " + reason);
      transaction.putStoredOutboxEntry(
          due.position().id(),
          Delays.startDelay(entry, transaction.nowMillis, boundedMillis).build());
    }
    transaction.applyBookkeeping();
  }

  private static Stream<Front> listDueAfter(StateTransaction transaction, Front due) {
    return due
        .getQueue()
        .listAfter(transaction.overlay, due.position(), transaction.nowMillis, LOOKAHEAD_COUNT)
        .stream()
        .map(position -> new Front(position, due.outbox()));
  }

  private static StoredOutboxEntry getEntry(StateTransaction transaction, Front due) {
    return due.selectEntry(
        DueTable.OUTBOX.getIndexed(transaction.overlay, due.getQueue(), due.position()));
  }

  private static String getReceiverId(Front due) {
    return MessageWindow.getReceiverId(due.position().id());
  }
}
