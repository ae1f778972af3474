package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Queues the page transfers and head reads of a store reader or writer under one {@link
 * LatencyLimit} for each shard, so that a slow link carries few enough at once to end before their
 * timeouts. Confined to one event loop.
 */
public final class PacedStore extends ForwardingObjectStore {
  /** Heads are small, so this many may be read for each page that the limit allows. */
  private static final int HEADS_PER_PAGE = 16;

  private final Scheduler scheduler;
  private final List<Shard> shards;

  private record QueuedRequest(long enqueueNanos, Runnable sender) {}

  public PacedStore(ObjectStore delegate, Scheduler scheduler) {
    super(delegate);
    this.scheduler = scheduler;
    shards = Stream.generate(this::createShard).limit(delegate.getShardCount()).toList();
  }

  /** Returns whether a page has been transferred since {@code sinceNanos}. */
  public boolean hasTransferredSince(long sinceNanos) {
    return shards.stream().anyMatch(shard -> shard.pages.hasTransferredSince(sinceNanos));
  }

  /**
   * Returns the longest recent wait of a page in the shards that have transferred one since {@code
   * sinceNanos}.
   */
  public long getQueueDelayNanos(long sinceNanos) {
    return shards.stream()
        .map(Shard::pages)
        .filter(pages -> pages.hasTransferredSince(sinceNanos))
        .mapToLong(pages -> pages.queueDelayNanos)
        .max()
        .orElse(0);
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    Shard shard = shards.get(getShardIndex(request.name()));
    Consumer<Consumer<GetResult>> sender = done -> delegate.get(request, done);
    switch (ObjectKind.fromName(request.name())) {
      case PAGE -> shard.pages.addRequest(0, sender, callback);
      case HEAD -> shard.heads.addRequest(0, sender, callback);
      default -> sender.accept(callback);
    }
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    Consumer<Consumer<PutResult>> sender = done -> delegate.put(name, body, condition, done);
    if (ObjectKind.fromName(name) == ObjectKind.PAGE && !Uploader.isPlaceholder(body)) {
      shards.get(getShardIndex(name)).pages.addRequest(body.size(), sender, callback);
    } else {
      sender.accept(callback);
    }
  }

  private Shard createShard() {
    LatencyLimit limit = new LatencyLimit();
    return new Shard(new RequestQueue(limit, HEADS_PER_PAGE), new RequestQueue(limit, 1));
  }

  /** Each queue may use the whole limit, so that no head waits for unanswered pages. */
  private record Shard(RequestQueue heads, RequestQueue pages) {}

  private final class RequestQueue {
    private final Queue<QueuedRequest> waiting = new ArrayDeque<>();
    private final LatencyLimit limit;
    private final double cost;
    private int activeCount;
    private boolean hasTransferred;
    private long lastSuccessNanos;

    /** The longest wait since this queue was last idle. */
    private long queueDelayNanos;

    RequestQueue(LatencyLimit limit, int requestsPerPage) {
      this.limit = limit;
      cost = 1.0 / requestsPerPage;
    }

    boolean hasTransferredSince(long sinceNanos) {
      return hasTransferred && lastSuccessNanos - sinceNanos > 0;
    }

    <T> void addRequest(int sentBytes, Consumer<Consumer<T>> sender, Consumer<T> callback) {
      waiting.add(
          new QueuedRequest(scheduler.getNanos(), () -> sendRequest(sentBytes, sender, callback)));
      dispatchRequests();
    }

    private void dispatchRequests() {
      while (activeCount * cost < limit.getLimit() && !waiting.isEmpty()) {
        QueuedRequest next = waiting.remove();
        queueDelayNanos = Math.max(queueDelayNanos, scheduler.getNanos() - next.enqueueNanos);
        next.sender.run();
      }
    }

    private <T> void sendRequest(
        int sentBytes, Consumer<Consumer<T>> sender, Consumer<T> callback) {
      long startNanos = scheduler.getNanos();
      long sequence = limit.startTransfer();
      activeCount++;
      sender.accept(
          result -> {
            activeCount--;
            double growth = waiting.isEmpty() ? 0 : cost;
            if (result instanceof Failed) {
              limit.recordFailure(growth);
            } else {
              hasTransferred = true;
              lastSuccessNanos = scheduler.getNanos();
              int sizeBytes = result instanceof Found found ? found.body().size() : sentBytes;
              limit.recordSuccess(
                  sequence, sizeBytes, lastSuccessNanos - startNanos, activeCount * cost, growth);
            }
            dispatchRequests();
            callback.accept(result);
            if (activeCount == 0) {
              queueDelayNanos = 0;
            }
          });
    }
  }
}
