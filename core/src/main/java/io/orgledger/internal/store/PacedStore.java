package io.orgledger.internal.store;

import static io.orgledger.internal.store.HeadReadLimiter.CONGESTED_GROWTH;
import static io.orgledger.internal.store.HeadReadLimiter.MAX_ADDED_LATENCY_NANOS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Queues the page transfers of a reader or writer, so that a slow link carries few enough at once
 * to end before their timeouts. Only slow successes lower a shard's limit, since objects that get
 * no response say nothing about the link. Confined to one event loop.
 */
public final class PacedStore extends ForwardingObjectStore {
  private static final int MIN_LIMIT = 4;

  /** Doubles in each round trip until the first decrease. */
  private static final int INITIAL_LIMIT = 16;

  private static final int MAX_LIMIT = 512;

  private final Scheduler scheduler;
  private final List<Shard> shards;

  private record QueuedRequest(long enqueueNanos, Runnable sender) {}

  public PacedStore(ObjectStore delegate, Scheduler scheduler) {
    super(delegate);
    this.scheduler = scheduler;
    shards = Stream.generate(Shard::new).limit(delegate.getShardCount()).toList();
  }

  public boolean hasTransferredSince(long sinceNanos) {
    return shards.stream().anyMatch(shard -> shard.hasTransferredSince(sinceNanos));
  }

  /**
   * Returns the longest recent wait in the queues of the shards that have transferred a page since
   * {@code sinceNanos}.
   */
  public long getQueueDelayNanos(long sinceNanos) {
    return shards.stream()
        .filter(shard -> shard.hasTransferredSince(sinceNanos))
        .mapToLong(shard -> shard.queueDelayNanos)
        .max()
        .orElse(0);
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    if (isPageName(request.name())) {
      enqueueRequest(request.name(), 0, done -> delegate.get(request, done), callback);
    } else if (ObjectNames.isHeadName(request.name())) {
      shards.get(getShardIndex(request.name())).heads.readHead(request, callback);
    } else {
      delegate.get(request, callback);
    }
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    if (isPageName(name) && !Uploader.isPlaceholder(body)) {
      enqueueRequest(
          name, body.size(), done -> delegate.put(name, body, condition, done), callback);
    } else {
      delegate.put(name, body, condition, callback);
    }
  }

  private static boolean isPageName(String name) {
    return ObjectNames.parsePageRound(name).isPresent();
  }

  private <T> void enqueueRequest(
      String name, int sentBytes, Consumer<Consumer<T>> request, Consumer<T> callback) {
    Shard shard = shards.get(getShardIndex(name));
    shard.queue.add(
        new QueuedRequest(
            scheduler.getNanos(), () -> shard.sendRequest(sentBytes, request, callback)));
    shard.dispatchRequests();
  }

  private final class Shard {
    final Queue<QueuedRequest> queue = new ArrayDeque<>();
    final HeadReadLimiter heads = new HeadReadLimiter(delegate, scheduler);
    double limit = INITIAL_LIMIT;
    int activeCount;
    int decreaseCount;
    long baseLatencyNanos = Long.MAX_VALUE;
    long lastSuccessNanos;
    long sentCount;

    /** The sequence number of the latest fast transfer, by the bit length of its size. */
    final long[] fastSequences = new long[Integer.SIZE];

    /** The longest wait since this shard was last idle. */
    long queueDelayNanos;

    boolean hasTransferredSince(long sinceNanos) {
      return baseLatencyNanos != Long.MAX_VALUE && lastSuccessNanos - sinceNanos > 0;
    }

    void dispatchRequests() {
      while (activeCount < limit && !queue.isEmpty()) {
        QueuedRequest next = queue.remove();
        queueDelayNanos = Math.max(queueDelayNanos, scheduler.getNanos() - next.enqueueNanos);
        next.sender.run();
      }
    }

    <T> void sendRequest(int sentBytes, Consumer<Consumer<T>> request, Consumer<T> callback) {
      long startNanos = scheduler.getNanos();
      int startDecreaseCount = decreaseCount;
      long sequence = ++sentCount;
      activeCount++;
      request.accept(
          result -> {
            activeCount--;
            if (!(result instanceof Failed)) {
              lastSuccessNanos = scheduler.getNanos();
              if (startDecreaseCount == decreaseCount) {
                int sizeBytes = result instanceof Found found ? found.body().size() : sentBytes;
                updateLimit(sequence, sizeBytes, lastSuccessNanos - startNanos);
              }
            } else if (decreaseCount == 0 && !heads.hasSaturatedLink()) {
              // Unanswered pages would otherwise fill the initial limit.
              raiseLimit();
            }
            dispatchRequests();
            callback.accept(result);
            if (activeCount == 0) {
              queueDelayNanos = 0;
            }
          });
    }

    private void updateLimit(long sequence, int sizeBytes, long latencyNanos) {
      int sizeClass = Integer.SIZE - Integer.numberOfLeadingZeros(sizeBytes);
      if (baseLatencyNanos == Long.MAX_VALUE && heads.hasSaturatedLink()) {
        // The latency of the first page includes its wait behind those heads.
        baseLatencyNanos = heads.getBaseLatencyNanos();
      }
      baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
      if (latencyNanos - baseLatencyNanos <= MAX_ADDED_LATENCY_NANOS) {
        fastSequences[sizeClass] = Math.max(fastSequences[sizeClass], sequence);
        raiseLimit();
      } else if (fastSequences[sizeClass] > sequence) {
        // A saturated link would have delayed that later transfer too.
        raiseLimit();
      } else if (limit == MIN_LIMIT) {
        // The store is slow at any concurrency.
        baseLatencyNanos = latencyNanos;
      } else if (activeCount >= MIN_LIMIT) {
        limit = Math.max(MIN_LIMIT, limit / 2);
        decreaseCount++;
      }
    }

    private void raiseLimit() {
      if (!queue.isEmpty()) {
        limit = Math.min(MAX_LIMIT, limit + (decreaseCount == 0 ? 1 : CONGESTED_GROWTH));
      }
    }
  }
}
