package io.orgledger.internal.history;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The head puts of one log that have change records and may still start a round. Such a round's
 * acquire logs the records with their times, so the log must not close those (safety rule 49). A
 * put that takes too long expires, and its head then needs new times before the acquire.
 */
final class PendingHeads {
  /** Bounds the delay of the closed time, for which all erasures wait. */
  private static final int MAX_POLL_COUNT = 15;

  private final StoreClient store;
  private final Map<String, List<PendingHead>> headsByKey = new LinkedHashMap<>();

  private static final class PendingHead {
    final long nonce;
    final @Nullable String previousEtag;
    final long minTime;
    int pollCount;
    boolean isReading;

    PendingHead(long nonce, @Nullable String previousEtag, long minTime) {
      this.nonce = nonce;
      this.previousEtag = previousEtag;
      this.minTime = minTime;
    }

    boolean hasExpired() {
      return pollCount > MAX_POLL_COUNT;
    }
  }

  PendingHeads(StoreClient store) {
    this.store = store;
  }

  void addHead(Head head, @Nullable String previousEtag, long minTime) {
    headsByKey
        .computeIfAbsent(head.getKey(), unused -> new ArrayList<>(1))
        .add(new PendingHead(head.getNonce(), previousEtag, minTime));
  }

  boolean isEmpty() {
    return headsByKey.isEmpty();
  }

  boolean hasExpired(Head head) {
    return headsByKey.getOrDefault(head.getKey(), List.of()).stream()
        .anyMatch(pending -> pending.nonce == head.getNonce() && pending.hasExpired());
  }

  /** Returns whether {@code head} was pending, and had not expired. */
  boolean removeHead(Head head) {
    return !hasExpired(head) && removeHead(head.getKey(), head.getNonce());
  }

  private boolean removeHead(String key, long nonce) {
    List<PendingHead> heads = headsByKey.get(key);
    boolean wasPending = heads != null && heads.removeIf(head -> head.nonce == nonce);
    headsByKey.remove(key, List.of());
    return wasPending;
  }

  /** Returns {@link Long#MAX_VALUE} without a pending head that has not expired. */
  long getMinTime() {
    return headsByKey.values().stream()
        .flatMap(List::stream)
        .filter(head -> !head.hasExpired())
        .mapToLong(head -> head.minTime)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Removes the puts that another put has preceded. Most start their round before a read. */
  void pollHeads() {
    headsByKey.forEach(
        (key, heads) -> {
          for (PendingHead head : heads) {
            if (head.pollCount++ > 0 && !head.isReading) {
              readHead(key, head);
            }
          }
        });
  }

  private void readHead(String key, PendingHead pending) {
    pending.isReading = true;
    String name = ObjectNames.getHeadName(key);
    store.get(
        new GetRequest(name, 0, 0, pending.previousEtag),
        result -> {
          pending.isReading = false;
          if (result instanceof Found found
              && !found.etag().equals(pending.previousEtag)
              && hasOtherNonce(name, found, pending.nonce)) {
            removeHead(key, pending.nonce);
          }
        });
  }

  /** A deleted or damaged head leaves the outcome unknown, since it may be restored (rule 10). */
  private static boolean hasOtherNonce(String name, Found stored, long nonce) {
    try {
      return ObjectFormat.HEAD.decode(name, stored.body(), Head.parser()).getNonce() != nonce;
    } catch (CorruptObjectException reportedByTheTakeover) {
      return false;
    }
  }
}
