package io.orgledger.api;

import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One key's state: entries sorted by name, timers, and outbox entries, each with its own names. A
 * view is valid only during the call that received it, on that thread.
 *
 * <p>Any method may abort the function with an unchecked exception, so that it runs again when a
 * page is loaded. Catching that exception is harmless: the run is discarded all the same. A
 * malformed name causes a {@link RejectedException}.
 */
public interface StateView {
  /** Returns the key. */
  String getKey();

  /** Returns the version being read; in a {@link Transaction}, the version being written. */
  long getVersion();

  /**
   * Returns the time at the start of this run: the wall clock, or the store's if that is over 5 s
   * behind. Beyond {@link ReplicaBuilder#setMaxClockSkew}, a write that calls this is {@code
   * unavailable}. It can move backward between runs. A {@link StoreReader} without a replica uses
   * the wall clock.
   */
  Instant getTime();

  /**
   * Returns the result of {@code function}, during which this view has only the entries, timers and
   * outbox entries of {@code namespace}. Outside such a call it has only the application's. A
   * library wraps its commands, queries and completions in this call.
   */
  default <R extends @Nullable Object> R callInNamespace(
      Namespace namespace, Supplier<R> function) {
    // Only implementations outside this library, such as test doubles, use this body.
    return function.get();
  }

  /** Like {@link #callInNamespace}, for an action without a result. */
  default void runInNamespace(Namespace namespace, Runnable action) {
    callInNamespace(
        namespace,
        () -> {
          action.run();
          return Empty.INSTANCE;
        });
  }

  /**
   * Returns the result of {@code function}, and discards its changes. Its transaction starts with
   * this state, outside any namespace. The limit on the size of a key's state is not checked.
   *
   * @throws UnsupportedOperationException unless this is the view of a query at the key's holder
   */
  default <R> R callInDryRun(Function<Transaction, R> function) {
    throw new UnsupportedOperationException("callInDryRun requires a query at the key's holder");
  }

  /** Returns a copy of the value of {@code name}, or null if there is no such entry. */
  byte @Nullable [] get(String name);

  /** Returns the decoded value of {@code name}, or null if there is no such entry. */
  default <T> @Nullable T get(String name, Codec<T> codec) {
    byte[] value = get(name);
    return value == null ? null : codec.decode(value);
  }

  /** Returns the counter {@code name} as {@link Transaction#add} stores it, or 0 if absent. */
  default long getLong(String name) {
    Long value = get(name, Codec.LONG);
    return value == null ? 0 : value;
  }

  /**
   * Loads the pages of {@code names} in parallel. Call it before reading many scattered entries:
   * otherwise each page that is not in memory costs a store round trip and another run.
   */
  void prefetch(List<String> names);

  /** Like {@link #prefetch}, and also loads the large values, which have pages of their own. */
  default void prefetchValues(List<String> names) {
    prefetch(names);
  }

  /** Returns the first {@code limit} entries of {@code range}, in ascending order. */
  List<Entry> scan(NameRange range, int limit);

  /** Returns the last {@code limit} entries of {@code range}, in descending order. */
  List<Entry> scanReverse(NameRange range, int limit);

  /** Returns the pending timer {@code id}, or null. */
  @Nullable Timer findTimer(String id);

  /** Returns the first {@code limit} pending timers whose ids are in {@code range}. */
  List<Timer> listTimers(NameRange range, int limit);

  /** Returns the unanswered entry {@code id} of any version of {@code outbox}, or null. */
  @Nullable OutboxEntry findOutboxEntry(Outbox<?, ?> outbox, String id);

  /**
   * Returns when the last attempt in flight for the entry {@code id} of {@code outbox} times out,
   * or null if every attempt has failed or timed out.
   */
  @Nullable Instant findAttemptDeadline(Outbox<?, ?> outbox, String id);

  /** Returns the oldest unanswered entry with {@code id} of any outbox, or null. */
  @Nullable OutboxEntry findOutboxEntry(String id);

  /**
   * Returns the first {@code limit} unanswered outbox entries whose ids are in {@code range}, and
   * those of other outboxes that have the last one's id, so that paging by id misses none.
   */
  List<OutboxEntry> listOutboxEntries(NameRange range, int limit);

  /**
   * Returns the attempts of the {@linkplain Transaction#send message} {@code id}, or null once it
   * is completed.
   */
  default @Nullable OutboxEntry findPendingMessage(String id) {
    // Only implementations outside this library, such as test doubles, use this body.
    return null;
  }

  /** Returns whether the key's timers and outbox entries are paused. */
  boolean isPaused();

  /**
   * Returns the latest {@link Transaction#clearKey} of an earlier write, or null if there is none.
   */
  @Nullable Erasure findErasure();

  /** Returns the writes that reused the request id of an earlier write. */
  IdCollisions getIdCollisions();

  /** Returns the writes that restores have undone. */
  default UndoneVersions getUndoneVersions() {
    // Only implementations outside this library, such as test doubles, use this body.
    return UndoneVersions.NONE;
  }
}
