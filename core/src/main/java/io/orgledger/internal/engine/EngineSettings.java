package io.orgledger.internal.engine;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.page.StateSettings;

/**
 * The settings of a {@link LogEngine}.
 *
 * @param memoryBytes the limit of the replica's {@link MemoryBudget}
 */
public record EngineSettings(
    LogSettings log,
    OwnershipSettings ownership,
    StateSettings state,
    long memoryBytes,
    HistorySettings history) {

  /** Creates settings without a change history. */
  public EngineSettings(
      LogSettings log, OwnershipSettings ownership, StateSettings state, long memoryBytes) {
    this(log, ownership, state, memoryBytes, HistorySettings.DISABLED);
  }

  /** Creates settings with the memory budget of a 512 MB heap. */
  public EngineSettings(LogSettings log, OwnershipSettings ownership, StateSettings state) {
    this(log, ownership, state, MemoryBudget.getLimitForHeap(512L << 20));
  }

  /** Returns the settings of each of {@code engineCount} engines that share these limits. */
  public EngineSettings divideLimits(int engineCount) {
    return new EngineSettings(
        log,
        ownership.divideLimits(engineCount),
        state.withCacheBytes(state.cacheBytes() / engineCount),
        memoryBytes / engineCount,
        history);
  }

  public EngineSettings withHistory(HistorySettings settings) {
    return new EngineSettings(log, ownership, state, memoryBytes, settings);
  }
}
