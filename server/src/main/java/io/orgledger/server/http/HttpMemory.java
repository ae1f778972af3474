package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.MemoryBudget.Account;
import io.orgledger.internal.base.MemoryBudget.Priority;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The HTTP server's accounts in the replica's memory budget. Thread-safe.
 *
 * <p>A client decides how long its upload or its answer stays in memory. Each size class therefore
 * has an account of its own, so that a full one gets no smaller request refused.
 */
public final class HttpMemory {
  /** The body, the parser's UTF-16 buffer, the parsed text and the encoded request. */
  static final int PARSING_BYTES_PER_BODY_BYTE = 6;

  /** One write with its headers. */
  private static final int MAX_SINGLE_BYTES = 8 << 10;

  /** A batch of 100 events is small. */
  static final int MAX_SMALL_BYTES = 32 << 10;

  /** A batch of 1,000 events is of medium size. */
  static final int MAX_MEDIUM_BYTES = 512 << 10;

  /**
   * What a body needs besides its buffer: its parsing, the request, and three copies in the log.
   */
  private static final int PROCESSING_BYTES_PER_BODY_BYTE = PARSING_BYTES_PER_BODY_BYTE + 4;

  /** The part of the work limit that clients can retain in large uploads and unread answers. */
  private static final double MAX_LARGE_BUFFER_FRACTION = 0.4;

  /** Long enough for one refusal to end every stalled transfer. */
  private static final long CONTENTION_NANOS = SECONDS.toNanos(2);

  private final MemoryBudget budget;
  private final Account requests;
  private final Account smallBuffers;
  private final Account mediumBuffers;
  private final Account largeBuffers;
  private final AtomicLong refusalCount = new AtomicLong();

  /** The part of {@code largeBuffers} that holds bodies which are still arriving. */
  private final AtomicLong totalUploadingBytes = new AtomicLong();

  private volatile long contentionEndNanos = System.nanoTime();

  public HttpMemory(MemoryBudget budget) {
    this.budget = budget;
    requests = budget.getAccount("http_requests", Priority.REQUEST);
    smallBuffers = budget.getAccount("http_small_buffers", Priority.REQUEST);
    mediumBuffers = budget.getAccount("http_medium_buffers", Priority.BACKGROUND);
    largeBuffers = budget.getAccount("http_large_buffers", Priority.LOAD);
  }

  public MemoryBudget getBudget() {
    return budget;
  }

  /** Returns the bytes of unanswered requests and unsent answers. */
  public long getInFlightBytes() {
    return requests.getHeldBytes()
        + smallBuffers.getHeldBytes()
        + mediumBuffers.getHeldBytes()
        + largeBuffers.getHeldBytes();
  }

  public long getRefusalCount() {
    return refusalCount.get();
  }

  /** Returns the refusal of a request for which there is no memory. */
  public static Problem newRefusal() {
    return new Problem(
        429,
        ErrorCodes.UNAVAILABLE,
        "the replica has no free memory for a request or answer of this size; nothing was applied");
  }

  /** Returns whether a reservation was refused recently, or the core now refuses large items. */
  boolean isContended() {
    return System.nanoTime() - contentionEndNanos < 0 || getFreeHeadroomFraction() < 1;
  }

  /** Reserves memory that is held only while the server works, or throws a {@link Problem}. */
  Reservation reserveForHandler(long byteCount) {
    Reservation reservation =
        (byteCount <= MAX_SINGLE_BYTES ? requests : smallBuffers).tryReserve(byteCount);
    if (reservation == null) {
      recordRefusal();
      throw newRefusal();
    }
    return reservation;
  }

  BufferReservation createBufferReservation() {
    return new BufferReservation();
  }

  void recordRefusal() {
    refusalCount.incrementAndGet();
    contentionEndNanos = System.nanoTime() + CONTENTION_NANOS;
  }

