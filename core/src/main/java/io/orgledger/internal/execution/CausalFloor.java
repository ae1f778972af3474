package io.orgledger.internal.execution;

import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Orders the writes of an internal outbox's handler after the attempt, and the answer after those
 * writes, whatever the clocks show. So a standby's cut has no such effect without its cause (safety
 * rule 54). A handler's writes cannot be told from others, so all writes of the process get the
 * highest time that it has seen. Shared by the threads of its engines.
 */
public final class CausalFloor {
  /** 0 until an internal attempt has started in a cluster with a standby. */
  private final AtomicLong time = new AtomicLong();

  /** Raises the floor to {@code causeTime}, and returns a submitter that applies it. */
  Submitter orderWritesAfter(long causeTime, Submitter submitter) {
    addCause(causeTime);
    return (request, timeoutNanos, callback) -> submit(submitter, request, timeoutNanos, callback);
  }

  private void addCause(long causeTime) {
    if (causeTime > time.get()) {
      time.accumulateAndGet(causeTime, Math::max);
    }
  }

  /** Submits {@code request}, with the floor as its causal time if it is a write. */
  public void submit(
      Submitter submitter, Request request, long timeoutNanos, Consumer<Response> callback) {
    long floor = time.get();
    if (floor == 0 || request.getKind() != Request.Kind.KIND_WRITE) {
      submitter.submit(request, timeoutNanos, callback);
      return;
    }
    submitter.submit(
        request.toBuilder().setCausalTime(Math.max(floor, request.getCausalTime())).build(),
        timeoutNanos,
        response -> {
          addCause(response.getCausalTime());
          callback.accept(response);
        });
  }
}
