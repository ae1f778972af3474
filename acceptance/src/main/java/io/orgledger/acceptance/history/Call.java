package io.orgledger.acceptance.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;

/**
 * One attempt of a request, with its answer. Each event of a batch is a call of its own.
 *
 * @param startMicros Unix time, advanced by the recorder's monotonic clock
 * @param status the HTTP status, {@link #NO_RESPONSE} or {@link #NOT_SENT}
 * @param replayed whether the answer had {@code Idempotent-Replayed: true}
 */
public record Call(
    Request request,
    Phase phase,
    String replica,
    long startMicros,
    long endMicros,
    int status,
    boolean replayed,
    JsonNode response) {
  public static final int NO_RESPONSE = 0;
  public static final int NOT_SENT = -1;
  private static final Set<String> UNSAVED_CODES =
      Set.of("id_conflict", "outside_window", "command_failed");

  public Kind getKind() {
    return request.kind();
  }

  public long getVersion() {
    return response.path("version").asLong();
  }

  public long getRound() {
    return response.path("round").asLong();
  }

  public String getErrorCode() {
    return Json.getText(response.has("error") ? response.path("error") : response, "code");
  }

  /** Returns whether the answer is the owner's rejection of a write, which takes a version. */
  public boolean isSavedRejection() {
    return getKind().isWrite()
        && getOutcome() == Outcome.REJECTED
        && !UNSAVED_CODES.contains(getErrorCode())
        && (status == 409 || getVersion() > 0);
  }

  /** Returns whether the answer reports the result or rejection that is saved under the id. */
  public boolean isSavedAnswer() {
    return isSavedRejection() || (getKind().isWrite() && getOutcome().isSuccess());
  }

  /** Returns whether the answer claims that an earlier attempt saved it. */
  public boolean isRepeatedAnswer() {
    return replayed || getOutcome() == Outcome.DUPLICATE || isErasedAnswer();
  }

  public boolean isErasedAnswer() {
    return getErrorCode().equals("erased");
  }

  public Outcome getOutcome() {
    return switch (status) {
      case 200, 201 -> getSuccessOutcome();
      case 400, 404, 409, 422 -> Outcome.REJECTED;
      case 410 -> Outcome.DUPLICATE;
      case NOT_SENT, 429, 503 -> Outcome.UNAVAILABLE;
      case NO_RESPONSE, 504 -> Outcome.UNKNOWN;
      default -> Outcome.MALFORMED;
    };
  }

  private Outcome getSuccessOutcome() {
    if (getKind() != Kind.EVENT) {
      return replayed ? Outcome.DUPLICATE : Outcome.OK;
    }
    return switch (Json.getText(response, "status")) {
      case "saved" -> Outcome.OK;
      case "duplicate" -> Outcome.DUPLICATE;
      // Like 410, it reports an earlier write. The workload's events get no saved rejection.
      case "rejected" -> isErasedAnswer() ? Outcome.DUPLICATE : Outcome.REJECTED;
      case "unavailable" -> Outcome.UNAVAILABLE;
      case "unknown" -> Outcome.UNKNOWN;
      default -> Outcome.MALFORMED;
    };
  }
}
