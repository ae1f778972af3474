package io.orgledger.internal.direct;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.StoreWriter;
import io.orgledger.internal.execution.Messages;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The {@link StoreWriter}. */
public final class DirectStoreWriter implements StoreWriter {
  private final StoreWorkers workers;

  public DirectStoreWriter(StoreWorkers workers) {
    this.workers = workers;
  }

  @Override
  public CompletableFuture<ImportStatus> importKey(
      String key, long expectedBytes, Consumer<ImportTransaction> content) {
    return workers.submit(
        "import key " + Messages.checkKey(key),
        operation -> KeyImport.importKey(operation, key, expectedBytes, content));
  }

  @Override
  public void close() {
    workers.close();
  }
}
