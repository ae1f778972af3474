package io.orgledger.internal.transfer;

import io.orgledger.internal.proto.Acquired;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Recovers the sealed logs whose id this replica wins by rendezvous hashing. If it fails or becomes
 * unhealthy, the next view has another winner. A recoverer has no authority, so several may work on
 * one log while views differ.
 */
final class Recoverer {
  /** Bounds the offered keys that are not acknowledged, and so the records in flight. */
  private static final int MAX_OUTSTANDING_KEY_COUNT = 32_768;

  private final LocalPlacement placement;
  private final LongFunction<LogRecovery> recoveryFactory;
  private final Map<Long, LogRecovery> recoveries = new LinkedHashMap<>();

  Recoverer(LocalPlacement placement, LongFunction<LogRecovery> recoveryFactory) {
    this.placement = placement;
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
    recoveries.keySet().retainAll(logIds);
    logIds.forEach(logId -> recoveries.computeIfAbsent(logId, recoveryFactory::apply));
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
