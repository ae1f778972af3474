package io.orgledger.internal.direct;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.internal.execution.ImportedState;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Imports one key: its pages first, then its head with {@code If-None-Match}, which makes the
 * import atomic and create-only. The key is read beforehand, so that a repeated import writes
 * nothing.
 */
final class KeyImport {
  private static final long FIRST_ROUND = 1;

  private final StoreOperation<ImportStatus> operation;
  private final String key;
  private final Consumer<ImportTransaction> function;

  KeyImport(
      StoreOperation<ImportStatus> operation, String key, Consumer<ImportTransaction> function) {
    this.operation = operation;
    this.key = key;
    this.function = function;
  }

  void start() {
    ImportedState.Content content = createContent();
    if (content == null) {
      return;
    }
    operation.reportProgress();
    StoredKey.load(
        operation,
        key,
        stored -> {
          if (stored.round == 0) {
            operation.session.states.buildSnapshot(
                key, FIRST_ROUND, content.image(), result -> putHead(result, content));
          } else {
            compareImport(stored, content);
          }
        });
  }

  /** Completes the operation without a store request. */
  void validateContent() {
    if (createContent() != null) {
      operation.complete(ImportStatus.CREATED);
    }
  }

  private ImportedState.@Nullable Content createContent() {
    try {
      KeyState emptyState = operation.session.states.openEmptyState(key);
      var transaction = new ImportedState(key, emptyState, operation.scheduler.getWallMillis());
      function.accept(transaction);
      return transaction.finish();
    } catch (RuntimeException | AssertionError e) {
      operation.fail(e);
      return null;
    }
  }

  private void putHead(StateStore.BuildResult result, ImportedState.Content content) {
    if (result instanceof KeyState.PageFailure failure) {
      operation.failAsCorrupt(failure.reason());
      return;
    }
    operation.reportProgress();
    Head head =
        Head.newBuilder()
            .setKey(key)
            .setRound(FIRST_ROUND)
            .setNonce(operation.scheduler.getRandom().nextLong())
            .setPutCount(1)
            .setSnapshot(((StateStore.Built) result).snapshot())
            .build();
    operation.session.client.compareAndSwap(
        ObjectNames.getHeadName(key),
        ObjectFormat.HEAD.encode(head),
        null,
        0,
        swap -> {
          if (swap instanceof StoreClient.Swapped) {
            operation.complete(ImportStatus.CREATED);
          } else {
            // The pages stay: this head may have landed before a takeover replaced it.
            StoredKey.load(operation, key, stored -> compareImport(stored, content));
          }
        });
  }

  private void compareImport(StoredKey stored, ImportedState.Content content) {
    stored.read(
        (view, pins) -> view.findImportHash(),
        hash ->
            operation.complete(
                hash.equals(OptionalLong.of(content.contentHash()))
                    ? ImportStatus.ALREADY_IMPORTED
                    : ImportStatus.CONFLICT));
  }
}
