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
  private final List<Runnable> secondarySeals = new ArrayList<>();
  private boolean allowsSecondarySeals;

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

  /** Runs {@code seal}, that of a secondary log of this root's replica, once it is allowed. */
  void addSecondarySeal(Runnable seal) {
    if (allowsSecondarySeals) {
      seal.run();
    } else {
      secondarySeals.add(seal);
    }
  }

  /** Idempotent. */
  void allowSecondarySeals() {
    allowsSecondarySeals = true;
    secondarySeals.forEach(Runnable::run);
    secondarySeals.clear();
  }

  boolean allowsSecondarySeals() {
    return allowsSecondarySeals;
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
