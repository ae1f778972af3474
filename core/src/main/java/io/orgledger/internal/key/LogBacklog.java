package io.orgledger.internal.key;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.PooledReservation;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.state.KeyState;
import java.util.HashMap;
import java.util.Map;

/**
 * The writes of all keys that are not in pages. Those that are due for a checkpoint by their size
 * hold a reservation until it is saved, which covers their heap and their copies in a spill, merge
 * or checkpoint. So the work that frees them never waits for memory, and new writes are refused
 * instead: large ones first, and those of the keys that hold most.
 */
final class LogBacklog {
  /** The state, and two of a spill, a merge and a checkpoint. */
  private static final int COPY_COUNT = 3;

  /** Only the limit of the log refuses such a write, so large ones cannot cause its refusal. */
  private static final int SMALL_WRITE_BYTES = 4 << 10;

  /** Keeps handoffs and heads small. */
  private static final long MAX_KEY_LOG_BYTES = 24 << 20;

  /** A due key must leave this multiple of its heap free, up to half of the limit. */
  private static final int HEADROOM_PER_KEY_BYTE = 16;

  /** The part of the limit that stalled keys may hold before other keys' heads are tested. */
  private static final int STALLED_LIMIT_DIVISOR = 8;

  private final OwnershipSettings settings;
  private final PooledReservation reservation;

  /** Bounds the heap of the due writes and, whatever the heap, the time of a recovery. */
  private final long maxDueHeapBytes;

  private final long maxUnflushedHeadBytes;
  private long logBytes;

  // The sums over the keys that are due.
  private long dueLogBytes;
  private long dueOverheadBytes;
  private long dueUnflushedHeadBytes;
  private long dueFiredBytes;

  /** The part of each due key's heap that its timers have written. */
  private final Map<HeldKey, Long> firedBytesByKey = new HashMap<>();

  /** The logged bytes of each due key whose checkpoint has its pages, and whose head put fails. */
  private final Map<HeldKey, Long> stalledBytesByKey = new HashMap<>();

  private long stalledBytes;

  LogBacklog(OwnershipSettings settings, MemoryBudget memory, Lifetime lifetime) {
    this.settings = settings;
    MemoryBudget.Account account =
        memory.getAccount("logged_writes", MemoryBudget.Priority.REQUEST, lifetime);
    reservation = new PooledReservation(account);
    maxDueHeapBytes =
        Math.min(
            memory.getWorkLimitBytes(),
            COPY_COUNT * Math.max(settings.maxLogBytes(), 2 * MAX_KEY_LOG_BYTES));
    maxUnflushedHeadBytes = memory.getWorkLimitBytes() / 2;
  }

  long getLogBytes() {
    return logBytes;
  }

  /** Returns the part of the states' heap that holds a reservation. */
  long getDueBytes() {
    return getDueLogBytes() + dueOverheadBytes + dueUnflushedHeadBytes;
  }

  private long getDueLogBytes() {
    return Math.max(dueLogBytes, logBytes - settings.maxLogBytes());
  }

  private static long computeHeapBytes(long encodedBytes, long overheadBytes) {
    return COPY_COUNT * encodedBytes + overheadBytes;
  }

  static boolean isSmallWrite(long writeBytes, long overheadBytes) {
    return computeHeapBytes(writeBytes, overheadBytes) < COPY_COUNT * SMALL_WRITE_BYTES;
  }

  /** Returns whether the writes of {@code held} have reached the size for a checkpoint. */
  boolean isDue(HeldKey held) {
    return hasDueLogWrites(held) || held.unflushedHeadBytes > 0;
  }

  boolean hasDueLogWrites(HeldKey held) {
    return held.logBytes >= settings.checkpointBytes()
        || held.overheadBytes / COPY_COUNT >= settings.checkpointBytes();
  }

