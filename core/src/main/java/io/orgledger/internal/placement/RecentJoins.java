package io.orgledger.internal.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Guesses the holder of a key whose preferred owner has just joined. Sending requests there first
 * lets the joiner's load grow with the keys that it has taken, and spares it a forward over a new
 * connection for each of the others while its JVM is cold. A wrong guess costs one hop.
 */
public final class RecentJoins {
  private static final long RECENT_NANOS = SECONDS.toNanos(20);

  /** A join takes longer in a large fleet, where the joiner talks to every member. */
  private static final long LARGE_FLEET_RECENT_NANOS = SECONDS.toNanos(60);

  private final Scheduler scheduler;
  private final Map<Long, Long> expiryNanosByLogId = new LinkedHashMap<>();
  private View view = View.EMPTY;
  private Placement olderMembers = view.getPlacement();

  public RecentJoins(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Notes the new members; {@code selfLogId} is 0 for a client. */
  public void onViewChanged(View newView, long selfLogId) {
    int earlierJoinCount = expiryNanosByLogId.size();
    long recentNanos = newView.isLarge() ? LARGE_FLEET_RECENT_NANOS : RECENT_NANOS;
    for (Member member : newView.getCandidates()) {
      // The members of a replica's first view were there before it.
      boolean isOlder = view == View.EMPTY && member.logId() != selfLogId;
      if (view.findMember(member.logId()) == null && !isOlder) {
        expiryNanosByLogId.put(member.logId(), scheduler.getNanos() + recentNanos);
      }
    }
    if (expiryNanosByLogId.size() > earlierJoinCount) {
      scheduler.schedule(recentNanos, this::expireJoins);
    }
    view = newView;
    expireJoins();
  }

  private void expireJoins() {
    expiryNanosByLogId.values().removeIf(nanos -> scheduler.getNanos() - nanos >= 0);
    if (view.isLarge()
        && expiryNanosByLogId.size() * view.getThresholds().membersPerJoin()
            > view.getCandidates().size()) {
      // The few older members hold no keys yet, and could not forward the whole load.
      expiryNanosByLogId.clear();
    }
    olderMembers =
        expiryNanosByLogId.isEmpty()
            ? view.getPlacement()
            : view.getPlacement().selectMembers(member -> !isRecent(member.logId()));
  }

  public boolean isRecent(long logId) {
    return expiryNanosByLogId.containsKey(logId);
  }

  /** Returns the key's owner without the recent joins, or null if {@code preferred} is not one. */
  public @Nullable Member findPreviousOwner(long keyHash, Member preferred) {
    return !expiryNanosByLogId.isEmpty() && expiryNanosByLogId.containsKey(preferred.logId())
        ? olderMembers.findPreferredOwner(keyHash)
        : null;
  }
}
