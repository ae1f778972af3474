package io.orgledger.testkit.check;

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

  /** The start of the first attempt that was not refused, and so may have applied the write. */
  long firstEffectiveMicros = Long.MAX_VALUE;

  static boolean isAcknowledgement(Attempt attempt) {
    return attempt.getOutcome() == Outcome.SAVED || attempt.getOutcome() == Outcome.DUPLICATE;
  }

  static boolean isRefusal(Attempt attempt) {
    Outcome outcome = attempt.getOutcome();
    return outcome == Outcome.REJECTED
        || outcome == Outcome.UNAVAILABLE
        || outcome == Outcome.NOT_SENT;
  }

  void addAttempt(Attempt attempt) {
    attempts.add(attempt);
    if (!isRefusal(attempt)) {
      firstEffectiveMicros = Math.min(firstEffectiveMicros, attempt.getStartMicros());
    }
    if (acknowledgement == null && isAcknowledgement(attempt)) {
      acknowledgement = attempt;
    }
  }

  /** Returns an attempt, for the fields that describe the request. */
  Attempt getRequest() {
    return attempts.get(0);
  }

  boolean isRefused() {
    return firstEffectiveMicros == Long.MAX_VALUE;
  }

  boolean isUncertain() {
    return acknowledgement == null && !isRefused();
  }
}
