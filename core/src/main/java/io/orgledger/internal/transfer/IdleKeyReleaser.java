package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.IdleKeySelector;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.proto.IdleMark;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the idle keys without a holder, so that they cost no memory and never move. A key with
 * later work is released only after its entry in the due index is saved (safety rule 40). See
 * journal/decisions/ownership/idle-keys.md.
 */
final class IdleKeyReleaser {
  /** Above the rate of {@link WakePacer}, so that woken keys do not accumulate. */
  private static final int MAX_KEYS_PER_TICK = 20;

  /** Bounds the releases that wait for a slow index or store. */
  private static final int MAX_RUNNING_COUNT = 256;

  /** On a zonal stream, the removal of an entry waits for a periodic root (safety rule 64). */
  private static final long ROOT_DELAY_NANOS = SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final LogWriter log;
  private final TransferScheduler transfers;
  private final IdleKeySelector selector;
  private final DueIndexClient index;
  private final RoundCloser closer;
  private final BooleanSupplier isEnabled;
  private final Metrics.Counter releaseCount;
  private final Set<HeldKey> runningKeys = new HashSet<>();
  private Queue<HeldKey> waitingKeys = new ArrayDeque<>();
  private long lastScanNanos;
  private boolean isTaskSubmitted;

  IdleKeyReleaser(
      Scheduler scheduler,
      LogWriter log,
      TransferScheduler transfers,
      IdleKeySelector selector,
      DueIndexClient index,
      RoundCloser closer,
      BooleanSupplier isEnabled,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.log = log;
    this.transfers = transfers;
    this.selector = selector;
    this.index = index;
    this.closer = closer;
    this.isEnabled = isEnabled;
    releaseCount = metrics.getCounter("idle_releases_total");
    lastScanNanos = scheduler.getNanos();
  }

  /** Removes the entry of a key that was idle, which would otherwise wake it for nothing. */
  void onKeyAdded(HeldKey held) {
    IdleMark mark = held.findIdleMark();
    if (mark != null && mark.getWakeMillis() != 0) {
      Runnable remove =
          () -> index.removeEntry(DueIndex.createEntry(held.getKey(), mark), () -> {});
      held.getListing().runAfterAcquire(() -> log.runAfterRegionalSave(ROOT_DELAY_NANOS, remove));
    }
  }

  void runTick() {
    if (scheduler.getNanos() - lastScanNanos >= selector.getScanPauseNanos()
        && isEnabled.getAsBoolean()) {
      lastScanNanos = scheduler.getNanos();
      waitingKeys = new ArrayDeque<>(selector.selectKeys());
    }
    if (!isTaskSubmitted && !waitingKeys.isEmpty() && runningKeys.size() < MAX_RUNNING_COUNT) {
      isTaskSubmitted = true;
      if (selector.exceedsKeyLimit()) {
        transfers.submitWithDeadline(0, this::startReleases);
      } else {
        transfers.submitInBackground(this::startReleases);
      }
    }
  }

  private int startReleases() {
    isTaskSubmitted = false;
    int startedCount = 0;
    while (startedCount < MAX_KEYS_PER_TICK && !waitingKeys.isEmpty()) {
      HeldKey held = waitingKeys.remove();
      if (isEnabled.getAsBoolean() && runningKeys.add(held)) {
        selector.prepareRelease(held, mark -> saveEntry(held, mark));
        startedCount += runningKeys.contains(held) ? 1 : 0;
      }
    }
    return startedCount;
  }

  private void saveEntry(HeldKey held, @Nullable IdleMark mark) {
    if (mark == null) {
      runningKeys.remove(held);
    } else if (mark.getWakeMillis() == 0) {
      closeRound(held, mark);
    } else {
      long version = held.getListing().getVersion();
      held.setStatePinned(true);
      index.addEntry(
          DueIndex.createEntry(held.getKey(), mark),
          isSaved -> {
            held.setStatePinned(false);
            if (isSaved
                && !held.isReleaseRequested()
                && held.getListing().getVersion() == version) {
              closeRound(held, mark);
            } else {
              // The entry may stay. It is removed once it is due and the key has a later round.
              runningKeys.remove(held);
            }
          });
    }
  }

  private void closeRound(HeldKey held, IdleMark mark) {
    closer.closeRound(
        held,
        mark,
        isClosed -> {
          runningKeys.remove(held);
          releaseCount.add(isClosed ? 1 : 0);
        });
  }
}
