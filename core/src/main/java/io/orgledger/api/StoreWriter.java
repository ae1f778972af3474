package io.orgledger.api;

import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.direct.DryRunWriter;
import io.orgledger.internal.direct.RestoreSource;
import io.orgledger.internal.direct.StoreWorkers;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Imports whole keys straight into the bucket, whether or not replicas run. An import is atomic and
 * create-only: it never changes a key that has an applied write, even if its head was deleted. A
 * key whose requests were all rejected can be imported, and keeps those rejections. An imported
 * key's round starts at the Unix time in milliseconds.
 *
 * <p>Thread-safe. Imports beyond the limits of concurrency and memory wait without calling their
 * function. Futures fail with an {@link OrgledgerException} on timeout or corruption; repeating the
 * import is safe.
 */
public interface StoreWriter extends AutoCloseable {
  /** Like {@link #open(StoreLocation, StoreAccessSettings)}, with the default settings. */
  static StoreWriter open(StoreLocation location) {
    return open(location, StoreAccessSettings.DEFAULT);
  }

  /**
   * Connects to {@code location}, and blocks until it has verified that the store enforces
   * conditional puts. An empty location becomes a new cluster, unless it names a cluster id. An
   * earlier storage format is upgraded, as by {@link Replica#start}.
   *
   * @throws OrgledgerException if the store is unreachable or unsuitable
   */
  static StoreWriter open(StoreLocation location, StoreAccessSettings settings) {
    return new DirectStoreWriter(StoreWorkers.open(location, settings, /* writable= */ true));
  }

  /**
   * Like {@link #open(StoreLocation, StoreAccessSettings)}, for restoring another cluster's keys,
   * each of which is paused unless its content sets otherwise. Keys that are not imported then also
   * start above any round that the source has reached. That begins with the first key that is
   * created. If replicas have run in the cluster, {@link #close} of its first restore waits until
   * 11 seconds after that, so that they have read the change.
   *
   * <p>The source may have continued after its export, so the present becomes the {@linkplain
   * Transaction#findLossyRestoreTime lossy restore time} of the restored keys, and of every key if
   * the cluster has none yet.
   */
  static StoreWriter openForRestore(StoreLocation location, StoreAccessSettings settings) {
    return DirectStoreWriter.openForRestore(
        location, settings, RestoreSource.ofEpoch(System.currentTimeMillis()));
  }

  /**
   * Like {@link #openForRestore}, for a source that has saved no write since its export began, and
   * whose export has not been used before. {@code lossyRestoreTime} is the latest one of any key in
   * the source, or null if it has none.
   */
  static StoreWriter openForMove(
      StoreLocation location, StoreAccessSettings settings, @Nullable Instant lossyRestoreTime) {
    return DirectStoreWriter.openForRestore(
        location,
        settings,
        RestoreSource.ofEpoch(lossyRestoreTime == null ? 0 : lossyRestoreTime.toEpochMilli()));
  }

  /**
   * Returns a writer without a store. It runs each import's function and validates the content,
   * then reports {@link ImportStatus#CREATED}.
   */
  static StoreWriter openDryRun(StoreAccessSettings settings) {
    return new DryRunWriter(settings);
  }

  /** The outcome of an import. */
  enum ImportStatus {
    /** The key now has the imported content. */
    CREATED,
    /** The key started from an import with the same content hash; it may have later writes. */
    ALREADY_IMPORTED,
    /** The key has other data, and is unchanged. */
    CONFLICT
  }

  /**
   * Creates {@code key} with what {@code content} writes. If that includes timers or outbox
   * entries, the key is {@linkplain Transaction#setPaused paused}, unless {@code content} sets that
   * itself. The function runs once, on a thread of the writer, and must not block; if it throws,
   * the future fails with its exception and nothing is written.
   *
   * @throws IllegalArgumentException if {@code key} is empty, too long, or not well-formed Unicode
   */
  default CompletableFuture<ImportStatus> importKey(
      String key, Consumer<ImportTransaction> content) {
    return importKey(key, Limits.MAX_VALUE_BYTES, content);
  }

  /**
   * Like {@link #importKey(String, Consumer)}, for content of about {@code expectedBytes} in place
   * of 8 MiB. The function runs once the heap has room for that much, and alone if it never has.
   */
  CompletableFuture<ImportStatus> importKey(
      String key, long expectedBytes, Consumer<ImportTransaction> content);

  /** Fails the pending imports, and releases threads and connections. */
  @Override
  void close();
}
