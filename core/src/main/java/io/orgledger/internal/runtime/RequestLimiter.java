package io.orgledger.internal.runtime;

import io.orgledger.internal.base.ConcurrencyLimiter;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Bounds a shard's unexpired requests to each address. The connection pool cannot, since it also
 * counts the connections of expired writes. Store thread only.
 */
final class RequestLimiter {
  private static final int MAX_ORDINARY_REQUEST_COUNT = 512;

  /** Includes urgent requests. */
  static final int MAX_REQUEST_COUNT = MAX_ORDINARY_REQUEST_COUNT + 32;

  private final Executor storeThread;
  private final Map<InetAddress, ConcurrencyLimiter<Promise<Void>>> limiters = new HashMap<>();

  RequestLimiter(Executor storeThread) {
    this.storeThread = storeThread;
  }

  /**
   * Returns a future that completes when the request has a slot, which it keeps until {@code
   * outcome} completes. If that happens first, the future never completes.
   */
  Future<Void> acquireSlot(InetAddress address, boolean isUrgent, Future<?> outcome) {
    ConcurrencyLimiter<Promise<Void>> limiter =
        limiters.computeIfAbsent(
            address,
            unused ->
                new ConcurrencyLimiter<>(
                    MAX_ORDINARY_REQUEST_COUNT, Promise::complete, storeThread));
    Promise<Void> slot = Promise.promise();
    if (isUrgent) {
      limiter.submitUrgentTask(slot, MAX_REQUEST_COUNT);
    } else {
      limiter.submitTask(slot);
    }
    outcome.onComplete(
        unused -> {
          if (slot.future().isComplete()) {
            limiter.finishTask();
          } else {
            limiter.cancelTask(slot);
          }
          if (limiter.getRunningCount() == 0 && !limiter.hasWaitingTasks()) {
            limiters.remove(address);
          }
        });
    return slot.future();
  }
}
