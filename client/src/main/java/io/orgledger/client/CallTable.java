package io.orgledger.client;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.runtime.EventLoop;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits calls, and gives each exactly one result. {@link #submitCalls} and {@link #stopAdmission}
 * are thread-safe; the other methods belong to the event loop.
 */
final class CallTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallTable.class);

  private final EventLoop loop;
  private final long maxPendingBytes;
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

  // Guarded by this.
  private List<Call> submittedCalls = new ArrayList<>();
  private long pendingBytes;
  private boolean closed;

  // Event loop.
  private final List<Call> pendingCalls = new ArrayList<>();
  private IdentityHashMap<Executor, List<Call>> completedCalls = new IdentityHashMap<>();
  private long completedBytes;
  private long earliestDeadlineNanos;

  CallTable(EventLoop loop, long maxPendingBytes) {
    this.loop = loop;
    this.maxPendingBytes = maxPendingBytes;
    earliestDeadlineNanos = loop.getNanos();
  }

  /** Passes {@code calls}, which share an executor, to {@code router}, or refuses them. */
  void submitCalls(List<Call> calls, Router router) {
    List<Call> refusedCalls = new ArrayList<>();
    synchronized (this) {
      boolean wasEmpty = submittedCalls.isEmpty();
      for (Call call : calls) {
        call.result = Messages.findSizeViolation(call.request);
        if (call.result == null && closed) {
          call.result = call.createFailure(ErrorCodes.UNAVAILABLE, "the client is closed");
        } else if (call.result == null && pendingBytes >= maxPendingBytes) {
          call.result =
              call.createFailure(
                  OrgledgerClient.OVERLOADED, "pending requests exceed maxPendingBytes");
        }
        if (call.result == null) {
          pendingBytes += call.getHeapBytes();
          submittedCalls.add(call);
        } else {
          refusedCalls.add(call);
        }
      }
      if (wasEmpty && !submittedCalls.isEmpty()) {
        loop.execute(() -> router.dispatchCalls(registerSubmittedCalls()));
      }
    }
    if (!refusedCalls.isEmpty()) {
      deliverResults(refusedCalls.get(0).executor, refusedCalls);
    }
  }

  /** Refuses later calls, and returns a future that completes when no call is pending. */
  synchronized CompletableFuture<Boolean> stopAdmission() {
    closed = true;
    releaseBytes(0);
    return drained;
  }

  /** Sets the result; its callback runs after the other results of this loop turn are known. */
  void completeCall(Call call, Response result) {
    call.result = result;
    Call lastCall = pendingCalls.remove(pendingCalls.size() - 1);
    if (lastCall != call) {
      lastCall.tableIndex = call.tableIndex;
      pendingCalls.set(call.tableIndex, lastCall);
    }
    if (completedCalls.isEmpty()) {
      loop.execute(this::flushResults);
    }
    completedCalls.computeIfAbsent(call.executor, unused -> new ArrayList<>()).add(call);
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
        completeCall(call, call.createFailure(ErrorCodes.UNAVAILABLE, message));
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
          call, call.createFailure(ErrorCodes.UNAVAILABLE, "the client has stopped on an error"));
    }
    flushResults();
  }

  private List<Call> registerSubmittedCalls() {
    List<Call> calls;
    synchronized (this) {
      calls = submittedCalls;
      submittedCalls = new ArrayList<>();
    }
    for (Call call : calls) {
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

  private void flushResults() {
    IdentityHashMap<Executor, List<Call>> callsByExecutor = completedCalls;
    completedCalls = new IdentityHashMap<>(2);
    releaseBytes(completedBytes);
    completedBytes = 0;
    callsByExecutor.forEach(CallTable::deliverResults);
  }

  private synchronized void releaseBytes(long byteCount) {
    pendingBytes -= byteCount;
    if (closed && pendingBytes == 0) {
      drained.complete(true);
    }
  }

  private static void deliverResults(Executor executor, List<Call> calls) {
    try {
      executor.execute(() -> runCallbacks(calls));
    } catch (RejectedExecutionException e) {
      // A result that is never delivered would block its caller for ever.
      runCallbacks(calls);
    }
  }

  private static void runCallbacks(List<Call> calls) {
    for (Call call : calls) {
      try {
        call.callback.accept(Objects.requireNonNull(call.result));
      } catch (RuntimeException e) {
        LOGGER.warn("a result listener threw", e);
      }
    }
  }
}
