package io.orgledger.internal.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Opens the keys of a standby, one {@link KeyRound} at a time for each. */
final class StandbyKeys {
  private static final long CLOCK_POLL_NANOS = MINUTES.toNanos(1);

  /** An erasure takes several puts, so two processes could end each other's rounds forever. */
  private static final Backoff CONFLICT_BACKOFF_NANOS =
      new Backoff(MILLISECONDS.toNanos(100), MINUTES.toNanos(1));

  private final Replication replication;
  private final StoreClient store;
  private final PagedStateStore states;
  private final Map<String, KeyRound> roundsByKey = new HashMap<>();

  StandbyKeys(Replication replication) {
    this.replication = replication;
    store = replication.createPacedStandby();
    states =
        new PagedStateStore(
            replication.scheduler, store, store, new Metrics(), replication.settings.state());
    states.setConfirmations(this::getConfirmation);
  }

  /** Lets checkpoints drop the expired request ids, and the archive its expired records. */
  void startClock() {
    states.getClock().startPolling(CLOCK_POLL_NANOS);
  }

  /** Returns the epoch time from which the retention counts back, or 0 if it is unknown. */
  long getExpiryMillis() {
    return states.getClock().readTime().retentionMillis();
  }

  /**
   * Passes on a round of {@code key}, and a further one after each conflict.
   *
   * @param onEnded runs once, also if no round can be opened, and never with a conflict
   */
  void updateKey(String key, Consumer<KeyRound> onOpened, Consumer<KeyRound.Outcome> onEnded) {
    startTask(key, /* replacesDamage= */ false, /* conflictCount= */ 0, onOpened, onEnded);
  }

  /**
   * Like {@link #updateKey}, for a copy: the round has just read the head and has written no page.
   * It opens a damaged head as an empty state.
   */
  void updateKeyInNewRound(
      String key, Consumer<KeyRound> onOpened, Consumer<KeyRound.Outcome> onEnded) {
    KeyRound merging = roundsByKey.get(key);
    if (merging == null) {
      startTask(key, /* replacesDamage= */ true, /* conflictCount= */ 0, onOpened, onEnded);
    } else {
      merging.resume(
          () -> merging.end(new KeyRound.Saved()),
          outcome -> updateKeyInNewRound(key, onOpened, onEnded));
    }
  }

  private void startTask(
      String key,
      boolean replacesDamage,
      int conflictCount,
      Consumer<KeyRound> onOpened,
      Consumer<KeyRound.Outcome> onEnded) {
    Scheduler scheduler = replication.scheduler;
    Consumer<KeyRound.Outcome> retryConflict =
        outcome -> {
          if (outcome instanceof KeyRound.Conflict) {
            scheduler.schedule(
                CONFLICT_BACKOFF_NANOS.sampleDelay(conflictCount, scheduler.getRandom()),
                () -> startTask(key, replacesDamage, conflictCount + 1, onOpened, onEnded));
          } else {
            onEnded.accept(outcome);
          }
        };
    KeyRound merging = roundsByKey.get(key);
    if (merging != null) {
      merging.resume(() -> onOpened.accept(merging), retryConflict);
      return;
    }
    var round = new KeyRound(replication, store, states, key, () -> roundsByKey.remove(key));
    roundsByKey.put(key, round);
    round.open(replacesDamage, () -> onOpened.accept(round), retryConflict);
  }

  private Uploader.LogConfirmation getConfirmation(String key, long round) {
    KeyRound open = roundsByKey.get(key);
    return open != null && open.getRound() == round ? open : callback -> callback.accept(false);
  }
}
