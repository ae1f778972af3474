package io.orgledger.internal.log;

import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SlotScan;
import io.orgledger.internal.stream.SlotStore;
import java.util.List;
import java.util.function.Consumer;

/** Seals logs from outside the membership, without the help of their holders or stream writers. */
public record ExternalSealer(StoreClient store, String name) {
  /** Runs {@code onEnded} once the root of {@code logId} is not open. Retries while it advances. */
  public void sealLog(long logId, Runnable onEnded, Consumer<String> onDamage) {
    readRoot(
        logId,
        stored -> {
          Consumer<List<StreamBatch>> putSeal =
              batches ->
                  new RootRegister(store)
                      .sealRoot(
                          stored, batches, name, 0, swap -> sealLog(logId, onEnded, onDamage));
          if (stored.root().getState() != LogState.LOG_STATE_OPEN) {
            onEnded.run();
          } else if (stored.root().hasAttachment()) {
            new SlotStore(store)
                .fenceSlots(stored.root(), new SlotScan.Callback(putSeal, onDamage));
          } else {
            putSeal.accept(List.of());
          }
        },
        onDamage);
  }

  /** Passes on the root of {@code logId}, which is open before the log's first commit. */
  public void readRoot(long logId, Consumer<StoredRoot> onRead, Consumer<String> onDamage) {
    store.get(
        GetRequest.of(ObjectNames.getRootName(logId)),
        result -> {
          StoredRoot stored;
          try {
            stored =
                result instanceof Found found
                    ? new StoredRoot(ObjectFormat.decodeRoot(logId, found.body()), found.etag())
                    : StoredRoot.ofAbsent(logId);
          } catch (CorruptObjectException e) {
            onDamage.accept(String.valueOf(e.getMessage()));
            return;
          }
          onRead.accept(stored);
        });
  }
}