  /**
   * Returns whether {@code held} may log {@code writeBytes} more, with that overhead on the heap.
   */
  boolean admitsWrite(HeldKey held, long writeBytes, long overheadBytes) {
    long heapBytes = computeHeapBytes(writeBytes, overheadBytes);
    boolean isSmall = isSmallWrite(writeBytes, overheadBytes);
    if (getFreeBytes() < MemoryBudget.getHeadroomBytes(heapBytes, maxDueHeapBytes)
        || (isDue(held) && !admitsDueKey(held, isSmall))) {
      return false;
    }
    if (isSmall || (getDueBytes() == 0 && heapBytes / COPY_COUNT < settings.checkpointBytes())) {
      return true;
    }
    boolean isAvailable = reservation.tryAddBytes(heapBytes);
    // The write may replace logged bytes, so updateKey reserves the exact amount.
    reservation.removeBytes(isAvailable ? heapBytes : 0);
    return isAvailable;
  }

  /** Keys whose checkpoints fail or stall must not use up the limit that all keys share. */
  private boolean admitsDueKey(HeldKey held, boolean isSmall) {
    long heapBytes = computeHeapBytes(held.logBytes, held.overheadBytes);
    // Small writes go on while the first checkpoint after the takeover of a full key runs.
    long maxBufferedBytes = isSmall ? 2 * MAX_KEY_LOG_BYTES : MAX_KEY_LOG_BYTES;
    return (isSmall || !held.checkpointFailed)
        && heapBytes <= COPY_COUNT * MAX_KEY_LOG_BYTES
        && held.logBytes + held.unflushedHeadBytes <= maxBufferedBytes
        && getFreeBytes() >= Math.min(HEADROOM_PER_KEY_BYTE * heapBytes, maxDueHeapBytes / 2);
  }

  /** Stops counting a checkpoint's copy of the writes of {@code held}, whose pages are stored. */
  void markStalled(HeldKey held) {
    if (held.logBytes >= settings.checkpointBytes()
        && stalledBytesByKey.putIfAbsent(held, held.logBytes) == null) {
      stalledBytes += held.logBytes;
      updateReservation();
    }
  }

  /**
   * Returns whether the write of {@code writeBytes} needs a head that is known to accept puts.
   * Logged writes cannot leave the heap without one, so further such keys would fill the limit.
   */
  boolean needsWritableHead(HeldKey held, long writeBytes, long overheadBytes) {
    return COPY_COUNT * stalledBytes > maxDueHeapBytes / STALLED_LIMIT_DIVISOR
        && !isSmallWrite(writeBytes, overheadBytes)
        && held.logBytes + Math.max(writeBytes, overheadBytes / COPY_COUNT)
            >= settings.checkpointBytes();
  }

  /** Returns whether the keys that cannot checkpoint must free their memory for the others. */
  boolean isHalfFull() {
    // Carried writes count twice, since their own limit is half as large.
    return reservation.getUsedBytes() + dueUnflushedHeadBytes > maxDueHeapBytes / 2;
  }

  /** Counts the carried writes of an unloaded key until {@link #updateKey}, if they fit. */
  boolean tryReserveLoad(HeldKey held) {
    if (isHalfFull() && dueUnflushedHeadBytes > 0) {
      return false;
    }
    setKeyBytes(held, held.logBytes, held.overheadBytes, held.unloadedUnflushedHeadBytes);
    return true;
  }

  /**
   * Returns whether a timer's write leaves three times the headroom of a request. Requests can keep
   * the backlog above that forever, so their due writes count only against their own headroom.
   */
  boolean hasFiringHeadroom(long writeBytes, long overheadBytes) {
    long heapBytes = computeHeapBytes(writeBytes, overheadBytes);
    long requestBytes =
        computeHeapBytes(dueLogBytes, dueOverheadBytes) - dueFiredBytes + getCarriedHeapBytes();
    return getFreeBytes() >= MemoryBudget.getHeadroomBytes(3 * heapBytes, maxDueHeapBytes)
        && getFreeBytes() + requestBytes
            >= 3 * MemoryBudget.getHeadroomBytes(heapBytes, maxDueHeapBytes);
  }

  /** Runs {@code commit}, and counts the growth of {@code held} as the write of a timer. */
  void measureFiring(HeldKey held, Runnable commit) {
    long previousBytes = getDueHeapBytes(held);
    commit.run();
    addFiredBytes(held, Math.max(0, getDueHeapBytes(held) - previousBytes));
  }

  private long getDueHeapBytes(HeldKey held) {
    return isDue(held) ? computeHeapBytes(held.logBytes, held.overheadBytes) : 0;
  }

