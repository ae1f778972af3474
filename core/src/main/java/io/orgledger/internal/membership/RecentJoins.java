package io.orgledger.internal.membership;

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

  private final Scheduler scheduler;
  private final Map<Long, Long> joinNanosByLogId = new LinkedHashMap<>();
  private View view = View.EMPTY;
  private View olderMembers = View.EMPTY;

  public RecentJoins(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Notes the new members; {@code selfLogId} is 0 for a client. */
  public void onViewChanged(View newView, long selfLogId) {
    int earlierJoinCount = joinNanosByLogId.size();
    for (Member member : newView.getCandidates()) {
      // The members of a replica's first view were there before it.
      boolean isOlder = view == View.EMPTY && member.logId() != selfLogId;
      if (view.findMember(member.logId()) == null && !isOlder) {
        joinNanosByLogId.put(member.logId(), scheduler.getNanos());
      }
    }
    if (joinNanosByLogId.size() > earlierJoinCount) {
      scheduler.schedule(RECENT_NANOS, this::expireJoins);
    }
    view = newView;
    expireJoins();
  }

  private void expireJoins() {
    joinNanosByLogId.values().removeIf(nanos -> scheduler.getNanos() - nanos >= RECENT_NANOS);
    olderMembers =
        joinNanosByLogId.isEmpty()
            ? view
            : new View(
                view.getCandidates().stream()
                    .filter(member -> !joinNanosByLogId.containsKey(member.logId()))
                    .toList());
  }

  /** Returns the key's owner without the recent joins, or null if {@code preferred} is not one. */
  public @Nullable Member findPreviousOwner(long keyHash, Member preferred) {
    return !joinNanosByLogId.isEmpty() && joinNanosByLogId.containsKey(preferred.logId())
        ? olderMembers.findPreferredOwner(keyHash)
        : null;
  }
}
