package io.orgledger.internal.embedded;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.OvertakingQueue;
import io.orgledger.internal.base.QueuedCallback;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.execution.Submitter;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests from application threads to the engine, in batches. Every request is answered
 * exactly once, also when the protocol thread fails or stalls.
 */
final class SubmissionQueue {

  /** Requests started between two polls for I/O, so that a flood cannot delay pings or commits. */
  private static final int MAX_COUNT_PER_TURN = 2048;

  /** Smaller submissions overtake those with this many requests, a few of which fill a turn. */
  private static final int MIN_BULK_COUNT = MAX_COUNT_PER_TURN / 8;

  private static final Response NOT_RUNNING =
      createUnavailable(ErrorCodes.STOPPED, "the replica is not running");
  private static final Response OVERLOADED =
      createUnavailable(ErrorCodes.OVERLOADED, "the replica's queue is full");
  private static final Response TIMED_OUT =
      createUnavailable(ErrorCodes.TIMEOUT, "timed out in the replica's queue");
  private static final Response ABANDONED =
      Messages.createError(
          Status.STATUS_UNKNOWN, ErrorCodes.UNKNOWN, "the replica stopped before the answer");

  private static final Response STALLED_WRITE =
      Messages.createError(
          Status.STATUS_UNKNOWN, ErrorCodes.UNKNOWN, "the replica's protocol thread is stalled");
  private static final Response STALLED =
      createUnavailable(ErrorCodes.TIMEOUT, STALLED_WRITE.getErrorMessage());

  private final Executor loop;
  private final Submitter engine;
  private final ResultCallbacks callbacks;
  private final ResponseBatcher responses;
  private final Runnable startQueued = this::startQueued;
  private final Runnable removeAnswered = this::removeAnswered;

  // Guarded by queue.
  private final OvertakingQueue<Submission> queue = new OvertakingQueue<>();
  private final SubmissionAdmission admission;
  private boolean turnScheduled;
  private boolean stopped;

  // Confined to the protocol thread.
  private final Queue<Submission> dequeued = new ArrayDeque<>();
  private final List<Submission> answered = new ArrayList<>();

  /** Changed by the protocol thread under its own lock, and read by the watchdog. */
  private final List<Submission> unanswered = new ArrayList<>();

  /** The requests of one call. */
  static final class Submission implements ResponseBatcher.Receiver {
    private static final VarHandle FLAGS = MethodHandles.arrayElementVarHandle(boolean[].class);

    private final boolean[] delivered;
    private final @Nullable Request[] requests;
    private final long submitNanos;
    private final long deadlineNanos;
    private final SubmissionAdmission.Demand demand;
    private final Executor executor;
    private final ResponseBatcher.Receiver receiver;
    private int startedCount;
    private int answeredCount;
    private int unansweredIndex;
    private boolean expired;

    Submission(
        Request[] requests,
        long timeoutNanos,
        Executor executor,
        ResponseBatcher.Receiver receiver) {
      this.requests = requests;
      delivered = new boolean[requests.length];
      this.executor = executor;
      this.receiver = receiver;
      long nowNanos = System.nanoTime();
      submitNanos = nowNanos;
      deadlineNanos = nowNanos + timeoutNanos;
      demand = new SubmissionAdmission.Demand(requests, nowNanos);
    }

    /** Passes on the first response, since a stalled protocol thread may answer later too. */
    @Override
    public void onResponse(int index, Response response) {
      if (!(boolean) FLAGS.getAndSet(delivered, index, true)) {
        receiver.onResponse(index, response);
      }
    }

