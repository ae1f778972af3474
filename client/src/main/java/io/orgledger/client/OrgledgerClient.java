package io.orgledger.client;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RequestId;
import io.orgledger.api.TlsSettings;
import io.orgledger.api.Write;
import io.orgledger.api.WriteListener;
import io.orgledger.api.WriteResult;
import io.orgledger.client.internal.Call;
import io.orgledger.client.internal.ClientEngine;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.loop.CallbackDispatcher;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.proto.TraceParent;
import io.orgledger.internal.tcp.Transport;
import io.orgledger.internal.tracing.TraceParents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Submits writes and queries to a cluster. Thread-safe; use one client for a whole process, since
 * concurrent requests to one replica share a frame.
 *
 * <pre>{@code
 * try (OrgledgerClient client = OrgledgerClient.newBuilder().addSeed("10.0.0.5:7400").build()) {
 *   WriteResult<Long> result = client.submit("acme", RequestId.of("order-17"), CHARGE, 500L).join();
 * }
 * }</pre>
 *
 * <p>A request is resent with the same id until it has a definitive result or its timeout expires.
 * {@code REJECTED} and {@code UNAVAILABLE} mean that no attempt of this call was applied, or ever
 * will be; an earlier call with the same id may be saved. If the key's holder changes meanwhile,
 * {@code DUPLICATE} may refer to an earlier attempt of the same call, so test {@link
 * WriteResult#isSaved}. Futures always complete normally.
 */
public final class OrgledgerClient implements AutoCloseable {
  /** Unavailable: every seed refused the client's token. */
  public static final String UNAUTHENTICATED = ClientEngine.UNAUTHENTICATED;

  /**
   * Unavailable: the client's pending requests have reached their size limit. A replica's refusal
   * has the same code, {@link ErrorCodes#OVERLOADED}.
   */
  public static final String OVERLOADED = ErrorCodes.OVERLOADED;

  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  private final EventLoop loop;
  private final ClientEngine engine;
  private final Duration requestTimeout;
  private final Executor callbackExecutor;
  private final ResultCallbacks resultCallbacks = new ResultCallbacks(new CallbackDispatcher());

  private OrgledgerClient(Builder builder) {
    requestTimeout = builder.requestTimeout;
    callbackExecutor = builder.callbackExecutor;
    loop = new EventLoop(this::handleFatalError);

    Transport transport = new Transport(loop, ByteString.copyFromUtf8(builder.token), builder.tls);
    if (builder.clusterId != null) {
      transport.setClusterId(builder.clusterId);
    }
    engine =
        new ClientEngine(
            loop, transport::connect, builder.seeds, builder.maxPendingBytes, resultCallbacks);
  }

  /** Returns a builder with the default settings. */
  public static Builder newBuilder() {
    return new Builder();
  }

  /** Submits {@code Write.of(key, requestId, command, input)} with the default request timeout. */
  public <I, R> CompletableFuture<WriteResult<R>> submit(
      String key, RequestId requestId, Command<I, R> command, I input) {
    return submit(Write.of(key, requestId, command, input), requestTimeout);
  }

  /** Submits a write. Concurrent writes are applied in no particular order. */
  public <R> CompletableFuture<WriteResult<R>> submit(Write<R> write, Duration timeout) {
    CompletableFuture<WriteResult<R>> future = new CompletableFuture<>();
    submitAll(
        List.of(write),
        timeout,
        callbackExecutor,
        (index, result) -> completeFuture(future, result));
    return future;
  }

  /**
   * Submits independent writes, of any keys, with one thread hop and no futures. {@code listener}
   * runs on {@code executor}, for each write as soon as its result is known. With {@code
   * Runnable::run} it runs on the client's one dispatcher thread, and must not block.
   */
  public <R> void submitAll(
      List<Write<R>> writes, Duration timeout, Executor executor, WriteListener<R> listener) {
    Callbacks.checkExecutor("executor", executor);
    long deadlineNanos = computeDeadline(timeout);
    List<Call> newCalls = new ArrayList<>(writes.size());
    TraceParent traceParent = TraceParents.findCurrent();
    for (Write<R> write : writes) {

      Codec<R> codec = write.command().getResultCodec();
      newCalls.add(
          new Call(
              Messages.addTraceParent(
                  Messages.encodeSubmission(write, ThreadLocalRandom.current().nextLong()),
                  newCalls.size() < TraceParents.MAX_TRACED_WRITES_PER_CALL ? traceParent : null),
              deadlineNanos,
              executor,
              (index, response) ->
                  listener.onResult(index, Messages.decodeWriteResult(response, codec)),
              newCalls.size()));
    }
    engine.submitCalls(newCalls);
  }

  /** Runs a linearizable query at the key's holder, with the default request timeout. */
  public <I, R> CompletableFuture<QueryResult<R>> query(String key, Query<I, R> query, I input) {
    return query(key, query, input, requestTimeout);
  }

  /**
   * Runs a linearizable query at the key's holder.
   *
   * @throws IllegalArgumentException if {@code key} is empty, too long, or not well-formed Unicode
   */
  public <I, R> CompletableFuture<QueryResult<R>> query(
      String key, Query<I, R> query, I input, Duration timeout) {
    CompletableFuture<QueryResult<R>> future = new CompletableFuture<>();
    Call call =
        new Call(
            Messages.encodeQuery(key, query, input),
            computeDeadline(timeout),
            callbackExecutor,
            (index, response) ->
                completeFuture(
                    future, Messages.decodeQueryResult(response, query.getResultCodec())),
            0);
    engine.submitCalls(List.of(call));
    return future;
  }

  /**
   * Waits until every pending request has a result or has timed out, and releases threads and
   * sockets. It returns after all futures are complete, and their dependent actions and all
   * listeners have returned. If the executors run none of them for 5 seconds, the calling thread
   * does. Later requests are {@code UNAVAILABLE} with {@link ErrorCodes#STOPPED}.
   */
  @Override
  public void close() {
    engine.stopAdmission().join();
    loop.close();
    resultCallbacks.close();
  }

  /** Uses a task for each future, since a dependent action may wait for another of its batch. */
  private <T> void completeFuture(CompletableFuture<T> future, T result) {
    resultCallbacks.continueOn(callbackExecutor, () -> future.complete(result));
  }

  private long computeDeadline(Duration timeout) {
    return loop.getNanos() + checkTimeout(timeout).toNanos();
  }

  private static Duration checkTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout must be positive and at most one day, got " + timeout);
    }
    return timeout;
  }

  private void handleFatalError(Throwable error) {
    LoggerFactory.getLogger(OrgledgerClient.class).error("the client has stopped", error);
    engine.abortCalls();
  }

  /** Collects the settings. Invalid values throw {@link IllegalArgumentException}. */
  public static final class Builder {
    private final List<String> seeds = new ArrayList<>();
    private String token = "";
    private @Nullable TlsSettings tls;
    private @Nullable Long clusterId;
    private Duration requestTimeout = Duration.ofSeconds(10);
    private Executor callbackExecutor = Callbacks.createPool();
    private long maxPendingBytes = 128 << 20;

    private Builder() {}

    /**
     * Adds the peer address ({@code HOST:PORT}) of a replica, or of a load balancer in front of the
     * replicas. Seeds are used whenever the client reaches no replica that it knows.
     */
    public Builder addSeed(String address) {
      Transport.parseAddress("address", address);
      seeds.add(address);
      return this;
    }

    /** Sets the replicas' API token, or their admin token. Default: none, for loopback only. */
    public Builder setToken(String token) {
      this.token = token.strip();
      return this;
    }

    /**
     * Sends no request to a replica of another cluster than {@code clusterId}, which has 16
     * hexadecimal digits. Default: the cluster of the first replica that answers.
     */
    public Builder setClusterId(String clusterId) {
      this.clusterId = HexFormat.fromHexDigitsToLong(clusterId.strip());
      return this;
    }

    /** Default: no TLS. */
    public Builder setTls(TlsSettings tls) {
      this.tls = tls;
      return this;
    }

    /** Sets the time for all attempts of a request. Default: 10 seconds. */
    public Builder setRequestTimeout(Duration requestTimeout) {
      this.requestTimeout = checkTimeout(requestTimeout);
      return this;
    }

    /** Sets where futures complete. Default: a pool of daemon threads. */
    public Builder setCallbackExecutor(Executor callbackExecutor) {
      this.callbackExecutor = Callbacks.checkExecutor("callbackExecutor", callbackExecutor);
      return this;
    }

    /**
     * Limits the heap of pending requests, each counted as its size plus 400 bytes. Past it, new
     * requests are {@code UNAVAILABLE} at once. Default: 128 MiB.
     */
    public Builder setMaxPendingBytes(long maxPendingBytes) {
      if (maxPendingBytes <= 0) {
        throw new IllegalArgumentException(
            "maxPendingBytes must be positive, got " + maxPendingBytes);
      }
      this.maxPendingBytes = maxPendingBytes;
      return this;
    }

    /** Returns a client, which connects in the background. */
    public OrgledgerClient build() {
      if (seeds.isEmpty()) {
        throw new IllegalArgumentException("a client needs at least one seed address");
      }
      return new OrgledgerClient(this);
    }
  }
}
