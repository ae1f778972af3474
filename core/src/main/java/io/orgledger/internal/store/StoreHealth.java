package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.StoreRequest.Method;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes on all store requests of one replica, and records which of them fail or wait.
 *
 * <p>An object is <b>failing</b> once its requests have only failed for a second. Work that needs
 * one may wait for any time, so it must not hold a permit that other keys need. An entry outlives
 * its fault until it expires, if nothing repeats the request.
 */
public final class StoreHealth extends ForwardingObjectStore {
  /** Exceeds a request's timeout plus its backoff, so an older operation has been cancelled. */
  private static final long EXPIRY_NANOS = SECONDS.toNanos(15);

  private static final long EXPIRY_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A shard fails once this many requests have begun to fail since its last success. */
  private static final int SHARD_FAILURE_COUNT = 16;

  private final Scheduler scheduler;
  private final List<Shard> shards;

  /** The requests whose latest attempt was rejected or has failed. Probes have no entry. */
  private final TreeMap<StoreRequest, AttemptHistory> histories =
      new TreeMap<>(Comparator.comparing(StoreRequest::name).thenComparing(StoreRequest::method));

  /** The entries of {@code histories} that are failing; while 0, queries build no names. */
  private int failingCount;

  private long lastExpiryNanos;
  private long requestCount;

  /** Describes the first response that has shown a retained copy, and its remedy. */
  private @Nullable String retentionProblem;

  /** What the requests to one shard have shown. */
  public static final class Shard {
    private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();
    private final ThrottledPrefixes throttledPrefixes = new ThrottledPrefixes();
    private long responseCount;
    private long failureCount;
    private long lastAnsweredSequence;
    private int failingCountSinceSuccess;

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

    private void recordResult(PendingRequest request, Object result) {
      pendingRequests.remove(request);
      if (ObjectStore.isResponse(result)) {
        responseCount++;
        lastAnsweredSequence = Math.max(lastAnsweredSequence, request.sequence());
      }
      if (result instanceof Failed failure && failure.kind() != FailureKind.CONFLICT) {
        failureCount++;
      }
    }
  }

  private record PendingRequest(long sequence, long startNanos) {}

  public StoreHealth(ObjectStore store, Scheduler scheduler) {
    super(store);
    this.scheduler = scheduler;
    shards = Stream.generate(Shard::new).limit(store.getShardCount()).toList();
  }

  public Shard getShard(int index) {
    return shards.get(index);
  }

  /** Returns whether the head, a page or the shard of {@code key} is failing. */
  public boolean isKeyFailing(String key) {
    return isKeyShardFailing(key) || hasKeyFailedWithin(key, EXPIRY_NANOS);
  }

  /**
   * Returns whether a failing head or page of {@code key} has failed again within {@code
   * maxAgeNanos}.
   */
  public boolean hasKeyFailedWithin(String key, long maxAgeNanos) {
    return hasFailingRequests()
        && (hasPrefixFailedWithin(ObjectNames.getHeadName(key), maxAgeNanos)
            || hasPrefixFailedWithin(ObjectNames.getPagePrefix(key), maxAgeNanos));
  }

  /** Returns whether the whole shard of {@code key} is failing. */
  public boolean isKeyShardFailing(String key) {
    return hasFailingRequests() && isShardFailing(ObjectNames.getHeadName(key));
  }

  /** Returns whether an object or the shard of the log {@code logId} is failing. */
  public boolean isLogFailing(long logId) {
    String prefix = ObjectNames.getLogPrefix(logId);
    return hasFailingRequests()
        && (isShardFailing(prefix) || hasPrefixFailedWithin(prefix, EXPIRY_NANOS));
  }

  /** Returns whether {@code request} or its shard is failing. */
  boolean isRequestFailing(StoreRequest request) {
    return hasFailingRequests()
        && (isFailing(histories.get(request)) || isShardFailing(request.name()));
  }

  /**
   * Returns whether a put has created an object version, or a deletion was soft. Such a bucket
   * keeps what an erasure deletes. Only a restart resets this, since no response shows that the
   * versions are gone.
   */
  public boolean hasCreatedVersion() {
    return retentionProblem != null;
  }

  /**
   * Returns why the latest put of {@code name} failed; null if it did not, or if it began before
   * {@code sinceNanos}.
   */
  public @Nullable String findPutFailure(String name, long sinceNanos) {
    AttemptHistory history = histories.get(StoreRequest.of(Method.PUT, name));
    Failed failure =
        history != null && history.lastStartNanos() - sinceNanos >= 0
            ? history.lastFailure()
            : null;
    return failure == null ? null : failure.reason();
  }

  /**
   * Returns the head, page or log object of the shard that has last failed with an error, of those
   * that have for 1 s or whose {@linkplain ThrottledPrefixes prefix is blocked}, or null.
   */
  public @Nullable String findFailingObject(int shardIndex) {
    ThrottledPrefixes throttled = shards.get(shardIndex).throttledPrefixes;
    return histories.entrySet().stream()
        .filter(
            entry -> entry.getValue().isFailingWithError() || throttled.isBlocked(entry.getKey()))
        .filter(entry -> blocksKeys(entry.getKey()))
        .filter(entry -> getShardIndex(entry.getKey().name()) == shardIndex)
        .max(Map.Entry.comparingByValue(Comparator.comparingLong(AttemptHistory::lastEndNanos)))
        .map(entry -> entry.getKey().name())
        .orElse(null);
  }

  /** Returns whether the retries of a request to the shard have had transient failures for 1 s. */
  public boolean hasFailingRetries(int shardIndex) {
    return histories.entrySet().stream()
        .filter(entry -> entry.getValue().hasFailingRetries())
        .anyMatch(entry -> getShardIndex(entry.getKey().name()) == shardIndex);
  }

