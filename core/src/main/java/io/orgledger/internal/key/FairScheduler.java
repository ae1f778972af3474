package io.orgledger.internal.key;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.routing.AdmissionController;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.ErrorResponses;
import io.orgledger.internal.routing.Router;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Shares the protocol thread among the held keys. The calls of a key that has used more than its
 * share, or whose last run was long, wait in that key's own queue. Those keys take turns, in slices
 * between the thread's other events, so a flood or an expensive operation delays another key by
 * about one run.
 *
 * <p>The cost of a run is unknown until it ends, and a batch may address thousands of keys that are
 * each within their share. So the runs outside the slices have a budget too, for each pass through
 * the event queue. Once it is used, all calls wait for a slice.
 */
final class FairScheduler {
  /** A key's share of the thread is the reciprocal, above that of a Zipf load's busiest key. */
  private static final int SHARE_DIVISOR = 4;

  /** What a key may use beyond its share, and the length of a slice on an otherwise idle thread. */
  private static final long QUANTUM_NANOS = MILLISECONDS.toNanos(2);

  /** A run over this much input or pages takes about a quantum. */
  private static final int LONG_RUN_INPUT_BYTES = 512 << 10;

  private static final long MAX_SLICE_NANOS = MILLISECONDS.toNanos(20);

  /** After a long run, the other keys get this time for the several events that each needs. */
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(100);

  /** After this long without a run outside the slices, a pause serves only commits and answers. */
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(1000);

  private static final int IDLE_PAUSE_DIVISOR = 8;

  /** Above what admission control lets cheap requests use, and far below a suspicion timeout. */
  private static final long MAX_DIRECT_RUN_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final Router router;
  private final PostStallBarrier postStallBarrier;
  private final Queue<HeldKey> waitingKeys = new ArrayDeque<>();

  private @Nullable Call runningCall;
  private boolean sliceScheduled;

  /**
   * The time of the runs outside the slices, which the next pass through the event queue resets.
   */
  private long directRunNanos;

  private long lastDirectRunNanos;

  FairScheduler(
      Scheduler scheduler, Lifetime lifetime, Router router, PostStallBarrier postStallBarrier) {
    this.postStallBarrier = postStallBarrier;
    this.lifetime = lifetime;
    this.scheduler = scheduler;
    this.router = router;
    lastDirectRunNanos = scheduler.getNanos();
  }

  /** Returns whether {@code call} may run now. Otherwise it is routed again later, or refused. */
  boolean tryStartRun(HeldKey held, Call call, long nowNanos) {
    if (postStallBarrier.isClosed(nowNanos)) {
      postStallBarrier.deferTask(() -> router.route(call));
      return false;
    }
    Deque<Call> calls = held.waitingCalls;
    if (call == runningCall
        || (calls == null
            && directRunNanos < MAX_DIRECT_RUN_NANOS
            && isWithinShare(held, call, nowNanos))) {
      return true;
    }
    if (calls == null) {
      calls = new ArrayDeque<>();
      held.waitingCalls = calls;
      waitingKeys.add(held);
      scheduleSlice(nowNanos);
    } else if (call.arrivalNanos - calls.element().arrivalNanos
            > AdmissionController.MAX_LOW_PRIORITY_DELAY_NANOS
        && nowNanos - held.waitStartNanos > AdmissionController.MAX_LOW_PRIORITY_DELAY_NANOS) {
      router.refuseCall(call, ErrorResponses.OVERLOADED);
      return false;
    }
    held.waitStartNanos = calls.isEmpty() ? nowNanos : held.waitStartNanos;
    if (call.pins == null) {
      calls.addLast(call);
    } else {
      // It has waited here before its load, and holds memory.
      call.pins.extendReservation();
      calls.addFirst(call);
    }
    return false;
  }

