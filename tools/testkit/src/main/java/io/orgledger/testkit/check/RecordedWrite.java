package io.orgledger.testkit.check;

import io.orgledger.api.ErrorCodes;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All attempts with one request id. */
final class RecordedWrite {
  final List<Attempt> attempts = new ArrayList<>(1);

  /** The first answer that says that the write is saved. */
  @Nullable Attempt acknowledgement;

  /** The first answer that says that the command's rejection is saved. */
  @Nullable Attempt rejection;

  /** The start of the first attempt that may have saved the write or its rejection. */
  long firstEffectiveMicros = Long.MAX_VALUE;

  static boolean isAcknowledgement(Attempt attempt) {
    return attempt.getOutcome() == Outcome.SAVED || attempt.getOutcome() == Outcome.DUPLICATE;
  }

  /** A rejection without a round comes from the receiving replica, not from a command. */
  static boolean isSavedRejection(Attempt attempt) {
    return attempt.getOutcome() == Outcome.REJECTED
        && !KeyRecords.isRead(attempt)
        && attempt.getRound() > 0
        && ErrorCodes.isSavedRejection(attempt.getErrorCode());
  }

  /** Returns whether the answer has a version of its own. */
  static boolean hasSavedOutcome(Attempt attempt) {
    return isAcknowledgement(attempt) || isSavedRejection(attempt);
  }

  static boolean isRefusal(Attempt attempt) {
    Outcome outcome = attempt.getOutcome();
    return outcome == Outcome.REJECTED
        || outcome == Outcome.UNAVAILABLE
        || outcome == Outcome.NOT_SENT;
  }

  void addAttempt(Attempt attempt) {
    attempts.add(attempt);
    if (acknowledgement == null && isAcknowledgement(attempt)) {
      acknowledgement = attempt;
    }
    if (rejection == null && isSavedRejection(attempt)) {
      rejection = attempt;
    }
    if (!isRefusal(attempt) || isSavedRejection(attempt)) {
      firstEffectiveMicros = Math.min(firstEffectiveMicros, attempt.getStartMicros());
    }
  }

  /** Returns an answer with the version that the id has taken, or null if there is none. */
  @Nullable Attempt getSavedOutcome() {
    return acknowledgement != null ? acknowledgement : rejection;
  }

  /** Returns an attempt, for the fields that describe the request. */
  Attempt getRequest() {
    return attempts.get(0);
  }

  /** Returns whether the answers rule out that any attempt is applied. */
  boolean isRefused() {
    return acknowledgement == null && (rejection != null || firstEffectiveMicros == Long.MAX_VALUE);
  }

  boolean isUncertain() {
    return acknowledgement == null && !isRefused();
  }
}
