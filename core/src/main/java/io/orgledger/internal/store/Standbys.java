package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.proto.StandbyRegistration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What a {@code cluster} object says about the standbys of its cluster. Times are causal times. */
public final class Standbys {
  /** How often a replica of a primary reads its own {@code cluster} object and its standbys'. */
  public static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(2);

  private Standbys() {}

  public static List<Long> listIds(ClusterRecord record) {
    return record.getStandbysList().stream()
        .map(registration -> registration.getStandby().getClusterId())
        .toList();
  }

  /** Returns the time up to which every standby has all writes; the maximum without a standby. */
  public static long getCutTime(ClusterRecord record) {
    return findMinimum(record, StandbyRegistration::getCutTime);
  }

  /** Like {@link #getCutTime}, for the erasures that every standby has completed. */
  public static long getErasedTime(ClusterRecord record) {
    return findMinimum(record, StandbyRegistration::getErasedTime);
  }

  private static long findMinimum(ClusterRecord record, ToLongFunction<StandbyRegistration> time) {
    return record.getStandbysList().stream().mapToLong(time).min().orElse(Long.MAX_VALUE);
  }

  /** Returns the age of the oldest cut at the epoch time {@code nowMillis}; 0 without a standby. */
  public static long getLagMillis(ClusterRecord record, long nowMillis) {
    return Math.max(0, nowMillis - MICROSECONDS.toMillis(getCutTime(record)));
  }

  /** Returns the lowest round of a key that has had no holder in this cluster. */
  public static long getFirstRound(ClusterRecord record) {
    return Math.max(record.getFirstRound(), record.getOrigin().getPromotionMillis());
  }

  /** Returns whether the cluster has a primary, and has not been promoted. */
  public static boolean isStandby(ClusterRecord record) {
    return record.hasOrigin() && record.getOrigin().getRole() != StandbyOrigin.Role.ROLE_PROMOTED;
  }

  /** Returns why no replica may run and no import may write in the cluster, or null. */
  public static @Nullable String findWriteRefusal(ClusterRecord record) {
    if (record.hasSuccessor()) {
      return "the promoted standby "
          + describeLink(record.getSuccessor())
          + " has replaced this cluster";
    }
    return isStandby(record)
        ? "this cluster is a standby of "
            + describeLink(record.getOrigin().getPrimary())
            + "; run 'orgledger promote' first"
        : null;
  }

  /** Returns why a replica with {@code retentionMillis} may not run, or null. */
  public static @Nullable String findRetentionRefusal(ClusterRecord record, long retentionMillis) {
    return retentionMillis == 0 && record.getStandbysCount() > 0
        ? "the history retention must not be 0, since the standby "
            + describeLink(record.getStandbys(0).getStandby())
            + " follows the change history"
        : null;
  }

  public static String describeLink(ClusterLink link) {
    return String.join(",", link.getUrlsList().stream().distinct().toList())
        + (link.getEndpointsCount() == 0 ? "" : " at " + String.join(",", link.getEndpointsList()));
  }
}
