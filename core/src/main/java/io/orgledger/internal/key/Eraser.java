package io.orgledger.internal.key;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.history.ArchiveSweeper;
import io.orgledger.internal.history.ErasureWatcher;
import io.orgledger.internal.proto.Acquired;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.proto.PurgeRequest;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the erasures of the held keys to completion, whether or not the keys get further writes. A
 * pending erasure is part of the key's saved state, so the next holder continues it. After the
 * completion it repeats the deletions, on the {@link SweepSchedule}. See
 * journal/decisions/commit/erasure.md.
 */
final class Eraser {
  private static final Logger LOGGER = LoggerFactory.getLogger(Eraser.class);

  /** Bounds the size of the message that every replica gets. */
  private static final int MAX_PURGED_KEY_COUNT = 1024;

  private final Checkpointer checkpointer;
  private final FleetPurger purger;
  private final ErasureWatcher archive;
  private final PageSweeper pageSweeper;
  private final ArchiveSweeper archiveSweeper;
  private final ErasureMarkerWriter markers;
  private final SweepSchedule sweeps;
  private final Metrics.Counter completionCount;
  private final Map<HeldKey, Entry> entries = new LinkedHashMap<>();
  private boolean purging;

  /** A key's state, which is not unloaded before its erasure is complete, and what was logged. */
  private static final class Entry {
    final KeyState state;
    long startedVersion;
    long completedVersion;
    boolean isAwaitingArchive;

    Entry(KeyState state) {
      this.state = state;
      completedVersion = state.getCompletedErasure().getVersion();
      startedVersion = completedVersion;
    }
  }

  Eraser(
      Scheduler scheduler,
      Checkpointer checkpointer,
      FleetPurger purger,
      ErasureWatcher archive,
      PageSweeper pageSweeper,
      ArchiveSweeper archiveSweeper,
      ErasureMarkerWriter markers,
      Metrics metrics) {
    this.markers = markers;
    this.checkpointer = checkpointer;
    this.purger = purger;
    this.archive = archive;
    this.pageSweeper = pageSweeper;
    this.archiveSweeper = archiveSweeper;
    sweeps = new SweepSchedule(scheduler);
    completionCount = metrics.getCounter("erasures_completed_total");
    metrics.setGauge("erasures_pending", entries::size);
  }

  /** Continues the work of the key's previous holder. */
  void addKey(HeldKey held, KeyState state) {
    sweeps.resumeSweeps(held, getSweptErasure(state));
    updateKey(held);
  }

  /** Returns the completed erasure, with its causal time unless a later one will replace it. */
  private static ErasureMark getSweptErasure(KeyState state) {
    ErasureMark completed = state.getCompletedErasure();
    return completed.getVersion() == 0 || state.isErasurePending()
        ? completed
        : completed.toBuilder().setChangeTime(state.getErasure().getChangeTime()).build();
  }

