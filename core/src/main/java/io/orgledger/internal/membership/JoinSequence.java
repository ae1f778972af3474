package io.orgledger.internal.membership;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import java.util.Iterator;
import java.util.List;

/**
 * The store requests before a new log opens: it takes the next generation of its name, stores its
 * member object, lists the members, and seals the logs of earlier generations.
 */
final class JoinSequence {
  private final Scheduler scheduler;
  private final TickClock clock;
  private final MemberTable table;
  private final MemberDirectory directory;
  private final LogSealer sealer;
  private final HeartbeatRequest challenge;

  JoinSequence(
      Scheduler scheduler,
      TickClock clock,
      MemberTable table,
      MemberDirectory directory,
      LogSealer sealer,
      HeartbeatRequest challenge) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.table = table;
    this.directory = directory;
    this.sealer = sealer;
    this.challenge = challenge;
  }

  /** The log that joins. */
  interface Listener {
    /** Returns false once the join of {@code logId} is obsolete, which ends its sequence. */
    boolean isJoining(long logId);

    void onSuperseded(String reason);

    void onPredecessorsSealed(Member self);
  }

  void startJoin(long logId, Listener listener) {
    // Of two processes that each put their member object before listing, at least one lists the
    // other. So of two with the same name, the earlier is sealed or stops.
    directory.takeGeneration(
        logId,
        self ->
            directory.putMember(
                self, () -> directory.listMembers(() -> sealPredecessors(self, listener))));
  }

  private void sealPredecessors(Member self, Listener listener) {
    if (listener.isJoining(self.logId())
        && table.getMembers().stream().anyMatch(directory::isSuccessor)) {
      listener.onSuperseded(directory.describeSupersession());
    }
    List<Long> logIds =
        table.getRing().values().stream()
            .filter(member -> self.id().supersedes(member.id()))
            .map(Member::logId)
            .toList();
    sealLogs(logIds.iterator(), self, listener);
  }

  private void sealLogs(Iterator<Long> logIds, Member self, Listener listener) {
    if (!listener.isJoining(self.logId())) {
      return;
    }
    if (!logIds.hasNext()) {
      listener.onPredecessorsSealed(self);
      return;
    }
    long logId = logIds.next();
    sealer.seal(logId, LogSealer.Reason.SUPERSEDED, () -> sealLogs(logIds, self, listener));
    scheduleSuccessorChallenge(logId, self, clock.suspicionTicks, listener);
  }

  /** A seal can lose every compare-and-swap to a busy predecessor, so that must stop by itself. */
  private void scheduleSuccessorChallenge(
      long predecessorLogId, Member self, long delayTicks, Listener listener) {
    scheduler.schedule(
        delayTicks * clock.tickNanos,
        () -> {
          if (listener.isJoining(self.logId()) && table.isLive(predecessorLogId)) {
            challenge.announceSuccessor(self);
            // Another challenge may replace this one before the predecessor polls.
            scheduleSuccessorChallenge(
                predecessorLogId, self, challenge.getAnswerTicks(), listener);
          }
        });
  }
}
