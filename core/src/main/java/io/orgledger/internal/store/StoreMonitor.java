package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on all store requests of one replica, and records which of them fail or wait. */
public final class StoreMonitor implements ObjectStore {
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final List<Shard> shards = new ArrayList<>();
  private final FailingRequests failingRequests;
  private long requestCount;

  /** What the requests to one shard have shown. */
  public static final class Shard {
    private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();
    private long responseCount;
    private long failureCount;
    private long lastAnsweredSequence;

    /** Returns the number of requests that the shard has served or throttled. */
    public long getResponseCount() {
      return responseCount;
    }

    /** Excludes conflicts, which hedged puts cause in a working store. */
    public long getFailureCount() {
      return failureCount;
    }

    /** Returns the age of the oldest pending request; 0 if there is none. */
    public long getWaitNanos(long nowNanos) {
      return getWaitNanosAfter(0, nowNanos);
    }

    /** Like {@link #getWaitNanos}, without the requests that a later one has overtaken. */
    public long getSilenceNanos(long nowNanos) {
      return getWaitNanosAfter(lastAnsweredSequence, nowNanos);
    }

    private long getWaitNanosAfter(long sequence, long nowNanos) {
      for (PendingRequest request : pendingRequests) {
        if (request.sequence() > sequence) {
          return nowNanos - request.startNanos();
        }
      }
      return 0;
    }
  }

  private record PendingRequest(long sequence, long startNanos) {}

  public StoreMonitor(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
    failingRequests = new FailingRequests(scheduler);
    for (int index = 0; index < store.getShardCount(); index++) {
      shards.add(new Shard());
    }
  }

  public Shard getShard(int index) {
    return shards.get(index);
  }

  /**
   * Returns why the latest put of {@code name} failed; null if it did not, or if it began before
   * {@code sinceNanos}.
   */
  public @Nullable String findPutFailure(String name, long sinceNanos) {
    return failingRequests.findPutFailure(name, sinceNanos);
  }

  /**
   * Returns a head, page or log object of the shard whose requests have failed for 1 s, or null.
   */
  public @Nullable String findFailingObject(int shardIndex) {
    return failingRequests.findFailingObject(name -> getShardIndex(name) == shardIndex);
  }

  /** Returns whether the retries of a request to the shard have had transient failures for 1 s. */
  public boolean hasFailingRetries(int shardIndex) {
    return failingRequests.hasFailingRetries(name -> getShardIndex(name) == shardIndex);
  }

  /** Passes the operations that keep failing to {@code sink}. */
  public void listProblems(Consumer<Problem> sink) {
    failingRequests.listProblems(sink);
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    store.get(request, trackRequest(FailingRequests.Method.GET, request.name(), null, callback));
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    store.put(
        name, body, condition, trackRequest(FailingRequests.Method.PUT, name, condition, callback));
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    store.list(
        prefix,
        continuationToken,
        trackRequest(FailingRequests.Method.LIST, prefix, null, callback));
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    store.delete(
        names,
        names.isEmpty()
            ? callback
            : trackRequest(FailingRequests.Method.DELETE, names.get(0), null, callback));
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
  public int getShardCount() {
    return shards.size();
  }

  @Override
  public int getShardIndex(String name) {
    return store.getShardIndex(name);
  }

  private <T> Consumer<T> trackRequest(
      FailingRequests.Method method,
      String name,
      @Nullable PutCondition condition,
      Consumer<T> callback) {
    Shard shard = shards.get(getShardIndex(name));
    PendingRequest request = new PendingRequest(++requestCount, scheduler.getNanos());
    shard.pendingRequests.add(request);
    return result -> {
      shard.pendingRequests.remove(request);
      if (ObjectStore.isResponse(result)) {
        shard.responseCount++;
        shard.lastAnsweredSequence = Math.max(shard.lastAnsweredSequence, request.sequence());
      }
      if (result instanceof Failed failure && failure.kind() != FailureKind.CONFLICT) {
        shard.failureCount++;
      }
      failingRequests.recordResult(method, name, condition, request.startNanos, result);
      callback.accept(result);
    };
  }
}
