package io.orgledger.server.http;

import io.vertx.core.http.HttpConnection;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the open connections of all event loops. Thread-safe. */
public final class ConnectionLimit {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);

  /** An idle connection without TLS retains about 3 KB. */
  private static final int HEAP_BYTES_PER_CONNECTION = 8 << 10;

  private final int maxCount;
  private final Semaphore permits;
  private final AtomicLong refusalCount = new AtomicLong();

  /** Creates the limit for a process that may use {@code heapBytes}. */
  public ConnectionLimit(long heapBytes) {
    maxCount = (int) Math.min(heapBytes / HEAP_BYTES_PER_CONNECTION, Integer.MAX_VALUE);
    permits = new Semaphore(maxCount);
  }

  /** Counts a new connection until it closes. At the limit, closes it at once. */
  public void admitConnection(HttpConnection connection) {
    if (permits.tryAcquire()) {
      connection.closeHandler(unused -> permits.release());
      return;
    }
    connection.close();
    long count = refusalCount.incrementAndGet();
    // Only at powers of two, since refused clients reconnect.
    if (Long.bitCount(count) == 1) {
      LOG.warn(
          "closed a new HTTP connection ({} so far), because {} are open; use fewer or raise -Xmx",
          count,
          maxCount);
    }
  }
}
