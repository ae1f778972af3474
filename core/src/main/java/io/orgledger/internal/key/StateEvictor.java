package io.orgledger.internal.key;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.ErrorResponses;
import io.orgledger.internal.state.KeyState;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Bounds the heap of the keys' states, by unloading those that have been idle for longest. */
final class StateEvictor {
  /** The least excess of the states' memory at which further states are refused. */
  private static final long MIN_MEMORY_EXCESS_BYTES = 16 << 20;

  /** The heap of a held key besides its state and its name. */
  private static final int HELD_KEY_BYTES = 600;

  /** The part of the memory budget at which no further key is taken over, and no idle one. */
  private static final double MAX_KEY_FRACTION = 0.65;

  private static final double MAX_IDLE_KEY_FRACTION = 0.6;

  /** The part of the budget that recoveries may use before they leave less for held keys. */
  private static final double RECOVERY_FRACTION =
      1 - MAX_KEY_FRACTION - MemoryBudget.MIN_WORK_FRACTION;

  /** The states' part of the memory that is not reserved. The page cache gets the rest. */
  private static final double STATE_FRACTION = 0.55;

  private final Collection<HeldKey> keys;
  private final OwnershipSettings settings;
  private final MemoryBudget memory;
  private final LogBacklog backlog;
  private long memoryBytes;
  private long heldKeyBytes;
  private int applicationKeyCount;
  private long recoveryBytes;
  private long cachedIndexBytes;
  private long excessBytesAfterScan;

  /** Creates an evictor for {@code keys}, which is a live view of the held keys. */
  StateEvictor(
      Collection<HeldKey> keys,
      OwnershipSettings settings,
      MemoryBudget memory,
      LogBacklog backlog,
      Metrics metrics) {

    this.keys = keys;
    this.settings = settings;
    this.memory = memory;
    this.backlog = backlog;
    metrics.setGauge("state_memory_bytes", () -> memoryBytes);
    metrics.setGauge("recovery_memory_bytes", () -> recoveryBytes + cachedIndexBytes);
  }

  /** Returns whether a request may not load a state, because unloading has fallen behind. */
  boolean isMemoryFull() {
    long limit = getMemoryLimit();
    return getExcessBytes() > Math.max(limit / 3, MIN_MEMORY_EXCESS_BYTES);
  }

  /** Returns whether growth or a lower limit has used up the headroom that the last scan left. */
  boolean needsScan() {
    long excessBytes = getExcessBytes();
    return excessBytes > 0
        && excessBytes - excessBytesAfterScan
            > getMemoryLimit() * EvictionSelector.HEADROOM_FRACTION;
  }

  /** Unloading frees no logged writes, so they may fill only half of a limit that is exceeded. */
  long getLogLimitBytes() {
    return getExcessBytes() > 0
        ? Math.min(settings.maxLogBytes(), getMemoryLimit() / 2)
        : settings.maxLogBytes();
  }

  /** Adjusts the estimate between two scans. */
  void addStateBytes(long byteCount) {
    memoryBytes += byteCount;
  }

  void setRecoveryBytes(long recoveryBytes, long cachedIndexBytes) {
    this.recoveryBytes = recoveryBytes;
    this.cachedIndexBytes = cachedIndexBytes;
  }

  /** Tells the memory budget how much it must leave to the keys and their states. */
  void publishStateBytes() {
    memory.setResidentBytes(heldKeyBytes + recoveryBytes + cachedIndexBytes);
    memory.setStateBytes(Math.max(0, memoryBytes - backlog.getDueBytes()));
  }

  /** Returns why a request may not start a round here, or null if it may. */
  @Nullable Response findRoundRefusal(boolean hadHolder) {
    if (!admitsKey(/* isUrgent= */ true)
        || (!hadHolder && applicationKeyCount >= settings.maxHeldKeys())) {
      return ErrorResponses.TOO_MANY_KEYS;
    }
    return isMemoryFull() ? ErrorResponses.MEMORY_FULL : null;
  }

  boolean admitsKey(boolean isUrgent) {
    return fitsBudget(heldKeyBytes, recoveryBytes, isUrgent);
  }

  /** Counts each of {@code arrivingCount} keys, which are not held yet, like {@code key}. */
  boolean admitsKey(boolean isUrgent, String key, int arrivingCount) {
    return fitsBudget(heldKeyBytes + arrivingCount * computeKeyBytes(key), recoveryBytes, isUrgent);
  }

  boolean admitsRecoveries(long totalBytes) {
    return fitsBudget(heldKeyBytes, totalBytes, /* isUrgent= */ false)
        || totalBytes < memory.getLimitBytes() * RECOVERY_FRACTION;
  }

  private boolean fitsBudget(long keyBytes, long recoveryBytes, boolean isUrgent) {
    long limitBytes = memory.getLimitBytes();
    return keyBytes + Math.max(0, recoveryBytes - limitBytes * RECOVERY_FRACTION)
        < limitBytes * (isUrgent ? MAX_KEY_FRACTION : MAX_IDLE_KEY_FRACTION);
  }

  void addKey(HeldKey held) {
    heldKeyBytes += computeKeyBytes(held.getKey());
    applicationKeyCount += held.isIndexKey ? 0 : 1;
    onStateLoaded(held);
  }

  void removeKey(HeldKey held) {
    heldKeyBytes -= computeKeyBytes(held.getKey());
    applicationKeyCount -= held.isIndexKey ? 0 : 1;
  }

  /** Returns the number of held keys, without the partitions of the due index. */
  int getApplicationKeyCount() {
    return applicationKeyCount;
  }

  /** Returns the memory of the keys and states to the budget, after the log has been closed. */
  void close() {
    memory.setResidentBytes(0);
    memory.setStateBytes(0);
  }

  void onStateLoaded(HeldKey held) {
    memoryBytes += getUnloadableBytes(held);
  }

  /** Measures all states and unloads the excess. */
  void unloadExcess(long nowNanos) {
    memoryBytes = 0;
    for (HeldKey held : keys) {
      memoryBytes += held.getListing().getMemoryBytes();
    }
    // A checkpoint is about to free due writes, and a load replays the others in one event.
    for (HeldKey held :
        EvictionSelector.selectKeys(
            keys,
            memoryBytes - backlog.getDueBytes(),
            getMemoryLimit(),
            key -> backlog.isDue(key) ? 0 : getUnloadableBytes(key),
            key -> key.getLastUseNanos() - nowNanos)) {
      long stateBytes = held.getListing().getMemoryBytes();
      if (held.tryUnloadState()) {
        memoryBytes -= stateBytes - held.getListing().getMemoryBytes();
      }
    }
    excessBytesAfterScan = getExcessBytes();
  }

  /** Logged writes that are due for a checkpoint have a reservation instead. */
  private long getExcessBytes() {
    return memoryBytes - backlog.getDueBytes() - getMemoryLimit();
  }

  private long getMemoryLimit() {
    return Math.min(
        settings.maxMemoryBytes(), (long) (memory.getUnreservedBytes() * STATE_FRACTION));
  }

  /** The name is kept as a string, and in UTF-8. */
  private static long computeKeyBytes(String key) {
    int utf8Length = Text.getUtf8Length(key);
    return HELD_KEY_BYTES + utf8Length + (utf8Length == key.length() ? 1L : 2L) * key.length();
  }

  /** Returns what an unload frees, which excludes the logged writes. */
  private static long getUnloadableBytes(HeldKey held) {
    KeyState state = held.getListing().getState();
    return state == null ? 0 : state.getMemoryBytes() - held.logBytes;
  }
}
