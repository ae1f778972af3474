package io.orgledger.internal.log;

import org.jspecify.annotations.Nullable;

/**
 * The store request of safety rule 7 for one read, started while its pages load. The rule needs a
 * request that began after the read arrived, not after it ran.
 */
public final class EarlyConfirmation {
  private final LogKeyEntry listing;
  private boolean confirmed;
  private @Nullable Runnable callback;

  public EarlyConfirmation(LogKeyEntry listing, LogWriter log) {
    this.listing = listing;
    log.confirmOpen(this::onConfirmed);
  }

  public boolean isFor(LogKeyEntry other) {
    return listing.equals(other);
  }

  public void whenConfirmed(Runnable newCallback) {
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
