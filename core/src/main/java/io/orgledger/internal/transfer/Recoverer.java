package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Acquired;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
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

  /** Bounds the offered keys that are not acknowledged, and so the records in flight. */
  private static final int MAX_OUTSTANDING_KEY_COUNT = 32_768;

  private final Scheduler scheduler;
  private final LocalPlacement placement;
  private final LongFunction<LogRecovery> recoveryFactory;
  private final Map<Long, Long> sealNanosByLogId = new HashMap<>();
  private final Map<Long, LogRecovery> recoveries = new LinkedHashMap<>();

  Recoverer(
      Scheduler scheduler, LocalPlacement placement, LongFunction<LogRecovery> recoveryFactory) {
    this.scheduler = scheduler;
    this.placement = placement;
    this.recoveryFactory = recoveryFactory;
  }

  /** Starts and ends recoveries by the current view, and lets each of them proceed. */
  void updateRecoveries() {
    Set<Long> sealedLogIds = placement.getView().getSealedLogIds();
    sealNanosByLogId.keySet().retainAll(sealedLogIds);
    recoveries.keySet().retainAll(sealedLogIds);
    long nowNanos = scheduler.getNanos();
    long delayNanos = RANK_DELAY_NANOS * (1 + sealedLogIds.size() / LOGS_PER_DELAY_STEP);
    for (long logId : sealedLogIds) {
      long sealNanos = sealNanosByLogId.computeIfAbsent(logId, unused -> nowNanos);
      int rank = placement.getRecovererRank(logId);
      if (placement.isDraining() || rank > MAX_RANK) {
        // The first replica of a fleet that starts cold wins every log, but only until others join.
        recoveries.remove(logId);
      } else if (nowNanos - sealNanos >= rank * delayNanos) {
        recoveries.computeIfAbsent(logId, recoveryFactory::apply);
      }
    }
    int freeCount =
        MAX_OUTSTANDING_KEY_COUNT
            - recoveries.values().stream().mapToInt(LogRecovery::getOutstandingCount).sum();
    for (LogRecovery recovery : recoveries.values()) {
      freeCount -= recovery.proceed(freeCount);
    }
  }

  void onAcquired(Acquired acquired) {
    LogRecovery recovery = recoveries.get(acquired.getOfferedLogId());
    if (recovery != null) {
      recovery.onAcquired(acquired.getKey(), acquired.getRound());
    }
  }
}
