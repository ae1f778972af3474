package io.orgledger.internal.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Barrier;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.Deleted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.ObjectStore.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Store operations that retry, with backoff, until their outcome is known. An operation ends
 * without a callback once {@code isActive} is false, which is how its owner cancels it.
 */
public final class StoreClient {
  private static final Backoff RETRY_NANOS =
      new Backoff(MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(500));

  /** Leaves time for promise 5 after credentials or permissions are repaired. */
  private static final Backoff OPERATOR_RETRY_NANOS =
      new Backoff(MILLISECONDS.toNanos(200), MILLISECONDS.toNanos(3000));

  /** Twice this duration is still well below the timeout of a delete request. */
  private static final long FAST_DELETE_NANOS = MILLISECONDS.toNanos(2000);

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final BooleanSupplier isActive;
  private IntConsumer tooLargeHandler = sizeBytes -> {};
  private final SharedState shared;
  private Runnable onListingContinued = () -> {};

  /** A store whose clients share their budgets, and what they know of its failures. */
  interface SharedState {
    AttemptBudget getBudget(String name);

    StoreHealth getHealth();
  }

  /** For a client without a {@link StoreScheduler}. No request passes through {@code health}. */
  private record OwnState(AttemptBudget budget, StoreHealth health) implements SharedState {
    @Override
    public AttemptBudget getBudget(String name) {
      return budget;
    }

    @Override
    public StoreHealth getHealth() {
      return health;
    }
  }

  /** The outcome of {@link #compareAndSwap}. */
  public sealed interface SwapResult {}

  /** The object holds, or has held, the new body under {@code etag}. */
  public record Swapped(String etag) implements SwapResult {}

  /**
   * The object is {@code current}, which is neither the expected nor the new body, and no attempt
   * can land later. An attempt may have landed before {@code current} replaced it.
   */
  public record Superseded(@Nullable Found current) implements SwapResult {}

  /** A {@link #compareAndSwap} that may still be running. */
  public interface PendingSwap {
    /** Sends a hedge now, unless the outcome is known or the budget refuses it. */
    void sendAttempt();

    /** Omits each delayed hedge at whose time {@code mayHedge} is false. */
    void restrictHedges(BooleanSupplier mayHedge);

    /** Returns whether an attempt has an unknown outcome, and may yet reach the store. */
    boolean hasUnresolvedAttempt();

    /** Returns whether an attempt has had neither a response nor a timeout. */
    boolean hasPendingAttempt();

    /** Reads the object, and ends the swap if an attempt has landed without a response. */
    void readBack();

    /** Ends the swap without a callback or a further attempt. An earlier one may still land. */
    void abandon();

    /**
     * Abandons the swap and runs {@code onTooLarge} once the store refuses the size of its body. By
     * default that attempt is retried. An earlier attempt may still land.
     */
    void abandonIfTooLarge(Runnable onTooLarge);
  }

  public StoreClient(ObjectStore store, Scheduler scheduler, BooleanSupplier isActive) {
    this(
        store,
        scheduler,
        isActive,
        store instanceof SharedState state
            ? state
            : new OwnState(new AttemptBudget(), new StoreHealth(store, scheduler)));
  }

  private StoreClient(
      ObjectStore store, Scheduler scheduler, BooleanSupplier isActive, SharedState shared) {
    this.store = store;
    this.scheduler = scheduler;
    this.isActive = isActive;
    this.shared = shared;
  }

  /** Returns a client whose operations also end once {@code isNeeded} is false. */
  public StoreClient createScopedClient(BooleanSupplier isNeeded) {
    return createClient(() -> isActive.getAsBoolean() && isNeeded.getAsBoolean());
  }

  /** Returns a client of the same store, whose operations can outlast those of this one. */
  public StoreClient createClient(BooleanSupplier isNeeded) {
    var client = new StoreClient(store, scheduler, isNeeded, shared);
    client.onListingContinued = onListingContinued;
    return client;
  }

