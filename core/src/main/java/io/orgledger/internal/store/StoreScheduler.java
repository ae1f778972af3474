package io.orgledger.internal.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.StoreRequest.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders one replica's store requests by priority and bounds their concurrency: in total, and for
 * each shard by an {@link AdaptiveLimit}. The queues are bounded by their callers, which each limit
 * their own outstanding work. Requests for failing objects (see {@link StoreHealth}) use none of
 * these bounds: each may last until its timeout, so they have {@link RetryQueue}s.
 */
public final class StoreScheduler {
  private static final int MAX_RETRY_CONCURRENCY = 64;

  /** Failing puts above this size are sent one at a time, since together they may fill the link. */
  private static final int LARGE_BODY_BYTES = 256 << 10;

  private static final ObjectStore.Failed NOT_SENT =
      new ObjectStore.Failed(ObjectStore.FailureKind.TRANSIENT, "timed out behind other retries");

  private final StoreHealth health;
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Map<Priority, RequestQueue> queues = new EnumMap<>(Priority.class);
  private final List<Shard> shards = new ArrayList<>();
  private int activeCount;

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

  /** The requests to {@code store} must pass through {@code health}. */
  public StoreScheduler(
      ObjectStore store, StoreHealth health, Scheduler scheduler, Metrics metrics) {
    this.store = store;
    this.scheduler = scheduler;
    this.health = health;
    for (int index = 0; index < store.getShardCount(); index++) {
      shards.add(new Shard());
    }
    for (Priority priority : Priority.values()) {
      queues.put(priority, new RequestQueue(priority));
    }
    metrics.setGauge(
        "store_concurrency_limit",
        () ->
            shards.stream().mapToLong(shard -> (long) shard.limit.getLimit()).min().orElseThrow());
    metrics.setGauge(
        "store_queued_requests",
        () -> queues.values().stream().mapToLong(RequestQueue::countWaitingRequests).sum());
  }

  /** Returns the store whose requests have {@code priority}. */
  public ObjectStore getStore(Priority priority) {
    return requireNonNull(queues.get(priority));
  }

  /** Returns a client whose requests have {@code priority}, and end with {@code lifetime}. */
  public StoreClient createClient(Priority priority, Lifetime lifetime) {
    return new StoreClient(getStore(priority), scheduler, lifetime::isActive);
  }

  private void dispatchAllRequests() {
    for (RequestQueue queue : queues.values()) {
      queue.dispatchRequests();
    }
  }

  private final class Shard {
    final AttemptBudget budget = new AttemptBudget();
    final AdaptiveLimit limit = new AdaptiveLimit(scheduler::getWallMillis);
    int activeCount;
  }

  /** The requests of one priority to one shard. */
  private final class ShardQueue {
    final Shard shard;
    final RetryQueue retries;
    final RetryQueue largePutRetries = new RetryQueue(scheduler, () -> 1);
    final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    int activeCount;

    ShardQueue(Shard shard) {
      this.shard = shard;
      retries =
          new RetryQueue(
              scheduler, () -> (int) Math.min(MAX_RETRY_CONCURRENCY, shard.limit.getLimit()));
    }
  }

