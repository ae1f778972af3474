package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Acquired;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Chooses the sealed logs that this replica recovers: those whose id it wins by rendezvous hashing,
 * and those that the winner has not retired in time. A recoverer has no authority, so several may
 * work on one log.
 */
final class Recoverer {
  /** The replica of rank n for a log starts after n of these, unless the log is retired by then. */
  private static final long RANK_DELAY_NANOS = SECONDS.toNanos(30);

  private static final int MAX_RANK = 2;

  /** The delay grows by one step per this many sealed logs, which all recover more slowly. */
  private static final int LOGS_PER_DELAY_STEP = 16;

  private final Owner owner;
  private final Map<Long, LogRecovery> recoveries = new LinkedHashMap<>();
  private Map<Long, Long> sealedNanosByLogId = new LinkedHashMap<>();

  Recoverer(Owner owner) {
    this.owner = owner;
  }

  void onViewChanged() {
    Map<Long, Long> sealed = new LinkedHashMap<>();
    for (Member member : owner.getView().getMembers()) {
      if (member.state() == Member.State.SEALED) {
        sealed.put(
            member.logId(), sealedNanosByLogId.getOrDefault(member.logId(), owner.getNanos()));
      }
    }
    sealedNanosByLogId = sealed;
    recoveries.keySet().retainAll(sealed.keySet());
    if (sealed.isEmpty()) {
      owner.logReaders.clear();
    }
    startRecoveries();
  }

  /** Returns whether more logs are sealed than each successor should read for itself. */
  boolean exceedsDirectReadLimit() {
    return sealedNanosByLogId.size() > owner.context.settings().maxDirectlyReadLogs();
  }

  /** Returns for how long the view has had the log as sealed; 0 if it does not. */
  long getSealAgeNanos(long logId) {
    long nowNanos = owner.getNanos();
    return nowNanos - sealedNanosByLogId.getOrDefault(logId, nowNanos);
  }

  void runTick() {
    startRecoveries();
    recoveries.values().forEach(LogRecovery::runTick);
  }

  void onAcquired(Acquired acquired) {
    LogRecovery recovery = recoveries.get(acquired.getOfferedLogId());
    if (recovery != null) {
      recovery.onAcquired(acquired.getKey(), acquired.getRound());
    }
  }

  private void startRecoveries() {
    if (owner.isDraining()) {
      return;
    }
    long delayNanos = RANK_DELAY_NANOS * (1 + sealedNanosByLogId.size() / LOGS_PER_DELAY_STEP);
    sealedNanosByLogId.forEach(
        (logId, sealedNanos) -> {
          if (!recoveries.containsKey(logId)) {
            int rank = owner.getView().getPlacement().getRank(logId, owner.getName());
            if (rank <= MAX_RANK && owner.getNanos() - sealedNanos >= rank * delayNanos) {
              LogRecovery recovery = new LogRecovery(owner, logId);
              recoveries.put(logId, recovery);
              recovery.runTick();
            }
          }
        });
  }
}