  /**
   * Like {@link #createScopedClient}. That client, and those created from it, run {@code
   * onContinued} between the pages of a listing.
   */
  public StoreClient createObservedClient(BooleanSupplier isNeeded, Runnable onContinued) {
    StoreClient client = createScopedClient(isNeeded);
    client.onListingContinued = onContinued;
    return client;
  }

  /** See {@link ObjectStore#getZonalSet}. */
  public @Nullable ZonalSet getZonalSet() {
    return store.getZonalSet();
  }

  /** See {@link ObjectStore#openZonalBucket}. */
  public ObjectStore openZonalBucket(ZonalSet set, int index) {
    return store.openZonalBucket(set, index);
  }

  /** Returns a client of a zonal bucket, whose operations end with those of this one. */
  public StoreClient createZonalClient(ZonalSet set, int index) {
    return new StoreClient(openZonalBucket(set, index), scheduler, isActive);
  }

  /** Runs {@code task} after {@code delayNanos}, if this client is still active then. */
  public void scheduleTask(long delayNanos, Runnable task) {
    scheduler.schedule(
        delayNanos,
        () -> {
          if (isActive()) {
            task.run();
          }
        });
  }

  /** Returns that of the {@link StoreScheduler}; without a scheduler it shows no failures. */
  public StoreHealth getHealth() {
    return shared.getHealth();
  }

  /** Returns the time to leave between the starts of two puts of {@code name}, for throttling. */
  public long getMinPutIntervalNanos(String name) {
    return shared.getBudget(name).getMinPutIntervalNanos();
  }

  /** Returns whether callbacks still run. */
  public boolean isActive() {
    return isActive.getAsBoolean();
  }

  /** See {@link ObjectStore#getFeatureLevel}. */
  public FeatureLevel getFeatureLevel() {
    return store.getFeatureLevel();
  }

  /** See {@link ObjectStore#getShardIndex}. */
  public int getShardIndex(String name) {
    return store.getShardIndex(name);
  }

  /** See {@link ObjectStore#getClockMillis}. */
  public long getClockMillis() {
    return store.getClockMillis();
  }

  /** Passes the size of each put that the store refuses as too large to {@code handler}. */
  public void setTooLargeHandler(IntConsumer handler) {
    tooLargeHandler = handler;
  }

  /** Reads an object; the result is never {@link Failed}. */
  public void get(GetRequest request, Consumer<GetResult> callback) {
    getWhile(() -> true, request, callback);
  }

  /**
   * Like {@link #get}, but reports the failure of an attempt after which {@code shouldRetry} is
   * false.
   */
  public void getWhile(
      BooleanSupplier shouldRetry, GetRequest request, Consumer<GetResult> callback) {
    getWhile(shouldRetry, request, 0, callback);
  }

  private void getWhile(
      BooleanSupplier shouldRetry,
      GetRequest request,
      int failureCount,
      Consumer<GetResult> callback) {
    store.get(
        request,
        bindToLifetime(
            result -> {
              shared.getBudget(request.name()).recordResult(result);
              if (result instanceof Failed && shouldRetry.getAsBoolean()) {
                retryLater(
                    request.name(),
                    result,
                    failureCount,
                    () -> getWhile(shouldRetry, request, failureCount + 1, callback));
              } else {
                callback.accept(result);
              }
            }));
  }

  /** Writes an object without users' content, which a delayed attempt may therefore recreate. */
  public void put(String name, ByteString body, Runnable onStored) {
    putUnless(() -> false, name, () -> body, PutCondition.NONE, result -> onStored.run(), null);
  }

  /**
   * Sends the next of {@code bodies} until the store accepts or rejects one. Reports null in place
   * of an attempt once {@code isAbandoned} holds.
   *
   * @param onTooLarge replaces {@code callback} if the store refuses the size; null to retry
   */
  void putUnless(
      BooleanSupplier isAbandoned,
      String name,
      Supplier<ByteString> bodies,
      PutCondition condition,
      Consumer<@Nullable PutResult> callback,
      @Nullable Runnable onTooLarge) {
    putUnless(isAbandoned, name, bodies, condition, 0, callback, onTooLarge);
  }

