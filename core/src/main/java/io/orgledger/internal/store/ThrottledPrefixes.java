package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of request that one shard only throttles. A rate limit lets some requests pass, and a
 * peer would meet it too with this replica's keys. A prefix for which none passes is a fault.
 */
final class ThrottledPrefixes {
  /** Exceeds the window of a usual rate limit. */
  private static final long MIN_DURATION_NANOS = SECONDS.toNanos(12);

  private record RequestClass(StoreRequest.Method method, ObjectKind kind) {}

  private record Series(long startNanos, long endNanos) {}

  private final Map<RequestClass, Series> seriesByClass = new HashMap<>();

  /** {@code failure} is null for a request that has succeeded. */
  void recordResult(StoreRequest request, @Nullable Failed failure, long nowNanos) {
    if (failure != null && failure.kind() == FailureKind.THROTTLED) {
      seriesByClass.merge(
          classifyRequest(request),
          new Series(nowNanos, nowNanos),
          (earlier, latest) -> new Series(earlier.startNanos(), nowNanos));
    } else if (failure == null
        && !seriesByClass.isEmpty()
        && seriesByClass.containsKey(classifyRequest(request))) {
      // The retries of one method can take all of a limit that the methods share.
      seriesByClass.keySet().removeIf(other -> other.kind() == request.kind());
    }
  }

  /** Returns whether all requests like {@code request} have been throttled for 12 s. */
  boolean isBlocked(StoreRequest request) {
    Series series = seriesByClass.get(classifyRequest(request));
    return series != null && series.endNanos() - series.startNanos() >= MIN_DURATION_NANOS;
  }

  private static RequestClass classifyRequest(StoreRequest request) {
    return new RequestClass(request.method(), request.kind());
  }
}
