package io.orgledger.internal.key;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.PooledReservation;

/**
 * The logged writes of all keys. Those that are due for a checkpoint by their size hold a
 * reservation until it is saved, which covers their copies in a spill, merge or checkpoint. So the
 * work that frees them never waits for memory, and new writes are refused instead, large ones
 * first.
 */
final class LogBacklog {
  /** The state, and two of a spill, a merge and a checkpoint. */
  private static final int COPY_COUNT = 3;

  /** Only the limit of the log refuses such a write, so large ones cannot cause its refusal. */
  private static final int SMALL_WRITE_BYTES = 4 << 10;

  /** Keeps handoffs small. */
  private static final long MAX_KEY_LOG_BYTES = 24 << 20;

  private final OwnershipSettings settings;
  private final PooledReservation reservation;
  private long logBytes;

  /** The logged bytes of the keys that have reached the size for a checkpoint. */
  private long largeKeyBytes;

  LogBacklog(OwnershipSettings settings, MemoryBudget memory) {
    this.settings = settings;
    MemoryBudget.Account account =
        memory.getAccount("logged_writes", MemoryBudget.Priority.REQUEST);
    account.releaseAll();
    reservation = new PooledReservation(account);
  }

  long getLogBytes() {
    return logBytes;
  }

  /** Returns the bytes that hold a reservation. */
  long getDueBytes() {
    return Math.max(largeKeyBytes, logBytes - settings.maxLogBytes());
  }

  /** Returns whether a key with {@code keyLogBytes} may log {@code writeBytes} more. */
  boolean admitsWrite(long keyLogBytes, long writeBytes) {
    long maxDueBytes = getMaxDueBytes();
    long dueBytes = getDueBytes();
    if (keyLogBytes > MAX_KEY_LOG_BYTES
        || dueBytes + MemoryBudget.getHeadroomBytes(writeBytes, maxDueBytes) > maxDueBytes) {
      return false;
    }
    if (writeBytes < SMALL_WRITE_BYTES
        || (dueBytes == 0 && writeBytes < settings.checkpointBytes())) {
      return true;
    }
    boolean isAvailable = reservation.tryAddBytes(COPY_COUNT * writeBytes);
    // The write may replace logged bytes, so setLogBytes reserves the exact amount.
    reservation.removeBytes(isAvailable ? COPY_COUNT * writeBytes : 0);
    return isAvailable;
  }

  /** Like {@link #admitsWrite}, for a timer, which leaves three times the headroom of a request. */
  boolean admitsFiring(long keyLogBytes, long writeBytes) {
    long headroomBytes = 3 * MemoryBudget.getHeadroomBytes(writeBytes, getMaxDueBytes());
    return getDueBytes() + headroomBytes <= getMaxDueBytes()
        && admitsWrite(keyLogBytes, writeBytes);
  }

  /** Bounds the time of a recovery, whatever the heap. */
  private long getMaxDueBytes() {
    return Math.max(settings.maxLogBytes(), 2 * MAX_KEY_LOG_BYTES);
  }

  void setLogBytes(HeldKey held, long keyLogBytes) {
    logBytes += keyLogBytes - held.logBytes;
    largeKeyBytes += getLargeKeyBytes(keyLogBytes) - getLargeKeyBytes(held.logBytes);
    held.logBytes = keyLogBytes;
    long addedBytes = COPY_COUNT * getDueBytes() - reservation.getUsedBytes();
    if (addedBytes > 0) {
      reservation.addBytes(addedBytes);
    } else if (addedBytes < 0) {
      reservation.removeBytes(-addedBytes);
    }
  }

  private long getLargeKeyBytes(long keyLogBytes) {
    return keyLogBytes >= settings.checkpointBytes() ? keyLogBytes : 0;
  }
}