  private void putUnless(
      BooleanSupplier isAbandoned,
      String name,
      Supplier<ByteString> bodies,
      PutCondition condition,
      int failureCount,
      Consumer<@Nullable PutResult> callback,
      @Nullable Runnable onTooLarge) {
    if (isAbandoned.getAsBoolean()) {
      scheduler.execute(() -> callback.accept(null));
      return;
    }
    ByteString body = bodies.get();
    store.put(
        name,
        body,
        condition,
        bindToLifetime(
            result -> {
              shared.getBudget(name).recordPutResult(result);
              if (!(result instanceof Failed)) {
                callback.accept(result);
              } else if (onTooLarge != null && isTooLarge(result)) {
                onTooLarge.run();
              } else {
                reportIfTooLarge(result, body);
                retryLater(
                    name,
                    result,
                    failureCount,
                    () ->
                        putUnless(
                            isAbandoned,
                            name,
                            bodies,
                            condition,
                            failureCount + 1,
                            callback,
                            onTooLarge));
              }
            }));
  }

  /**
   * Replaces the object at {@code expectedEtag} (null: absent) by a {@code body} that no other
   * writer produces. Every attempt sends identical bytes.
   *
   * @param hedgeDelayNanos time without an outcome before another attempt, doubling; 0 for none
   */
  public PendingSwap compareAndSwap(
      String name,
      ByteString body,
      @Nullable String expectedEtag,
      long hedgeDelayNanos,
      Consumer<SwapResult> callback) {
    Swap swap = new Swap(name, body, expectedEtag, callback);
    swap.start(hedgeDelayNanos);
    return swap;
  }

  /** Lists every name that starts with {@code prefix}. */
  public void listAll(String prefix, Consumer<List<String>> callback) {
    listPages(prefix, null, new ArrayList<>(), callback, null);
  }

  /** Like {@link #listAll}, but a permanent error ends the listing and runs {@code onDenied}. */
  public void listAllUnlessDenied(
      String prefix, Consumer<List<String>> callback, Runnable onDenied) {
    listPages(prefix, null, new ArrayList<>(), callback, onDenied);
  }

  /** Like {@link #listAll}, but ends and runs {@code onTimeout} after {@code timeoutNanos}. */
  public void listAllWithin(
      String prefix, long timeoutNanos, Consumer<List<String>> callback, Runnable onTimeout) {
    Lifetime listing = new Lifetime();
    StoreClient client = createScopedClient(listing::isActive);
    scheduler.schedule(
        timeoutNanos,
        () -> {
          if (client.isActive()) {
            listing.close();
            onTimeout.run();
          }
        });
    client.listAll(
        prefix,
        names -> {
          listing.close();
          callback.accept(names);
        });
  }

  private void listPages(
      String prefix,
      @Nullable String token,
      List<String> names,
      Consumer<List<String>> callback,
      @Nullable Runnable onDenied) {
    listPage(
        prefix,
        token,
        0,
        page -> {
          names.addAll(page.names());
          if (page.continuationToken() == null) {
            callback.accept(names);
          } else {
            onListingContinued.run();
            listPages(prefix, page.continuationToken(), names, callback, onDenied);
          }
        },
        onDenied);
  }

  /** Lists one page, which is empty only at the end; a null {@code token} starts a listing. */
  public void listPage(String prefix, @Nullable String token, Consumer<Listed> callback) {
    listPage(prefix, token, 0, callback, null);
  }

  private void listPage(
      String prefix,
      @Nullable String token,
      int failureCount,
      Consumer<Listed> callback,
      @Nullable Runnable onDenied) {
    store.list(
        prefix,
        token,
        bindToLifetime(
            result -> {
              shared.getBudget(prefix).recordResult(result);
              if (result instanceof Listed page) {
                if (page.names().isEmpty() && page.continuationToken() != null) {
                  onListingContinued.run();
                  listPage(prefix, page.continuationToken(), 0, callback, onDenied);
                } else {
                  callback.accept(page);
                }
              } else if (onDenied != null && needsOperator(result)) {
                onDenied.run();
              } else {
                retryLater(
                    prefix,
                    result,
                    failureCount,
                    () -> listPage(prefix, token, failureCount + 1, callback, onDenied));
              }
            }));
  }

