package io.orgledger.server.http;

/**
 * Decides when a client is too slow to send its request or to read its answer: once it has fallen
 * 30 s behind a rate of 8 KB/s. An upload earns no credit, so one that stalls after 7 MB ends as
 * soon as one that never starts.
 */
final class TransferDeadline {
  private static final int MAX_LAG_MILLIS = 30_000;
  private static final int MIN_BYTES_PER_MILLI = 8;

  /** Reaches {@link #MAX_LAG_MILLIS} in a second, when a refused client retries. */
  private static final int MAX_CONTENTION_FACTOR = 30;

  /** Above what the socket buffers take from a server if the client has never read. */
  private static final int INITIAL_BUFFER_BYTES = 512 << 10;

  private long lagBytes;
  private long sentBytes;

  static Problem newTimeout() {
    return new Problem(
        408, "unavailable", "the request's body arrived too slowly; nothing was applied");
  }

  void recordProgress(int byteCount) {
    lagBytes = Math.max(0, lagBytes - byteCount);
  }

  /**
   * Counts a wait for the client.
   *
   * @param contendedBytes the memory that the client holds while others are refused for lack of it.
   *     The wait counts once for each KiB
   */
  void recordWait(long waitMillis, long contendedBytes) {
    long factor = Math.max(1, Math.min(MAX_CONTENTION_FACTOR, contendedBytes >> 10));
    if (contendedBytes > 0) {
      lagBytes = Math.max(0, lagBytes);
    }
    lagBytes += waitMillis * factor * MIN_BYTES_PER_MILLI;
  }

  /**
   * The client may take long to read these from its receive buffer, which shows no progress here.
   */
  void recordSentBytes(int byteCount) {
    sentBytes += byteCount;
    lagBytes = Math.max(Math.min(0, INITIAL_BUFFER_BYTES - sentBytes), lagBytes - byteCount);
  }

  boolean isExpired() {
    return lagBytes >= (long) MAX_LAG_MILLIS * MIN_BYTES_PER_MILLI;
  }

  void reset() {
    lagBytes = 0;
    sentBytes = 0;
  }
}
