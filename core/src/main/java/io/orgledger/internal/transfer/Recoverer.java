package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Acquired;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Recovers the sealed logs whose id this replica wins by rendezvous hashing. If it fails or becomes
 * unhealthy, the next view has another winner. A recoverer has no authority, so several may work on
 * one log while views differ.
 */
final class Recoverer {
  /** Bounds the offered keys that are not acknowledged, and so the records in flight. */
  private static final int MAX_OUTSTANDING_KEY_COUNT = 32_768;

  /** Bounds the logs whose indexes are being read, and so have an unknown size. */
  private static final int MAX_STARTING_COUNT = 2;

  private final LocalPlacement placement;
  private final MemoryBudget.Account memory;

  /** The heap of the running recoveries at which further ones wait. */
  private final long maxMemoryBytes;

  private final RecoveryFactory recoveryFactory;
  private final Map<Long, LogRecovery> recoveries = new LinkedHashMap<>();
  private View previousView = View.EMPTY;

  interface RecoveryFactory {
    LogRecovery createRecovery(long logId, boolean isInherited);
  }

  Recoverer(
      LocalPlacement placement,
      MemoryBudget.Account memory,
      long maxMemoryBytes,
      RecoveryFactory recoveryFactory) {
    this.placement = placement;
    this.memory = memory;
    this.maxMemoryBytes = maxMemoryBytes;
    this.recoveryFactory = recoveryFactory;
  }

  /** Starts and ends recoveries by the current view, and lets each of them proceed. */
  void updateRecoveries() {
    List<Long> logIds =
        placement.getView().getSealedLogIds().stream()
            .filter(
                logId ->
                    !placement.isDraining()
                        && placement.findTargetLogId(logId) == placement.getLogId())
            .toList();
    for (long logId : List.copyOf(recoveries.keySet())) {
      if (!logIds.contains(logId)) {
        requireNonNull(recoveries.remove(logId)).close();
      }
    }
    for (long logId : logIds) {
      if (!recoveries.containsKey(logId) && mayStartRecovery()) {
        recoveries.put(logId, recoveryFactory.createRecovery(logId, !hasObservedSeal(logId)));
      }
    }
    previousView = placement.getView();
    int freeCount =
        MAX_OUTSTANDING_KEY_COUNT
            - recoveries.values().stream().mapToInt(LogRecovery::getOutstandingCount).sum();
    for (LogRecovery recovery : recoveries.values()) {
      freeCount -= recovery.proceed(freeCount);
    }
  }

  /** Until it has joined, a replica may list a log as live that was sealed long ago. */
  private boolean hasObservedSeal(long logId) {
    Member self = previousView.findMember(placement.getLogId());
    return self != null && self.state() == Member.State.JOINED && previousView.isLive(logId);
  }

  /** A recovery that has offered all its keys delays no other, since one of them may be damaged. */
  private boolean mayStartRecovery() {
    return recoveries.values().stream().filter(LogRecovery::isStarting).count() < MAX_STARTING_COUNT
        && (memory.getHeldBytes() < maxMemoryBytes
            || recoveries.values().stream().noneMatch(LogRecovery::hasWaitingKeys));
  }

  void discardRecoveries() {
    recoveries.clear();
  }

  void onAcquired(Acquired acquired) {
    LogRecovery recovery = recoveries.get(acquired.getOfferedLogId());
    if (recovery != null) {
      recovery.onAcquired(acquired.getKey(), acquired.getRound());
    }
  }
}
