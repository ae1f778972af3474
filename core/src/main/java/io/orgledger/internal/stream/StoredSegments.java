package io.orgledger.internal.stream;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.stream.SlotStore.AppendResult;
import io.orgledger.internal.stream.SlotStore.PendingAppend;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * The segments of one stream in one bucket, from the start of their put to the end of their removal
 * (rules 18, 21 and 32). A slot in which the put has met a tombstone is not among them.
 */
final class StoredSegments {
  private final long logId;
  private final long streamNumber;
  private final SlotStore slots;
  private final SlotSweeper sweeper;

  /** The slots that hold this writer's segment, or may come to hold it. */
  private final TreeSet<Long> storedSlots = new TreeSet<>();

  /** Those whose put has no outcome, and is still retried. */
  private final Set<Long> runningSlots = new HashSet<>();

  /** The puts of which an attempt could recreate its slot after a deletion (rule 21). */
  private final Map<Long, PendingAppend> unresolvedPuts = new HashMap<>();

  /** The slots whose put was refused or abandoned, which only a tombstone can settle. */
  private final Set<Long> abandonedSlots = new HashSet<>();

  /** The slots in which a put has met a tombstone, which stays (rule 18). */
  private final Set<Long> tombstoneSlots = new HashSet<>();

  /** No put has started from this slot on. */
  private long putEndSlot;

  /** The tombstones of the running removal. */
  private int fencingCount;

  private boolean removing;
  private boolean deletionDenied;
  private boolean collected;

  StoredSegments(long logId, long streamNumber, SlotStore slots, SlotSweeper sweeper) {
    this.logId = logId;
    this.streamNumber = streamNumber;
    this.slots = slots;
    this.sweeper = sweeper;
    sweeper.addStream(streamNumber, slot -> slot < putEndSlot && !storedSlots.contains(slot));
  }

  void appendSegment(SegmentPut segment, Consumer<AppendResult> callback) {
    long slot = segment.slot();
    putEndSlot = Math.max(putEndSlot, slot + 1);
    storedSlots.add(slot);
    runningSlots.add(slot);
    PendingAppend put =
        slots.appendSegment(
            getSlotName(slot),
            segment,
            result -> {
              recordOutcome(slot, result);
              callback.accept(result);
            });
    unresolvedPuts.put(slot, put);
  }

  private void recordOutcome(long slot, AppendResult result) {
    runningSlots.remove(slot);
    PendingAppend put = unresolvedPuts.get(slot);
    if (result == AppendResult.FENCED) {
      tombstoneSlots.add(slot);
      storedSlots.remove(slot);
      unresolvedPuts.remove(slot);
    } else if (result == AppendResult.ABANDONED) {
      abandonedSlots.add(slot);
    } else if (put != null && !put.hasUnresolvedAttempt()) {
      unresolvedPuts.remove(slot);
    }
  }

  /** Returns the number of puts without an outcome. */
  int countRunningPuts() {
    return runningSlots.size();
  }

  /** Returns the number of slots that wait for a tombstone. */
  int countMissingTombstones() {
    return abandonedSlots.size() + fencingCount;
  }

  /** Returns the number of abandoned puts whose attempts still keep their segments in memory. */
  long countAbandonedAttempts() {
    return abandonedSlots.stream().filter(this::hasPendingAttempt).count();
  }

  /** Returns whether a slot in {@code [firstSlot, endSlot)} has, or may get, a segment. */
  boolean hasSlotIn(long firstSlot, long endSlot) {
    Long slot = storedSlots.ceiling(firstSlot);
    return slot != null && slot < endSlot;
  }

  /** Returns whether the latest deletion had a permanent error. */
  boolean isDeletionDenied() {
    return deletionDenied;
  }

  /**
   * Starts to remove the segments below {@code endSlot} that satisfy {@code isRemovable}, unless a
   * removal is running. Runs {@code onDenied} if the deletion has a permanent error.
   */
  void removeSegments(long endSlot, LongPredicate isRemovable, Runnable onDenied) {
    List<Long> unpinnedSlots =
        storedSlots.headSet(endSlot).stream().filter(isRemovable::test).toList();
    unpinnedSlots.forEach(this::abandonPut);
    // The response to a straggler that a hedge has overtaken saves a permanent tombstone.
    List<Long> removedSlots =
        unpinnedSlots.stream().filter(slot -> !hasPendingAttempt(slot)).toList();
    if (removing || removedSlots.isEmpty()) {
      return;
    }
    List<Long> deletedSlots = new ArrayList<>();
    List<Long> fencedSlots = new ArrayList<>();
    for (long slot : removedSlots) {
      checkInvariant(
          !tombstoneSlots.contains(slot),
          "rule 18: stream %d removes slot %d, which holds no confirmed segment",
          streamNumber,
          slot);
      PendingAppend put = unresolvedPuts.remove(slot);
      boolean mayLand = abandonedSlots.remove(slot) || (put != null && put.hasUnresolvedAttempt());
      (mayLand ? fencedSlots : deletedSlots).add(slot);
    }
    removing = true;
    fencingCount = fencedSlots.size();
    slots.deleteSlotsUnlessDenied(
        deletedSlots.stream().map(this::getSlotName).toList(),
        fencedSlots.stream().map(this::getSlotName).toList(),
        () -> finishRemoval(removedSlots, /* isDenied= */ false),
        () -> {
          finishRemoval(fencedSlots, /* isDenied= */ true);
          onDenied.run();
        });
    sweeper.scheduleSweep();
  }

  /** Only a zonal put still runs when its slot is unpinned, since two others have saved it. */
  private void abandonPut(long slot) {
    PendingAppend put = unresolvedPuts.get(slot);
    if (put != null && runningSlots.remove(slot)) {
      put.abandon();
      abandonedSlots.add(slot);
    }
  }

  private void finishRemoval(List<Long> removedSlots, boolean isDenied) {
    removing = false;
    fencingCount = 0;
    deletionDenied = isDenied;
    removedSlots.forEach(storedSlots::remove);
  }

  private boolean hasPendingAttempt(long slot) {
    PendingAppend put = unresolvedPuts.get(slot);
    return put != null && put.hasPendingAttempt();
  }

  /** Lets the sweeps delete whatever a duplicated put of this stream recreates. */
  void finishCollection() {
    collected = true;
    sweeper.removeStream(streamNumber);
  }

  boolean isCollected() {
    return collected;
  }

  private String getSlotName(long slot) {
    return ObjectNames.getSlotName(logId, streamNumber, slot);
  }
}
