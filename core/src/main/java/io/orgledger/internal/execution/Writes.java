package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.state.Mutation;
import io.orgledger.internal.state.PagePins;
import io.orgledger.internal.state.StoredRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies transactions to the state. Everything that can miss a page or reject comes before the one
 * call that changes the state.
 */
final class Writes {
  private static final int MAX_ERROR_LENGTH = 1024;

  private Writes() {}

  /**
   * Runs {@code command} and applies its changes, with the id of {@code request} if there is one.
   * Returns the result, or null after a page miss.
   *
   * @throws RejectedException if nothing was applied for another reason
   */
  static @Nullable ByteString applyCommand(
      MonitoredOperation<StateTransaction> command,
      StateTransaction transaction,
      ByteString input,
      @Nullable Request request,
      PagePins pins) {
    try {
      ByteString result = command.run(transaction, input, pins);
      if (result == null) {
        return null;
      }
      long nextDueMillis = transaction.computeNextDueMillis();
      long delayStartMillis = transaction.computeDelayStartMillis();
      List<Mutation> mutations = transaction.overlay.getMutations();
      transaction.checkWriteSize();
      String violation = transaction.state.findLimitViolation(mutations, result, pins);
      if (violation != null) {
        throw new RejectedException(ErrorCodes.LIMIT_EXCEEDED, violation);
      }
      List<StoredRequest> requests =
          request == null ? List.of() : List.of(StoredRequest.of(request, result));
      transaction.state.applyWrite(mutations, requests, transaction.nowMillis, nextDueMillis);
      transaction.state.setDelayStartMillis(delayStartMillis);
      return result;
    } finally {
      transaction.close();
    }
  }

  /** Applies a change of a timer or outbox entry, which must succeed even on a full key. */
  static void applyBookkeeping(StateTransaction transaction) {
    long nextDueMillis = transaction.computeNextDueMillis();
    long delayStartMillis = transaction.computeDelayStartMillis();
    transaction.state.applyWrite(
        transaction.overlay.getMutations(), List.of(), transaction.nowMillis, nextDueMillis);
    transaction.state.setDelayStartMillis(delayStartMillis);
  }

  /** Bounds application text that is stored or sent. */
  static String truncateError(@Nullable String message) {
    if (message == null) {
      return "";
    }
    return message.length() <= MAX_ERROR_LENGTH ? message : message.substring(0, MAX_ERROR_LENGTH);
  }
}
