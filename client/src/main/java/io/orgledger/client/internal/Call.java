package io.orgledger.client.internal;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.embedded.ResponseBatcher.Receiver;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One request, and what its attempts have shown so far. */
public final class Call {
  static final long NO_ATTEMPT = 0;
  private static final int OVERHEAD_BYTES = 400;

  final Request request;
  final long keyHash;
  final int requestBytes;
  final long deadlineNanos;
  final Executor executor;
  final Receiver receiver;

  /** The position in the submitted list. */
  final int index;

  /** The position in the table of pending calls. */
  int tableIndex;

  /** The attempt whose failure causes a retry. Earlier attempts can still bring a result. */
  long currentAttemptId = NO_ATTEMPT;

  long admissionNanos;
  long firstAttemptNanos;
  long lastAttemptNanos;

  /** The sequence number of the current attempt in the window of its link. */
  long windowSequence;

  int failureCount;

  /** Whether the latest failure was a refusal for overload, and the number of such refusals. */
  boolean isOverloaded;

  int overloadCount;

  /** The earliest time of the next attempt of a slow call. */
  long retryNanos;

  /** When the call began to wait for its link. */
  long queuedNanos;

  boolean hinted;
  boolean completed;

  private int openAttemptCount;
  private boolean hasUnknownAttempt;
  private @Nullable Response lastError;

  /**
   * Creates a call whose result goes to {@code receiver}, with {@code index}, on {@code executor}.
   */
  public Call(
      Request request, long deadlineNanos, Executor executor, Receiver receiver, int index) {
    this.request = request;
    this.deadlineNanos = deadlineNanos;
    this.executor = executor;
    this.receiver = receiver;
    this.index = index;
    keyHash = Text.computeHash(request.getKey());
    requestBytes = request.getSerializedSize();
  }

  long getHeapBytes() {
    return (long) requestBytes + OVERHEAD_BYTES;
  }

  void startAttempt(long attemptId, long nowNanos) {
    if (failureCount == 0 && openAttemptCount == 0) {
      firstAttemptNanos = nowNanos;
    }
    lastAttemptNanos = nowNanos;
    currentAttemptId = attemptId;
    openAttemptCount++;
  }

  /**
   * Returns whether an attempt at {@code nowNanos} could still be open at the deadline, and so turn
   * "not applied" into "unknown". The first half of a timeout always allows attempts.
   */
  boolean isTooLateForAttempt(long nowNanos, long marginNanos) {
    long remainingNanos = deadlineNanos - nowNanos;
    return remainingNanos < Math.min(marginNanos, nowNanos - admissionNanos)
        && request.getKind() == Request.Kind.KIND_WRITE
        && !mayBeApplied();
  }

  /** Records the end of an attempt, and returns whether {@code response} is definitive. */
  boolean finishAttempt(Response response) {
    openAttemptCount--;
    return switch (response.getStatus()) {
      case STATUS_SAVED, STATUS_DUPLICATE, STATUS_READ -> true;
      case STATUS_REJECTED -> {
        lastError = response;
        // An unsaved rejection says nothing about an attempt that is still on its way. A restore
        // can end even a conflict.
        yield !mayBeApplied();
      }
      case STATUS_UNAVAILABLE -> {
        lastError = response;
        // Only an operator ends a quarantine or adds capacity.
        yield !mayBeApplied()
            && (response.getErrorCode().equals(ErrorCodes.QUARANTINED)
                || response.getErrorCode().equals(ErrorCodes.TOO_MANY_KEYS));
      }
      case STATUS_UNKNOWN, UNRECOGNIZED -> {
        lastError = response;
        hasUnknownAttempt = true;
        yield false;
      }
    };
  }

  /** Returns the result of a call that ends without a definitive response. */
  Response createFailure(String code, String message) {
    String detail =
        lastError == null
            ? ""
            : "; last attempt: " + lastError.getErrorCode() + ": " + lastError.getErrorMessage();
    if (mayBeApplied()) {
      return Messages.createError(Status.STATUS_UNKNOWN, ErrorCodes.UNKNOWN, message + detail);
    }
    return lastError != null && lastError.getStatus() == Status.STATUS_UNAVAILABLE
        ? lastError
        : Messages.createError(Status.STATUS_UNAVAILABLE, code, message + detail);
  }

  private boolean mayBeApplied() {
    return request.getKind() == Request.Kind.KIND_WRITE
        && (hasUnknownAttempt || openAttemptCount > 0);
  }
}
