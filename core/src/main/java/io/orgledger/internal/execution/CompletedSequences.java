package io.orgledger.internal.execution;

import io.orgledger.internal.proto.MessageAttempt;
import io.orgledger.internal.proto.MessageReceipts;
import io.orgledger.internal.proto.PendingSequences;
import java.util.Collections;
import java.util.List;

/**
 * The sequences that a sender has completed for one receiver: all below {@code firstPending}, and
 * those below the end of {@code pending} that it does not list. The set only grows (safety rule
 * 58).
 */
record CompletedSequences(long firstPending, PendingSequences pending) {
  static CompletedSequences of(MessageReceipts receipts) {
    return new CompletedSequences(receipts.getFirstPendingSequence(), receipts.getPending());
  }

  /** Returns the sequences that {@code attempt} reports, or only those below its first pending. */
  static CompletedSequences of(MessageAttempt attempt, boolean includesGaps) {
    return new CompletedSequences(
        attempt.getFirstPendingSequence(),
        includesGaps ? attempt.getPending() : PendingSequences.getDefaultInstance());
  }

  boolean contains(long sequence) {
    return sequence < firstPending
        || (sequence < pending.getEndSequence()
            && Collections.binarySearch(pending.getSequencesList(), sequence) < 0);
  }

  /** Returns the sequence from which none is known to be completed. */
  long getEndSequence() {
    return Math.max(firstPending, pending.getEndSequence());
  }

  /** Returns the union of both sets. Attempts arrive in any order. */
  CompletedSequences merge(CompletedSequences other) {
    if (other.pending.getEndSequence() > pending.getEndSequence()) {
      return other.merge(this);
    }
    long mergedFirst = Math.max(firstPending, other.firstPending);
    if (pending.getEndSequence() <= mergedFirst) {
      return new CompletedSequences(mergedFirst, PendingSequences.getDefaultInstance());
    }
    List<Long> sequences =
        pending.getSequencesList().stream()
            .filter(sequence -> !contains(sequence) && !other.contains(sequence))
            .toList();
    return new CompletedSequences(
        mergedFirst, pending.toBuilder().clearSequences().addAllSequences(sequences).build());
  }

  /** Returns {@code receipts} with this set, and without the receipts of its sequences. */
  MessageReceipts.Builder dropReceipts(MessageReceipts receipts) {
    MessageReceipts.Builder remaining =
        MessageReceipts.newBuilder().setFirstPendingSequence(firstPending);
    if (pending.getEndSequence() != 0) {
      remaining.setPending(pending);
    }
    receipts.getReceiptsList().stream()
        .filter(receipt -> !contains(receipt.getSequence()))
        .forEach(remaining::addReceipts);
    return remaining;
  }
}
