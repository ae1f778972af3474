package io.orgledger.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One member of the cluster that shares a bucket. Any replica accepts any request, and routes it to
 * the key's holder. All methods are thread-safe.
 *
 * <pre>{@code
 * try (Replica replica = Replica.newBuilder().setStore(store).addCommand(CHARGE).build()) {
 *   replica.start();
 *   RequestId requestId = RequestId.of("order-17", order.createdAt());
 *   WriteResult<Long> result = replica.submit("acme", requestId, CHARGE, 500L).join();
 * }
 * }</pre>
 *
 * <p>The futures of writes and queries always complete normally, on the callback executor: every
 * failure is a status of the result. A replica never exits the JVM.
 */
public interface Replica extends AutoCloseable {
  /** The {@linkplain #getUnreadyReason reason} of a replica that still serves during its drain. */
  String DRAINING_REASON = "it is draining";

  /**
   * The result of {@link #getUnreadyReason} for a replica that serves, but is much slower than its
   * peers. A load balancer should send its requests to those.
   */
  String WITHDRAWN_REASON =
      "it is much slower than its peers: it gets too little CPU, or has a hot key";

  /** Returns a builder with default settings. */
  static ReplicaBuilder newBuilder() {
    return new ReplicaBuilder();
  }

  /**
   * Verifies that the store enforces conditional puts, joins the cluster, and blocks until the
   * replica serves. The other replicas learn of it by gossip shortly afterwards; if the only other
   * one drains before that, its keys move by the slower crash recovery.
   *
   * <p>Unless the store is on loopback, the cluster must {@linkplain Cluster#initialize exist}. A
   * bucket of an earlier storage format is upgraded, unless replicas of that format are running.
   *
   * @throws OrgledgerException with the cause, if that fails or exceeds the start timeout; the
   *     replica is then closed
   * @throws IllegalStateException if the replica was started or closed before
   */
  void start();

  /**
   * Returns whether the replica serves, is not draining, and has no fault that its peers lack. Use
   * it for a readiness probe. It stays true in a store outage that its peers share.
   */
  boolean isReady();

  /**
   * Returns why {@link #isReady} is false, as text for operators; empty if the replica is ready.
   */
  Optional<String> getUnreadyReason();

  /** Returns the replica's name. */
  String getName();

  /** Returns the {@linkplain Cluster#id id} of the cluster, once the replica has started. */
  String getClusterId();

  /** Returns the advertised peer address as host:port, once the replica has started. */
  String getAddress();

  /** Submits {@code Write.of(key, requestId, command, input)} with the default request timeout. */
  <I, R> CompletableFuture<WriteResult<R>> submit(
      String key, RequestId requestId, Command<I, R> command, I input);

  /**
   * Submits a write. It is reported as saved only after the store has accepted it. Submitting it
   * again is always safe within the window of its {@link RequestId}. Concurrent writes are applied
   * in no particular order.
   */
  <R> CompletableFuture<WriteResult<R>> submit(Write<R> write, Duration timeout);

  /**
   * Submits independent writes, of any keys, with one thread hop and no futures.
   *
   * <p>{@code listener} runs on {@code executor}. The results that are ready together, from all
   * calls with the same executor instance, are delivered by one task; tasks overlap unless the
   * executor is serial. With {@code Runnable::run} the listener runs on the replica's one
   * dispatcher thread, and must not block.
   */
  <R> void submitAll(
      List<Write<R>> writes, Duration timeout, Executor executor, WriteListener<R> listener);

  /** Runs a linearizable query at the key's holder, with the default request timeout. */
  <I, R> CompletableFuture<QueryResult<R>> query(String key, Query<I, R> query, I input);

  /**
   * Runs a linearizable query at the key's holder.
   *
   * @throws IllegalArgumentException if {@code key} is empty, too long, or not well-formed Unicode
   */
  <I, R> CompletableFuture<QueryResult<R>> query(
      String key, Query<I, R> query, I input, Duration timeout);

  /**
   * Runs a query of a scan over many keys. It sees every write saved before the call, moves no key,
   * and leaves the caches of live requests alone.
   *
   * <p>The key's preferred owner runs it, on its own state or else on the stored one. If that gives
   * no answer within 3 seconds, this replica reads the key as {@link StoreReader#query} does, and
   * the future can fail in the same ways. Cancelling the future ends that read.
   *
   * @throws IllegalArgumentException if {@code key} is empty, too long, or not well-formed Unicode
   */
  <I, R> CompletableFuture<QueryResult<R>> queryWithoutTakeover(
      String key, Query<I, R> query, I input);

  /**
   * Asks the holder of {@code key} for its name, which is empty if the key does not exist. The read
   * is linearizable, like a query.
   */
  CompletableFuture<QueryResult<String>> getHolder(String key);

  /**
   * Asks the holder of {@code key} for its name, round and diagnostics. If the request is stuck,
   * the result has only {@link KeyExplanation#problems}, and its round and version are 0.
   */
  CompletableFuture<QueryResult<KeyExplanation>> explain(String key);

  /** Returns this replica's view, by name and then newest generation first. */
  CompletableFuture<List<MemberInfo>> getMembers();

  /**
   * Returns all counters and gauges by Prometheus series name without the product prefix, such as
   * {@code slow_commands_total{command="charge"}}. Counter names end in {@code _total}.
   */
  CompletableFuture<SortedMap<String, Long>> getMetrics();

  /** Returns this replica's latest takeovers, newest first. */
  CompletableFuture<List<Handoff>> getRecentHandoffs();

  /** Returns the request counts of the busiest held keys, highest first. */
  CompletableFuture<Map<String, Long>> getBusiestKeys();

  /** Returns a reader of this replica's bucket, which is closed with the replica. */
  StoreReader getStoreReader();

  /** Returns a reader of the change history, which is closed with the replica. */
  default HistoryReader getHistoryReader() {
    // Only implementations outside this library, such as test doubles, use this body.
    throw new UnsupportedOperationException("getHistoryReader");
  }

  /**
   * Returns this replica as {@code type}, one of the interfaces through which other orgledger
   * modules attach to it. A wrapper of a replica forwards this call.
   *
   * @throws ClassCastException if the replica does not implement {@code type}
   */
  default <T> T unwrap(Class<T> type) {
    return type.cast(this);
  }

  /**
   * Stops being ready, and blocks until other replicas hold all keys or {@code timeout} has passed.
   * Requests are still forwarded, so a server can call this, then finish its own requests, and then
   * {@link #close} without refusing any. Do not call it from a callback.
   */
  void handOffKeys(Duration timeout);

  /**
   * Stops being ready, hands all keys to other replicas, and blocks until the replica has left the
   * cluster, all within {@code timeout} and ignoring interrupts. Handoffs and outbox attempts get
   * all but the last 2 seconds, or at least half. Keys that are left are recovered as after a
   * crash, without loss, and attempts that are left are due again at once. Call it on shutdown
   * before {@link #close}, and not from a callback. It cancels a concurrent {@link #start} that has
   * not opened the store, or does not finish within {@code timeout}.
   */
  void drain(Duration timeout);

  /**
   * Drains for up to 20 seconds (5 after {@link #handOffKeys}) unless that was done, answers all
   * pending requests, and releases threads and sockets. It returns after the futures of all writes
   * and queries are complete, and their dependent actions and listeners have returned. Later
   * requests are {@code UNAVAILABLE} with {@link ErrorCodes#STOPPED}.
   *
   * <p>A concurrent {@link #start} fails if it is still opening the store. One that is joining may
   * hold keys, so this waits for it.
   */
  @Override
  void close();
}