  /** Returns whether a key that is not held yet, and so has no share, may run a call now. */
  boolean mayRunDirectly(long nowNanos) {
    return !postStallBarrier.isClosed(nowNanos) && directRunNanos < MAX_DIRECT_RUN_NANOS;
  }

  private static boolean isWithinShare(HeldKey held, Call call, long nowNanos) {
    return !held.lastRunLong
        && held.busyUntilNanos - nowNanos < SHARE_DIVISOR * QUANTUM_NANOS
        && call.request.getInput().size() + (call.pins == null ? 0 : call.pins.getRequiredBytes())
            < LONG_RUN_INPUT_BYTES;
  }

  /** Charges {@code held} for a run. The charge is capped, since a run may include a pause. */
  void recordRun(HeldKey held, long startNanos, long endNanos) {
    if (runningCall == null) {
      lastDirectRunNanos = endNanos;
      recordDirectRun(endNanos - startNanos);
    }
    held.lastRunLong = endNanos - startNanos > QUANTUM_NANOS;
    long debtNanos =
        Math.max(0, held.busyUntilNanos - startNanos) + SHARE_DIVISOR * (endNanos - startNanos);
    held.busyUntilNanos =
        startNanos
            + Math.min(
                debtNanos,
                endNanos - startNanos + AdmissionController.MAX_LOW_PRIORITY_DELAY_NANOS);
  }

  void recordDirectRun(long durationNanos) {
    if (directRunNanos < QUANTUM_NANOS && directRunNanos + durationNanos >= QUANTUM_NANOS) {
      scheduler.execute(() -> directRunNanos = 0);
    }
    directRunNanos += durationNanos;
  }

  /**
   * A refusal then reaches the caller before its timeout, which would leave the outcome unknown.
   */
  private static boolean isOverdue(HeldKey held, Call call, long nowNanos) {
    long queuedNanos = Math.min(nowNanos - held.waitStartNanos, nowNanos - call.arrivalNanos);
    return queuedNanos > call.deadlineNanos - nowNanos;
  }

  private void scheduleSlice(long nowNanos) {
    if (!sliceScheduled && !waitingKeys.isEmpty()) {
      sliceScheduled = true;
      scheduler.execute(() -> runSlice(nowNanos));
    }
  }

  /** Runs for as long as the other events did, so the waiting keys get half of a busy thread. */
  private void runSlice(long scheduledNanos) {
    long startNanos = scheduler.getNanos();
    long sliceNanos =
        Math.max(QUANTUM_NANOS, Math.min(MAX_SLICE_NANOS, startNanos - scheduledNanos));
    long nowNanos = startNanos;
    while (!waitingKeys.isEmpty() && nowNanos - startNanos < sliceNanos) {
      HeldKey held = waitingKeys.remove();
      Queue<Call> calls = requireNonNull(held.waitingCalls);
      Call call = calls.remove();
      if (calls.isEmpty()) {
        held.waitingCalls = null;
      } else {
        waitingKeys.add(held);
      }
      runningCall = call;
      PagePins pins = call.pins;
      if (lifetime.isActive() && isOverdue(held, call, nowNanos)) {
        router.refuseCall(call, ErrorResponses.OVERLOADED);
      } else if (lifetime.isActive()) {
        router.route(call);
      }
      if (pins != null) {
        pins.releaseReservation();
        call.dropUnreservedPins();
      }
      runningCall = null;
      nowNanos = scheduler.getNanos();
    }
    long overrunNanos = nowNanos - startNanos - sliceNanos;
    if (overrunNanos < QUANTUM_NANOS) {
      finishSlice();
    } else {
      int divisor = nowNanos - lastDirectRunNanos > IDLE_NANOS ? IDLE_PAUSE_DIVISOR : 1;
      scheduler.schedule(Math.min(overrunNanos / divisor, MAX_PAUSE_NANOS), this::finishSlice);
    }
  }

  private void finishSlice() {
    sliceScheduled = false;
    scheduleSlice(scheduler.getNanos());
  }
}
