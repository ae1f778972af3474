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
    if (reservedBytes.addAndGet(byteCount) > maxBytes) {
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
