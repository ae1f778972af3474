package io.orgledger.internal.embedded;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Handoff;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyExplanation;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreReader;
import io.orgledger.api.Write;
import io.orgledger.api.WriteListener;
import io.orgledger.api.WriteResult;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.embedded.SubmissionQueue.Submission;
import io.orgledger.internal.engine.LogEngine;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.loop.CallbackDispatcher;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.WriteTimer;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.tracing.OpenTelemetryTracer;
import io.orgledger.internal.tracing.TraceParents;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Replica} of an application: encodes its calls, and orders start and close. */
public final class EmbeddedReplica implements Replica, ReplicaCapacity, ReplicaTracing {
  private static final Duration CLOSE_DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /** The caller has already chosen a time for the handoffs. */
  private static final Duration CLOSE_TIMEOUT_AFTER_HANDOFF = Duration.ofSeconds(5);

  /** Longer timeouts are shortened to this, so that deadlines in nanoseconds cannot overflow. */
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  /** Exceeds the time to seal a paused replica, after which the request goes to its successor. */
  private static final Duration NO_TAKEOVER_TIMEOUT = Duration.ofSeconds(3);

  private final ReplicaSettings settings;
  private final Environment environment;
  private final Executor callbackExecutor;
  private final MemoryBudget memory;
  private final ResultCallbacks resultCallbacks;
  private final CompletableFuture<Void> closeRequest = new CompletableFuture<>();
  private volatile @Nullable RunningReplica running;
  private volatile boolean handedOff;

  /** Completes with null if the start fails, or once a drain's timeout cancels it. */
  private final CompletableFuture<@Nullable RunningReplica> startResult = new CompletableFuture<>();

  private volatile boolean startCalled;

  // Guarded by this.
  private boolean closed;

  public EmbeddedReplica(ReplicaSettings settings, Environment environment) {
    this.settings = settings;
    this.environment = environment;
    // The start raises the limit if the cluster allows only one engine.
    memory = new MemoryBudget(settings.engine().memoryBytes() / settings.engineCount());
    var dispatcher = new CallbackDispatcher();
    callbackExecutor = new CallbackExecutor(settings.callbackExecutor(), dispatcher);
    resultCallbacks = new ResultCallbacks(dispatcher);
  }

  /** Returns the store's time minus the host's, or 0 if the two clocks agree. */
  public long getClockCorrectionMillis() {
    RunningReplica replica = running;
    long skewMillis = replica == null ? 0 : replica.timeSource.getSkewMillis();
    return Math.abs(skewMillis) > TimeSource.TOLERANCE_MILLIS ? skewMillis : 0;
  }

  /** See {@link Environment#setAdminTokenSource}. */
  public synchronized void setAdminTokenSource(Supplier<Set<String>> source) {
    if (startCalled) {
      throw new IllegalStateException("replica " + getName() + " has already started");
    }
    environment.setAdminTokenSource(source);
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memory;
  }

  @Override
  public @Nullable OpenTelemetryTracer findTracer() {
    return settings.tracer();
  }

  @Override
  public boolean isOverloaded() {
    RunningReplica replica = running;
    return replica != null && replica.isOverloaded();
  }

  @Override
  public synchronized void start() {
    if (startCalled || closed) {
      throw new IllegalStateException("replica " + getName() + " was started or closed before");
    }
    startCalled = true;
    try {
      RunningReplica replica = startReplica();
      running = replica;
      replica.monitorImports(this);
    } finally {
      startResult.complete(null);
    }
  }

  private RunningReplica startReplica() {
    long startNanos = System.nanoTime();
    RunningReplica replica;
    try {
      replica =
          new RunningReplica(
              settings, environment, callbackExecutor, resultCallbacks, memory, closeRequest);
    } catch (UncheckedIOException e) {
      throw new OrgledgerException(
          Reason.STOPPED, "replica " + getName() + " cannot start: " + e.getMessage(), e);
    }
    try {
      var unused = startResult.thenRun(replica::cancelStart);
      replica.start(settings.startTimeout().minusNanos(System.nanoTime() - startNanos));
      if (!startResult.complete(replica)) {
        throw AdapterOpener.createCancellation(settings);
      }
    } catch (RuntimeException e) {
      replica.close();
      throw e;
    }
    return replica;
  }

