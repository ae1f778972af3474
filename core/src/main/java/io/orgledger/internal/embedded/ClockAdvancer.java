package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.direct.KeySchedule;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.engine.LogEngine;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Advances the clock of an in-memory cluster, and waits for the effects. */
public final class ClockAdvancer {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long MIN_STEP_MILLIS = 1_000;

  /** Each step is at least this fraction of the earlier ones, so that 30 days take under 200. */
  private static final int MIN_STEP_DIVISOR = 16;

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
    long remainingMillis = millis;
    while (remainingMillis > 0) {
      long stepMillis =
          Math.min(
              remainingMillis,
              Math.max(
                  findRetryDelayMillis(),
                  Math.max(MIN_STEP_MILLIS, (millis - remainingMillis) / MIN_STEP_DIVISOR)));
      environment.advanceClock(stepMillis);
      remainingMillis -= stepMillis;
    }
    flushIds();
    waitForDueWork(KeySchedule::nextDueMillis);
  }

  /**
   * Starts the due outbox attempts, and returns the time to the next. One longer step could park an
   * entry without the retries of its maximum age. Returns {@link Long#MAX_VALUE} if there is none,
   * or if the attempts make no progress.
   */
  private long findRetryDelayMillis() {
    boolean hasProgress = waitForDueWork(KeySchedule::nextAttemptMillis);
    // The step would end an attempt whose handler is not called yet, and could park its entry.
    for (RunningEngine engine : listEngines()) {
      waitUntilEmpty(() -> inspectKeys(engine, LogEngine::listKeysAwaitingHandler));
    }
    long nowMillis = environment.getWallMillis();
    return readKeys().stream()
        .filter(key -> hasProgress && key.nextAttemptMillis() != 0)
        .mapToLong(key -> key.nextAttemptMillis() - nowMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns whether all work that is due by {@code dueMillisGetter} has run. */
  private boolean waitForDueWork(ToLongFunction<KeySchedule> dueMillisGetter) {
    long nowMillis = environment.getWallMillis();
    return waitUntilEmpty(
        () -> {
          List<KeySchedule> dueKeys =
              readKeys().stream()
                  .filter(
                      key ->
                          dueMillisGetter.applyAsLong(key) != 0
                              && dueMillisGetter.applyAsLong(key) <= nowMillis)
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

  private List<RunningEngine> listEngines() {
    return replicas.stream().flatMap(replica -> replica.getEngines().stream()).toList();
  }

  private void flushIds() {
    for (RunningEngine engine : listEngines()) {
      Supplier<List<String>> pendingKeys =
          engine.inspect(LogEngine::flushIds).exceptionally(stalled -> List::of).join();
      waitUntilEmpty(() -> inspectKeys(engine, unused -> pendingKeys.get()));
    }
  }

  /** A timer may stall the replica after any step, and the replica then has no work to wait for. */
  private static List<String> inspectKeys(
      RunningEngine engine, Function<LogEngine, List<String>> reader) {
    return engine.inspect(reader).exceptionally(stalled -> List.of()).join();
  }

  /** Returns false if {@code pendingWork} stays unchanged for the timeout. */
  private static boolean waitUntilEmpty(Supplier<List<?>> pendingWork) {
    List<?> previous = List.of();
    long progressNanos = 0;
    for (List<?> pending = pendingWork.get(); !pending.isEmpty(); pending = pendingWork.get()) {
      if (!pending.equals(previous)) {
        previous = pending;
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT_NANOS) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    return true;
  }
}
