package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The store operations whose latest attempt has failed. */
final class FailingRequests {
  /** Exceeds a request's timeout plus its backoff, so an older operation has been cancelled. */
  private static final long EXPIRY_NANOS = SECONDS.toNanos(15);

  enum Method {
    GET,
    PUT,
    LIST,
    DELETE
  }

  private record Operation(Method method, String name) {}

  private record Attempt(long startNanos, long endNanos, Object result) {}

  private final Scheduler scheduler;

  /** In order of the latest failure. */
  private final Map<Operation, Attempt> attempts = new LinkedHashMap<>();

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
    Iterator<Attempt> oldest = attempts.values().iterator();
    while (oldest.hasNext() && nowNanos - oldest.next().endNanos() > EXPIRY_NANOS) {
      oldest.remove();
    }
    Operation operation = new Operation(method, name);
    attempts.remove(operation);
    if (result instanceof Failed) {
      attempts.put(operation, new Attempt(startNanos, nowNanos, result));
    }
  }

  @Nullable String findPutFailure(String name, long sinceNanos) {
    Attempt attempt = attempts.get(new Operation(Method.PUT, name));
    return attempt != null
            && attempt.startNanos() - sinceNanos >= 0
            && attempt.result() instanceof Failed failure
        ? failure.reason()
        : null;
  }
}
