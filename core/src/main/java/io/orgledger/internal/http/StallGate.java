package io.orgledger.internal.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ConnectTimeoutException;
import io.vertx.core.AsyncResult;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the repeated requests to a shard that has stopped answering, except for single trials.
 * Each attempt would take a new connection, and a write keeps its own after its timeout. A request
 * that is held back fails at its usual deadline, and the first response in time releases all of
 * them.
 *
 * <p>The first attempt of a request passes, since only the objects of the others may hang.
 *
 * <p>Reads and writes are judged separately, since a store whose disk stalls still serves its
 * cache. Store thread only.
 */
final class StallGate {
  /** A lane closes after this many timeouts of requests that were sent since its last response. */
  static final int MAX_TIMEOUT_COUNT = 4;

  /** After this many different requests without a response, first attempts are held back too. */
  static final int MAX_UNANSWERED_KEY_COUNT = 1024;

  private static final long READ_TRIAL_INTERVAL_MILLIS = 500;

  /** A request's timeout, so that a retry waits no longer than it would for its predecessor. */
  private static final long WRITE_TRIAL_INTERVAL_MILLIS = 3_000;

  private final ScheduledExecutorService storeThread;
  private final Lane reads = new Lane(READ_TRIAL_INTERVAL_MILLIS);
  private final Lane writes = new Lane(WRITE_TRIAL_INTERVAL_MILLIS);

  StallGate(ScheduledExecutorService storeThread) {
    this.storeThread = storeThread;
  }

  /**
   * Returns a future that completes when the request may be sent, and never if {@code outcome}
   * completes first. Commits are not held back: their pipelines bound them.
   *
   * @param requestKey is equal for the attempts of one request
   */
  Future<Void> admitRequest(
      Object requestKey, boolean isWrite, boolean isCommit, Future<?> outcome) {
    return (isWrite ? writes : reads).admitRequest(requestKey, isCommit, outcome);
  }

  /** Notes the response to a write that had timed out. Another may take its connection's place. */
  void recordLateResponse() {
    writes.allowTrial();
  }

  private final class Lane {
    private final long trialIntervalMillis;

    /** The newest is the last. */
    private final Deque<Promise<Void>> heldRequests = new ArrayDeque<>();

    /** The requests that were sent since the last response. */
    private Set<Object> unansweredKeys = new HashSet<>();

    private long responseCount;
    private int timeoutCount;

    /** Null if a trial is due. */
    private @Nullable ScheduledFuture<?> trialTimer;

    Lane(long trialIntervalMillis) {
      this.trialIntervalMillis = trialIntervalMillis;
    }

    Future<Void> admitRequest(Object requestKey, boolean isCommit, Future<?> outcome) {
      boolean isFirstAttempt =
          unansweredKeys.size() < MAX_UNANSWERED_KEY_COUNT && unansweredKeys.add(requestKey);
      if (isCommit || isFirstAttempt || !isClosed()) {
        observeOutcome(outcome);
        return Future.succeededFuture();
      }
      Promise<Void> admission = Promise.promise();
      heldRequests.add(admission);
      outcome.onComplete(unused -> heldRequests.remove(admission));
      if (trialTimer == null) {
        allowTrial();
      }
      return admission.future().andThen(unused -> observeOutcome(outcome));
    }

    private boolean isClosed() {
      return timeoutCount >= MAX_TIMEOUT_COUNT;
    }

    private void observeOutcome(Future<?> outcome) {
      long startResponseCount = responseCount;
      outcome.onComplete(result -> recordOutcome(result, startResponseCount));
    }

    private void recordOutcome(AsyncResult<?> result, long startResponseCount) {
      if (result.succeeded()) {
        recordResponse();
      } else if (!isClosed() && responseCount == startResponseCount && isTimeout(result.cause())) {
        timeoutCount++;
      }
    }

    private void recordResponse() {
      boolean wasClosed = isClosed();
      responseCount++;
      timeoutCount = 0;
      // Clearing takes as long as the table is, which a stall enlarges.
      unansweredKeys = new HashSet<>();
      if (wasClosed) {
        while (!heldRequests.isEmpty()) {
          heldRequests.removeFirst().complete();
        }
        reads.allowTrial();
        writes.allowTrial();
      }
    }

    /** Releases the request with the most time left, or else the next one to arrive. */
    void allowTrial() {
      if (trialTimer != null) {
        trialTimer.cancel(false);
        trialTimer = null;
      }
      if (!heldRequests.isEmpty()) {
        trialTimer = storeThread.schedule(this::allowTrial, trialIntervalMillis, MILLISECONDS);
        heldRequests.removeLast().complete();
      }
    }
  }

  private static boolean isTimeout(Throwable error) {
    return error instanceof TimeoutException || error instanceof ConnectTimeoutException;
  }
}
