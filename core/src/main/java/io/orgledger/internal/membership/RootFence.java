package io.orgledger.internal.membership;

import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.stream.SlotScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fence of one open root's attachment (rule 16). It may start before the decision to seal, and
 * its batches stay valid for as long as that root is stored.
 */
final class RootFence {
  final StoredRoot root;

  private @Nullable Consumer<SlotScan.Callback> result;
  private SlotScan.@Nullable Callback receiver;
  private final List<Runnable> sealCallbacks = new ArrayList<>();
  private boolean sealed;

  RootFence(StoredRoot root) {
    this.root = root;
  }

  /** Returns the callback that completes this fence. */
  SlotScan.Callback createCallback() {
    return new SlotScan.Callback(
        batches -> setResult(callback -> callback.onBatches().accept(batches)),
        damage -> setResult(callback -> callback.onDamage().accept(damage)));
  }

  /** Passes the result to {@code callback}, at once if the fence is complete. Call it once. */
  void awaitResult(SlotScan.Callback callback) {
    receiver = callback;
    deliverResult();
  }

  /** Runs {@code callback} once a put with this fence has sealed the root, at once if it has. */
  void runAfterSeal(Runnable callback) {
    if (sealed) {
      callback.run();
    } else {
      sealCallbacks.add(callback);
    }
  }

  void reportSeal() {
    sealed = true;
    sealCallbacks.forEach(Runnable::run);
  }

  boolean isSealed() {
    return sealed;
  }

  private void setResult(Consumer<SlotScan.Callback> newResult) {
    result = newResult;
    deliverResult();
  }

  private void deliverResult() {
    if (result != null && receiver != null) {
      result.accept(receiver);
    }
  }
}
