package io.orgledger.internal.embedded;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.engine.Engine;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.runtime.ResultCallbacks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests from application threads to the engine, in batches. Every request is answered
 * exactly once, also when the protocol thread fails.
 */
final class SubmissionQueue {
  /** Requests that wait for the protocol thread; more are refused at once. */
  private static final int MAX_QUEUED_COUNT = 1 << 17;

  /** Requests started between two polls for I/O, so that a flood cannot delay pings or commits. */
  private static final int MAX_COUNT_PER_TURN = 2048;

  private static final Response NOT_RUNNING =
      createUnavailable(ErrorCodes.STOPPED, "the replica is not running");
  private static final Response OVERLOADED =
      createUnavailable(ErrorCodes.OVERLOADED, "the replica's queue is full");
  private static final Response TIMED_OUT =
      createUnavailable(ErrorCodes.TIMEOUT, "timed out in the replica's queue");
  private static final Response ABANDONED =
      Messages.createError(
          Status.STATUS_UNKNOWN, ErrorCodes.UNKNOWN, "the replica stopped before the answer");

  private final Executor loop;
  private final Engine engine;
  private final ResultCallbacks callbacks;
  private final ResponseBatcher responses;
  private final Runnable startQueued = this::startQueued;

  // Guarded by queue.
  private final Queue<Submission> queue = new ArrayDeque<>();
  private int queuedCount;
  private boolean turnScheduled;
  private boolean stopped;

  // Confined to the protocol thread.
  private final Queue<Submission> dequeued = new ArrayDeque<>();
  private final List<Submission> unanswered = new ArrayList<>();

  /** The requests of one call. */
  static final class Submission {
    private final @Nullable Request[] requests;
    private final long deadlineNanos;
    private final Executor executor;
    private final ResponseBatcher.Receiver receiver;
    private int startedCount;
    private int answeredCount;
    private int unansweredIndex;

    Submission(
        Request[] requests,
        long timeoutNanos,
        Executor executor,
        ResponseBatcher.Receiver receiver) {
      this.requests = requests;
      this.executor = executor;
      this.receiver = receiver;
      deadlineNanos = System.nanoTime() + timeoutNanos;
    }

    /** Answers a submission that the protocol thread has never seen. */
    void refuse(Response response, ResultCallbacks callbacks) {
      var batch = new ResponseBatcher.Batch(executor);
      for (int index = 0; index < requests.length; index++) {
        batch.add(receiver, index, response);
      }
      batch.dispatch(callbacks);
    }

    /** Loads a group of requests, which are in the cache of the core that created them. */
    private void touchRequests(int start) {
      int sum = 0;
      for (int index = start;
          index < Math.min(requests.length, start + CpuCache.GROUP_SIZE);
          index++) {
        Request request = Objects.requireNonNull(requests[index]);
        sum +=
            request.getKey().length() + request.getInput().size() + (int) request.getRequestHash();
      }
      CpuCache.consumeValue(sum);
    }

    void refuseAsNotRunning(ResultCallbacks callbacks) {
      refuse(NOT_RUNNING, callbacks);
    }
  }

  SubmissionQueue(Executor loop, Engine engine, ResultCallbacks callbacks) {
    this.loop = loop;
    this.engine = engine;
    this.callbacks = callbacks;
    responses = new ResponseBatcher(loop, callbacks);
  }

  /** Queues a non-empty submission, from any thread. */
  void submit(Submission submission) {
    Response refusal;
    synchronized (queue) {
      refusal = stopped ? NOT_RUNNING : queuedCount >= MAX_QUEUED_COUNT ? OVERLOADED : null;
      if (refusal == null) {
        queue.add(submission);
        queuedCount += submission.requests.length;
        if (turnScheduled) {
          return;
        }
        turnScheduled = true;
      }
    }
    if (refusal == null) {
      loop.execute(startQueued);
    } else {
      submission.refuse(refusal, callbacks);
    }
  }

  /** Answers everything that is pending, as the protocol thread's last event. */
  void stop() {
    synchronized (queue) {
      stopped = true;
    }
    dequeue(Integer.MAX_VALUE);
    for (Submission submission : List.copyOf(unanswered)) {
      for (int index = 0; index < submission.requests.length; index++) {
        Request request = submission.requests[index];
        if (request != null) {
          boolean mayBeSaved =
              index < submission.startedCount && request.getKind() == Request.Kind.KIND_WRITE;
          answer(submission, index, mayBeSaved ? ABANDONED : NOT_RUNNING);
        }
      }
    }
    dequeued.clear();
    responses.flush();
  }

  private void startQueued() {
    if (dequeued.isEmpty()) {
      dequeue(MAX_COUNT_PER_TURN);
    }
    long nowNanos = System.nanoTime();
    for (int count = 0; count < MAX_COUNT_PER_TURN && !dequeued.isEmpty(); count++) {
      Submission submission = dequeued.element();
      int index = submission.startedCount++;
      if (index % CpuCache.GROUP_SIZE == 0) {
        submission.touchRequests(index);
      }
      if (submission.startedCount == submission.requests.length) {
        dequeued.remove();
      }
      startRequest(submission, index, submission.deadlineNanos - nowNanos);
    }
    synchronized (queue) {
      turnScheduled = !queue.isEmpty() || !dequeued.isEmpty();
      if (!turnScheduled) {
        return;
      }
    }
    loop.execute(startQueued);
  }

  private void dequeue(int maxCount) {
    synchronized (queue) {
      for (long count = 0; count < maxCount && !queue.isEmpty(); ) {
        Submission submission = queue.remove();
        count += submission.requests.length;
        queuedCount -= submission.requests.length;
        dequeued.add(submission);
        submission.unansweredIndex = unanswered.size();
        unanswered.add(submission);
      }
    }
  }

  private void startRequest(Submission submission, int index, long timeoutNanos) {
    Request request = Objects.requireNonNull(submission.requests[index]);
    Response refusal = timeoutNanos <= 0 ? TIMED_OUT : Messages.findSizeViolation(request);
    if (refusal != null) {
      answer(submission, index, refusal);
    } else {
      engine.submit(request, timeoutNanos, response -> answer(submission, index, response));
    }
  }

  private void answer(Submission submission, int index, Response response) {
    if (submission.requests[index] == null) {
      // The engine answers after stop() has.
      return;
    }
    submission.requests[index] = null;
    responses.add(submission.executor, submission.receiver, index, response);
    if (++submission.answeredCount == submission.requests.length) {
      Submission last = unanswered.remove(unanswered.size() - 1);
      if (last != submission) {
        last.unansweredIndex = submission.unansweredIndex;
        unanswered.set(last.unansweredIndex, last);
      }
    }
  }

  private static Response createUnavailable(String code, String message) {
    return Messages.createError(Status.STATUS_UNAVAILABLE, code, message);
  }
}
