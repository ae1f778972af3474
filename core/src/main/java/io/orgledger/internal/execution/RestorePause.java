package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.internal.execution.OutboxQueues.Front;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pause of a key that was imported from an export. It ends in two steps: the writes that an
 * operator repeats depend on the key's messages, but must precede its timers and other outboxes.
 */
final class RestorePause {
  /** The value of {@link StoredNames#PAUSED} after the first step. */
  private static final ByteString EXCEPT_MESSAGES = ByteString.copyFromUtf8("m");

  /** In an erasure, a holder below this level would end a pause with that value. */
  private static final int MIN_FEATURE_LEVEL = 4;

  private RestorePause() {}

  static <T extends StateReader & Transaction> void resumeMessages(T transaction) {
    if (transaction.getFeatureLevel() < MIN_FEATURE_LEVEL) {
      throw new RejectedException(
          ErrorCodes.INVALID, "resuming only messages needs feature level " + MIN_FEATURE_LEVEL);
    }
    // A key that the export lacks has an ordinary pause.
    if (findValue(transaction) != null || (transaction.isPaused() && transaction.isRestored())) {
      transaction.overlay.set(StoredNames.PAUSED, EXCEPT_MESSAGES);
    }
  }

  /** Returns the value of {@link StoredNames#PAUSED} after a pause, which stops messages too. */
  static ByteString selectPausedValue(StateReader view) {
    return findValue(view) == null ? ByteString.EMPTY : StoredNames.RESTORE_PAUSE;
  }

  /** Returns the value of {@link StoredNames#PAUSED} if the key has this pause, and else null. */
  static @Nullable ByteString findValue(StateReader view) {
    ByteString value = view.overlay.get(StoredNames.PAUSED);
    return StoredNames.RESTORE_PAUSE.equals(value) || EXCEPT_MESSAGES.equals(value) ? value : null;
  }

  /** Returns whether a pause of any kind stops the entries of {@code outbox}. */
  static boolean stopsOutbox(StateReader view, String outbox) {
    return view.isPaused()
        && !(deliversMessages(view) && StoredNames.MESSAGES.name().equals(outbox));
  }

  /** Returns the fronts of the queues that a paused key delivers. */
  static List<Front> listDeliveredFronts(StateReader view) {
    return deliversMessages(view)
        ? OutboxQueues.listFronts(view.overlay).stream()
            .filter(front -> StoredNames.MESSAGES.name().equals(front.outbox()))
            .toList()
        : List.of();
  }

  /** Returns the next due time of a paused key. */
  static long computeDueMillis(StateReader view) {
    List<Front> fronts = listDeliveredFronts(view);
    return fronts.isEmpty() ? OperationRunner.PAUSED_DUE_MILLIS : fronts.get(0).position().millis();
  }

  private static boolean deliversMessages(StateReader view) {
    return EXCEPT_MESSAGES.equals(view.overlay.get(StoredNames.PAUSED));
  }
}
