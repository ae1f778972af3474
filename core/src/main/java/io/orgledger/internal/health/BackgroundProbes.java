package io.orgledger.internal.health;

import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.TransferProbe;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * This replica's own transfer probes. Load slows those more than one byte, so their latency must
 * not decide a trial. A probe therefore starts before its first trial and spans the later ones: one
 * success of any attempt ends them.
 */
final class BackgroundProbes {
  private static final int ATTEMPT_INTERVAL_TICKS = 4;

  /** The age of a probe at its first trial, and the least interval between two probes. */
  private static final int MIN_AGE_TICKS = 20;

  /** Exceeds the interval between two trials of a shard whose requests fail. */
  private static final int IDLE_TIMEOUT_TICKS_PER_SHARD = 60;

  private static final class Entry {
    final TransferProbe probe;
    final long startTick;
    long lastUseTick;

    Entry(TransferProbe probe, long startTick) {
      this.probe = probe;
      this.startTick = startTick;
    }
  }

  private final TickClock clock;
  private final RandomGenerator random;
  private final ObjectStore store;
  private final StoreClient retryingStore;
  private final Map<Integer, Entry> entriesByShard = new TreeMap<>();

  BackgroundProbes(
      TickClock clock, RandomGenerator random, ObjectStore store, StoreClient retryingStore) {
    this.clock = clock;
    this.random = random;
    this.store = store;
    this.retryingStore = retryingStore;
  }

  void onTick() {
    entriesByShard.values().removeIf(this::isExpired);
    for (Entry entry : entriesByShard.values()) {
      if (!entry.probe.hasSucceeded()
          && clock.getTicksSince(entry.startTick) % ATTEMPT_INTERVAL_TICKS == 0) {
        entry.probe.sendAttempt();
      }
    }
  }

  /** Keeps a probe of the shard running, and returns whether it is due for a trial. */
  boolean pollProbe(int shardIndex) {
    getOrStartEntry(shardIndex);
    return isFailing(shardIndex);
  }

  boolean isFailing(int shardIndex) {
    Entry entry = entriesByShard.get(shardIndex);
    return entry != null && !entry.probe.hasSucceeded() && hasMinAge(entry);
  }

  TransferProbe getOrStartProbe(int shardIndex) {
    return getOrStartEntry(shardIndex).probe;
  }

  private Entry getOrStartEntry(int shardIndex) {
    Entry entry = entriesByShard.get(shardIndex);
    if (entry == null) {
      entry =
          new Entry(
              new TransferProbe(
                  store, retryingStore, shardIndex, /* isForPeer= */ false, random, () -> {}),
              clock.getTick());
      entriesByShard.put(shardIndex, entry);
      entry.probe.sendAttempt();
    }
    entry.lastUseTick = clock.getTick();
    return entry;
  }

  private boolean hasMinAge(Entry entry) {
    return clock.getTicksSince(entry.startTick) >= MIN_AGE_TICKS;
  }

  private boolean isExpired(Entry entry) {
    return entry.probe.hasSucceeded()
        ? hasMinAge(entry)
        : clock.getTicksSince(entry.lastUseTick)
            > (long) IDLE_TIMEOUT_TICKS_PER_SHARD * store.getShardCount();
  }
}