  @Override
  public boolean isReady() {
    return getUnreadyReason().isEmpty();
  }

  @Override
  public Optional<String> getUnreadyReason() {
    RunningReplica replica = running;
    return Optional.ofNullable(replica == null ? "it is starting" : replica.findUnreadyReason());
  }

  @Override
  public String getName() {
    return settings.name();
  }

  @Override
  public String getClusterId() {
    return getStarted().adapters.clusterId();
  }

  @Override
  public String getAddress() {
    return getStarted().adapters.address();
  }

  @Override
  public <I, R> CompletableFuture<WriteResult<R>> submit(
      String key, RequestId requestId, Command<I, R> command, I input) {
    return submit(Write.of(key, requestId, command, input), settings.requestTimeout());
  }

  @Override
  public <R> CompletableFuture<WriteResult<R>> submit(Write<R> write, Duration timeout) {
    return submitOne(
        encode(write, /* isTraceable= */ true), timeout, response -> decode(write, response));
  }

  @Override
  public <R> void submitAll(
      List<Write<R>> writes, Duration timeout, Executor executor, WriteListener<R> listener) {
    Callbacks.checkExecutor("executor", executor);
    if (writes.isEmpty()) {
      return;
    }
    Request[] requests = new Request[writes.size()];
    // Only the codecs are retained, since young collections copy what waits for a commit.
    List<Codec<R>> codecs = new ArrayList<>(requests.length);
    for (Write<R> write : writes) {
      int index = codecs.size();
      codecs.add(write.command().getResultCodec());
      requests[index] = encode(write, index < TraceParents.MAX_TRACED_WRITES_PER_CALL);
      // The size is memoized, which takes its computation for a forward off the protocol thread.
      int unused = requests[index].getSerializedSize();
    }
    enqueue(
        requests,
        timeout,
        executor,
        (index, response) ->
            listener.onResult(index, Messages.decodeWriteResult(response, codecs.get(index))));
  }

  @Override
  public <I, R> CompletableFuture<QueryResult<R>> query(String key, Query<I, R> query, I input) {
    return query(key, query, input, settings.requestTimeout());
  }

  @Override
  public <I, R> CompletableFuture<QueryResult<R>> query(
      String key, Query<I, R> query, I input, Duration timeout) {
    return submitOne(
        Messages.encodeQuery(key, query, input),
        timeout,
        response -> Messages.decodeQueryResult(response, query.getResultCodec()));
  }

  @Override
  public <I, R> CompletableFuture<QueryResult<R>> queryWithoutTakeover(
      String key, Query<I, R> query, I input) {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<QueryResult<R>> answer =
        submitOne(
                Messages.encodeQuery(key, query, input).toBuilder().setNoTakeover(true).build(),
                NO_TAKEOVER_TIMEOUT,
                response -> Messages.decodeQueryResult(response, query.getResultCodec()))
            .thenCompose(
                result -> {
                  if (result.status() != QueryResult.Status.UNAVAILABLE || isStalled()) {
                    return CompletableFuture.completedFuture(result);
                  }
                  CompletableFuture<QueryResult<R>> read =
                      getStoreReader().query(key, query, input);
                  cancellation.thenRun(() -> read.cancel(false));
                  return read;
                });
    answer.whenComplete(
        (result, failure) -> {
          if (answer.isCancelled()) {
            cancellation.complete(null);
          }
        });
    return answer;
  }

  /** The store reader needs the protocol thread too. */
  private boolean isStalled() {
    RunningReplica replica = running;
    return replica != null && replica.isStalled();
  }