  public void deleteAll(List<String> names, Runnable onDeleted) {
    new Deletion(names, onDeleted, /* onDenied= */ null).deleteNextBatch();
  }

  /** Like {@link #deleteAll}, but a permanent error ends the deletion and runs {@code onDenied}. */
  public void deleteAllUnlessDenied(List<String> names, Runnable onDeleted, Runnable onDenied) {
    new Deletion(names, onDeleted, onDenied).deleteNextBatch();
  }

  /** Deletes objects that nothing waits for. After a permanent error they are left to fsck. */
  public void deleteGarbage(List<String> names) {
    deleteAllUnlessDenied(names, () -> {}, () -> {});
  }

  /** Runs {@link #probeRetention} in every shard, for the erasure of {@code key}. */
  public void probeRetentionOfAllShards(String key, Consumer<@Nullable String> callback) {
    List<String> problems = new ArrayList<>();
    var barrier = new Barrier(() -> callback.accept(problems.isEmpty() ? null : problems.get(0)));
    for (String name : ShardPlacement.listRetentionProbeNames(key, store.getShardCount())) {
      Runnable onProbed = barrier.addTask();
      probeRetention(
          name,
          problem -> {
            if (problem != null) {
              problems.add(problem);
            }
            onProbed.run();
          });
    }
    barrier.finishAdding();
  }

  /**
   * Puts and deletes the empty object {@code name} until the responses show whether the bucket
   * keeps replaced and deleted objects. Reports a description of that problem, or null.
   */
  public void probeRetention(String name, Consumer<@Nullable String> callback) {
    probeRetention(name, /* failureCount= */ 0, callback);
  }

  private void probeRetention(String name, int failureCount, Consumer<@Nullable String> callback) {
    BiConsumer<Object, Object> onDeleted =
        (put, deletion) -> {
          String problem = StoreHealth.findRetentionProblem(name, put);
          if (problem != null) {
            callback.accept(problem);
          } else if (deletion instanceof Deleted deleted
              && deleted.retention() != Retention.UNKNOWN) {
            callback.accept(StoreHealth.findRetentionProblem(name, deleted));
          } else {
            retryLater(
                name,
                deletion,
                failureCount,
                () -> probeRetention(name, failureCount + 1, callback));
          }
        };
    putUnless(
        () -> false,
        name,
        () -> ByteString.EMPTY,
        PutCondition.NONE,
        put ->
            store.delete(
                List.of(name),
                bindToLifetime(deletion -> onDeleted.accept(requireNonNull(put), deletion))),
        null);
  }

  private static boolean needsOperator(Object result) {
    return result instanceof Failed failure && failure.kind().needsOperator();
  }

  private static boolean isTooLarge(Object result) {
    return result instanceof Failed failure && failure.kind() == FailureKind.TOO_LARGE;
  }

  private void reportIfTooLarge(PutResult result, ByteString body) {
    if (isTooLarge(result)) {
      tooLargeHandler.accept(body.size());
    }
  }

  private <T> Consumer<T> bindToLifetime(Consumer<T> callback) {
    return result -> {
      if (isActive.getAsBoolean()) {
        callback.accept(result);
      }
    };
  }

  /** Without a token, a retry waits for the longest backoff. */
  private void retryLater(String name, Object result, int failureCount, Runnable attempt) {
    retryLater(name, result, failureCount, RETRY_NANOS, attempt);
  }

  private void retryLater(
      String name, Object result, int failureCount, Backoff promptBackoff, Runnable attempt) {
    boolean isPrompt = shared.getBudget(name).tryAcquireRetry();
    Backoff backoff =
        needsOperator(result) ? OPERATOR_RETRY_NANOS : isPrompt ? promptBackoff : RETRY_NANOS;
    scheduler.schedule(
        backoff.sampleDelay(isPrompt ? failureCount : Integer.MAX_VALUE, scheduler.getRandom()),
        () -> {
          if (isActive.getAsBoolean()) {
            attempt.run();
          }
        });
  }

