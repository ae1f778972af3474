package io.orgledger.internal.transfer;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;

/**
 * Tells whether members are still joining in quick succession, as in a cold start, when a key that
 * moved in the background would soon have to move again.
 */
final class ViewStability {
  /** Background moves wait for at most this many settle times, however long joins continue. */
  private static final int MAX_WAIT_FACTOR = 30;

  private final Scheduler scheduler;
  private final long settleNanos;
  private View view = View.EMPTY;
  private long firstJoinNanos;
  private long lastJoinNanos;

  ViewStability(Scheduler scheduler, long settleNanos) {
    this.scheduler = scheduler;
    this.settleNanos = settleNanos;
    firstJoinNanos = scheduler.getNanos();
    lastJoinNanos = firstJoinNanos;
  }

  void onViewChanged(View newView) {
    for (Member member : newView.getCandidates()) {
      if (view.findMember(member.logId()) == null) {
        if (scheduler.getNanos() - lastJoinNanos >= settleNanos) {
          firstJoinNanos = scheduler.getNanos();
        }
        lastJoinNanos = scheduler.getNanos();
        break;
      }
    }
    view = newView;
  }

  boolean isSettled() {
    long nowNanos = scheduler.getNanos();
    return nowNanos - lastJoinNanos >= settleNanos
        || nowNanos - firstJoinNanos >= MAX_WAIT_FACTOR * settleNanos;
  }
}
