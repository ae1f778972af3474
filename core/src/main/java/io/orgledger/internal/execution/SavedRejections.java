package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.StoredRejection;
import io.orgledger.internal.state.CapturedChange;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.time.TimeInterval;
import java.util.List;

/**
 * A command's rejection as the result of a write that changes no entry. No timeout can stop an
 * attempt that waits in a paused process, so only the saved id keeps it from being applied after
 * its retry was rejected.
 */
final class SavedRejections {
  private SavedRejections() {}

  /** Applies the write that saves {@code rejection} under the id, and returns its result. */
  static ByteString applyRejection(
      KeyState state, Request request, long round, RejectedException rejection, TimeInterval time) {
    ByteString result =
        StoredRejection.newBuilder()
            .setCode(Writes.truncateError(rejection.getCode()))
            .setMessage(Writes.truncateError(rejection.getMessage()))
            .build()
            .toByteString();
    var origin =
        new CapturedChange.Origin(
            request.getOperation(),
            request.getOperationVersion(),
            // An erasure may have overtaken the plan, which has the erased values. A message has
            // its sender's content, which no erasure of that key would remove here.
            ErrorCodes.STALE_PLAN.equals(rejection.getCode())
                    || MessageTransitions.FIRST_ATTEMPT_REJECTED.equals(rejection.getCode())
                ? ByteString.EMPTY
                : request.getInput(),
            request,
            result,
            /* isRejected= */ true);
    state.captureChange(origin, List.of(), time.earliestMillis(), new PagePins());
    state.applyWrite(
        List.of(),
        List.of(StoredRequest.of(request, result, /* rejected= */ true, round)),
        time.latestMillis(),
        state.getNextDueMillis());
    return result;
  }

  /** Sets the error of {@code response} to the one in the stored {@code result}. */
  static Response.Builder setError(Response.Builder response, ByteString result) {
    response.setRejected(true);
    try {
      StoredRejection rejection = StoredRejection.parseFrom(result);
      return response.setErrorCode(rejection.getCode()).setErrorMessage(rejection.getMessage());
    } catch (InvalidProtocolBufferException e) {
      // An import can supply any bytes.
      return response.setErrorCode(ErrorCodes.UNDECODABLE_RESULT).setErrorMessage(e.toString());
    }
  }
}