  /**
   * Deletes objects in consecutive batches. A store's time for a batch grows with its size, so a
   * batch that may have timed out or was too large is halved, and a fast one is doubled.
   */
  private final class Deletion {
    private final @Nullable Runnable onDenied;
    private final Runnable onDeleted;
    private List<String> remainingNames;
    private final int maxBatchSize = store.getCapabilities().maxDeleteCount();
    private int batchSize = maxBatchSize;
    private int failureCount;

    Deletion(List<String> names, Runnable onDeleted, @Nullable Runnable onDenied) {
      remainingNames = names;
      this.onDenied = onDenied;
      this.onDeleted = onDeleted;
    }

    void deleteNextBatch() {
      if (remainingNames.isEmpty()) {
        scheduler.execute(onDeleted);
        return;
      }
      List<String> batch = remainingNames.subList(0, Math.min(remainingNames.size(), batchSize));
      long startNanos = scheduler.getNanos();
      store.delete(
          batch,
          bindToLifetime(result -> finishBatch(batch, scheduler.getNanos() - startNanos, result)));
    }

    private void finishBatch(List<String> batch, long durationNanos, DeleteResult result) {
      shared.getBudget(batch.get(0)).recordResult(result);
      if (!(result instanceof Failed failure)) {
        remainingNames = remainingNames.subList(batch.size(), remainingNames.size());
        failureCount = 0;
        if (durationNanos < FAST_DELETE_NANOS) {
          batchSize = Math.min(maxBatchSize, 2 * batchSize);
        }
        deleteNextBatch();
        return;
      }
      boolean isSplit =
          batch.size() > 1 && (failure.kind() == FailureKind.TRANSIENT || isTooLarge(failure));
      if (isSplit) {
        batchSize = (batch.size() + 1) / 2;
      }
      if (isSplit || onDenied == null || !needsOperator(failure)) {
        retryLater(batch.get(0), failure, failureCount++, this::deleteNextBatch);
      } else {
        onDenied.run();
      }
    }
  }

  /** One compare-and-swap with all its attempts (safety rule 10). */
  private final class Swap implements PendingSwap {
    private static final int MAX_HEDGE_COUNT = 3;

    private final String name;
    private final @Nullable String expectedEtag;
    private ByteString body;
    private Consumer<SwapResult> callback;
    private Scheduler.@Nullable Cancellable hedgeTimer;
    private @Nullable Runnable onTooLarge;
    private BooleanSupplier mayHedge = () -> true;
    private int hedgeCount;
    private int failureCount;
    private int pendingAttemptCount;
    private long lastAttemptNanos;
    private boolean finished;
    private boolean hasLostAttempt;
    private boolean readingBack;

    Swap(
        String name,
        ByteString body,
        @Nullable String expectedEtag,
        Consumer<SwapResult> callback) {
      this.name = name;
      this.body = body;
      this.expectedEtag = expectedEtag;
      this.callback = callback;
    }

    void start(long hedgeDelayNanos) {
      sendPut();
      scheduleHedge(hedgeDelayNanos);
    }

    /** After the first delay the put seems lost, so a further attempt counts as a retry. */
    private void sendDelayedHedge(long hedgeDelayNanos) {
      boolean isAllowed = mayHedge.getAsBoolean();
      if (isAllowed && hedgeCount == 1) {
        sendAttempt();
      } else if (isAllowed
          && pendingAttemptCount > 0
          && scheduler.getNanos() - lastAttemptNanos >= hedgeDelayNanos / 2) {
        sendHedgeIf(AttemptBudget::tryAcquireRetry);
      }
      scheduleHedge(2 * hedgeDelayNanos);
    }

    private void scheduleHedge(long hedgeDelayNanos) {
      if (hedgeDelayNanos > 0 && hedgeCount++ < MAX_HEDGE_COUNT && isPending()) {
        hedgeTimer = scheduler.schedule(hedgeDelayNanos, () -> sendDelayedHedge(hedgeDelayNanos));
      }
    }

    private boolean isPending() {
      return !finished && isActive.getAsBoolean();
    }

