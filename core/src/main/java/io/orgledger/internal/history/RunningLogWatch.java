package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.ShortListing;
import io.orgledger.internal.store.StoreClient;

/**
 * Waits for proof that a log's holder is running, and compares no clocks.
 *
 * <p>One new interval object is no proof, since the store can apply a put after its process has
 * ended. A holder creates the next object only after the response to that put.
 */
public final class RunningLogWatch {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final Runnable onRunning;

  /** {@code onRunning} runs at most once. The polls end when {@code store} becomes inactive. */
  public RunningLogWatch(Scheduler scheduler, StoreClient store, Runnable onRunning) {
    this.scheduler = scheduler;
    this.store = store;
    this.onRunning = onRunning;
  }

  /** Reports a holder that has created an interval object after this call. */
  public void start() {
    IntervalListing.readLatestTime(scheduler, store, this::schedulePoll);
  }

  private void schedulePoll(long firstTime) {
    scheduler.schedule(
        POLL_NANOS,
        () ->
            IntervalListing.listLatestIntervals(
                store,
                ShortListing.START_TOKEN,
                (intervals, isComplete) -> {
                  if (intervals.stream().anyMatch(next -> followsNewObject(next, firstTime))) {
                    onRunning.run();
                  } else {
                    schedulePoll(firstTime);
                  }
                }));
  }

  /** The start time of an object is the end time of its predecessor. */
  private static boolean followsNewObject(Interval interval, long firstTime) {
    return interval.getKind() == Interval.Kind.KIND_OPEN && interval.getStartTime() > firstTime;
  }
}