    /** Answers, from another thread, the requests that a stalled protocol thread has not. */
    private void expire(ResultCallbacks callbacks) {
      var batch = new ResponseBatcher.Batch(executor);
      for (int index = 0; index < requests.length; index++) {
        Request request = requests[index];
        boolean isRead = request != null && request.getKind() != Request.Kind.KIND_WRITE;
        if (!(boolean) FLAGS.getVolatile(delivered, index)) {
          batch.add(this, index, isRead ? STALLED : STALLED_WRITE);
        }
      }
      batch.dispatch(callbacks);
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

  private final class Callback implements Consumer<Response>, QueuedCallback {
    private final Submission submission;
    private final int index;
    private final long queuedNanos;

    Callback(Submission submission, int index, long queuedNanos) {
      this.submission = submission;
      this.index = index;
      this.queuedNanos = queuedNanos;
    }

    @Override
    public void accept(Response response) {
      answer(submission, index, response);
    }

    @Override
    public long getQueuedNanos() {
      return queuedNanos;
    }
  }

  SubmissionQueue(Executor loop, Submitter engine, ResultCallbacks callbacks, MemoryBudget memory) {
    this.loop = loop;
    this.engine = engine;
    this.callbacks = callbacks;
    responses =
        new ResponseBatcher(
            loop,
            callbacks,
            memory.getAccount("undelivered_results", MemoryBudget.Priority.REQUEST));
    admission = new SubmissionAdmission(memory, System.nanoTime());
  }

  /** Queues a non-empty submission, from any thread. */
  void submit(Submission submission) {
    Response refusal;
    synchronized (queue) {
      refusal =
          stopped ? NOT_RUNNING : admission.tryAddDemand(submission.demand) ? null : OVERLOADED;
      if (refusal == null) {
        queue.add(submission, /* isBulk= */ submission.requests.length >= MIN_BULK_COUNT);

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

  /** Returns whether a new request would wait too long for the protocol thread. Any thread. */
  boolean isOverloaded() {
    return admission.isOverloaded();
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

  /** Answers the requests whose timeout has passed while the protocol thread is stalled. */
  void expireRequests() {
    long nowNanos = System.nanoTime();
    expireSubmissions(submission -> nowNanos - submission.deadlineNanos >= 0);
  }

  /** Like {@link #stop}, from another thread, if the protocol thread does not return. */
  void abandonRequests() {
    synchronized (queue) {
      stopped = true;
    }
    expireSubmissions(submission -> true);
  }

  private void expireSubmissions(Predicate<Submission> isDue) {
    List<Submission> queued;
    synchronized (queue) {
      queued = queue.removeMatching(isDue);
      queued.forEach(submission -> admission.removeDemand(submission.demand, System.nanoTime()));
    }
    queued.forEach(submission -> submission.refuse(STALLED, callbacks));
    List<Submission> started;
    synchronized (unanswered) {
      started = unanswered.stream().filter(isDue.and(submission -> !submission.expired)).toList();
      started.forEach(submission -> submission.expired = true);
    }
    started.forEach(submission -> submission.expire(callbacks));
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
      startRequest(submission, index, nowNanos);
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
    long nowNanos = System.nanoTime();
    synchronized (queue) {
      for (long count = 0; count < maxCount && !queue.isEmpty(); ) {
        Submission submission = queue.remove();
        count += submission.requests.length;
        admission.removeDemand(submission.demand, nowNanos);
        dequeued.add(submission);
        synchronized (unanswered) {
          submission.unansweredIndex = unanswered.size();
          unanswered.add(submission);
        }
      }
    }
  }

  private void startRequest(Submission submission, int index, long nowNanos) {
    long timeoutNanos = submission.deadlineNanos - nowNanos;
    Request request = Objects.requireNonNull(submission.requests[index]);
    Response refusal = timeoutNanos <= 0 ? TIMED_OUT : Messages.findSizeViolation(request);
    if (refusal != null) {
      answer(submission, index, refusal);
    } else {
      engine.submit(
          request,
          timeoutNanos,
          new Callback(submission, index, nowNanos - submission.submitNanos));
    }
  }

  private void answer(Submission submission, int index, Response response) {
    if (submission.requests[index] == null) {
      // The engine answers after stop() has.
      return;
    }
    submission.requests[index] = null;
    responses.add(submission.executor, submission, index, response);
    if (++submission.answeredCount == submission.requests.length) {
      if (answered.isEmpty()) {
        loop.execute(removeAnswered);
      }
      answered.add(submission);
    }
  }

  /** Until its responses are flushed, a submission can still be delayed by a stall. */
  private void removeAnswered() {
    responses.flush();
    synchronized (unanswered) {
      for (Submission submission : answered) {
        Submission last = unanswered.remove(unanswered.size() - 1);
        if (last != submission) {
          last.unansweredIndex = submission.unansweredIndex;
          unanswered.set(last.unansweredIndex, last);
        }
      }
    }
    answered.clear();
  }

  private static Response createUnavailable(String code, String message) {
    return Messages.createError(Status.STATUS_UNAVAILABLE, code, message);
  }
}
