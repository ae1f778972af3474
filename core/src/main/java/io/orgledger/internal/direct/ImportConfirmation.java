package io.orgledger.internal.direct;

import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.function.Consumer;

/**
 * The confirmation of safety rule 20 for an import, which has no log: {@code round}, the round of
 * its pages, has not started. The earlier rounds have ended, so every erasure that these pages can
 * outlive starts later, and lists their placeholders.
 */
record ImportConfirmation(StoreClient store, String key, long round)
    implements Uploader.LogConfirmation {
  @Override
  public void confirmOpen(Consumer<Boolean> callback) {
    store.get(
        GetRequest.of(ObjectNames.getHeadName(key)),
        result -> callback.accept(!(result instanceof Found head) || precedesRound(head)));
  }

  private boolean precedesRound(Found head) {
    try {
      return StoredHead.decode(key, head).head().getRound() < round;
    } catch (CorruptObjectException reportedByNextLoad) {
      return false;
    }
  }
}
