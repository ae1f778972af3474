package io.orgledger.internal.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders one replica's store requests by priority and bounds their concurrency. The bound halves
 * when the store throttles, and grows again with each success. The queues are bounded by their
 * callers, which each limit their own outstanding work.
 */
public final class StoreScheduler {
  private static final int MAX_CONCURRENCY = 256;
  private static final int MIN_CONCURRENCY = 4;
  private static final double INCREASE_PER_SUCCESS = 0.25;
  private static final long DECREASE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Map<Priority, RequestQueue> queues = new EnumMap<>(Priority.class);
  private double concurrencyLimit = MAX_CONCURRENCY;
  private long lastDecreaseNanos;
  private int activeCount;
  private long responseCount;

  /** Request classes, most urgent first, each with the share of the bound that it may use. */
  public enum Priority {
    /** Commits and spills, which never wait. Seals bypass this scheduler. */
    COMMIT(1),
    TAKEOVER(0.75),
    PAGE_READ(0.75),
    BACKGROUND(0.25);

    private final double share;

    Priority(double share) {
      this.share = share;
    }
  }

  public StoreScheduler(ObjectStore store, Scheduler scheduler, Metrics metrics) {
    this.store = store;
    this.scheduler = scheduler;
    lastDecreaseNanos = scheduler.getNanos() - DECREASE_INTERVAL_NANOS;
    for (Priority priority : Priority.values()) {
      queues.put(priority, new RequestQueue(priority));
    }
    metrics.setGauge("store_concurrency_limit", () -> (long) concurrencyLimit);
    metrics.setGauge(
        "store_queued_requests",
        () -> queues.values().stream().mapToLong(queue -> queue.waiting.size()).sum());
  }

  /** Returns the store whose requests have {@code priority}. */
  public ObjectStore getStore(Priority priority) {
    return requireNonNull(queues.get(priority));
  }

  /** Returns a client whose requests have {@code priority}, and end with {@code lifetime}. */
  public StoreClient createClient(Priority priority, Lifetime lifetime) {
    return new StoreClient(getStore(priority), scheduler, lifetime::isActive);
  }

  /** Returns the number of results for which {@link ObjectStore#isResponse} held. */
  public long getResponseCount() {
    return responseCount;
  }

  private void dispatchRequests() {
    for (RequestQueue queue : queues.values()) {
      while (!queue.waiting.isEmpty() && queue.hasCapacity()) {
        activeCount++;
        queue.queueActiveCount++;
        queue.waiting.remove().run();
      }
    }
  }

  private void adaptLimit(Object result) {
    if (!(result instanceof ObjectStore.Failed failure)) {
      concurrencyLimit = Math.min(MAX_CONCURRENCY, concurrencyLimit + INCREASE_PER_SUCCESS);
    } else if (failure.kind() == ObjectStore.FailureKind.THROTTLED
        && scheduler.getNanos() - lastDecreaseNanos >= DECREASE_INTERVAL_NANOS) {
      lastDecreaseNanos = scheduler.getNanos();
      concurrencyLimit = Math.max(MIN_CONCURRENCY, concurrencyLimit / 2);
    }
  }

  private final class RequestQueue implements ObjectStore {
    private final Priority priority;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private int queueActiveCount;

    RequestQueue(Priority priority) {
      this.priority = priority;
    }

    /** Each class may always run one request, so checkpoints continue under any foreground load. */
    boolean hasCapacity() {
      return priority == Priority.COMMIT
          || queueActiveCount == 0
          || (activeCount < concurrencyLimit
              && queueActiveCount < concurrencyLimit * priority.share);
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      enqueueRequest(done -> store.get(request, done), callback);
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      enqueueRequest(done -> store.put(name, body, condition, done), callback);
    }

    @Override
    public void list(
        String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
      enqueueRequest(done -> store.list(prefix, continuationToken, done), callback);
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      enqueueRequest(done -> store.delete(names, done), callback);
    }

    private <T> void enqueueRequest(Consumer<Consumer<T>> request, Consumer<T> callback) {
      waiting.add(
          () ->
              request.accept(
                  result -> {
                    activeCount--;
                    queueActiveCount--;
                    responseCount += ObjectStore.isResponse(result) ? 1 : 0;
                    adaptLimit(result);
                    dispatchRequests();
                    callback.accept(result);
                  }));
      dispatchRequests();
    }
  }
}
