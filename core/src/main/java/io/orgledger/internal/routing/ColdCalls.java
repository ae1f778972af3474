package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.QueueLimit;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.routing.Call.ColdWait;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts the calls that wait for a key to be taken over or loaded. That work is the same for any
 * number of calls, so the {@link QueueLimit} counts keys, and only memory limits the further calls
 * of a key. A call that waits for a failing object is stalled: its key delays no other.
 */
final class ColdCalls {
  private final Scheduler scheduler;
  private final long maxCallCount;
  private final QueueLimit keyLimit;

  /** Without the stalled calls. */
  private final Map<Long, Integer> callCountsByKeyHash = new HashMap<>();

  private final Map<ForwardId, Call> callsByForwardId = new HashMap<>();
  private int callCount;

  /** The calls that are neither heavy nor stalled. */
  private int lightCallCount;

  private boolean isMemoryFull;

  private record ForwardId(long senderLogId, long forwardId) {}

  ColdCalls(Scheduler scheduler, long maxCallCount) {
    this.scheduler = scheduler;
    this.maxCallCount = maxCallCount;
    // Each call's timeout takes the place of this maximum delay.
    keyLimit = new QueueLimit(SECONDS.toNanos(1), scheduler.getNanos());
  }

  /** The refusal of a resent write would make its outcome unknown, and shed no new load. */
  boolean tryAddCall(Call call) {
    if (!call.isResend() && isFull(call)) {
      return false;
    }
    call.coldWait = ColdWait.LOAD;
    callCount++;
    lightCallCount += call.heavy ? 0 : 1;
    if (callCountsByKeyHash.merge(call.keyHash, 1, Integer::sum) == 1) {
      keyLimit.addRequests(1, /* isHeavy= */ false);
    }
    if (call.callback == null) {
      callsByForwardId.put(new ForwardId(call.senderLogId, call.senderForwardId), call);
    }
    return true;
  }

  private boolean isFull(Call call) {
    isMemoryFull &= lightCallCount >= QueueLimit.MIN_LIMIT;
    long nowNanos = scheduler.getEventNanos();
    // The calls of a stalled key are heavy, and do not count against those of other keys.
    return isMemoryFull
        || (call.heavy ? callCount : lightCallCount) >= maxCallCount
        || (!callCountsByKeyHash.containsKey(call.keyHash)
            && keyLimit.predictsTimeout(call.deadlineNanos - nowNanos, nowNanos));
  }

  /** Returns false if {@code call} must be refused. */
  boolean tryMarkStalled(Call call) {
    if (call.coldWait != ColdWait.LOAD) {
      return true;
    }
    removeFromKey(call);
    call.coldWait = ColdWait.FAILING_OBJECT;
    return call.isResend() || callCount <= maxCallCount;
  }

  /**
   * Refuses new calls until the backlog has drained, since they would wait behind it only to be
   * refused for lack of memory.
   */
  void onMemoryFull() {
    isMemoryFull = true;
  }

  /** Returns the unanswered call of an earlier attempt of {@code forward}, if it waits here. */
  @Nullable Call findEarlierAttempt(long senderLogId, Forward forward) {
    Call call =
        forward.getAttempt() > 1
            ? callsByForwardId.get(new ForwardId(senderLogId, forward.getForwardId()))
            : null;
    return call != null
            && !call.isAnswered()
            && call.senderAttempt < forward.getAttempt()
            && call.toHolder == forward.getToHolder()
            && call.request.equals(forward.getRequest())
        ? call
        : null;
  }

  void removeCall(Call call) {
    if (call.coldWait == ColdWait.NONE) {
      return;
    }
    if (call.coldWait == ColdWait.LOAD && removeFromKey(call)) {
      long nowNanos = scheduler.getEventNanos();
      keyLimit.recordDepartures(1, nowNanos - call.arrivalNanos, 0, nowNanos);
    }
    call.coldWait = ColdWait.NONE;
    callCount--;
    if (call.callback == null) {
      callsByForwardId.remove(new ForwardId(call.senderLogId, call.senderForwardId), call);
    }
  }

  /** Returns whether {@code call} was the last of its key. */
  private boolean removeFromKey(Call call) {
    lightCallCount -= call.heavy ? 0 : 1;
    boolean wasLast =
        callCountsByKeyHash.computeIfPresent(
                call.keyHash, (unused, count) -> count > 1 ? count - 1 : null)
            == null;
    if (wasLast) {
      keyLimit.removeRequests(1, /* isHeavy= */ false);
    }
    return wasLast;
  }
}
