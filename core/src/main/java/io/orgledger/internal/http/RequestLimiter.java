package io.orgledger.internal.http;

import io.orgledger.internal.base.ConcurrencyLimiter;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Bounds a shard's unexpired requests to each address. That also bounds its connections, apart from
 * those of expired writes. Store thread only.
 */
public final class RequestLimiter {
  private static final int MAX_ORDINARY_REQUEST_COUNT = 512;

  /** Includes urgent requests. */
  public static final int MAX_REQUEST_COUNT = MAX_ORDINARY_REQUEST_COUNT + 32;

  private final Executor storeThread;
  private final Map<InetAddress, ConcurrencyLimiter<Promise<Void>>> limiters = new HashMap<>();

  public RequestLimiter(Executor storeThread) {
    this.storeThread = storeThread;
  }

  /**
   * Returns a future that completes when the request has a permit, which it keeps until {@code
   * outcome} completes. If that happens first, the future never completes.
   */
  public Future<Void> acquirePermit(InetAddress address, boolean isUrgent, Future<?> outcome) {
    ConcurrencyLimiter<Promise<Void>> limiter =
        limiters.computeIfAbsent(
            address,
            unused ->
                new ConcurrencyLimiter<>(
                    MAX_ORDINARY_REQUEST_COUNT, Promise::complete, storeThread));
    Promise<Void> permit = Promise.promise();
    if (isUrgent) {
      limiter.submitUrgentTask(permit, MAX_REQUEST_COUNT);
    } else {
      limiter.submitTask(permit);
    }
    outcome.onComplete(
        unused -> {
          if (permit.future().isComplete()) {
            limiter.finishTask();
          } else {
            limiter.cancelTask(permit);
          }
          if (limiter.getRunningCount() == 0 && !limiter.hasWaitingTasks()) {
            limiters.remove(address);
          }
        });
    return permit.future();
  }
}
