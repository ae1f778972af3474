package io.orgledger.internal.head;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The heap for one key's large head or records, which is reserved before they are read. It waits
 * for its first reservation, and then enlarges that one.
 */
public final class ReadReservation {
  /** The largest head, and the largest records, that are read without a reservation. */
  public static final int MAX_UNRESERVED_BYTES = 512 << 10;

  /** The stored head and records, the replayed state, and the indexes of their items. */
  private static final int COPY_COUNT = 3;

  private final MemoryBudget.Account account;
  private final Scheduler scheduler;
  private MemoryBudget.@Nullable Reservation reservation;
  private boolean waiting;
  private boolean released;

  /** Reserves among the large items of {@code account}. */
  public ReadReservation(MemoryBudget.Account account, Scheduler scheduler) {
    this.account = account;
    this.scheduler = scheduler;
  }

  /** Returns the heap for the replay of a head and records of {@code storedBytes}. */
  public static long estimateHeapBytes(long storedBytes) {
    return COPY_COUNT * MemoryBudget.getArrayBytes(storedBytes);
  }

  /** Runs {@code next} once this holds at least {@code byteCount} in total. */
  public void reserveBytes(long byteCount, Runnable next) {
    if (released) {
      return;
    }
    if (reservation != null) {
      reservation.resize(Math.max(byteCount, reservation.getByteCount()));
      next.run();
      return;
    }
    waiting = true;
    account
        .getLargeItemAccount()
        .reserveAsync(
            byteCount,
            scheduler::execute,
            granted -> {
              reservation = granted;
              if (released) {
                granted.release();
              } else {
                next.run();
              }
            });
  }

  /** Returns whether the read has waited for memory since the previous call. */
  public boolean pollWaiting() {
    boolean hasWaited = waiting;
    waiting &= reservation == null;
    return hasWaited;
  }

  public boolean isHeld() {
    return reservation != null;
  }

  /** Ends the read: no further callback of {@link #reserveBytes} runs. */
  public void release() {
    released = true;
    if (reservation != null) {
      reservation.release();
    }
  }
}
