package io.orgledger.internal.transfer;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.ReadReservation;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The concurrency and memory of one takeover. A step that uses the store holds a permit, and the
 * permits bound the memory of small keys. A large key reserves its own memory, and so does a step
 * that gives up its permit because its object keeps failing.
 */
final class WorkPermit {
  /** The heap of a takeover without its offers and its head. */
  static final int BASE_BYTES = 1024;

  private static final int MAX_UNRESERVED_BYTES = 64 << 10;

  private final Scheduler scheduler;
  private final TransferScheduler transfers;
  private final Reservation memory;

  /** The memory for the head and the records of a large key. */
  private @Nullable Reservation largeKeyMemory;

  /** False in a step that needs a permit while it waits for a failing object. */
  private boolean isHeld;

  /** The heap that the current step reserves if it releases its permit. */
  private long unreservedStepBytes;

  /** What the current step has reserved in place of its permit. */
  private long reservedStepBytes;

  WorkPermit(Scheduler scheduler, TransferScheduler transfers, Reservation memory) {
    this.scheduler = scheduler;
    this.transfers = transfers;
    this.memory = memory;
  }

  boolean isHeld() {
    return isHeld;
  }

  boolean hasLargeKeyMemory() {
    return largeKeyMemory != null;
  }

  void startStep(boolean needsPermit) {
    setHeld(needsPermit);
    unreservedStepBytes = 0;
    reservedStepBytes = 0;
    if (!needsPermit) {
      releaseLargeKeyMemory();
    }
  }

  /** Sets the heap that the current step retains, and that only its permit bounds. */
  void setUnreservedStepBytes(long byteCount) {
    unreservedStepBytes = byteCount;
  }

  /** Releases the permit if there is memory for the step's heap and {@code recordBytes}. */
  boolean tryReplaceByMemory(long recordBytes) {
    if (!memory.tryResize(memory.getByteCount() + unreservedStepBytes + recordBytes)) {
      return false;
    }
    reservedStepBytes = unreservedStepBytes + recordBytes;
    setHeld(false);
    return true;
  }

  /** Returns whether there is memory to retain {@code byteCount} between steps, and reserves it. */
  boolean tryRetainBytes(long byteCount) {
    return memory.tryResize(BASE_BYTES + reservedStepBytes + byteCount);
  }

  void releaseRetainedBytes() {
    memory.resize(BASE_BYTES + reservedStepBytes);
  }

  /** Counts a head and records of {@code sizeBytes} that are in the heap already. */
  void countEndedRound(long sizeBytes) {
    if (sizeBytes > MAX_UNRESERVED_BYTES && largeKeyMemory == null) {
      memory.resize(BASE_BYTES + MemoryBudget.getArrayBytes(sizeBytes));
    }
  }

  /** Returns whether a head and records of {@code sizeBytes} need no {@link #reserveLargeKey}. */
  boolean tryCoverKey(long sizeBytes) {
    if (largeKeyMemory != null) {
      largeKeyMemory.resize(ReadReservation.estimateHeapBytes(sizeBytes));
    }
    return largeKeyMemory != null || sizeBytes <= MAX_UNRESERVED_BYTES;
  }

  /** Returns whether any takeover of this log holds the memory of a large key. */
  boolean isAnyLargeKeyReserved() {
    return memory.getAccount().getLargeItemAccount().getHeldBytes() > 0;
  }

  /** Waits for the memory of a head and records of {@code sizeBytes}, while {@code isNeeded}. */
  void reserveLargeKey(long sizeBytes, BooleanSupplier isNeeded, Runnable onReserved) {
    memory
        .getAccount()
        .getLargeItemAccount()
        .reserveAsync(
            ReadReservation.estimateHeapBytes(sizeBytes),
            scheduler::execute,
            reservation -> {
              if (isNeeded.getAsBoolean()) {
                largeKeyMemory = reservation;
                onReserved.run();
              } else {
                reservation.release();
              }
            });
  }

  void releaseLargeKeyMemory() {
    if (largeKeyMemory != null) {
      largeKeyMemory.release();
      largeKeyMemory = null;
    }
  }

  /** Ends the takeover's reservation, after its last step. */
  void releaseMemory() {
    memory.release();
  }

  private void setHeld(boolean needsPermit) {
    if (needsPermit && !isHeld) {
      transfers.acquirePermit();
    } else if (isHeld && !needsPermit) {
      transfers.releasePermit();
    }
    isHeld = needsPermit;
  }
}
