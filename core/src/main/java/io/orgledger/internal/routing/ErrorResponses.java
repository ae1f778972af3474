package io.orgledger.internal.routing;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;

/** The answers that the engine gives by itself, without running a request. */
public final class ErrorResponses {

  public static final Response OVERLOADED =
      createUnavailable(
          ErrorCodes.OVERLOADED, "the replica or the key has too many pending requests");
  public static final Response LOG_FULL =
      createUnavailable(
          ErrorCodes.OVERLOADED,
          "writes arrive faster than checkpoints or change records are stored");
  public static final Response MEMORY_FULL =
      createUnavailable(
          ErrorCodes.OVERLOADED, "keys are loaded faster than idle ones can be unloaded");
  public static final Response TOO_MANY_KEYS =
      createUnavailable(
          ErrorCodes.TOO_MANY_KEYS,
          "the key's owner holds as many keys as its heap allows; add replicas or raise -Xmx");
  static final Response COLD_KEY_BACKLOG =
      createUnavailable(
          ErrorCodes.OVERLOADED, "too many requests wait for keys that are not loaded");
  static final Response TIMEOUT =
      createUnavailable(ErrorCodes.TIMEOUT, "no answer within the timeout");
  static final Response NO_OWNER =
      createUnavailable(ErrorCodes.NO_OWNER, "no replica holds the key");
  static final Response CUT_OFF =
      createUnavailable(
          ErrorCodes.CUT_OFF, "the replica is cut off from its peers; retry on another");
  static final Response STOPPED = createUnavailable(ErrorCodes.STOPPED, "the replica is stopping");

  public static final Response STORE_READ_FAILED =
      createUnavailable(
          ErrorCodes.STORE_READ_FAILED, "an object of the key is absent, damaged or unreadable");

  private ErrorResponses() {}

  static boolean isOverloaded(Response response) {
    return response.getStatus() == Status.STATUS_UNAVAILABLE
        && response.getErrorCode().equals(ErrorCodes.OVERLOADED);
  }

  static Response createTooLarge(String reason) {
    return createUnavailable(ErrorCodes.LIMIT_EXCEEDED, reason);
  }

  public static Response createCorrupt(String reason) {
    return createUnavailable(ErrorCodes.CORRUPT_STATE, reason);
  }

  /** Returns {@code refusal} as the answer to a write that another attempt may have applied. */
  static Response toUnknown(Response refusal) {
    return Response.newBuilder()
        .setStatus(Status.STATUS_UNKNOWN)
        .setErrorCode(ErrorCodes.UNKNOWN)
        .setErrorMessage("the write may have been saved; last error: " + refusal.getErrorMessage())
        .build();
  }

  private static Response createUnavailable(String code, String message) {
    return Response.newBuilder()
        .setStatus(Status.STATUS_UNAVAILABLE)
        .setErrorCode(code)
        .setErrorMessage(message)
        .build();
  }
}
