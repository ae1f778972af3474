package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.direct.KeySchedule;
import io.orgledger.internal.direct.StoreWorkers;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Advances the clock of an in-memory cluster, and waits for the effects. */
public final class ClockAdvancer {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final InMemoryEnvironment environment;
  private final StoreWorkers store;
  private final List<EmbeddedReplica> replicas;

  public ClockAdvancer(
      InMemoryEnvironment environment, StoreWorkers store, List<EmbeddedReplica> replicas) {
    this.environment = environment;
    this.store = store;
    this.replicas = replicas.stream().filter(EmbeddedReplica::isReady).toList();
  }

  public void advanceClock(long millis) {
    if (replicas.isEmpty()) {
      environment.advanceClock(millis);
      return;
    }
    // The idle keys of a killed replica would get no holder for up to a minute.
    readKeys().stream().filter(KeySchedule::hasHolder).forEach(this::requestHolder);
    // The 24 hours of an id count from its flush, and end at a checkpoint.
    flushIds();
    // The step would end an attempt whose handler is not called yet, and could park its entry.
    for (EmbeddedReplica replica : replicas) {
      waitUntilEmpty(
          () -> replica.inspect(running -> running.engine.listKeysAwaitingHandler()).join());
    }
    environment.advanceClock(millis);
    long targetMillis = environment.getWallMillis();
    flushIds();
    waitUntilEmpty(
        () -> {
          List<KeySchedule> dueKeys =
              readKeys().stream()
                  .filter(key -> key.nextDueMillis() != 0 && key.nextDueMillis() <= targetMillis)
                  .toList();
          dueKeys.stream().filter(key -> !key.hasHolder()).forEach(this::requestHolder);
          return dueKeys;
        });
  }

  private List<KeySchedule> readKeys() {
    return environment.listKeys().stream().map(key -> KeySchedule.readKey(store, key)).toList();
  }

  private void requestHolder(KeySchedule key) {
    replicas.get(0).getHolder(key.key()).join();
  }

  private void flushIds() {
    for (EmbeddedReplica replica : replicas) {
      Supplier<List<String>> pendingKeys =
          replica.inspect(running -> running.engine.flushIds()).join();
      waitUntilEmpty(() -> replica.inspect(running -> pendingKeys.get()).join());
    }
  }

  /** Returns early if {@code pendingWork} stays unchanged for the timeout. */
  private static void waitUntilEmpty(Supplier<List<?>> pendingWork) {
    List<?> previous = List.of();
    long progressNanos = 0;
    for (List<?> pending = pendingWork.get(); !pending.isEmpty(); pending = pendingWork.get()) {
      if (!pending.equals(previous)) {
        previous = pending;
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT_NANOS) {
        return;
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }
}
