package io.orgledger.testkit.bench;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.testkit.load.KeySpace;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Creates keys straight in the store, filled with entries of random text. Safe to repeat. */
public final class Preloader {
  private static final int CONCURRENCY = 64;
  private static final int ENTRY_BYTES = 1_000;

  /** Gives all names the same length, so that they are inserted in order. */
  private static final int FIRST_ENTRY_NUMBER = 100_000_000;

  private Preloader() {}

  public static void preloadKeys(
      StoreLocation store, KeySpace keys, KeySizes sizes, Consumer<String> progress)
      throws InterruptedException {
    long totalBytes = 0;
    for (int offset = 0; offset < keys.getPartitionSize(); offset++) {
      totalBytes += sizes.getSizeBytes(keys.getKeyIndex(offset));
    }
    progress.accept(
        "Preloading %,d keys, %,d MB".formatted(keys.getPartitionSize(), totalBytes / 1_000_000));
    try (StoreWriter writer = StoreWriter.open(store, KeyTasks.createAccessSettings(CONCURRENCY))) {
      KeyTasks.runForEachKey(
          keys,
          CONCURRENCY,
          progress,
          offset -> {
            int keyIndex = keys.getKeyIndex(offset);
            String key = KeySpace.getKey(keyIndex);
            long sizeBytes = sizes.getSizeBytes(keyIndex);
            return writer
                .importKey(key, transaction -> fillKey(transaction, keyIndex, sizeBytes))
                .thenAccept(status -> checkStatus(key, status));
          });
    }
  }

  private static void fillKey(ImportTransaction transaction, int keyIndex, long sizeBytes) {
    transaction.setContentHash(sizeBytes + 1);
    var random = new SplittableRandom(keyIndex);
    byte[] randomBytes = new byte[ENTRY_BYTES * 3 / 4];
    for (int index = 0; index < Math.max(1, sizeBytes / ENTRY_BYTES); index++) {
      random.nextBytes(randomBytes);
      String json = '"' + Base64.getEncoder().encodeToString(randomBytes) + '"';
      Entries.putEntry(transaction, "filler-" + (FIRST_ENTRY_NUMBER + index), json);
    }
  }

  private static void checkStatus(String key, ImportStatus status) {
    if (status == ImportStatus.CONFLICT) {
      throw new IllegalStateException(
          "cannot preload " + key + ": it has other data; use an empty store or --no-preload");
    }
  }
}