    @Override
    public void sendAttempt() {
      sendHedgeIf(AttemptBudget::tryAcquireHedge);
    }

    private void sendHedgeIf(Predicate<AttemptBudget> acquireToken) {
      AttemptBudget budget = shared.getBudget(name);
      boolean isCommit = StoreRequest.of(StoreRequest.Method.PUT, name).isCommit();
      if (isPending() && (isCommit || !budget.hasUnansweredHedges()) && acquireToken.test(budget)) {
        if (!isCommit) {
          budget.recordHedge();
        }
        sendPut();
      }
    }

    @Override
    public void restrictHedges(BooleanSupplier mayHedge) {
      this.mayHedge = mayHedge;
    }

    @Override
    public boolean hasUnresolvedAttempt() {
      return pendingAttemptCount > 0 || hasLostAttempt;
    }

    @Override
    public boolean hasPendingAttempt() {
      return pendingAttemptCount > 0;
    }

    @Override
    public void readBack() {
      if (readingBack || !isPending()) {
        return;
      }
      readingBack = true;
      getWhile(
          this::isPending,
          GetRequest.of(name),
          result -> {
            readingBack = false;
            if (result instanceof Found found && found.body().equals(body)) {
              finish(new Swapped(found.etag()));
            }
          });
    }

    /** Drops the body and all callbacks, since a caller may keep this swap for its attempts. */
    @Override
    public void abandon() {
      finished = true;
      body = ByteString.EMPTY;
      callback = result -> {};
      mayHedge = () -> false;
      onTooLarge = null;
      if (hedgeTimer != null) {
        hedgeTimer.cancel();
      }
    }

    @Override
    public void abandonIfTooLarge(Runnable onTooLarge) {
      this.onTooLarge = onTooLarge;
    }

    private void sendPut() {
      if (!isPending()) {
        return;
      }
      pendingAttemptCount++;
      lastAttemptNanos = scheduler.getNanos();
      store.put(
          name,
          body,
          PutCondition.replacing(expectedEtag),
          result -> {
            pendingAttemptCount--;
            hasLostAttempt |= result instanceof Failed failure && !failure.isFinal();
            shared.getBudget(name).recordPutResult(result);
            if (!isPending()) {
              return;
            }
            if (result instanceof Accepted accepted) {
              finish(new Swapped(accepted.etag()));
            } else if (onTooLarge != null && isTooLarge(result)) {
              Runnable action = onTooLarge;
              abandon();
              action.run();
            } else if (result instanceof Failed) {
              reportIfTooLarge(result, body);
              retryAttempt(result);
            } else {
              // The rejection may have been caused by another attempt of this swap.
              get(GetRequest.of(name), this::compareStoredBody);
            }
          });
    }

    private void retryAttempt(Object result) {
      if (pendingAttemptCount == 0 || failureCount == 0) {
        retryLater(name, result, failureCount++, selectBackoff(result), this::sendPut);
      }
    }

    /**
     * The put interval already slows the commits of a throttled log. A retry that waited longer
     * than that would lose the store's capacity to the first attempts of other logs.
     */
    private Backoff selectBackoff(Object result) {
      ObjectKind kind = ObjectKind.fromName(name);
      return result instanceof Failed failure
              && failure.kind() == FailureKind.THROTTLED
              && (kind == ObjectKind.ROOT || kind == ObjectKind.SLOT)
          ? new Backoff(
              RETRY_NANOS.initial(),
              Math.max(RETRY_NANOS.initial(), getMinPutIntervalNanos(name) / 2))
          : RETRY_NANOS;
    }

    private void compareStoredBody(GetResult result) {
      Found current = result instanceof Found found ? found : null;
      if (current != null && current.body().equals(body)) {
        finish(new Swapped(current.etag()));
      } else if (current == null ? expectedEtag == null : current.etag().equals(expectedEtag)) {
        retryAttempt(result);
      } else {
        finish(new Superseded(current));
      }
    }

    private void finish(SwapResult result) {
      if (!finished) {
        Consumer<SwapResult> receiver = callback;
        abandon();
        receiver.accept(result);
      }
    }
  }
}