  private final class RequestQueue extends ForwardingObjectStore
      implements StoreClient.SharedState {
    private final Priority priority;
    private final List<ShardQueue> shardQueues = shards.stream().map(ShardQueue::new).toList();
    private int nextShardIndex;
    private int waitingCount;
    private int queueActiveCount;

    RequestQueue(Priority priority) {
      super(store);
      this.priority = priority;
    }

    int countWaitingRequests() {
      return waitingCount
          + shardQueues.stream()
              .mapToInt(
                  queue ->
                      queue.retries.countWaitingRequests()
                          + queue.largePutRetries.countWaitingRequests())
              .sum();
    }

    /** Takes the shards in turn, so that a throttled one does not delay the others' requests. */
    void dispatchRequests() {
      int skippedCount = 0;
      while (waitingCount > 0
          && skippedCount < shardQueues.size()
          && hasCapacity(AdaptiveLimit.MAX_LIMIT, activeCount, queueActiveCount)) {
        ShardQueue queue = shardQueues.get(nextShardIndex);
        nextShardIndex = (nextShardIndex + 1) % shardQueues.size();
        if (!queue.waiting.isEmpty()
            && hasCapacity(
                queue.shard.limit.getLimit(), queue.shard.activeCount, queue.activeCount)) {
          skippedCount = 0;
          waitingCount--;
          queue.waiting.remove().run();
        } else {
          skippedCount++;
        }
      }
    }

    /** Each class may always run one request, so checkpoints continue under any foreground load. */
    private boolean hasCapacity(double limit, int totalCount, int classCount) {
      return priority == Priority.COMMIT
          || classCount == 0
          || (totalCount < limit && classCount < limit * priority.share);
    }

    @Override
    public AttemptBudget getBudget(String name) {
      return shards.get(store.getShardIndex(name)).budget;
    }

    @Override
    public StoreHealth getHealth() {
      return health;
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      enqueueRequest(
          StoreRequest.of(Method.GET, request.name()),
          0,
          done -> store.get(request, done),
          NOT_SENT,
          callback);
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      enqueueRequest(
          StoreRequest.of(Method.PUT, name),
          body.size(),
          done -> store.put(name, body, condition, done),
          NOT_SENT,
          callback);
    }

    @Override
    public void list(
        String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
      enqueueRequest(
          StoreRequest.of(Method.LIST, prefix),
          0,
          done -> store.list(prefix, continuationToken, done),
          NOT_SENT,
          callback);
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      enqueueRequest(
          StoreRequest.of(Method.DELETE, names.isEmpty() ? "" : names.get(0)),
          0,
          done -> store.delete(names, done),
          NOT_SENT,
          callback);
    }

    private <T> void enqueueRequest(
        StoreRequest request,
        int bodyBytes,
        Consumer<Consumer<T>> sender,
        T notSent,
        Consumer<T> callback) {
      ShardQueue queue = shardQueues.get(store.getShardIndex(request.name()));
      queue.waiting.add(
          () -> {
            if (health.isRequestFailing(request) && mayDelayRetry(request, bodyBytes)) {
              RetryQueue retries =
                  bodyBytes > LARGE_BODY_BYTES ? queue.largePutRetries : queue.retries;
              retries.addRequest(
                  request.name(),
                  () -> sendRetry(retries, sender, callback),
                  () -> callback.accept(notSent));
            } else {
              sendRequest(queue, sender, callback);
            }
          });
      waitingCount++;
      dispatchAllRequests();
    }

    /** Of the commits, only the puts of large runs wait for each other. */
    private boolean mayDelayRetry(StoreRequest request, int bodyBytes) {
      return priority != Priority.COMMIT
          || (bodyBytes > LARGE_BODY_BYTES && request.kind() == ObjectKind.RUN);
    }

    private <T> void sendRetry(
        RetryQueue retries, Consumer<Consumer<T>> sender, Consumer<T> callback) {
      sender.accept(
          result -> {
            retries.finishRequest(result instanceof Failed);
            callback.accept(result);
          });
    }

    private <T> void sendRequest(
        ShardQueue queue, Consumer<Consumer<T>> sender, Consumer<T> callback) {
      int otherActiveCount = queue.shard.activeCount;
      addActiveCount(queue, 1);
      sender.accept(
          result -> {
            addActiveCount(queue, -1);
            if (ObjectStore.isResponse(result)) {
              queue.shard.limit.recordResponse(otherActiveCount, result instanceof Failed);
            }
            dispatchAllRequests();
            callback.accept(result);
          });
    }

    private void addActiveCount(ShardQueue queue, int delta) {
      activeCount += delta;
      queueActiveCount += delta;
      queue.shard.activeCount += delta;
      queue.activeCount += delta;
    }
  }
}
