package io.orgledger.internal.direct;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreWriter;
import io.orgledger.internal.execution.Messages;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link StoreWriter}. */
public final class DirectStoreWriter implements StoreWriter {
  private final StoreWorkers workers;
  private final @Nullable RestoreMarker restoreMarker;

  public DirectStoreWriter(StoreWorkers workers) {
    this(workers, null);
  }

  private DirectStoreWriter(StoreWorkers workers, @Nullable RestoreMarker restoreMarker) {
    this.workers = workers;
    this.restoreMarker = restoreMarker;
  }

  public static StoreWriter openForRestore(
      StoreLocation location, StoreAccessSettings settings, RestoreSource source) {
    var marker = new AtomicReference<RestoreMarker>();
    StoreWorkers workers =
        StoreWorkers.open(
            location, settings, bucket -> marker.set(new RestoreMarker(bucket, source)));
    RestoreMarker restoreMarker = requireNonNull(marker.get());
    try {
      restoreMarker.inspectKeys(() -> WrittenKeySearch.hasWrittenKey(workers));
    } catch (RuntimeException e) {
      workers.close();
      throw e;
    }
    return new DirectStoreWriter(workers, restoreMarker);
  }

  @Override
  public CompletableFuture<ImportStatus> importKey(
      String key, long expectedBytes, Consumer<ImportTransaction> content) {
    if (restoreMarker != null) {
      restoreMarker.recordKey();
    }
    return workers.submit(
        "import key " + Messages.checkKey(key),
        operation -> KeyImport.importKey(operation, key, expectedBytes, content, restoreMarker));
  }

  @Override
  public void close() {
    try {
      if (restoreMarker != null) {
        restoreMarker.finishRestore();
      }
    } finally {
      workers.close();
    }
  }
}
