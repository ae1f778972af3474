package io.orgledger.internal.health;

import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ShardProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The probes of whole shards that peers ask for, one at a time for each shard. When a shard slows
 * down, all peers ask at once. Those that ask during a probe share the next one, so a result is
 * never earlier than that of a probe of their own.
 */
final class PeerProbes {
  private record RunningProbe(long startTick, List<Runnable> nextCallbacks) {}

  private final TickClock clock;
  private final RandomGenerator random;
  private final ObjectStore store;
  private final int timeoutTicks;
  private final Map<Integer, RunningProbe> probesByShard = new HashMap<>();

  /** A probe that fails or takes {@code timeoutTicks} leaves the waiting requests unanswered. */
  PeerProbes(TickClock clock, RandomGenerator random, ObjectStore store, int timeoutTicks) {
    this.clock = clock;
    this.random = random;
    this.store = store;
    this.timeoutTicks = timeoutTicks;
  }

  void requestProbe(int shardIndex, Runnable onSuccess) {
    RunningProbe running = probesByShard.get(shardIndex);
    if (running != null && isInTime(running)) {
      running.nextCallbacks().add(onSuccess);
    } else {
      startProbe(shardIndex, List.of(onSuccess));
    }
  }

  private boolean isInTime(RunningProbe probe) {
    return clock.getTicksSince(probe.startTick()) < timeoutTicks;
  }

  private void startProbe(int shardIndex, List<Runnable> callbacks) {
    var running = new RunningProbe(clock.getTick(), new ArrayList<>());
    probesByShard.put(shardIndex, running);
    Runnable onSuccess =
        () -> {
          callbacks.forEach(Runnable::run);
          if (isInTime(running)) {
            probesByShard.remove(shardIndex);
            if (!running.nextCallbacks().isEmpty()) {
              startProbe(shardIndex, running.nextCallbacks());
            }
          }
        };
    new ShardProbe(store, shardIndex, "", random, onSuccess).sendAttempt();
  }
}
