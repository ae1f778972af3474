package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Acquired;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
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

  /** The part of {@link #maxMemoryBytes} for the due keys of the waiting logs, in equal shares. */
  private static final int DUE_KEYS_DIVISOR = 8;

  private static final int MIN_DUE_KEY_BYTES_PER_LOG = 32 << 10;

  private final LocalPlacement placement;
  private final KeyTable keys;
  private final LogReaderCache readers;

  /** The heap of the running recoveries at which further ones wait. */
  private final long maxMemoryBytes;

  private final TransferScheduler transfers;
  private final RoundReader roundReader;
  private final RecoveryFactory recoveryFactory;
  private final Map<Long, LogRecovery> recoveries = new LinkedHashMap<>();

  private final LongFunction<DueKeyRecovery> dueKeyRecoveryFactory;

  /** Has each log of this recoverer that is not in {@link #recoveries}. */
  private final Map<Long, DueKeyRecovery> dueKeyRecoveries = new LinkedHashMap<>();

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
      TransferScheduler transfers,
      RoundReader roundReader,
      RecoveryFactory recoveryFactory,
      LongFunction<DueKeyRecovery> dueKeyRecoveryFactory) {
    this.placement = placement;
    this.keys = keys;
    this.readers = readers;
    this.maxMemoryBytes = maxMemoryBytes;
    this.transfers = transfers;
    this.roundReader = roundReader;
    this.recoveryFactory = recoveryFactory;
    this.dueKeyRecoveryFactory = dueKeyRecoveryFactory;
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
      recovery.setOffersAwaited(roundReader.exceedsLogLimit());
      boolean isYielding = recovery.mayYield() && transfers.hasFailoverBacklog();
      freeCount -= recovery.runNextStep(isYielding ? 0 : freeCount, keys.getTimeMillis());
    }
    updateDueKeyRecoveries(
        logIds.stream().filter(logId -> !recoveries.containsKey(logId)).toList());
  }

  private void updateDueKeyRecoveries(List<Long> waitingLogIds) {
    for (long logId : List.copyOf(dueKeyRecoveries.keySet())) {
      if (!waitingLogIds.contains(logId)) {
        requireNonNull(dueKeyRecoveries.remove(logId)).stopScan();
      }
    }
    for (long logId : waitingLogIds) {
      DueKeyRecovery recovery =
          dueKeyRecoveries.computeIfAbsent(logId, dueKeyRecoveryFactory::apply);
      recovery.runTick();
    }
    if (!waitingLogIds.isEmpty()
        && dueKeyRecoveries.values().stream().noneMatch(DueKeyRecovery::isScanning)
        && recoveries.values().stream().noneMatch(LogRecovery::isStarting)) {
      startNextScan();
    }
  }

  /** The heap has room for the indexes of one waiting log, so the logs are scanned round-robin. */
  private void startNextScan() {
    long maxKeyBytes =
        Math.max(
            MIN_DUE_KEY_BYTES_PER_LOG, maxMemoryBytes / DUE_KEYS_DIVISOR / dueKeyRecoveries.size());
    long nowMillis = keys.getTimeMillis();
    dueKeyRecoveries.values().stream()
        .filter(recovery -> recovery.needsScan(maxKeyBytes, nowMillis))
        .max(Comparator.comparingLong(DueKeyRecovery::getScanWaitNanos))
        .ifPresent(recovery -> recovery.startScan(maxKeyBytes, nowMillis));
  }

  /** Returns the heap of the waiting logs' due keys, and of the indexes that are being scanned. */
  long getDueKeyMemoryBytes() {
    return dueKeyRecoveries.values().stream().mapToLong(DueKeyRecovery::getMemoryBytes).sum();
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
    dueKeyRecoveries.clear();
  }

  /** The erasure of the key of {@code acquired} waits for {@code awaitedLogIds}. */
  void onErasureWaiting(Acquired acquired, List<Long> awaitedLogIds) {
    recoveries.forEach(
        (logId, recovery) -> {
          if (awaitedLogIds.contains(logId)) {
            recovery.onErasureWaiting(acquired.getKey(), acquired.getRound());
          }
        });
  }

  void onAcquired(Acquired acquired) {
    LogRecovery recovery = recoveries.get(acquired.getOfferedLogId());
    if (recovery != null) {
      recovery.onAcquired(acquired.getKey(), acquired.getRound());
    }
    DueKeyRecovery dueKeyRecovery = dueKeyRecoveries.get(acquired.getOfferedLogId());
    if (dueKeyRecovery != null) {
      dueKeyRecovery.onAcquired(acquired.getKey(), acquired.getRound());
    }
  }
}
