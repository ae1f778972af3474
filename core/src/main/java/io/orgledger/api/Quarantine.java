package io.orgledger.api;

import io.orgledger.internal.direct.DirectQuarantine;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operations that no replica runs on certain keys. A replica adds one that has {@linkplain
 * ReplicaBuilder#setCommandTimeout blocked} or stopped it, and only an operator releases it.
 * Requests for it get the code {@link ErrorCodes#QUARANTINED}, and its timers and outbox entries
 * wait.
 *
 * <p>The methods use the bucket, need no replica, block, and throw {@link OrgledgerException} if
 * the store fails. Running replicas apply a change within about 5 seconds. Thread-safe.
 */
public interface Quarantine extends AutoCloseable {
  /**
   * One quarantined operation.
   *
   * @param key null for all keys
   * @param operation the name of a command or query, in all its versions, or {@code outbox:NAME}
   *     for the attempts and completions of an outbox
   * @param reason what the operation did to which replica, or the operator's text
   * @param time when it was quarantined
   * @param stack the innermost frames of the run; empty if an operator added the entry
   */
  record Item(
      @Nullable String key, String operation, String reason, Instant time, List<String> stack) {}

  /** Opens the quarantine of the existing cluster in {@code location}. */
  static Quarantine open(StoreLocation location) {
    return DirectQuarantine.open(location);
  }

  /** Returns all items, oldest first. */
  List<Item> listItems();

  /**
   * Quarantines {@code operation} on {@code key}, or on all keys if that is null. Returns false if
   * it already was.
   *
   * @throws IllegalStateException if there are 1,000 items
   */
  boolean addItem(@Nullable String key, String operation, String reason);

  /** Removes the item with exactly this key and operation, or returns false if there is none. */
  boolean releaseItem(@Nullable String key, String operation);

  @Override
  void close();
}
