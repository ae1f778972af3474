package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.state.KeyState;
import java.util.function.BiConsumer;

/** Searches the request ids of the held keys for erasures of format 1, a few keys at a time. */
final class Format1ErasureQueue {
  private static final long RETRY_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final StateLoader loader;
  private final BiConsumer<HeldKey, Runnable> onSearched;
  private final ConcurrencyLimiter<HeldKey> limiter;

  /**
   * The tasks of {@code scheduler} must end with the log. A key counts toward {@code
   * maxConcurrency} until {@code onSearched} runs its second argument.
   */
  Format1ErasureQueue(
      Scheduler scheduler,
      StateLoader loader,
      int maxConcurrency,
      BiConsumer<HeldKey, Runnable> onSearched) {
    this.scheduler = scheduler;
    this.loader = loader;
    this.onSearched = onSearched;
    limiter = new ConcurrencyLimiter<>(scheduler, maxConcurrency, this::startSearch);
  }

  void addKey(HeldKey held) {
    scheduler.execute(() -> limiter.submitTask(held));
  }

  private void startSearch(HeldKey held) {
    if (held.isReleaseRequested()) {
      limiter.finishTask();
    } else if (held.getListing().getState() == null) {
      loader.loadState(held, () -> continueSearch(held, new PagePins()));
    } else {
      continueSearch(held, new PagePins());
    }
  }

  private void continueSearch(HeldKey held, PagePins pins) {
    KeyState state = held.getListing().getState();
    if (state == null || held.isReleaseRequested()) {
      retryLater(held);
      return;
    }
    try {
      state.searchFormat1Erasure(pins);
    } catch (PageMissException e) {
      // A page that keeps failing must not occupy a permit.
      pins.abandonLoadsWhen(() -> loader.getStoreHealth().isKeyFailing(held.getKey()));
      loader.loadPages(
          held,
          state,
          pins,
          failure -> {
            if (failure == null) {
              continueSearch(held, pins);
            } else {
              retryLater(held);
            }
          });
      return;
    }
    onSearched.accept(held, limiter::finishTask);
  }

  private void retryLater(HeldKey held) {
    limiter.finishTask();
    scheduler.schedule(RETRY_NANOS, () -> limiter.submitTask(held));
  }
}
