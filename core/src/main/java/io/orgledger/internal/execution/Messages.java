package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.api.Codec;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.Operation;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.base.Throwables;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.TraceParent;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts between the public types and the messages that travel to a key's holder. */
public final class Messages {
  static final String REPORT_COMMAND = "orgledger.outbox.report";

  /** Decides a message at its receiver, and returns the receipt. */
  public static final String RECEIVE_COMMAND = "orgledger.message.receive";

  static final String RESERVED_KEY_MESSAGE =
      "key must not start with U+0000 and \"orgledger/due/\"";

  private Messages() {}

  /** Encodes a write whose resends are answered as any other duplicate. */
  public static Request encodeWrite(Write<?> write) {
    return encodeSubmission(write, 0);
  }

  /**
   * Encodes one call of an application. Every holder answers the resends of the returned request as
   * saved.
   *
   * @param submissionId a new random number
   */
  public static Request encodeSubmission(Write<?> write, long submissionId) {
    RequestId requestId = write.requestId();
    Request.Builder request =
        newRequest(write.key(), write.command(), wrapBytes(write.input()))
            .setIdHigh(requestId.fingerprintHigh())
            .setIdLow(requestId.fingerprintLow())
            .setRequestHash(toStoredHash(write.requestHash(), write.storesResult()))
            .setDiscardsResult(!write.storesResult())
            .setSubmissionId(submissionId);
    if (requestId.text() != null) {
      request.setIdText(ByteString.copyFromUtf8(requestId.text()));
    }
    if (requestId.timestampMillis() != null) {
      request.setIdTimestampMillis(requestId.timestampMillis());
    }
    return request.build();
  }

  /** Returns {@code request} itself if {@code parent} is null. */
  public static Request addTraceParent(Request request, @Nullable TraceParent parent) {
    return parent == null ? request : request.toBuilder().setTraceParent(parent).build();
  }

  /** Keeps a retry that expects a stored result from matching a write that has none. */
  static long toStoredHash(long requestHash, boolean storesResult) {
    return storesResult ? requestHash : ~requestHash;
  }

  public static <I> Request encodeQuery(String key, Query<I, ?> query, I input) {
    return newRequest(
            checkKey(key), query, ByteString.copyFrom(query.getInputCodec().encode(input)))
        .setKind(Request.Kind.KIND_QUERY)
        .build();
  }

  public static Request encodeExplain(String key) {
    return Request.newBuilder().setKey(checkKey(key)).setKind(Request.Kind.KIND_EXPLAIN).build();
  }

  public static Request encodeHolderRead(String key) {
    return Request.newBuilder().setKey(checkKey(key)).setKind(Request.Kind.KIND_HOLDER).build();
  }

  public static String checkKey(String key) {
    if (DueIndex.isIndexKey(Text.checkIdentifier("key", key, Limits.MAX_KEY_BYTES))) {
      throw new IllegalArgumentException(RESERVED_KEY_MESSAGE);
    }
    return key;
  }

  /**
   * Returns whether {@code request} has the outcome of an outbox attempt, which no caller can
   * repeat.
   */
  public static boolean isAttemptReport(Request request) {
    return request.getOperation().equals(REPORT_COMMAND);
  }

  /** Returns the rejection of a request that is too large to be sent, or null. */
  public static @Nullable Response findSizeViolation(Request request) {
    return findSizeViolation(request.getInput().size());
  }

  static @Nullable Response findSizeViolation(int inputBytes) {
    if (inputBytes <= Limits.MAX_INPUT_BYTES) {
      return null;
    }
    return createError(
        Response.Status.STATUS_REJECTED,
        ErrorCodes.LIMIT_EXCEEDED,
        "input has " + inputBytes + " bytes, limit is " + Limits.MAX_INPUT_BYTES);
  }

  /** Returns what the caller learns when the function of {@code operation} throws. */
  public static RejectedException toRejection(Operation<?, ?> operation, Throwable error) {
    try {
      if (error instanceof RejectedException rejection) {
        // A copy, since a subclass can override both methods.
        return new RejectedException(
            Objects.toString(rejection.getCode(), ""),
            Objects.toString(rejection.getMessage(), ""));
      }
      return new RejectedException(ErrorCodes.COMMAND_FAILED, operation + " threw " + error);
    } catch (Throwable failure) {
      return new RejectedException(
          ErrorCodes.COMMAND_FAILED, operation + " threw " + error.getClass().getName());
    }
  }

