package io.orgledger.internal.base;

/**
 * One reservation for the many small items of one thread. It grows and shrinks in steps, so most
 * items touch no shared counter. Confined to that thread.
 */
public final class PooledReservation {
  private static final int STEP_BYTES = 32 << 10;

  private final MemoryBudget.Reservation reservation;
  private long usedBytes;

  public PooledReservation(MemoryBudget.Account account) {
    reservation = account.createReservation();
  }

  /** Adds an item of {@code byteCount}, unless that much is not available. */
  public boolean tryAddBytes(long byteCount) {
    long newUsedBytes = usedBytes + byteCount;
    if (newUsedBytes > reservation.getByteCount()
        && !reservation.tryResize(newUsedBytes + STEP_BYTES, byteCount)) {
      return false;
    }
    usedBytes = newUsedBytes;
    return true;
  }

  /** Counts memory that exists, even beyond the limit. */
  public void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (usedBytes > reservation.getByteCount()) {
      reservation.resize(usedBytes + STEP_BYTES);
    }
  }

  public void removeBytes(long byteCount) {
    usedBytes -= byteCount;
    if (usedBytes == 0) {
      reservation.release();
    } else if (reservation.getByteCount() - usedBytes > 2 * STEP_BYTES) {
      reservation.resize(usedBytes + STEP_BYTES);
    }
  }

  public long getUsedBytes() {
    return usedBytes;
  }
}
