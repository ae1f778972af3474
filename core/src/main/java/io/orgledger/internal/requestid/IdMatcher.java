package io.orgledger.internal.requestid;

import io.orgledger.api.SavedRequest;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Request;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the record that a request repeats. An id that was reused after its window has several
 * records, and a retry of each of those writes must find its own.
 */
final class IdMatcher {
  private static final int SAME_ID = 1;
  private static final int SAME_HASH = 2;
  private static final int SAME_HASH_AND_TIMESTAMP = 3;

  private IdMatcher() {}

  /**
   * Returns the record that is more like {@code request}, or else the later one. An undone
   * rejection is the last choice, since its restore may have brought back an earlier write.
   */
  static IdRecords.@Nullable Match selectMatch(
      Request request,
      IdRecords.@Nullable Match first,
      IdRecords.@Nullable Match second,
      LongPredicate isUndone) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    int order = Integer.compare(computeRank(request, first), computeRank(request, second));
    if (order == 0) {
      order =
          Boolean.compare(isUndoneRejection(second, isUndone), isUndoneRejection(first, isUndone));
    }
    return order > 0 || (order == 0 && first.request().version() > second.request().version())
        ? first
        : second;
  }

  /**
   * Returns {@code match}, or null if a restore has freed its id for {@code request}. An undone
   * record still answers a delayed copy of its own submission. A rejection has no effect to undo,
   * and has promised that no attempt is ever applied.
   */
  static IdRecords.@Nullable Match filterUndone(
      Request request, IdRecords.Match match, LongPredicate isUndone) {
    StoredRequest stored = match.request();
    return isUndone.test(stored.version())
            && !stored.rejected()
            && !hasSameSubmission(request, stored)
        ? null
        : match;
  }

  /** Returns whether no older record can be a better match. */
  static boolean isExact(Request request, IdRecords.@Nullable Match match, LongPredicate isUndone) {
    return match != null
        && computeRank(request, match) == SAME_HASH_AND_TIMESTAMP
        && !isUndoneRejection(match, isUndone);
  }

  private static boolean isUndoneRejection(IdRecords.Match match, LongPredicate isUndone) {
    return match.request().rejected() && isUndone.test(match.request().version());
  }

  /** Of an id that was imported without its content, only the timestamp can be compared. */
  static boolean hasSameContent(Request request, StoredRequest stored) {
    return stored.requestHash() == request.getRequestHash()
        && (stored.requestHash() != SavedRequest.ANY_HASH
            || stored.timestampMillis() == StoredRequest.NO_TIMESTAMP
            || !request.hasIdTimestampMillis()
            || stored.timestampMillis() == request.getIdTimestampMillis());
  }

  static boolean hasSameSubmission(Request request, StoredRequest stored) {
    return stored.submissionTag() != 0
        && stored.submissionTag() == StoredRequest.computeSubmissionTag(request);
  }

  private static int computeRank(Request request, IdRecords.Match match) {
    if (match.request().requestHash() != request.getRequestHash()) {
      return SAME_ID;
    }
    long timestampMillis =
        request.hasIdTimestampMillis()
            ? request.getIdTimestampMillis()
            : StoredRequest.NO_TIMESTAMP;
    return match.request().timestampMillis() == timestampMillis
        ? SAME_HASH_AND_TIMESTAMP
        : SAME_HASH;
  }
}
