package io.orgledger.internal.base;

/**
 * One reservation for the many small items of one thread. It grows and shrinks in steps, so most
 * items touch no shared counter. Confined to that thread.
 */
public final class PooledReservation {
  private final long stepBytes;
  private final MemoryBudget.Reservation reservation;
  private long usedBytes;

  public PooledReservation(MemoryBudget.Account account) {
    reservation = account.createReservation();
    stepBytes = account.getWorkLimitBytes() / 4096;
  }

  /** Adds an item of {@code byteCount}, unless that much is not available. */
  public boolean tryAddBytes(long byteCount) {
    return tryAddBytes(byteCount, byteCount);
  }

  /** Adds items of {@code byteCount} in total, the largest of which has {@code itemBytes}. */
  public boolean tryAddBytes(long byteCount, long itemBytes) {
    long newUsedBytes = usedBytes + byteCount;
    if (newUsedBytes > reservation.getByteCount()
        && !reservation.tryResize(newUsedBytes + stepBytes, itemBytes)) {
      return false;
    }
    usedBytes = newUsedBytes;
    return true;
  }

  /** Counts memory that exists, even beyond the limit. */
  public void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (usedBytes > reservation.getByteCount()) {
      reservation.resize(usedBytes + stepBytes);
    }
  }

  public void removeBytes(long byteCount) {
    usedBytes -= byteCount;
    if (usedBytes == 0) {
      reservation.release();
    } else if (reservation.getByteCount() - usedBytes > 2 * stepBytes) {
      reservation.resize(usedBytes + stepBytes);
    }
  }

  public long getUsedBytes() {
    return usedBytes;
  }
}