  public static Response createError(Response.Status status, String code, String message) {
    return Response.newBuilder()
        .setStatus(status)
        .setErrorCode(code)
        .setErrorMessage(message)
        .build();
  }

  public static <R> WriteResult<R> decodeWriteResult(Response response, Codec<R> codec) {
    boolean replayed =
        response.getStatus() == Response.Status.STATUS_DUPLICATE && !response.getSameSubmission();
    WriteResult.Status status =
        switch (getOutcome(response)) {
          case STATUS_SAVED -> WriteResult.Status.SAVED;
          case STATUS_DUPLICATE -> WriteResult.Status.DUPLICATE;
          case STATUS_REJECTED -> WriteResult.Status.REJECTED;
          case STATUS_UNAVAILABLE -> WriteResult.Status.UNAVAILABLE;
          case STATUS_UNKNOWN, STATUS_READ, UNRECOGNIZED -> WriteResult.Status.UNKNOWN;
        };
    // An empty result has nothing to lose.
    boolean hasNoValue =
        (response.getErrorCode().equals(ErrorCodes.ERASED)
                || response.getErrorCode().equals(ErrorCodes.RESULT_NOT_STORED))
            && !codec.equals(Codec.EMPTY);
    boolean saved = status == WriteResult.Status.SAVED || status == WriteResult.Status.DUPLICATE;
    return decodeResult(
        response,
        status,
        saved && !hasNoValue ? codec::decode : null,
        (sameStatus, round, version, value, code, message) ->
            new WriteResult<R>(sameStatus, round, version, value, code, message, replayed));
  }

  /** Returns the status for the caller. The response's own says what the key's log had to save. */
  public static Response.Status getOutcome(Response response) {
    if (response.getRejected() || response.getIsUnverified()) {
      return Response.Status.STATUS_REJECTED;
    }
    return response.getSameSubmission() ? Response.Status.STATUS_SAVED : response.getStatus();
  }

  public static <R> QueryResult<R> decodeQueryResult(Response response, Codec<R> codec) {
    return decodeQueryResultWith(response, codec::decode);
  }

  public static <R> QueryResult<R> decodeQueryResultWith(
      Response response, Function<byte[], R> decoder) {
    QueryResult.Status status =
        switch (response.getStatus()) {
          case STATUS_READ -> QueryResult.Status.OK;
          case STATUS_REJECTED -> QueryResult.Status.REJECTED;
          default -> QueryResult.Status.UNAVAILABLE;
        };
    return decodeResult(
        response, status, status == QueryResult.Status.OK ? decoder : null, QueryResult<R>::new);
  }

  private interface ResultConstructor<S, R, T> {
    T create(S status, long round, long version, @Nullable R value, String code, String message);
  }

  private static <S, R, T> T decodeResult(
      Response response,
      S status,
      @Nullable Function<byte[], R> decoder,
      ResultConstructor<S, R, T> result) {
    long round = response.getRound();
    long version = response.getVersion();
    if (decoder == null) {
      return result.create(
          status, round, version, null, response.getErrorCode(), response.getErrorMessage());
    }
    try {
      R value = decoder.apply(response.getResult().toByteArray());
      return result.create(status, round, version, value, "", "");
    } catch (Throwable error) {
      // The status must survive: a saved write is saved whatever the caller's codec does.
      return result.create(
          status,
          round,
          version,
          null,
          ErrorCodes.UNDECODABLE_RESULT,
          Throwables.toPrintable(error).toString());
    }
  }

  static ByteString wrapBytes(byte[] bytes) {
    return bytes.length == 0 ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static Request.Builder newRequest(
      String key, Operation<?, ?> operation, ByteString input) {
    return Request.newBuilder()
        .setKey(key)
        .setOperation(operation.getName())
        .setOperationVersion(operation.getVersion())
        .setInput(input);
  }
}
