package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

/**
 * Limits and rates of one replica's keys.
 *
 * @param checkpointPeriodNanos mean age of a key's oldest logged write at its checkpoint, unless
 *     its buffer is full before
 * @param checkpointBytes size of one key's logged writes that starts its checkpoint
 * @param maxLogBytes size of all logged writes above which the largest keys are checkpointed
 * @param maxMemoryBytes heap of all keys' states above which the least recently used are unloaded,
 *     even if the memory budget has room
 * @param maxOfferBytes size of records above which a successor reads them from the store
 * @param maxDirectlyReadLogs number of sealed and suspected logs above which a successor waits for
 *     their recoverers to send the records
 * @param maxHeldKeys number of held keys at which keys that have never had a holder are refused
 * @param scanPauseNanosPerKey pause between two scans for due checkpoints and excess memory, for
 *     each held key
 * @param idleTimeoutNanos time without a request after which a key is released, unless it has work
 *     within as long
 */
public record OwnershipSettings(
    long checkpointPeriodNanos,
    long checkpointBytes,
    long maxLogBytes,
    long maxMemoryBytes,
    int maxOfferBytes,
    int maxDirectlyReadLogs,
    int maxHeldKeys,
    long scanPauseNanosPerKey,
    long idleTimeoutNanos) {
  /**
   * A release and the next takeover cost two puts. See journal/decisions/ownership/idle-keys.md.
   */
  public static final long DEFAULT_IDLE_TIMEOUT_NANOS = MINUTES.toNanos(15);

  /** Keeps scanning below 1% of a core. */
  public static final long DEFAULT_SCAN_PAUSE_NANOS_PER_KEY = MICROSECONDS.toNanos(400);

  /** Returns the defaults for a replica that may use {@code heapBytes}. */
  public static OwnershipSettings forHeap(long heapBytes) {
    return new OwnershipSettings(
        HOURS.toNanos(6),
        512 << 10,
        Math.min(heapBytes / 8, 128 << 20),
        heapBytes / 3,
        4 << 20,
        8,
        (int) Math.min(heapBytes >> 12, Integer.MAX_VALUE),
        DEFAULT_SCAN_PAUSE_NANOS_PER_KEY,
        DEFAULT_IDLE_TIMEOUT_NANOS);
  }

  /** Returns the settings of each of {@code engineCount} engines that share these limits. */
  public OwnershipSettings divideLimits(int engineCount) {
    return new OwnershipSettings(
        checkpointPeriodNanos,
        checkpointBytes,
        maxLogBytes / engineCount,
        maxMemoryBytes / engineCount,
        maxOfferBytes,
        maxDirectlyReadLogs,
        maxHeldKeys / engineCount,
        scanPauseNanosPerKey,
        idleTimeoutNanos);
  }

  public OwnershipSettings withCheckpointPeriodNanos(long nanos) {
    return new OwnershipSettings(
        nanos,
        checkpointBytes,
        maxLogBytes,
        maxMemoryBytes,
        maxOfferBytes,
        maxDirectlyReadLogs,
        maxHeldKeys,
        scanPauseNanosPerKey,
        idleTimeoutNanos);
  }

  public OwnershipSettings withMaxLogBytes(long bytes) {
    return new OwnershipSettings(
        checkpointPeriodNanos,
        checkpointBytes,
        bytes,
        maxMemoryBytes,
        maxOfferBytes,
        maxDirectlyReadLogs,
        maxHeldKeys,
        scanPauseNanosPerKey,
        idleTimeoutNanos);
  }

  public OwnershipSettings withMaxMemoryBytes(long bytes) {
    return new OwnershipSettings(
        checkpointPeriodNanos,
        checkpointBytes,
        maxLogBytes,
        bytes,
        maxOfferBytes,
        maxDirectlyReadLogs,
        maxHeldKeys,
        scanPauseNanosPerKey,
        idleTimeoutNanos);
  }

  public OwnershipSettings withScanPauseNanosPerKey(long nanos) {
    return new OwnershipSettings(
        checkpointPeriodNanos,
        checkpointBytes,
        maxLogBytes,
        maxMemoryBytes,
        maxOfferBytes,
        maxDirectlyReadLogs,
        maxHeldKeys,
        nanos,
        idleTimeoutNanos);
  }

  public OwnershipSettings withIdleTimeoutNanos(long nanos) {
    return new OwnershipSettings(
        checkpointPeriodNanos,
        checkpointBytes,
        maxLogBytes,
        maxMemoryBytes,
        maxOfferBytes,
        maxDirectlyReadLogs,
        maxHeldKeys,
        scanPauseNanosPerKey,
        nanos);
  }
}
