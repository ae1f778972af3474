package io.orgledger.internal.standby;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads each key of a standby once a day, and drops its expired request ids with their results. The
 * primary's checkpoints that do so have no change record.
 */
final class StandbyIdExpirer {
  /** Keeps restarts from repeating the pass. */
  private static final long FIRST_PASS_DELAY_NANOS = HOURS.toNanos(1);

  private static final long PASS_INTERVAL_NANOS = DAYS.toNanos(1);
  private static final int KEY_CONCURRENCY = 32;

  private final Replication replication;
  private final StandbyKeys keys;
  private long nextPassNanos;

  /** Null between passes. */
  private @Nullable KeyPages pages;

  StandbyIdExpirer(Replication replication, StandbyKeys keys) {
    this.replication = replication;
    this.keys = keys;
    nextPassNanos = replication.scheduler.getNanos() + FIRST_PASS_DELAY_NANOS;
  }

  /**
   * Checks one page of keys, and reports whether the pass has another. No other work on the
   * standby's keys may run until then.
   */
  void checkNextPage(Consumer<Boolean> callback) {
    if (pages == null) {
      if (replication.scheduler.getNanos() - nextPassNanos < 0) {
        callback.accept(false);
        return;
      }
      nextPassNanos = replication.scheduler.getNanos() + PASS_INTERVAL_NANOS;
      pages = new KeyPages(replication.settings, replication.createStandbyClient());
    }
    pages.readPage(
        (pageKeys, isLast) -> {
          if (isLast) {
            pages = null;
          }
          checkKeys(pageKeys, () -> callback.accept(!isLast));
        });
  }

  private void checkKeys(List<String> pageKeys, Runnable onChecked) {
    ConcurrentTasks.runAll(
        replication.scheduler,
        pageKeys,
        KEY_CONCURRENCY,
        (key, onDone) ->
            keys.updateKey(key, StandbyIdExpirer::dropExpiredIds, outcome -> onDone.run()),
        onChecked);
  }

  private static void dropExpiredIds(KeyRound round) {
    OptionalLong delayMillis = round.getState().findIdExpiryDelayMillis();
    if (delayMillis.isPresent() && delayMillis.getAsLong() <= 0) {
      round.saveChanges();
    } else {
      round.finishWork();
    }
  }
}
