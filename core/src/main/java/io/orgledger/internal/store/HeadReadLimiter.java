package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Limits the concurrent head reads of one shard after they have saturated its link, until none is
 * active. Heads are small enough that some arrive on a saturated link, so they need no initial
 * limit. Confined to one event loop.
 */
final class HeadReadLimiter {
  /** Heads with full buffers then have 512 KiB in flight. */
  private static final int MIN_LIMIT = 32;

  /** The growth of a head or page limit in each round trip after its first decrease. */
  static final double CONGESTED_GROWTH = 0.25;

  /** A third of a request's timeout. */
  static final long MAX_ADDED_LATENCY_NANOS = SECONDS.toNanos(1);

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private double limit = Double.POSITIVE_INFINITY;
  private int activeCount;
  private long baseLatencyNanos = Long.MAX_VALUE;
  private long sentCount;
  private long lastFastSequence;

  /** The value of {@code sentCount} at the latest decrease of {@code limit}. */
  private long decreaseSequence;

  HeadReadLimiter(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  boolean hasSaturatedLink() {
    return decreaseSequence > 0;
  }

  long getBaseLatencyNanos() {
    return baseLatencyNanos;
  }

  void readHead(GetRequest request, Consumer<GetResult> callback) {
    queue.add(() -> sendRequest(request, callback));
    dispatchRequests();
  }

  private void dispatchRequests() {
    while (activeCount < limit && !queue.isEmpty()) {
      queue.remove().run();
    }
  }

  private void sendRequest(GetRequest request, Consumer<GetResult> callback) {
    long startNanos = scheduler.getNanos();
    long sequence = ++sentCount;
    activeCount++;
    store.get(
        request,
        result -> {
          if (!(result instanceof Failed)) {
            updateLimit(sequence, scheduler.getNanos() - startNanos);
          } else if (lastFastSequence > sequence && sequence > decreaseSequence) {
            // A later read was fast, so this one held its permit without loading the link.
            raiseLimit(1);
          }
          activeCount--;
          dispatchRequests();
          if (activeCount == 0) {
            limit = Double.POSITIVE_INFINITY;
          }
          callback.accept(result);
        });
  }

  private void updateLimit(long sequence, long latencyNanos) {
    if (sequence <= decreaseSequence) {
      return;
    }
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    if (latencyNanos - baseLatencyNanos <= MAX_ADDED_LATENCY_NANOS) {
      lastFastSequence = Math.max(lastFastSequence, sequence);
    }
    if (lastFastSequence >= sequence) {
      // A saturated link would have delayed this read and all later ones.
      raiseLimit(CONGESTED_GROWTH);
    } else if (limit == MIN_LIMIT) {
      // The store is slow at any concurrency.
      baseLatencyNanos = latencyNanos;
    } else if (activeCount > MIN_LIMIT) {
      limit = MIN_LIMIT;
      decreaseSequence = sentCount;
    }
  }

  private void raiseLimit(double increment) {
    if (!queue.isEmpty()) {
      limit += increment;
    }
  }
}
