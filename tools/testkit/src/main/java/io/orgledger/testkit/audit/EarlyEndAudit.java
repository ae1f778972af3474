package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.testkit.audit.LogContents.Range;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;

/** Checks that a round ends early only at feature level 4, and that its release follows. */
final class EarlyEndAudit {
  /**
   * The release is queued before the offer. A holder has one root in flight, so the root after that
   * one has the release. Any number of earlier batches can still land in segments.
   */
  private static final int MAX_ROOT_COUNT_WITHOUT_RELEASE = 1;

  private final Supplier<FeatureLevel> featureLevel;
  private final Map<Long, Queue<EarlyEnd>> endsByLogId = new HashMap<>();

  private record EarlyEnd(String key, long round, long rootSequence) {}

  EarlyEndAudit(Supplier<FeatureLevel> featureLevel) {
    this.featureLevel = featureLevel;
  }

  /** Audits the early end of the round of {@code head}, whose holder has {@code log}. */
  void auditEnd(Head head, LogContents log) {
    FeatureLevel level = featureLevel.get();
    check(
        level.isAtLeast(FeatureLevel.LEVEL_4),
        "rule 65: key=%s: round %d ends before its release at feature level %d",
        head.getKey(),
        head.getRound(),
        level.getNumber());
    endsByLogId
        .computeIfAbsent(head.getLogId(), unused -> new ArrayDeque<>())
        .add(new EarlyEnd(head.getKey(), head.getRound(), log.getRoot().getSequence()));
  }

  void auditReleases(long logId, LogContents log) {
    Queue<EarlyEnd> ends = endsByLogId.get(logId);
    Root root = log.getRoot();
    while (ends != null
        && !ends.isEmpty()
        && root.getState() == LogState.LOG_STATE_OPEN
        && root.getSequence() - ends.element().rootSequence() > MAX_ROOT_COUNT_WITHOUT_RELEASE) {
      EarlyEnd end = ends.remove();
      List<Range> ranges = log.getRanges(end.key());
      check(
          log.getListedRound(end.key()) != end.round()
              || ranges.stream()
                  .anyMatch(
                      range ->
                          range.round() == end.round()
                              && range.listing() != Listing.LISTING_ACQUIRED),
          "rule 65: key=%s: round %d has ended at root %d of log %016x, and has no release at %d",
          end.key(),
          end.round(),
          end.rootSequence(),
          logId,
          root.getSequence());
    }
  }
}