  @Override
  public CompletableFuture<QueryResult<String>> getHolder(String key) {
    return submitOne(
        Messages.encodeHolderRead(key), settings.requestTimeout(), Diagnostics::decodeHolder);
  }

  @Override
  public CompletableFuture<QueryResult<KeyExplanation>> explain(String key) {
    long startNanos = System.nanoTime();
    return submitOne(
        Messages.encodeExplain(key),
        settings.requestTimeout(),
        response ->
            Diagnostics.decodeExplanation(
                response, Duration.ofNanos(System.nanoTime() - startNanos)));
  }

  @Override
  public CompletableFuture<List<MemberInfo>> getMembers() {
    return inspect(
        replica -> Diagnostics.convertMembers(replica.engine.getView(), replica.featureLevels));
  }

  @Override
  public CompletableFuture<SortedMap<String, Long>> getMetrics() {
    return inspectEngines(RunningEngine::readMetrics).thenApply(Diagnostics::combineMetrics);
  }

  /** Runs {@code reader} on the protocol thread of each engine, and returns its results. */
  public <T> CompletableFuture<List<T>> inspectWriteTimers(Function<WriteTimer, T> reader) {
    return inspectEngines(
        engine -> engine.inspect(inspected -> reader.apply(inspected.getWriteTimer())));
  }

  @Override
  public CompletableFuture<List<Handoff>> getRecentHandoffs() {
    return inspectEngines(engine -> engine.inspect(LogEngine::getRecentHandoffs))
        .thenApply(Diagnostics::combineHandoffs);
  }

  @Override
  public CompletableFuture<Map<String, Long>> getBusiestKeys() {
    return inspectEngines(engine -> engine.inspect(LogEngine::getBusiestKeys))
        .thenApply(Diagnostics::combineBusiestKeys);
  }

  @Override
  public StoreReader getStoreReader() {
    return getStarted().storeReader;
  }

  @Override
  public HistoryReader getHistoryReader() {
    return getStarted().historyReader;
  }

  @Override
  public void handOffKeys(Duration timeout) {
    runAfterStart(
        timeout,
        (replica, remaining) -> {
          handedOff = true;
          replica.handOffKeys(remaining);
        });
  }

  @Override
  public void drain(Duration timeout) {
    runAfterStart(timeout, RunningReplica::drain);
  }

  /**
   * Passes the running replica and the rest of {@code timeout} to {@code step}. A concurrent {@link
   * #start} is cancelled: at once while it opens the store, and at the timeout while it joins,
   * since it may then have keys to hand off.
   */
  private void runAfterStart(Duration timeout, BiConsumer<RunningReplica, Duration> step) {
    if (!startCalled) {
      return;
    }
    long startNanos = System.nanoTime();
    Duration limited = limitTimeout(timeout);
    closeRequest.complete(null);
    RunningReplica replica =
        startResult.completeOnTimeout(null, limited.toNanos(), TimeUnit.NANOSECONDS).join();
    if (replica != null) {
      Duration remaining = limited.minusNanos(System.nanoTime() - startNanos);
      step.accept(replica, remaining.isNegative() ? Duration.ZERO : remaining);
    }
  }

  @Override
  public void close() {
    closeRequest.complete(null);
    // A start holds the lock.
    runAfterStart(CLOSE_DRAIN_TIMEOUT, (replica, remaining) -> {});
    synchronized (this) {
      if (!closed) {
        drain(handedOff ? CLOSE_TIMEOUT_AFTER_HANDOFF : CLOSE_DRAIN_TIMEOUT);
        abort();
      }
    }
    // Outside the lock, since a callback may call this method too.
    resultCallbacks.close();
  }

  /** Closes the replica without handing off its keys. */
  public synchronized void abort() {
    RunningReplica replica = running;
    if (replica != null && !closed) {
      replica.close();
    }
    closed = true;
  }