  private void addFiredBytes(HeldKey held, long addedBytes) {
    if (addedBytes != 0) {
      dueFiredBytes += addedBytes;
      firedBytesByKey.merge(held, addedBytes, Long::sum);
      firedBytesByKey.remove(held, 0L);
    }
  }

  private long getFreeBytes() {
    return maxDueHeapBytes
        - computeHeapBytes(getDueLogBytes(), dueOverheadBytes)
        - getCarriedHeapBytes()
        + stalledBytes;
  }

  /** Carried writes have their own limit, so one large head cannot stop the other keys. */
  private long getCarriedHeapBytes() {
    return Math.min(dueUnflushedHeadBytes, maxDueHeapBytes / 2);
  }

  /**
   * Returns whether a further key may carry {@code unflushedHeadBytes}. It counts as at most half
   * of the limit, so that any size fits.
   */
  boolean admitsCarriedWrites(long unflushedHeadBytes) {
    return unflushedHeadBytes <= StateSettings.MAX_CARRIED_BYTES
        || dueUnflushedHeadBytes + Math.min(unflushedHeadBytes, maxUnflushedHeadBytes / 2)
            <= maxUnflushedHeadBytes;
  }

  /** Measures the writes of {@code held}, and returns the growth of its changes on the heap. */
  long updateKey(HeldKey held) {
    KeyState state = held.getListing().getState();
    long unflushedHeadBytes = state == null ? 0 : state.getUnflushedHeadBytes();
    return setKeyBytes(
        held,
        held.getListing().getLogBytes(),
        state == null ? 0 : state.getChangeOverheadBytes(),
        unflushedHeadBytes > StateSettings.MAX_CARRIED_BYTES ? unflushedHeadBytes : 0);
  }

  /** Like {@link #updateKey}, for a key whose round has ended. */
  long removeKey(HeldKey held) {
    return setKeyBytes(held, 0, 0, 0);
  }

  private long setKeyBytes(
      HeldKey held, long keyLogBytes, long overheadBytes, long unflushedHeadBytes) {
    // Carried writes arrive with a state, which the evictor measures as a whole.
    long growthBytes =
        keyLogBytes
            - held.logBytes
            + overheadBytes
            - held.overheadBytes
            + Math.min(0, unflushedHeadBytes - held.unflushedHeadBytes);
    long previousBytes = getDueHeapBytes(held);
    addToSums(held, -1);
    held.logBytes = keyLogBytes;
    held.overheadBytes = overheadBytes;
    held.unflushedHeadBytes = unflushedHeadBytes;
    addToSums(held, 1);
    if (!stalledBytesByKey.isEmpty() && keyLogBytes < stalledBytesByKey.getOrDefault(held, 0L)) {
      stalledBytes -= requireNonNull(stalledBytesByKey.remove(held));
    }
    long freedBytes = previousBytes - getDueHeapBytes(held);
    if (freedBytes > 0) {
      addFiredBytes(held, -Math.min(freedBytes, firedBytesByKey.getOrDefault(held, 0L)));
    }
    updateReservation();
    return growthBytes;
  }

  boolean hasStalledKeys() {
    return !stalledBytesByKey.isEmpty();
  }

  /** Ends {@link #markStalled}. */
  void unmarkStalled(HeldKey held) {
    Long keyBytes = stalledBytesByKey.remove(held);
    if (keyBytes != null) {
      stalledBytes -= keyBytes;
      updateReservation();
    }
  }

  private void updateReservation() {
    long addedBytes =
        computeHeapBytes(getDueLogBytes(), dueOverheadBytes + dueUnflushedHeadBytes)
            - stalledBytes
            - reservation.getUsedBytes();
    if (addedBytes > 0) {
      reservation.addBytes(addedBytes);
    } else if (addedBytes < 0) {
      reservation.removeBytes(-addedBytes);
    }
  }

  private void addToSums(HeldKey held, int sign) {
    logBytes += sign * held.logBytes;
    if (isDue(held)) {
      dueLogBytes += sign * held.logBytes;
      dueOverheadBytes += sign * held.overheadBytes;
      dueUnflushedHeadBytes += sign * held.unflushedHeadBytes;
    }
  }
}