  /** Starts work on the key's erasure, if one is pending. */
  void updateKey(HeldKey held) {
    KeyState state = held.getListing().getState();
    if (state != null && state.isErasurePending()) {
      trackErasure(held, state);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A reload replaces the state.
  private void trackErasure(HeldKey held, KeyState state) {
    Entry entry = entries.get(held);
    if (entry == null || entry.state != state) {
      removeEntry(held);
      entry = new Entry(state);
      entries.put(held, entry);
    }
    long version = state.getErasure().getVersion();
    if (version > entry.startedVersion) {
      entry.startedVersion = version;
      markers.addErasure(held, state.getErasure());
      held.getListing()
          .runAfterSave(
              version,
              () ->
                  LOGGER.info(
                      "key \"{}\": erasing everything before version {}",
                      Text.escapeForLog(held.getKey()),
                      version));
    }
  }

  /** Returns whether an erasure of {@code held}, or one of its sweeps, is pending. */
  boolean hasWork(HeldKey held) {
    return entries.containsKey(held) || sweeps.hasSweep(held);
  }

  void removeKey(HeldKey held) {
    removeEntry(held);
    sweeps.removeKey(held);
  }

  private void removeEntry(HeldKey held) {
    Entry entry = entries.remove(held);
    if (entry != null) {
      reportCompletion(held, entry);
    }
  }

  private void reportCompletion(HeldKey held, Entry entry) {
    long version = entry.state.getCompletedErasure().getVersion();
    if (version > entry.completedVersion) {
      entry.completedVersion = version;
      completionCount.increment();
      sweeps.addCompletion(held, getSweptErasure(entry.state));
      LOGGER.info(
          "key \"{}\": erasure complete before version {}",
          Text.escapeForLog(held.getKey()),
          version);
    }
  }

  void runTick() {
    entries.forEach(this::reportCompletion);
    entries.values().removeIf(entry -> !entry.state.isErasurePending());
    Map<HeldKey, KeyState.PurgeLogs> purges = new LinkedHashMap<>();
    List<HeldKey> checkpoints = new ArrayList<>();
    entries.forEach(
        (held, entry) -> {
          if (held.isReleaseRequested() || entry.isAwaitingArchive) {
            return;
          }
          KeyState.ErasureStep step = entry.state.advanceErasure(held.getRound());
          if (step instanceof KeyState.SaveCheckpoint && !held.isCheckpointing()) {
            checkpoints.add(held);
          } else if (step instanceof KeyState.PurgeLogs purge
              && !purging
              && purges.size() < MAX_PURGED_KEY_COUNT) {
            purges.put(held, addArchiveWait(held, entry, purge));
          }
        });
    checkpoints.forEach(checkpointer::forceCheckpoint);
    if (!purging) {
      sweeps
          .takeDueSweeps(MAX_PURGED_KEY_COUNT - purges.size(), held -> !entries.containsKey(held))
          .forEach((held, sweep) -> purges.put(held, createSweepPurge(held, sweep)));
    }
    if (!purges.isEmpty()) {
      purgeLogs(purges);
    }
  }

  private KeyState.PurgeLogs createSweepPurge(HeldKey held, SweepSchedule.StartedSweep sweep) {
    Runnable sweepArchive =
        () ->
            archiveSweeper.sweepArchive(
                held.getKey(), sweep.erasure(), () -> finishSweep(held, sweep));
    return new KeyState.PurgeLogs(
        sweep.erasure().getVersion(), () -> pageSweeper.sweepPages(held, sweepArchive));
  }

  /** An unloaded state records nothing, so the key's next holder repeats the last sweep. */
  private void finishSweep(HeldKey held, SweepSchedule.StartedSweep sweep) {
    KeyState state = held.getListing().getState();
    long version = sweep.erasure().getVersion();
    if (sweep.isLast()
        && sweeps.tryFinishSweeps(held, version)
        && state != null
        && !held.isReleaseRequested()) {
      state.recordLastSweep(version);
      held.setStatePinned(false);
      checkpointer.forceCheckpoint(held);
    }
  }

  /** Safety rule 52: the logs have archived their records of the key once they are purged. */
  private KeyState.PurgeLogs addArchiveWait(HeldKey held, Entry entry, KeyState.PurgeLogs purge) {
    long erasureTime = entry.state.getErasure().getChangeTime();
    Runnable onErased =
        () -> {
          entry.isAwaitingArchive = false;
          purge.onPurged().run();
        };
    return new KeyState.PurgeLogs(
        purge.version(),
        () -> {
          entry.isAwaitingArchive = true;
          archive.awaitErasure(held.getKey(), erasureTime, onErased);
        });
  }

  /** Safety rule 9: a sealed log may drop a key only after a later round's acquire is saved. */
  private static List<Acquired> listSavedAcquires(Set<HeldKey> keys) {
    return keys.stream()
        .filter(held -> held.getListing().isAcquireSaved())
        .map(held -> Acquired.newBuilder().setKey(held.getKey()).setRound(held.getRound()).build())
        .toList();
  }

  private void purgeLogs(Map<HeldKey, KeyState.PurgeLogs> purges) {
    purging = true;
    List<PurgeRequest.Key> keys = new ArrayList<>();
    purges.forEach(
        (held, purge) ->
            keys.add(
                PurgeRequest.Key.newBuilder()
                    .setKey(held.getKey())
                    .setVersion(purge.version())
                    .build()));
    purger.purgeLogs(
        keys,
        () -> listSavedAcquires(purges.keySet()),
        unpurgedKeys -> {
          purging = false;
          purges.keySet().removeIf(held -> unpurgedKeys.contains(held.getKey()));
          purges.values().forEach(purge -> purge.onPurged().run());
        });
  }
}
