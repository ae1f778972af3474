package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.Rejected;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The store operations whose latest attempt has failed. Those that keep failing are stuck. */
final class FailingRequests {
  private static final long STUCK_NANOS = SECONDS.toNanos(5);
  private static final long MIN_FAILING_NANOS = SECONDS.toNanos(1);

  /** A lost swap has one rejection for each of its hedges, which may be late. */
  private static final int MIN_REJECTED_ATTEMPT_COUNT = 8;

  /** Exceeds a request's timeout plus its backoff, so an older operation has been cancelled. */
  private static final long EXPIRY_NANOS = SECONDS.toNanos(15);

  enum Method {
    GET,
    PUT,
    LIST,
    DELETE
  }

  private record Operation(Method method, String name) {}

  /** The consecutive failed or rejected attempts of one operation. */
  private record Attempts(
      @Nullable PutCondition condition,
      int count,
      long firstEndNanos,
      long lastStartNanos,
      long lastEndNanos,
      Object lastResult) {}

  private final Scheduler scheduler;

  /** In order of the latest failure. */
  private final Map<Operation, Attempts> operations = new LinkedHashMap<>();

  FailingRequests(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordResult(
      Method method,
      String name,
      @Nullable PutCondition condition,
      long startNanos,
      Object result) {
    long nowNanos = scheduler.getNanos();
    removeExpired(nowNanos);
    Operation operation = new Operation(method, name);
    Attempts earlier = operations.remove(operation);
    if ((result instanceof Failed || result instanceof Rejected) && !ShardProbe.isProbeName(name)) {
      operations.put(
          operation,
          earlier != null && Objects.equals(earlier.condition(), condition)
              ? new Attempts(
                  condition,
                  earlier.count() + 1,
                  earlier.firstEndNanos(),
                  startNanos,
                  nowNanos,
                  result)
              : new Attempts(condition, 1, nowNanos, startNanos, nowNanos, result));
    }
  }

  @Nullable String findPutFailure(String name, long sinceNanos) {
    Attempts attempts = operations.get(new Operation(Method.PUT, name));
    return attempts != null
            && attempts.lastStartNanos() - sinceNanos >= 0
            && attempts.lastResult() instanceof Failed failure
        ? failure.reason()
        : null;
  }

  /** See {@link StoreMonitor#findFailingObject}. */
  @Nullable String findFailingObject(Predicate<String> nameFilter) {
    String latestName = null;
    for (Map.Entry<Operation, Attempts> entry : operations.entrySet()) {
      Attempts attempts = entry.getValue();
      if (attempts.lastResult() instanceof Failed failure
          && (failure.kind() == FailureKind.TRANSIENT || failure.kind() == FailureKind.PERMANENT)
          && attempts.lastEndNanos() - Math.min(attempts.firstEndNanos(), attempts.lastStartNanos())
              >= MIN_FAILING_NANOS
          && blocksKeys(entry.getKey())
          && nameFilter.test(entry.getKey().name())) {
        latestName = entry.getKey().name();
      }
    }
    return latestName;
  }

  /** See {@link StoreMonitor#hasFailingRetries}. */
  boolean hasFailingRetries(Predicate<String> nameFilter) {
    for (Map.Entry<Operation, Attempts> entry : operations.entrySet()) {
      Attempts attempts = entry.getValue();
      if (attempts.lastResult() instanceof Failed failure
          && failure.kind() == FailureKind.TRANSIENT
          // Excludes hedges that time out after another attempt has succeeded.
          && attempts.lastStartNanos() - attempts.firstEndNanos() >= 0
          && attempts.lastEndNanos() - attempts.firstEndNanos() >= MIN_FAILING_NANOS
          && nameFilter.test(entry.getKey().name())) {
        return true;
      }
    }
    return false;
  }

  /** Excludes puts of roots, since a new log is the remedy for those. */
  private static boolean blocksKeys(Operation operation) {
    String name = operation.name();
    return (operation.method() == Method.GET
            || (operation.method() == Method.PUT && !ObjectNames.isRootName(name)))
        && Stream.of(ObjectNames.HEAD_PREFIX, ObjectNames.PAGE_PREFIX, ObjectNames.LOG_PREFIX)
            .anyMatch(name::startsWith);
  }

  void listProblems(Consumer<Problem> sink) {
    removeExpired(scheduler.getNanos());
    operations.forEach(
        (operation, attempts) -> {
          String cause = findStuckCause(attempts);
          if (cause != null) {
            String description =
                "%s %s has failed %d times in %d s: %s"
                    .formatted(
                        operation.method(),
                        operation.name(),
                        attempts.count(),
                        NANOSECONDS.toSeconds(attempts.lastEndNanos() - attempts.firstEndNanos()),
                        cause);
            sink.accept(
                new Problem(
                    getKind(operation), ObjectNames.findKey(operation.name()), description));
          }
        });
  }

  private static @Nullable String findStuckCause(Attempts attempts) {
    boolean hasLasted = attempts.lastEndNanos() - attempts.firstEndNanos() >= STUCK_NANOS;
    if (attempts.lastResult() instanceof Failed failure) {
      return hasLasted || failure.kind().needsOperator() ? failure.reason() : null;
    }
    return hasLasted && attempts.count() >= MIN_REJECTED_ATTEMPT_COUNT
        ? "the store rejects a condition that its reads show to be true; a proxy may change ETags"
        : null;
  }

  private static Problem.Kind getKind(Operation operation) {
    String name = operation.name();
    if (operation.method() != Method.PUT) {
      return operation.method() == Method.DELETE ? Problem.Kind.DELETION : Problem.Kind.READ;
    }
    if (name.startsWith(ObjectNames.LOG_PREFIX)) {
      return ObjectNames.isRootName(name) ? Problem.Kind.ROOT_PUT : Problem.Kind.RUN_PUT;
    }
    if (name.startsWith(ObjectNames.HEAD_PREFIX)) {
      return Problem.Kind.HEAD_PUT;
    }
    return name.startsWith(ObjectNames.PAGE_PREFIX)
        ? Problem.Kind.PAGE_PUT
        : Problem.Kind.OTHER_PUT;
  }

  private void removeExpired(long nowNanos) {
    var oldest = operations.values().iterator();
    while (oldest.hasNext() && nowNanos - oldest.next().lastEndNanos() > EXPIRY_NANOS) {
      oldest.remove();
    }
  }
}
