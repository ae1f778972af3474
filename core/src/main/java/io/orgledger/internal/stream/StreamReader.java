package io.orgledger.internal.stream;

import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.StoreClient;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Extends the roots of one attached log by its batches in the stream (rule 17), one at a time. */
public final class StreamReader {
  private final long logId;
  private final StoreClient store;
  private final boolean requiresListing;
  private @Nullable SlotScan scan;
  private String scannedEtag = "";

  /** Gets the extended root with the ETag of the stored one, or the reason why it is unreadable. */
  public record Callback(
      BiConsumer<Root, String> onRoot, Consumer<String> onDamage, Consumer<String> onUnavailable) {}

  public StreamReader(long logId, StoreClient store, boolean requiresListing) {
    this.logId = logId;
    this.store = store;
    this.requiresListing = requiresListing;
  }

  /** Returns a root with every batch that was saved before {@code rootObject} was read. */
  public void extendRoot(Found rootObject, Callback callback) {
    extendRoot(rootObject, Long.MAX_VALUE, callback);
  }

  /** Returns the root as it is stored, without the batches in its stream. */
  public void decodeRoot(Found rootObject, Callback callback) {
    Root root;
    try {
      root = ObjectFormat.decodeRoot(logId, rootObject.body());
    } catch (CorruptObjectException e) {
      callback.onDamage().accept(String.valueOf(e.getMessage()));
      return;
    }
    callback.onRoot().accept(root, rootObject.etag());
  }

  private void extendRoot(Found rootObject, long firstSequence, Callback callback) {
    decodeRoot(
        rootObject,
        new Callback(
            (root, etag) -> readSlots(root, etag, firstSequence, callback),
            callback.onDamage(),
            callback.onUnavailable()));
  }

  private void readSlots(Root root, String etag, long firstSequence, Callback callback) {
    // One root is in flight at a time, so the second successor of the first root was built after
    // the read began, with all earlier batches. Without this, frequent roots would starve the read.
    if (!root.hasAttachment() || root.getSequence() - 2 >= firstSequence) {
      scan = null;
      callback.onRoot().accept(root, etag);
      return;
    }
    if (scan == null || !etag.equals(scannedEtag)) {
      scan = new SlotStore(store).createScan(root, requiresListing);
      scannedEtag = etag;
    }
    String rootName = ObjectNames.getRootName(logId);
    Consumer<Runnable> runIfRootUnchanged =
        task ->
            store.get(
                GetRequest.ifChanged(rootName, etag),
                result -> {
                  if (result instanceof NotModified) {
                    task.run();
                  } else if (result instanceof Found changed) {
                    extendRoot(changed, Math.min(firstSequence, root.getSequence()), callback);
                  } else {
                    callback.onDamage().accept("object " + rootName + ": deleted during the read");
                  }
                });
    scan.readSlots(
        new SlotScan.Callback(
            batches ->
                runIfRootUnchanged.accept(
                    () ->
                        callback.onRoot().accept(StreamFormat.appendBatches(root, batches), etag)),
            reason -> runIfRootUnchanged.accept(() -> callback.onDamage().accept(reason)),
            reason -> runIfRootUnchanged.accept(() -> callback.onUnavailable().accept(reason))));
  }
}