  /** Returns the free memory as a fraction of what the largest items must leave free. */
  private double getFreeHeadroomFraction() {
    long limitBytes = budget.getWorkLimitBytes();
    return (double) (limitBytes - budget.getReservedBytes())
        / MemoryBudget.getHeadroomBytes(limitBytes, limitBytes);
  }

  private Account findAccount(long bufferBytes) {
    if (bufferBytes <= MAX_SMALL_BYTES) {
      return bufferBytes <= MAX_SINGLE_BYTES ? requests : smallBuffers;
    }
    return bufferBytes <= MAX_MEDIUM_BYTES ? mediumBuffers : largeBuffers;
  }

  /** The memory of one request or answer, in the account for its size. Not thread-safe. */
  final class BufferReservation {
    private Reservation reservation = requests.createReservation();
    private Account account = requests;
    private long expectedBytes;
    private long uploadingBytes;

    /** Selects the account by the size that the buffer will grow to. */
    void setExpectedBytes(long expectedBytes) {
      this.expectedBytes = expectedBytes;
    }

    long getByteCount() {
      return reservation.getByteCount();
    }

    /** Changes the size, unless it grows by more than is available. */
    boolean tryResize(long byteCount) {
      if (byteCount <= getByteCount()) {
        reservation.resize(byteCount);
        return true;
      }
      selectAccount(byteCount);
      if (isWithinLargeBufferLimit(byteCount) && reservation.tryResize(byteCount)) {
        return true;
      }
      recordRefusal();
      return false;
    }

    /**
     * Like {@link #tryResize}, for a request's body. The complete large buffers must leave the
     * memory for processing it, or queued bodies would hold all that the first of them waits for.
     */
    boolean tryResizeBody(long byteCount) {
      long bodyBytes = Math.max(byteCount, expectedBytes);
      if (bodyBytes > MAX_MEDIUM_BYTES) {
        long limitBytes = budget.getWorkLimitBytes();
        long spareBytes =
            limitBytes
                - MemoryBudget.getHeadroomBytes(bodyBytes, limitBytes)
                - (1 + PROCESSING_BYTES_PER_BODY_BYTE) * bodyBytes;
        if (largeBuffers.getHeldBytes() - totalUploadingBytes.get()
            > Math.max(spareBytes, bodyBytes / 2)) {
          recordRefusal();
          return false;
        }
      }
      boolean isResized = tryResize(byteCount);
      setUploadingBytes(account == largeBuffers ? getByteCount() : 0);
      return isResized;
    }

    void finishUpload() {
      setUploadingBytes(0);
    }

    private void setUploadingBytes(long byteCount) {
      if (byteCount != uploadingBytes) {
        totalUploadingBytes.addAndGet(byteCount - uploadingBytes);
        uploadingBytes = byteCount;
      }
    }

    /** Like {@link #tryResize}, but may take half of what large items leave for small ones. */
    boolean tryResizeIntoHeadroom(long byteCount) {
      if (getFreeHeadroomFraction() < 0.5) {
        return tryResize(byteCount);
      }
      resize(byteCount);
      return true;
    }

    /** Takes over {@code byteCount} bytes that the caller releases elsewhere. */
    void resize(long byteCount) {
      selectAccount(byteCount);
      reservation.resize(byteCount);
    }

    void release() {
      reservation.release();
      finishUpload();
    }

    /** One buffer may have any size that the budget allows. */
    private boolean isWithinLargeBufferLimit(long byteCount) {
      long otherBytes = account.getHeldBytes() - getByteCount();
      return account != largeBuffers
          || otherBytes == 0
          || otherBytes + byteCount <= budget.getWorkLimitBytes() * MAX_LARGE_BUFFER_FRACTION;
    }

    private void selectAccount(long byteCount) {
      Account selected = findAccount(Math.max(byteCount, expectedBytes));
      if (selected != account) {
        account = selected;
        Reservation previous = reservation;
        reservation = selected.createReservation();
        reservation.resize(previous.getByteCount());
        previous.release();
      }
    }
  }
}
