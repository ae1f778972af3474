package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.page.WriteRefusedException;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.state.CapturedChange;
import io.orgledger.internal.tree.WriteTooLargeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a command as one write, for a request or a timer. */
final class Writes {
  private static final int MAX_ERROR_LENGTH = 1024;

  private Writes() {}

  /**
   * Runs {@code command} and applies its changes, with the id of {@code request} if there is one,
   * whose record gets {@code round}. Returns the result, or null after a page miss.
   *
   * @throws RejectedException if nothing was applied for another reason
   */
  static @Nullable ByteString applyCommand(
      MonitoredOperation<StateTransaction> command,
      StateTransaction transaction,
      ByteString input,
      @Nullable Request request,
      long round,
      PagePins pins) {
    if (request != null && request.hasTraceParent()) {
      transaction.setTraceParent(request.getTraceParent());
    }
    try {
      ByteString result = command.run(transaction, input, pins);
      if (result == null) {
        ReadLimit.checkPages(pins);
        return null;
      }
      List<StoredRequest> requests =
          request == null
              ? List.of()
              : List.of(
                  StoredRequest.of(
                      request,
                      request.getDiscardsResult() ? ByteString.EMPTY : result,
                      /* rejected= */ false,
                      round));
      var origin =
          new CapturedChange.Origin(
              command.getName(),
              command.getVersion(),
              // A message has its sender's content, which no erasure of that key would remove here.
              command.isReserved() ? ByteString.EMPTY : input,
              request,
              requests.isEmpty() ? ByteString.EMPTY : requests.get(0).result(),
              /* isRejected= */ false);
      try {
        transaction.applyWithinLimits(result, requests, origin, pins);
      } catch (PageMissException e) {
        ReadLimit.checkPages(pins);
        throw e;
      } catch (RejectedException | WriteRefusedException | WriteTooLargeException e) {
        throw e;
      } catch (RuntimeException e) {
        command.reportFatalError(e);
        throw e;
      }
      return result;
    } finally {
      transaction.close();
    }
  }

  /** Bounds application text that is stored or sent. */
  static String truncateError(@Nullable String message) {
    if (message == null) {
      return "";
    }
    return message.length() <= MAX_ERROR_LENGTH ? message : message.substring(0, MAX_ERROR_LENGTH);
  }
}
