package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Listing;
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
  /** The release precedes the offer in the log's queue, so only earlier batches land before it. */
  private static final int MAX_RELEASE_DELAY_BATCHES = 32;

  private final Supplier<FeatureLevel> featureLevel;
  private final Map<Long, Queue<EarlyEnd>> endsByLogId = new HashMap<>();

  private record EarlyEnd(String key, long round, long lastBatch) {}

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
        .add(new EarlyEnd(head.getKey(), head.getRound(), log.getLastBatch()));
  }

  void auditReleases(long logId, LogContents log) {
    Queue<EarlyEnd> ends = endsByLogId.get(logId);
    while (ends != null
        && !ends.isEmpty()
        && log.getLastBatch() - ends.element().lastBatch() > MAX_RELEASE_DELAY_BATCHES) {
      EarlyEnd end = ends.remove();
      List<Range> ranges = log.getRanges(end.key());
      check(
          log.getListedRound(end.key()) != end.round()
              || ranges.stream()
                  .anyMatch(
                      range ->
                          range.round() == end.round()
                              && range.listing() != Listing.LISTING_ACQUIRED),
          "rule 65: key=%s: round %d has ended at batch %d of log %016x, and has no release at %d",
          end.key(),
          end.round(),
          end.lastBatch(),
          logId,
          log.getLastBatch());
    }
  }
}
