package io.orgledger.internal.ownership;

import io.orgledger.internal.log.ListedKey;
import io.orgledger.internal.log.LogWriter;
import org.jspecify.annotations.Nullable;

/**
 * The store request of safety rule 7 for one read, started while its pages load. The rule needs a
 * request that began after the read arrived, not after it ran.
 */
final class EarlyConfirmation {
  private final ListedKey listing;
  private boolean confirmed;
  private @Nullable Runnable callback;

  EarlyConfirmation(ListedKey listing, LogWriter log) {
    this.listing = listing;
    log.confirmOpen(this::onConfirmed);
  }

  boolean isFor(ListedKey other) {
    return listing.equals(other);
  }

  void whenConfirmed(Runnable newCallback) {
    if (confirmed) {
      newCallback.run();
    } else {
      callback = newCallback;
    }
  }

  private void onConfirmed() {
    confirmed = true;
    if (callback != null) {
      callback.run();
    }
  }
}
