package io.orgledger.internal.direct;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreWriter;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.store.InMemoryObjectStore;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The writer of {@link StoreWriter#openDryRun}. Its store gets no request. */
public final class DryRunWriter implements StoreWriter {
  private final StoreWorkers workers;

  public DryRunWriter(StoreAccessSettings settings) {
    workers =
        StoreWorkers.open(
            settings,
            (loop, index) -> new InMemoryObjectStore(new TreeMap<>(), loop, /* listPageSize= */ 1));
  }

  @Override
  public CompletableFuture<ImportStatus> importKey(
      String key, long expectedBytes, Consumer<ImportTransaction> content) {
    return workers.submit(
        "validate key " + Messages.checkKey(key),
        operation -> KeyImport.validateContent(operation, key, expectedBytes, content));
  }

  @Override
  public void close() {
    workers.close();
  }
}
