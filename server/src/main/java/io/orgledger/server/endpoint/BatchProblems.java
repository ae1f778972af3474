package io.orgledger.server.endpoint;

import io.orgledger.api.WriteResult;
import io.orgledger.api.WriteResult.Status;
import io.orgledger.server.http.Problem;
import org.jspecify.annotations.Nullable;

/** Sums up the results of events for a sender that reads only the HTTP status. */
final class BatchProblems {
  private BatchProblems() {}

  /** Returns null if every event is saved. A need to resend outranks a rejection. */
  static @Nullable Problem findProblem(WriteResult<?>[] results) {
    int failedIndex = -1;
    int unsavedCount = 0;
    boolean mayBeApplied = false;
    for (int index = 0; index < results.length; index++) {
      WriteResult<?> result = results[index];
      mayBeApplied |= result.status() == Status.SAVED || result.status() == Status.UNKNOWN;
      if (!result.isSaved()) {
        unsavedCount++;
        if (failedIndex < 0 || (isRejected(results[failedIndex]) && !isRejected(result))) {
          failedIndex = index;
        }
      }
    }
    if (failedIndex < 0) {
      return null;
    }
    WriteResult<?> failed = results[failedIndex];
    String detail =
        "%d of %d events are not confirmed; event %d: %s"
            .formatted(unsavedCount, results.length, failedIndex, failed.errorMessage());
    if (isRejected(failed)) {
      return new Problem(422, "events_rejected", detail);
    }
    detail += "; resend the request";
    return mayBeApplied
        ? new Problem(504, "unknown", detail)
        : new Problem(503, "unavailable", detail);
  }

  private static boolean isRejected(WriteResult<?> result) {
    return result.status() == Status.REJECTED;
  }
}
