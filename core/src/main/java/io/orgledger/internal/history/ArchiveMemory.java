package io.orgledger.internal.history;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The reservations of one read or update of the history, and of its parts. A step reserves its
 * inputs, open blocks and outputs before it loads them, and then the large records that it reads.
 * Nothing may wait for a step's memory while it holds either reservation, or for that of large
 * records while it holds such a reservation. Confined to the scheduler's thread.
 */
public final class ArchiveMemory {
  private final MemoryBudget.Account account;
  private final Scheduler scheduler;
  private final @Nullable ArchiveMemory parent;
  private final Set<ArchiveMemory> children = new LinkedHashSet<>();
  private boolean isClosed;
  private boolean hasWaited;

  final Slot step = new Slot(/* isLarge= */ false);
  final Slot largeRecords = new Slot(/* isLarge= */ true);

  /** Steps reserve in {@code account}, and large records in its account of large items. */
  public ArchiveMemory(MemoryBudget.Account account, Scheduler scheduler) {
    this(account, scheduler, null);
  }

  private ArchiveMemory(
      MemoryBudget.Account account, Scheduler scheduler, @Nullable ArchiveMemory parent) {
    this.account = account;
    this.scheduler = scheduler;
    this.parent = parent;
  }

  /** For work that shares no budget: it reads only metadata, or runs alone in its process. */
  static ArchiveMemory createStandalone(Scheduler scheduler) {
    var budget = new MemoryBudget(MemoryBudget.getLimitForHeap(Runtime.getRuntime().maxMemory()));
    return new ArchiveMemory(budget.getAccount("history", MemoryBudget.Priority.LOAD), scheduler);
  }

  /** Returns the memory of a part of this work, which is closed with this one at the latest. */
  public ArchiveMemory createChild() {
    var child = new ArchiveMemory(account, scheduler, this);
    child.isClosed = isClosed;
    if (!isClosed) {
      children.add(child);
    }
    return child;
  }

  /**
   * Counts an existing result with the large records if it is large, and returns whether it is.
   * Until {@link #close}, other reads of such records then leave the memory for its consumer.
   */
  public boolean retainLargeResult(long byteCount) {
    if (isClosed || !account.isLarge(byteCount)) {
      return false;
    }
    largeRecords.release();
    largeRecords.reservation = account.getLargeItemAccount().createReservation();
    largeRecords.coverBytes(byteCount);
    return true;
  }

  /** Returns whether this work or a part of it has waited for memory since the previous call. */
  public boolean pollWaiting() {
    boolean result = hasWaited || isWaiting();
    hasWaited = false;
    return result;
  }

  private boolean isWaiting() {
    return step.cancelWait != null
        || largeRecords.cancelWait != null
        || children.stream().anyMatch(ArchiveMemory::isWaiting);
  }

  /** Releases all reservations, and cancels the callbacks of the waiting and later ones. */
  public void close() {
    isClosed = true;
    List.copyOf(children).forEach(ArchiveMemory::close);
    step.release();
    largeRecords.release();
    if (parent != null) {
      parent.children.remove(this);
    }
  }

  /** One reservation, which waits for its first bytes and is then enlarged without waiting. */
  final class Slot {
    private final boolean isLarge;
    private MemoryBudget.@Nullable Reservation reservation;
    private @Nullable Runnable cancelWait;

    private Slot(boolean isLarge) {
      this.isLarge = isLarge;
    }

    /** Runs {@code next} once the reservation has grown by {@code byteCount}. */
    void reserveBytes(long byteCount, Runnable next) {
      if (isClosed) {
        return;
      }
      if (reservation != null) {
        reservation.resize(reservation.getByteCount() + byteCount);
      } else if (byteCount > 0) {
        waitForBytes(byteCount, next);
        return;
      }
      next.run();
    }

    private void waitForBytes(long byteCount, Runnable next) {
      MemoryBudget.Account selected = isLarge ? account.getLargeItemAccount() : account;
      boolean isContended = selected.getHeldBytes() > 0;
      cancelWait =
          selected.reserveAsync(
              byteCount,
              scheduler::execute,
              granted -> {
                cancelWait = null;
                if (isClosed) {
                  granted.release();
                } else {
                  for (ArchiveMemory work = ArchiveMemory.this; work != null; work = work.parent) {
                    work.hasWaited |= isContended;
                  }
                  reservation = granted;
                  next.run();
                }
              });
    }

    /** Enlarges a held reservation to {@code byteCount}, for memory that exists already. */
    void coverBytes(long byteCount) {
      if (reservation != null && reservation.getByteCount() < byteCount) {
        reservation.resize(byteCount);
      }
    }

    /** The next {@link #reserveBytes} waits again. */
    void release() {
      if (cancelWait != null) {
        cancelWait.run();
        cancelWait = null;
      }
      if (reservation != null) {
        reservation.release();
        reservation = null;
      }
    }
  }
}
