package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.execution.OperationRunner.PageMiss;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.state.KeyState;
import org.jspecify.annotations.Nullable;

/** Creates the outcomes of an {@link OperationRunner}. */
final class Outcomes {
  static final Outcome PAGE_MISS = new PageMiss();

  private Outcomes() {}

  static Outcome createWriteAnswer(Response.Builder response, ByteString result, boolean rejected) {
    return createWriteAnswer(response, result, rejected, /* afterSave= */ null);
  }

  static Outcome createWriteAnswer(
      Response.Builder response,
      ByteString result,
      boolean rejected,
      @Nullable Runnable afterSave) {
    return new Completed(
        (rejected ? SavedRejections.setError(response, result) : response.setResult(result))
            .build(),
        afterSave);
  }

  static Outcome createAnswer(Status status, long round, long version, ByteString result) {
    return new Completed(newResponse(status, round, version).setResult(result).build(), null);
  }

  static Outcome createErasedAnswer(
      Response.Builder response, RequestLookup.Duplicate duplicate, String reason) {
    response
        .setRejected(duplicate.rejected())
        .setErrorCode(ErrorCodes.ERASED)
        .setErrorMessage(
            "a request with this id was %s at version %d, and its answer %s"
                .formatted(
                    duplicate.rejected() ? "rejected" : "applied", duplicate.version(), reason));
    return new Completed(response.build(), null);
  }

  static Outcome createUnsupported(long round, KeyState state, Request request) {
    return createError(
        Status.STATUS_UNAVAILABLE,
        round,
        state,
        ErrorCodes.UNSUPPORTED_COMMAND,
        OperationTable.describeUnsupported(request.getOperation(), request.getOperationVersion()));
  }

  static Outcome createError(
      Status status, long round, KeyState state, String code, @Nullable String message) {
    Response response =
        newResponse(status, round, state.getVersion())
            .setErrorCode(Writes.truncateError(code))
            .setErrorMessage(Writes.truncateError(message))
            .build();
    return new Completed(response, null);
  }

  /** A duplicate repeats the round of the first answer. */
  static Response.Builder newDuplicateResponse(
      long currentRound, RequestLookup.Duplicate duplicate) {
    long round = duplicate.round() == 0 ? currentRound : duplicate.round();
    return newResponse(Status.STATUS_DUPLICATE, round, duplicate.version())
        .setSameSubmission(duplicate.isSameSubmission());
  }

  static Response.Builder newResponse(Status status, long round, long version) {
    return Response.newBuilder().setStatus(status).setRound(round).setVersion(version);
  }
}
