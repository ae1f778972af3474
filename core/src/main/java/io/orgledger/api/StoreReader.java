package io.orgledger.api;

import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.StoreWorkers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys straight from the bucket, whether or not any replica runs. A read sees one version
 * that includes every write saved before the read began. It writes nothing.
 *
 * <p>Thread-safe. Any number of reads may be submitted; those beyond the concurrency limit wait.
 * Futures fail with an {@link OrgledgerException} on timeout or corruption.
 */
public interface StoreReader extends AutoCloseable {
  /** Like {@link #open(StoreLocation, StoreAccessSettings)}, with the default settings. */
  static StoreReader open(StoreLocation location) {
    return open(location, StoreAccessSettings.DEFAULT);
  }

  /**
   * Connects to the cluster at {@code location}, and blocks until it has verified the layout.
   *
   * @throws OrgledgerException if the store is unreachable or holds no cluster
   */
  static StoreReader open(StoreLocation location, StoreAccessSettings settings) {
    return new DirectStoreReader(StoreWorkers.open(location, settings, /* writable= */ false));
  }

  /**
   * Runs {@code query}, which needs no registration and whose codecs are not used.
   *
   * @throws IllegalArgumentException if {@code key} is empty, too long, or not well-formed Unicode
   */
  <I, R> CompletableFuture<QueryResult<R>> query(String key, Query<I, R> query, I input);

  /**
   * Streams the whole content of {@code key} to {@code visitor}, in bounded memory. The future
   * fails with the visitor's exception if it throws.
   */
  CompletableFuture<Void> scanKey(String key, KeyVisitor visitor);

  /**
   * Lists up to {@code limit} keys, from {@code cursor} or, if that is null, from the start. A full
   * listing has every key that existed when it began, once. It can include keys at version 0, and
   * keys whose head was deleted, which fail when they are read.
   *
   * @throws IllegalArgumentException if {@code cursor} is malformed or {@code limit} is below 1
   */
  default CompletableFuture<KeyPage> listKeys(@Nullable String cursor, int limit) {
    return listKeys(KeyPartition.ALL, cursor, limit);
  }

  /**
   * Like {@link #listKeys(String, int)}, for the keys of {@code partition}. It requests no other
   * names from the store. A cursor is valid only for the partition that returned it.
   */
  CompletableFuture<KeyPage> listKeys(KeyPartition partition, @Nullable String cursor, int limit);

  /**
   * Lists the keys whose heads have been deleted. Until all keys from below feature level 3 have
   * creation markers, {@link #listKeys} can omit some of them, and this reads the index of every
   * log.
   */
  default CompletableFuture<List<String>> listKeysWithoutHead() {
    return listKeysWithoutHead(KeyPartition.ALL);
  }

  /** Like {@link #listKeysWithoutHead()}, for the keys of {@code partition}. */
  CompletableFuture<List<String>> listKeysWithoutHead(KeyPartition partition);

  /** Fails the pending reads, and releases threads and connections. */
  @Override
  void close();
}
