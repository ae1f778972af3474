package io.orgledger.client.internal;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.embedded.ResponseBatcher;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.proto.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Admits calls, and gives each exactly one result. {@link #submitCalls} and {@link #stopAdmission}
 * are thread-safe; the other methods belong to the event loop.
 */
final class CallTable {

  private final Scheduler loop;
  private final long maxPendingBytes;
  private final ResultCallbacks callbacks;
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

  // Guarded by this.
  private List<Call> submittedCalls = new ArrayList<>();
  private long pendingBytes;
  private boolean closed;
  private boolean flushing;

  // Event loop.
  private final List<Call> pendingCalls = new ArrayList<>();
  private final ResponseBatcher results;
  private long completedBytes;
  private long earliestDeadlineNanos;

  CallTable(Scheduler loop, long maxPendingBytes, ResultCallbacks callbacks) {
    this.loop = loop;
    this.maxPendingBytes = maxPendingBytes;
    this.callbacks = callbacks;
    results = new ResponseBatcher(loop::execute, callbacks);
    earliestDeadlineNanos = loop.getNanos();
  }

  /** Passes each call to {@code router}, or refuses it. */
  void submitCalls(List<Call> calls, Router router) {
    List<Runnable> refusals = new ArrayList<>();
    synchronized (this) {
      boolean wasEmpty = submittedCalls.isEmpty();
      for (Call call : calls) {
        Response refusal = findRefusal(call);
        if (refusal == null) {
          pendingBytes += call.getHeapBytes();
          submittedCalls.add(call);
        } else {
          refusals.add(() -> call.receiver.onResponse(call.index, refusal));
        }
      }
      if (wasEmpty && !submittedCalls.isEmpty()) {
        loop.execute(() -> router.dispatchCalls(registerSubmittedCalls()));
      }
    }
    if (!refusals.isEmpty()) {
      // The calls of one submission share an executor.
      callbacks.execute(calls.get(0).executor, () -> refusals.forEach(Callbacks::run));
    }
  }

  /**
   * Refuses later calls, and returns a future that completes when every result has been passed to
   * its executor.
   */
  synchronized CompletableFuture<Boolean> stopAdmission() {
    closed = true;
    completeIfDrained();
    return drained;
  }

  /** Returns whether {@code byteCount} exceeds what remains free, and twice an equal share. */
  synchronized boolean exceedsShare(long byteCount, int shareCount) {
    return byteCount > Math.max(maxPendingBytes - pendingBytes, 2 * pendingBytes / shareCount);
  }

  /** Sets the result; its callback runs after the other results of this loop turn are known. */
  void completeCall(Call call, Response result) {
    call.completed = true;
    Call lastCall = pendingCalls.remove(pendingCalls.size() - 1);
    if (lastCall != call) {
      lastCall.tableIndex = call.tableIndex;
      pendingCalls.set(call.tableIndex, lastCall);
    }
    if (completedBytes == 0) {
      loop.execute(this::flushResults);
    }
    results.add(call.executor, call.receiver, call.index, result);
    completedBytes += call.getHeapBytes();
  }

  /** Fails the calls whose deadline has passed. Scans the table only if there may be one. */
  void expireCalls(String message) {
    long nowNanos = loop.getNanos();
    if (nowNanos - earliestDeadlineNanos < 0) {
      return;
    }
    earliestDeadlineNanos = nowNanos + Long.MAX_VALUE / 2;
    for (int index = pendingCalls.size() - 1; index >= 0; index--) {
      Call call = pendingCalls.get(index);
      if (nowNanos - call.deadlineNanos >= 0) {
        completeCall(call, call.createFailure(ErrorCodes.TIMEOUT, message));
      } else {
        trackDeadline(call);
      }
    }
  }

  /** Fails every call, after the event loop has stopped on an error. */
  void abortCalls() {
    stopAdmission();
    registerSubmittedCalls();
    for (Call call : List.copyOf(pendingCalls)) {
      completeCall(
          call, call.createFailure(ErrorCodes.STOPPED, "the client has stopped on an error"));
    }
    flushResults();
  }

  private List<Call> registerSubmittedCalls() {
    List<Call> calls;
    synchronized (this) {
      calls = submittedCalls;
      submittedCalls = new ArrayList<>();
    }
    long nowNanos = loop.getNanos();
    for (Call call : calls) {
      call.admissionNanos = nowNanos;
      call.tableIndex = pendingCalls.size();
      pendingCalls.add(call);
      trackDeadline(call);
    }
    return calls;
  }

  private void trackDeadline(Call call) {
    if (call.deadlineNanos - earliestDeadlineNanos < 0) {
      earliestDeadlineNanos = call.deadlineNanos;
    }
  }

  /** Releases the bytes first, so that a callback can submit the next request. */
  private void flushResults() {
    synchronized (this) {
      pendingBytes -= completedBytes;
      flushing = true;
    }
    completedBytes = 0;
    results.flush();
    synchronized (this) {
      flushing = false;
      completeIfDrained();
    }
  }

  private synchronized void completeIfDrained() {
    if (closed && pendingBytes == 0 && !flushing) {
      drained.complete(true);
    }
  }

  private synchronized @Nullable Response findRefusal(Call call) {
    if (closed) {
      return call.createFailure(ErrorCodes.STOPPED, "the client is closed");
    }
    if (pendingBytes >= maxPendingBytes) {
      return call.createFailure(ErrorCodes.OVERLOADED, "pending requests exceed maxPendingBytes");
    }
    return Messages.findSizeViolation(call.request);
  }
}
