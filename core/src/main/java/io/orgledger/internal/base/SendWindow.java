package io.orgledger.internal.base;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits the requests on one link to what its receiver reads in {@link #TARGET_DELAY_NANOS}. A
 * receipt states that all earlier requests have left the receiver's queues. The backlog thus stays
 * with the sender, where it can expire or be refused, and delays no response on that link. Not
 * thread-safe. journal/decisions/http/send-windows.md has the measurements.
 */
public final class SendWindow {
  private static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_LIMIT = 1 << 16;

  /** A large input counts as one more request for each such amount. */
  private static final int BYTES_PER_REQUEST = 4 << 10;

  /** The running totals at the time of a request for a receipt. */
  private record Mark(long receiptId, long sentCount, long receivedCount, long nanos) {}

  private final Queue<Mark> marks = new ArrayDeque<>();
  private int limit;
  private long sentCount;
  private long requestedCount;
  private long receivedCount;
  private long minRoundTripNanos = Long.MAX_VALUE;

  public SendWindow(int minLimit) {
    limit = minLimit;
  }

  public boolean isFull() {
    return sentCount - receivedCount >= limit;
  }

  /** Returns the request's sequence number, for {@link #onResponse}. */
  public long addRequest(int inputBytes) {
    sentCount += 1 + inputBytes / BYTES_PER_REQUEST;
    return sentCount;
  }

  /** A response serves as a receipt, so a link with few requests needs no other. */
  public void onResponse(long sequence) {
    receivedCount = Math.max(receivedCount, Math.min(sequence, sentCount));
  }

  /** A receipt follows each half of the window, so that the link does not idle. */
  public boolean isReceiptDue() {
    return sentCount - Math.max(requestedCount, receivedCount) >= limit / 2;
  }

  /** Notes that {@code receiptId}, which never decreases, covers all requests so far. */
  public void onReceiptRequested(long receiptId, long nowNanos) {
    requestedCount = sentCount;
    marks.add(new Mark(receiptId, sentCount, receivedCount, nowNanos));
  }

  /** Frees the requests up to {@code receiptId}, and halves or doubles the limit at most. */
  public void onReceipt(long receiptId, int minLimit, long nowNanos) {
    Mark mark = null;
    while (!marks.isEmpty() && marks.element().receiptId() <= receiptId) {
      mark = marks.remove();
    }
    if (mark == null) {
      return;
    }
    onResponse(mark.sentCount());
    long roundTripNanos = Math.max(1, nowNanos - mark.nanos());
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    // The least round trip is the network's, unless the receiver has been slow from the start.
    long targetNanos = TARGET_DELAY_NANOS + Math.min(minRoundTripNanos, 2 * TARGET_DELAY_NANOS);
    long deliveredCount = mark.sentCount() - mark.receivedCount();
    double estimate = deliveredCount * Math.min(2, (double) targetNanos / roundTripNanos);
    double floor = roundTripNanos > targetNanos ? limit / 2.0 : limit;
    limit = (int) Math.min(MAX_LIMIT, Math.max(minLimit, Math.max(floor, estimate)));
  }

  /** Frees all requests, since they or their receipts may be lost. */
  public void reopen() {
    marks.clear();
    requestedCount = sentCount;
    receivedCount = sentCount;
  }
}
