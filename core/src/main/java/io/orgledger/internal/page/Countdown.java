package io.orgledger.internal.page;

import io.orgledger.internal.base.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for a number of concurrent operations, then reports one failure, or null. */
public final class Countdown {
  private final Consumer<@Nullable PageFailure> callback;
  private int remainingCount;
  private @Nullable PageFailure failure;

  public Countdown(Scheduler scheduler, int count, Consumer<@Nullable PageFailure> callback) {
    this.callback = callback;
    this.remainingCount = count;
    if (count == 0) {
      scheduler.execute(() -> callback.accept(null));
    }
  }

  public void succeed() {
    if (--remainingCount == 0) {
      callback.accept(failure);
    }
  }

  public void fail(PageFailure newFailure) {
    // Independent of the order of completion, so that a repeated load names the same lost page.
    if (failure == null || newFailure.reason().compareTo(failure.reason()) < 0) {
      failure = newFailure;
    }
    succeed();
  }
}