  private Request encode(Write<?> write, boolean isTraceable) {
    Request request = Messages.encodeSubmission(write, ThreadLocalRandom.current().nextLong());
    return settings.tracer() == null || !isTraceable
        ? request
        : Messages.addTraceParent(request, TraceParents.findCurrent());
  }

  private static <R> WriteResult<R> decode(Write<R> write, Response response) {
    return Messages.decodeWriteResult(response, write.command().getResultCodec());
  }

  private <T> CompletableFuture<T> submitOne(
      Request request, Duration timeout, Function<Response, T> decoder) {
    CompletableFuture<T> future = new CompletableFuture<>();
    enqueue(
        new Request[] {request},
        timeout,
        callbackExecutor,
        (index, response) -> {
          Runnable completion = () -> future.complete(decoder.apply(response));
          if (CallbackExecutor.isSmall(response.getResult().size())) {
            // A task of its own, since a dependent action may wait for another future of its batch.
            resultCallbacks.continueOn(callbackExecutor, completion);
          } else {
            // It is alone in its batch, which counts its memory until this returns.
            completion.run();
          }
        });
    return future;
  }

  private void enqueue(
      Request[] requests, Duration timeout, Executor executor, ResponseBatcher.Receiver receiver) {
    long timeoutNanos = limitTimeout(timeout).toNanos();
    RunningReplica replica = running;
    if (replica == null) {
      new Submission(requests, timeoutNanos, executor, receiver)
          .refuseAsNotRunning(resultCallbacks);
    } else if (replica.engines.size() == 1 || requests.length == 1) {
      replica
          .engines
          .get(replica.engine.selectEngine(requests[0].getKey()))
          .getSubmissions()
          .submit(new Submission(requests, timeoutNanos, executor, receiver));
    } else {
      enqueueByEngine(replica, requests, timeoutNanos, executor, receiver);
    }
  }

  private static void enqueueByEngine(
      RunningReplica replica,
      Request[] requests,
      long timeoutNanos,
      Executor executor,
      ResponseBatcher.Receiver receiver) {
    int[] engineIndexes = new int[requests.length];
    int[] counts = new int[replica.engines.size()];
    for (int index = 0; index < requests.length; index++) {
      engineIndexes[index] = replica.engine.selectEngine(requests[index].getKey());
      counts[engineIndexes[index]]++;
    }
    for (int engineIndex = 0; engineIndex < counts.length; engineIndex++) {
      Request[] selected = new Request[counts[engineIndex]];
      int[] originalIndexes = new int[selected.length];
      for (int index = 0, count = 0; count < selected.length; index++) {
        if (engineIndexes[index] == engineIndex) {
          originalIndexes[count] = index;
          selected[count++] = requests[index];
        }
      }
      if (selected.length > 0) {
        replica
            .engines
            .get(engineIndex)
            .getSubmissions()
            .submit(
                new Submission(
                    selected,
                    timeoutNanos,
                    executor,
                    (index, response) -> receiver.onResponse(originalIndexes[index], response)));
      }
    }
  }

  List<RunningEngine> getEngines() {
    return getStarted().engines;
  }

  private <T> CompletableFuture<List<T>> inspectEngines(
      Function<RunningEngine, CompletableFuture<T>> reader) {
    RunningReplica replica = running;
    return replica == null
        ? CompletableFuture.failedFuture(createNotStartedException())
        : replica.inspectEngines(reader);
  }

  private <T> CompletableFuture<T> inspect(Function<RunningReplica, T> reader) {
    RunningReplica replica = running;
    return replica == null
        ? CompletableFuture.failedFuture(createNotStartedException())
        : replica.inspect(() -> reader.apply(replica));
  }

  private RunningReplica getStarted() {
    RunningReplica replica = running;
    if (replica == null) {
      throw createNotStartedException();
    }
    return replica;
  }

  private OrgledgerException createNotStartedException() {
    return new OrgledgerException(
        Reason.STOPPED, "replica " + getName() + " has not started", null);
  }

  private static Duration limitTimeout(Duration timeout) {
    return timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout;
  }
}
