package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.FailingRequests.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.TreeMap;

/**
 * The objects and shards whose requests have only failed for a second. Work that needs one of them
 * may wait for any time, so it must not hold a permit that other keys need. An entry outlives its
 * fault if nothing repeats the request.
 */
public final class FailingObjects {
  private static final long MIN_FAILING_NANOS = SECONDS.toNanos(1);

  /** Exceeds a request's timeout plus its backoff, so an older operation has been cancelled. */
  private static final long EXPIRY_NANOS = SECONDS.toNanos(10);

  /** A shard fails once this many operations have begun to fail since its last success. */
  private static final int SHARD_FAILURE_COUNT = 16;

  /** A store whose clients share what they know of its failures. */
  interface Source {
    FailingObjects getFailingObjects();
  }

  /** All requests with one method for one object. */
  record Operation(String name, Method method) {}

  private record Failures(long firstStartNanos, long lastEndNanos) {
    boolean hasLasted() {
      return lastEndNanos - firstStartNanos >= MIN_FAILING_NANOS;
    }
  }

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final int[] failureCountsByShard;
  private final TreeMap<Operation, Failures> failuresByOperation =
      new TreeMap<>(Comparator.comparing(Operation::name).thenComparing(Operation::method));
  private boolean expiryScheduled;

  FailingObjects(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
    failureCountsByShard = new int[store.getShardCount()];
  }

  /** Returns whether the head, a page or the shard of {@code key} is failing. */
  public boolean isKeyFailing(String key) {
    return isKeyShardFailing(key) || hasKeyFailedWithin(key, EXPIRY_NANOS);
  }

  /**
   * Returns whether a failing head or page of {@code key} has failed again within {@code
   * maxAgeNanos}.
   */
  public boolean hasKeyFailedWithin(String key, long maxAgeNanos) {
    return !failuresByOperation.isEmpty()
        && (hasPrefixFailedWithin(ObjectNames.getHeadName(key), maxAgeNanos)
            || hasPrefixFailedWithin(ObjectNames.getPagePrefix(key), maxAgeNanos));
  }

  /** Returns whether the whole shard of {@code key} is failing. */
  public boolean isKeyShardFailing(String key) {
    return !failuresByOperation.isEmpty() && isShardFailing(ObjectNames.getHeadName(key));
  }

  /** Returns whether an object or the shard of the log {@code logId} is failing. */
  public boolean isLogFailing(long logId) {
    String prefix = ObjectNames.getLogPrefix(logId);
    return isShardFailing(prefix) || hasPrefixFailedWithin(prefix, EXPIRY_NANOS);
  }

  boolean isOperationFailing(Operation operation) {
    if (failuresByOperation.isEmpty()) {
      return false;
    }
    Failures failures = failuresByOperation.get(operation);
    return (failures != null && failures.hasLasted()) || isShardFailing(operation.name());
  }

  void recordResult(Operation operation, int shardIndex, long startNanos, boolean isFailure) {
    if (!isFailure) {
      failuresByOperation.remove(operation);
      failureCountsByShard[shardIndex] = 0;
      return;
    }
    Failures earlier = failuresByOperation.get(operation);
    Failures failures =
        new Failures(
            earlier == null ? startNanos : earlier.firstStartNanos(), scheduler.getNanos());
    failuresByOperation.put(operation, failures);
    if (isAwaited(operation) && failures.hasLasted() && (earlier == null || !earlier.hasLasted())) {
      failureCountsByShard[shardIndex]++;
    }
    scheduleExpiry();
  }

  private boolean isShardFailing(String name) {
    return failureCountsByShard[store.getShardIndex(name)] >= SHARD_FAILURE_COUNT;
  }

  private boolean hasPrefixFailedWithin(String prefix, long maxAgeNanos) {
    long nowNanos = scheduler.getNanos();
    return failuresByOperation
        .subMap(
            new Operation(prefix, Method.GET),
            new Operation(prefix + Character.MAX_VALUE, Method.GET))
        .entrySet()
        .stream()
        .anyMatch(
            entry ->
                isAwaited(entry.getKey())
                    && entry.getValue().hasLasted()
                    && nowNanos - entry.getValue().lastEndNanos() <= maxAgeNanos);
  }

  /** Deletions may lack a permission while everything that holds a permit succeeds. */
  private static boolean isAwaited(Operation operation) {
    return operation.method() != Method.DELETE;
  }

  private void scheduleExpiry() {
    if (!expiryScheduled) {
      expiryScheduled = true;
      scheduler.schedule(MIN_FAILING_NANOS, this::removeExpired);
    }
  }

  private void removeExpired() {
    expiryScheduled = false;
    long nowNanos = scheduler.getNanos();
    failuresByOperation
        .values()
        .removeIf(failures -> nowNanos - failures.lastEndNanos() > EXPIRY_NANOS);
    int[] remainingCounts = new int[failureCountsByShard.length];
    for (Operation operation : failuresByOperation.keySet()) {
      remainingCounts[store.getShardIndex(operation.name())]++;
    }
    Arrays.setAll(
        failureCountsByShard,
        index -> Math.min(failureCountsByShard[index], remainingCounts[index]));
    if (!failuresByOperation.isEmpty()) {
      scheduleExpiry();
    }
  }
}