  /** Passes the requests that keep failing, and a bucket that keeps versions, to {@code sink}. */
  public void listProblems(Consumer<Problem> sink) {
    removeExpiredHistories();
    histories.forEach(
        (request, history) -> {
          Problem problem = history.findProblem(request);
          if (problem != null) {
            sink.accept(problem);
          }
        });
    if (retentionProblem != null) {
      String description = retentionProblem + ", and restart the replicas";
      sink.accept(new Problem(Problem.Kind.BUCKET_VERSIONING, null, description));
    }
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    delegate.get(request, trackRequest(Method.GET, request.name(), null, callback));
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    delegate.put(name, body, condition, trackRequest(Method.PUT, name, condition, callback));
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    delegate.list(prefix, continuationToken, trackRequest(Method.LIST, prefix, null, callback));
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    delegate.delete(
        names,
        names.isEmpty() ? callback : trackRequest(Method.DELETE, names.get(0), null, callback));
  }

  private <T> Consumer<T> trackRequest(
      Method method, String name, @Nullable PutCondition condition, Consumer<T> callback) {
    StoreRequest request = StoreRequest.of(method, name);
    Shard shard = shards.get(getShardIndex(name));
    PendingRequest pending = new PendingRequest(++requestCount, scheduler.getNanos());
    shard.pendingRequests.add(pending);
    return result -> {
      shard.recordResult(pending, result);
      removeExpiredHistories();
      if (request.kind() != ObjectKind.PROBE) {
        updateHistory(request, shard, condition, pending.startNanos(), result);
      }
      if (retentionProblem == null) {
        retentionProblem = findRetentionProblem(name, result);
      }
      callback.accept(result);
    };
  }

  /** Returns null unless the {@code result} of a request for {@code name} shows a retained copy. */
  static @Nullable String findRetentionProblem(String name, Object result) {
    if (result instanceof Accepted accepted && accepted.isVersioned()) {
      return "the put of %s created a version, so erasures stay pending: %s"
          .formatted(name, VERSIONING_REMEDY);
    }
    return result instanceof Deleted deleted && deleted.retention() == Retention.RETAINED
        ? "the deletion of "
            + name
            + " was soft, so erasures stay pending: disable soft delete for blobs, let the soft-deleted blobs expire"
        : null;
  }

  private void updateHistory(
      StoreRequest request,
      Shard shard,
      @Nullable PutCondition condition,
      long startNanos,
      Object result) {
    Failed failure = result instanceof Failed failed ? failed : null;
    shard.throttledPrefixes.recordResult(request, failure, scheduler.getNanos());
    AttemptHistory earlier = histories.remove(request);
    AttemptHistory history = null;
    if (failure != null || result instanceof Rejected) {
      history =
          AttemptHistory.addAttempt(earlier, condition, startNanos, scheduler.getNanos(), failure);
      histories.put(request, history);
    }
    failingCount += (isFailing(history) ? 1 : 0) - (isFailing(earlier) ? 1 : 0);
    if (failure == null) {
      shard.failingCountSinceSuccess = 0;
    } else if (isAwaited(request) && isFailing(history) && !isFailing(earlier)) {
      shard.failingCountSinceSuccess++;
    }
  }

  private boolean hasFailingRequests() {
    if (failingCount > 0) {
      removeExpiredHistories();
    }
    return failingCount > 0;
  }

  private boolean isShardFailing(String name) {
    return shards.get(getShardIndex(name)).failingCountSinceSuccess >= SHARD_FAILURE_COUNT;
  }

  private boolean hasPrefixFailedWithin(String prefix, long maxAgeNanos) {
    long nowNanos = scheduler.getNanos();
    return histories
        .subMap(
            StoreRequest.of(Method.GET, prefix),
            StoreRequest.of(Method.GET, prefix + Character.MAX_VALUE))
        .entrySet()
        .stream()
        .anyMatch(
            entry ->
                isAwaited(entry.getKey())
                    && entry.getValue().isFailing()
                    && nowNanos - entry.getValue().lastEndNanos() <= maxAgeNanos);
  }

  private void removeExpiredHistories() {
    long nowNanos = scheduler.getNanos();
    if (histories.isEmpty() || Math.abs(nowNanos - lastExpiryNanos) < EXPIRY_INTERVAL_NANOS) {
      return;
    }
    lastExpiryNanos = nowNanos;
    histories.values().removeIf(history -> nowNanos - history.lastEndNanos() > EXPIRY_NANOS);
    int[] failingCountsByShard = new int[shards.size()];
    histories.forEach(
        (request, history) -> {
          if (history.isFailing()) {
            failingCountsByShard[getShardIndex(request.name())]++;
          }
        });
    failingCount = 0;
    for (int index = 0; index < shards.size(); index++) {
      Shard shard = shards.get(index);
      shard.failingCountSinceSuccess =
          Math.min(shard.failingCountSinceSuccess, failingCountsByShard[index]);
      failingCount += failingCountsByShard[index];
    }
  }

  private static boolean isFailing(@Nullable AttemptHistory history) {
    return history != null && history.isFailing();
  }

  /** Deletions may lack a permission while everything that holds a permit succeeds. */
  private static boolean isAwaited(StoreRequest request) {
    return request.method() != Method.DELETE;
  }

  /** Excludes puts of roots, since a new log is the remedy for those. */
  private static boolean blocksKeys(StoreRequest request) {
    return request.kind().holdsState()
        && (request.method() == Method.GET
            || (request.method() == Method.PUT && request.kind() != ObjectKind.ROOT));
  }
}
