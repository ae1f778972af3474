package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.execution.StoredChange;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.Standbys;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cursor of the change feed, with the cluster whose history it has read. A successor of that
 * cluster accepts it only up to the cut of the promotion (safety rule 63).
 *
 * @param clusterId empty if the cursor was issued below feature level 4, and before any lossy
 *     promotion or by release 0.3.0
 */
public record ClusterCursor(OptionalLong clusterId, FeedCursor position) {
  /** The text of a {@link FeedCursor} begins with an uppercase letter. */
  private static final Pattern TEXT_WITH_CLUSTER = Pattern.compile("([0-9a-f]{16})_(.*)");

  /**
   * Decodes {@code text}, which must be a cursor of the partitions of {@code oldest}.
   *
   * @throws IllegalArgumentException if it is not
   */
  public static ClusterCursor decodeCursor(String text, FeedCursor oldest) {
    Matcher matcher = TEXT_WITH_CLUSTER.matcher(text);
    return matcher.matches()
        ? new ClusterCursor(
            OptionalLong.of(HexFormat.fromHexDigitsToLong(matcher.group(1))),
            oldest.decodeLaterCursor(matcher.group(2)))
        : new ClusterCursor(OptionalLong.empty(), oldest.decodeLaterCursor(text));
  }

  /** Returns the text of {@code position} in the history of {@code cluster}. */
  public static String encodeCursor(FeedCursor position, ClusterRecord cluster) {
    // A replica of release 0.3.0 could get the next request, which it would refuse. After a loss,
    // only the name distinguishes this cluster's cursors from those that its primary still issues.
    return FeatureLevelStore.getLevel(cluster).isAtLeast(FeatureLevel.LEVEL_4)
            || streamLossyOrigins(cluster).findAny().isPresent()
        ? addClusterId(position.encode(), formatId(getHistoryId(cluster)))
        : new FeedCursor(position.firstPartition(), position.positions()).encode();
  }

  /** Returns the cursor {@code text}, which names {@code clusterId} unless it has named another. */
  public static String addClusterId(String text, String clusterId) {
    return TEXT_WITH_CLUSTER.matcher(text).matches() ? text : clusterId + "_" + text;
  }

  /** Until its promotion, the history of a standby is a prefix of its primary's. */
  private static long getHistoryId(ClusterRecord cluster) {
    return Standbys.isStandby(cluster)
        ? cluster.getOrigin().getPrimary().getClusterId()
        : cluster.getClusterId();
  }

  /** Returns why the feed of {@code cluster} cannot continue at this cursor, or null. */
  public @Nullable String findRefusal(ClusterRecord cluster) {
    if (clusterId.isPresent()) {
      return findRefusal(cluster, clusterId.getAsLong());
    }
    long latestTime = position.getLatestTime();
    StandbyOrigin origin =
        streamLossyOrigins(cluster)
            .filter(candidate -> latestTime > candidate.getCutTime())
            .min(Comparator.comparingLong(StandbyOrigin::getPromotionMillis))
            .orElse(null);
    String refusal =
        origin == null ? null : findRefusal(cluster, origin.getPrimary().getClusterId());
    // Only the primary has closed the times between a cut and its promotion.
    return origin == null
            || refusal == null
            || latestTime < MILLISECONDS.toMicros(origin.getPromotionMillis())
        ? refusal
        : "the cursor names no cluster. If a replica of release 0.3.0 in cluster %s has issued it, use %s instead. Otherwise %s"
            .formatted(formatId(getHistoryId(cluster)), encodeCursor(position, cluster), refusal);
  }

  private @Nullable String findRefusal(ClusterRecord cluster, long issuerId) {
    if (issuerId == getHistoryId(cluster)) {
      return null;
    }
    Long cutTime = cluster.getPredecessorCutTimesMap().get(issuerId);
    if (cutTime == null) {
      return ("the cursor is of cluster %s, whose history cluster %s does not continue: read the"
              + " feed again without a cursor")
          .formatted(formatId(issuerId), formatId(cluster.getClusterId()));
    }
    // The records that such an erasure has hidden are before the cut, so no rewind returns them.
    if (position.erasureTime() > cutTime) {
      return ("the cursor is of cluster %s, and depends on an erasure that a promotion may have"
              + " dropped: delete your copy of the changes after %s, read the feed again without a"
              + " cursor, and skip the versions that you have")
          .formatted(formatId(issuerId), StoredChange.toInstant(cutTime));
    }
    return position.getLatestTime() <= cutTime
        ? null
        : ("the cursor is of cluster %s, whose changes after %s a promotion has dropped: delete your"
                + " copy of those changes, and continue with the cursor %s")
            .formatted(
                formatId(issuerId),
                StoredChange.toInstant(cutTime),
                encodeCursor(position.rewindToTime(cutTime), cluster));
  }

  /** Omits the promotions by release 0.3.0, which have recorded no cut. */
  private static Stream<StandbyOrigin> streamLossyOrigins(ClusterRecord cluster) {
    return Stream.concat(
            cluster.getEarlierLossyOriginsMap().values().stream(), Stream.of(cluster.getOrigin()))
        .filter(origin -> origin.getIsLossy() && origin.getCutTime() != 0);
  }

  private static String formatId(long clusterId) {
    return HexFormat.of().toHexDigits(clusterId);
  }
}
