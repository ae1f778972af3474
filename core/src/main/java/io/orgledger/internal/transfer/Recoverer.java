package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.Acquired;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongFunction;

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

  private final LocalPlacement placement;
  private final SealedLogs sealedLogs;
  private final LongFunction<LogRecovery> recoveryFactory;
  private final Map<Long, LogRecovery> recoveries = new LinkedHashMap<>();

  Recoverer(
      LocalPlacement placement, SealedLogs sealedLogs, LongFunction<LogRecovery> recoveryFactory) {
    this.placement = placement;
    this.sealedLogs = sealedLogs;
    this.recoveryFactory = recoveryFactory;
  }

  /** Starts and ends recoveries by the current view, and lets each of them proceed. */
  void updateRecoveries() {
    recoveries.keySet().removeIf(logId -> !isRecoverer(logId));
    long delayNanos = RANK_DELAY_NANOS * (1 + sealedLogs.getLogIds().size() / LOGS_PER_DELAY_STEP);
    for (long logId : sealedLogs.getLogIds()) {
      if (!recoveries.containsKey(logId)
          && isRecoverer(logId)
          && sealedLogs.getSealAgeNanos(logId) >= placement.getRecovererRank(logId) * delayNanos) {
        recoveries.put(logId, recoveryFactory.apply(logId));
      }
    }
    // The window bounds the records in flight, and is as large as a successor's queue.
    int freeCount =
        OfferQueue.MAX_OFFER_COUNT
            - recoveries.values().stream().mapToInt(LogRecovery::getOutstandingCount).sum();
    for (LogRecovery recovery : recoveries.values()) {
      freeCount -= recovery.proceed(freeCount);
    }
  }

  /** The first replica of a fleet that starts cold wins every log, but only until others join. */
  private boolean isRecoverer(long logId) {
    return !placement.isDraining()
        && sealedLogs.getLogIds().contains(logId)
        && placement.getRecovererRank(logId) <= MAX_RANK;
  }

  void onAcquired(Acquired acquired) {
    LogRecovery recovery = recoveries.get(acquired.getOfferedLogId());
    if (recovery != null) {
      recovery.onAcquired(acquired.getKey(), acquired.getRound());
    }
  }
}
