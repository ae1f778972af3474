package io.orgledger.server.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of the requests in flight, across all event loops. Thread-safe. */
public final class RequestBudget {
  private final long maxBytes;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  public RequestBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  public long getRefusalCount() {
    return refusalCount.get();
  }

  boolean tryReserve(long byteCount) {
    return tryReserve(byteCount, maxBytes);
  }

  /** Answers may fill only half, so that clients that do not read leave room for writes. */
  boolean tryReserveAnswer(long byteCount) {
    return tryReserve(byteCount, maxBytes / 2);
  }

  private boolean tryReserve(long byteCount, long limitBytes) {
    if (reservedBytes.addAndGet(byteCount) > limitBytes) {
      releaseBytes(byteCount);
      refusalCount.incrementAndGet();
      return false;
    }
    return true;
  }

  void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
