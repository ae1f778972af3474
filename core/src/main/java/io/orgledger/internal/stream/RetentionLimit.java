package io.orgledger.internal.stream;

/**
 * Bounds the batches of an attached log that only segments have. The stream's writer retains them,
 * and a seal adds them to the root.
 */
final class RetentionLimit {
  private static final int MIN_DUE_BYTES = 512 << 10;
  private static final int MAX_DUE_BYTES = 4 << 20;
  private static final int MEMORY_DIVISOR = 128;

  /**
   * A root repeats the records that are being spilled or archived, however few batches it releases.
   * This factor keeps the roots of a busy log to a fraction of its segments' bytes.
   */
  private static final int RELEASED_BYTES_PER_ROOT_BYTE = 4;

  /** Leaves room for the batches that follow a root while it is put. */
  private static final int DETACH_FACTOR = 4;

  private final long maxDueBytes;

  /** {@code memoryBytes} is the limit of the engine's memory budget. */
  RetentionLimit(long memoryBytes) {
    maxDueBytes = Math.max(MIN_DUE_BYTES, Math.min(MAX_DUE_BYTES, memoryBytes / MEMORY_DIVISOR));
  }

  /** {@code rootBytes} is the size of the saved root. */
  boolean isRootDue(long retainedBytes, long rootBytes) {
    return retainedBytes
        > Math.max(MIN_DUE_BYTES, Math.min(maxDueBytes, RELEASED_BYTES_PER_ROOT_BYTE * rootBytes));
  }

  /** Returns whether the log must detach. */
  boolean isExceeded(long retainedBytes) {
    return retainedBytes > DETACH_FACTOR * maxDueBytes;
  }
}
