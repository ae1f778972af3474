package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Acquired;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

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

  /** Remaining keys within this part of {@link #maxMemoryBytes} may all be damaged. */
  private static final int FEW_KEYS_DIVISOR = 16;

  private final LocalPlacement placement;
  private final KeyTable keys;
  private final LogReaderCache readers;

  /** The heap of the running recoveries at which further ones wait. */
  private final long maxMemoryBytes;

  private final RecoveryFactory recoveryFactory;
  private final Map<Long, LogRecovery> recoveries = new LinkedHashMap<>();

  /** The heap that the recoveries need which have not fitted. */
  private final Map<Long, Long> requiredBytesByLog = new HashMap<>();

  private View previousView = View.EMPTY;

  interface RecoveryFactory {
    LogRecovery createRecovery(
        long logId, boolean isInherited, LogReader reader, LongPredicate admission);
  }

  Recoverer(
      LocalPlacement placement,
      KeyTable keys,
      LogReaderCache readers,
      long maxMemoryBytes,
      RecoveryFactory recoveryFactory) {
    this.placement = placement;
    this.keys = keys;
    this.readers = readers;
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
        closeRecovery(logId);
      }
    }
    requiredBytesByLog.keySet().retainAll(logIds);
    for (long logId : logIds) {
      if (!recoveries.containsKey(logId)
          && mayStartRecovery()
          && fitsHeap(requiredBytesByLog.getOrDefault(logId, 0L))) {
        recoveries.put(
            logId,
            recoveryFactory.createRecovery(
                logId,
                !hasObservedSeal(logId),
                readers.pinReader(logId),
                requiredBytes -> admitRecovery(logId, requiredBytes)));
      }
    }
    previousView = placement.getView();
    int freeCount =
        MAX_OUTSTANDING_KEY_COUNT
            - recoveries.values().stream().mapToInt(LogRecovery::getOutstandingCount).sum();
    // With a cached image, proceed calls admitRecovery synchronously, which may remove the entry.
    for (LogRecovery recovery : List.copyOf(recoveries.values())) {
      freeCount -= recovery.proceed(freeCount, keys.getTimeMillis());
    }
  }

  /** Returns the heap of the recoveries' indexes and keys. */
  long getMemoryBytes() {
    return recoveries.values().stream().mapToLong(LogRecovery::getMemoryBytes).sum();
  }

  private boolean admitRecovery(long logId, long requiredBytes) {
    if (fitsHeap(requiredBytes)) {
      return true;
    }
    requiredBytesByLog.put(logId, requiredBytes);
    closeRecovery(logId);
    return false;
  }

  /** One recovery always runs, besides those that have few keys left. */
  private boolean fitsHeap(long requiredBytes) {
    return keys.admitsRecoveries(getMemoryBytes() + requiredBytes)
        || recoveries.values().stream().mapToLong(LogRecovery::getEntryBytes).sum()
            < maxMemoryBytes / FEW_KEYS_DIVISOR;
  }

  private void closeRecovery(long logId) {
    requireNonNull(recoveries.remove(logId)).close();
    readers.removeReader(logId);
  }

  /** Until it has joined, a replica may list a log as live that was sealed long ago. */
  private boolean hasObservedSeal(long logId) {
    Member self = previousView.findMember(placement.getLogId());
    return self != null && self.state() == Member.State.JOINED && previousView.isLive(logId);
  }

  /** A recovery that has offered all its keys delays no other, since one of them may be damaged. */
  private boolean mayStartRecovery() {
    return recoveries.values().stream().filter(LogRecovery::isStarting).count() < MAX_STARTING_COUNT
        && (getMemoryBytes() < maxMemoryBytes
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
