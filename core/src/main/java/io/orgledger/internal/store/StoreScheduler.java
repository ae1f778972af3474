package io.orgledger.internal.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.FailingObjects.Operation;
import io.orgledger.internal.store.FailingRequests.Method;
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
 * their own outstanding work. Requests for {@link FailingObjects} use none of these bounds: each
 * may last until its timeout, so they have {@link RetryQueue}s.
 */
public final class StoreScheduler {
  private static final int MAX_RETRY_CONCURRENCY = 64;

  /** Failing puts above this size are sent one at a time, since together they may fill the link. */
  private static final int LARGE_BODY_BYTES = 256 << 10;

  private static final ObjectStore.Failed NOT_SENT =
      new ObjectStore.Failed(ObjectStore.FailureKind.TRANSIENT, "timed out behind other retries");

  private final FailingObjects failingObjects;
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

  public StoreScheduler(ObjectStore store, Scheduler scheduler, Metrics metrics) {
    this.store = store;
    this.scheduler = scheduler;
    failingObjects = new FailingObjects(store, scheduler);
    for (int index = 0; index < store.getShardCount(); index++) {
      shards.add(new Shard(index));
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
    final int index;
    int activeCount;

    Shard(int index) {
      this.index = index;
    }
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

  private final class RequestQueue
      implements ObjectStore, AttemptBudget.Source, FailingObjects.Source {
    private final Priority priority;
    private final List<ShardQueue> shardQueues = shards.stream().map(ShardQueue::new).toList();
    private int nextShardIndex;
    private int waitingCount;
    private int queueActiveCount;

    RequestQueue(Priority priority) {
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
    public FailingObjects getFailingObjects() {
      return failingObjects;
    }

    @Override
    public FeatureLevel getFeatureLevel() {
      return store.getFeatureLevel();
    }

    @Override
    public long getClockMillis() {
      return store.getClockMillis();
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      enqueueRequest(
          new Operation(request.name(), Method.GET),
          0,
          done -> store.get(request, done),
          NOT_SENT,
          callback);
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      enqueueRequest(
          new Operation(name, Method.PUT),
          body.size(),
          done -> store.put(name, body, condition, done),
          NOT_SENT,
          callback);
    }

    @Override
    public void list(
        String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
      enqueueRequest(
          new Operation(prefix, Method.LIST),
          0,
          done -> store.list(prefix, continuationToken, done),
          NOT_SENT,
          callback);
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      enqueueRequest(
          new Operation(names.isEmpty() ? "" : names.get(0), Method.DELETE),
          0,
          done -> store.delete(names, done),
          NOT_SENT,
          callback);
    }

    private <T> void enqueueRequest(
        Operation operation,
        int bodyBytes,
        Consumer<Consumer<T>> request,
        T notSent,
        Consumer<T> callback) {
      ShardQueue queue = shardQueues.get(store.getShardIndex(operation.name()));
      queue.waiting.add(
          () -> {
            if (failingObjects.isOperationFailing(operation)
                && mayDelayRetry(operation, bodyBytes)) {
              RetryQueue retries =
                  bodyBytes > LARGE_BODY_BYTES ? queue.largePutRetries : queue.retries;
              retries.addRequest(
                  operation.name(),
                  () -> sendRetry(queue.shard, retries, operation, request, callback),
                  () -> callback.accept(notSent));
            } else {
              sendRequest(queue, operation, request, callback);
            }
          });
      waitingCount++;
      dispatchAllRequests();
    }

    /** Of the commits, only the puts of large runs wait for each other. */
    private boolean mayDelayRetry(Operation operation, int bodyBytes) {
      return priority != Priority.COMMIT
          || (bodyBytes > LARGE_BODY_BYTES && ObjectNames.parseRunId(operation.name()).isPresent());
    }

    private <T> void sendRetry(
        Shard shard,
        RetryQueue retries,
        Operation operation,
        Consumer<Consumer<T>> request,
        Consumer<T> callback) {
      long startNanos = scheduler.getNanos();
      request.accept(
          result -> {
            failingObjects.recordResult(
                operation, shard.index, startNanos, result instanceof Failed);
            retries.finishRequest(result instanceof Failed);
            callback.accept(result);
          });
    }

    private <T> void sendRequest(
        ShardQueue queue,
        Operation operation,
        Consumer<Consumer<T>> request,
        Consumer<T> callback) {
      long startNanos = scheduler.getNanos();
      int otherActiveCount = queue.shard.activeCount;
      addActiveCount(queue, 1);
      request.accept(
          result -> {
            addActiveCount(queue, -1);
            failingObjects.recordResult(
                operation, queue.shard.index, startNanos, result instanceof Failed);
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
