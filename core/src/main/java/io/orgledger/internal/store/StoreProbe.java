package io.orgledger.internal.store;

import io.orgledger.internal.store.ObjectStore.Failed;
import org.jspecify.annotations.Nullable;

/** A test of one kind of store request. An attempt counts however late it succeeds. */
public abstract class StoreProbe {
  private final Runnable onSuccess;
  private boolean hasSucceeded;
  private @Nullable String lastFailure;

  /** Sends nothing. {@code onSuccess} runs at most once. */
  StoreProbe(Runnable onSuccess) {
    this.onSuccess = onSuccess;
  }

  public abstract void sendAttempt();

  public final boolean hasSucceeded() {
    return hasSucceeded;
  }

  public final @Nullable String getLastFailure() {
    return lastFailure;
  }

  final void recordSuccess() {
    if (!hasSucceeded) {
      hasSucceeded = true;
      onSuccess.run();
    }
  }

  final void recordIfFailed(Object result) {
    if (result instanceof Failed failure) {
      lastFailure = failure.reason();
    }
  }
}
