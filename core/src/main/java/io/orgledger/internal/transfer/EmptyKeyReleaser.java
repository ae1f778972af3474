package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.VacantState;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives up each idle {@linkplain VacantState vacant} key, so that an import can replace it without
 * sealing this log.
 */
final class EmptyKeyReleaser {
  private static final long IDLE_NANOS = SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final RoundCloser closer;

  /** Held keys that had no entry at their takeover, and have had none since. */
  private List<HeldKey> candidates = new ArrayList<>();

  EmptyKeyReleaser(Scheduler scheduler, Lifetime lifetime, RoundCloser closer) {
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.closer = closer;
  }

  void enqueueIfEligible(HeldKey held) {
    KeyState state = held.getListing().getState();
    if (state != null && state.getStateBytes() == 0 && !held.isReleaseRequested()) {
      candidates.add(held);
    }
  }

  void runTick() {
    List<HeldKey> previous = candidates;
    candidates = new ArrayList<>();
    for (HeldKey held : previous) {
      if (scheduler.getNanos() - held.getLastUseNanos() < IDLE_NANOS) {
        enqueueIfEligible(held);
      } else {
        releaseIfVacant(held, new PagePins());
      }
    }
  }

  private void releaseIfVacant(HeldKey held, PagePins pins) {
    KeyState state = held.getListing().getState();
    if (state == null || held.isReleaseRequested()) {
      return;
    }

    try {
      if (VacantState.isVacant(state, pins)) {
        closer.closeRound(held, /* mark= */ null, isClosed -> {});
      }
    } catch (PageMissException e) {
      state.loadPages(
          pins,
          result -> {
            if (result instanceof Loaded && lifetime.isActive()) {
              releaseIfVacant(held, pins);
            }
          });
    }
  }
}
