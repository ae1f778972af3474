package io.orgledger.testkit.bench;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.testkit.load.KeySpace;
import java.time.Instant;
import java.util.Base64;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Creates keys straight in the store, filled with entries of random text. Safe to repeat. */
public final class Preloader {
  private static final int MAX_CONCURRENCY = 64;

  /** Of all partitions together. With 576, puts timed out and their retries kept the store busy. */
  private static final int CONCURRENCY_PER_SHARD = 48;

  private static final int ENTRY_BYTES = 1_000;

  /** Gives all names the same length, so that they are inserted in order. */
  private static final int FIRST_ENTRY_NUMBER = 100_000_000;

  private Preloader() {}

  /** Creates keys without a history. */
  public static void preloadKeys(
      StoreLocation store, KeySpace keys, KeySizes sizes, Consumer<String> progress)
      throws InterruptedException {
    preloadKeys(store, keys, sizes, KeyHistory.NONE, progress);
  }

  public static void preloadKeys(
      StoreLocation store,
      KeySpace keys,
      KeySizes sizes,
      KeyHistory history,
      Consumer<String> progress)
      throws InterruptedException {
    long totalBytes = 0;
    for (int offset = 0; offset < keys.getPartitionSize(); offset++) {
      totalBytes += sizes.getSizeBytes(keys.getKeyIndex(offset));
    }
    progress.accept(
        "Preloading %,d keys with %,d MB of entries, and %,d request ids and %d meters each"
            .formatted(
                keys.getPartitionSize(),
                totalBytes / 1_000_000,
                history.requestIdCount(),
                history.meterCount()));
    int share = CONCURRENCY_PER_SHARD * store.getShards().size() / keys.partitionCount();
    int concurrency = Math.max(1, Math.min(MAX_CONCURRENCY, share));
    try (StoreWriter writer = StoreWriter.open(store, KeyTasks.createAccessSettings(concurrency))) {
      KeyTasks.runForEachKey(
          keys,
          concurrency,
          progress,
          offset -> {
            int keyIndex = keys.getKeyIndex(offset);
            String key = KeySpace.getKey(keyIndex);
            long sizeBytes = sizes.getSizeBytes(keyIndex);
            return writer
                .importKey(key, transaction -> fillKey(transaction, keyIndex, sizeBytes, history))
                .thenAccept(status -> checkStatus(key, status));
          });
    }
  }

  private static void fillKey(
      ImportTransaction transaction, int keyIndex, long sizeBytes, KeyHistory history) {
    // The default hash would cover the history's timestamps, which differ in a repetition.
    transaction.setContentHash(
        Objects.hash(
            sizeBytes, history.requestIdCount(), history.meterCount(), history.unbilledDays()));
    var random = new SplittableRandom(keyIndex);
    byte[] randomBytes = new byte[ENTRY_BYTES * 3 / 4];
    for (int index = 0; index < Math.max(1, sizeBytes / ENTRY_BYTES); index++) {
      random.nextBytes(randomBytes);
      String json = '"' + Base64.getEncoder().encodeToString(randomBytes) + '"';
      Entries.putEntry(transaction, "filler-" + (FIRST_ENTRY_NUMBER + index), json);
    }
    history.writeHistory(transaction, random, Instant.now());
  }

  private static void checkStatus(String key, ImportStatus status) {
    if (status == ImportStatus.CONFLICT) {
      throw new IllegalStateException(
          "cannot preload " + key + ": it has other data; use an empty store or --no-preload");
    }
  }
}
