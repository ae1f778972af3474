package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.QueueLimit;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.View;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether a call may wait: for a peer, or for a key that is not loaded. Each of those
 * queues has its own {@link QueueLimit}, so neither a slow peer nor a burst of cold keys causes
 * refusals elsewhere. A call for a loaded key waits in neither. One that waits for a failing object
 * is stalled: it delays no other call, so only its memory is limited.
 */
public final class AdmissionController {
  /**
   * For the protocol threads of this replica and its peers. With a commit, a write takes 300 ms.
   */
  public static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(150);

  /** For the queues that delay no request of another loaded key. */
  public static final long MAX_LOW_PRIORITY_DELAY_NANOS = SECONDS.toNanos(1);

  /** For {@link ForwardWindows}. With 150 ms, the takeovers after a crash caused refusals. */
  private static final long MAX_WINDOW_DELAY_NANOS = ForwardWindows.MAX_DELAY_NANOS / 2;

  private final Scheduler scheduler;
  private final ForwardWindows windows;
  private final long maxColdCallCount;
  private final QueueLimit coldKeys;
  private final QueueLimit stalledCalls;
  private final QueueLimit allPeers;
  private final Map<Long, QueueLimit> peersByLogId = new HashMap<>();

  /** The heavy calls in {@link BulkLanes}, which the others overtake. */
  private final Map<Long, QueueLimit> lanesByLogId = new HashMap<>();

  private boolean isMemoryFull;
  private int changeCount;
  private long lastNewForwardNanos;
  private volatile boolean peersOverloaded;

  AdmissionController(Scheduler scheduler, ForwardWindows windows, long maxColdCallCount) {
    this.windows = windows;
    this.scheduler = scheduler;
    this.maxColdCallCount = maxColdCallCount;
    coldKeys = new QueueLimit(MAX_LOW_PRIORITY_DELAY_NANOS, scheduler.getNanos());
    stalledCalls = new QueueLimit(MAX_LOW_PRIORITY_DELAY_NANOS, scheduler.getNanos());
    allPeers = new QueueLimit(MAX_DELAY_NANOS, scheduler.getNanos());
  }

  /** Returns whether most forwards would wait for longer than the maximum delay. Any thread. */
  boolean arePeersOverloaded() {
    return peersOverloaded;
  }

  boolean tryQueueForLoad(Call call) {
    isMemoryFull &= coldKeys.getLightRequestCount() >= QueueLimit.MIN_LIMIT;
    // The calls of a stalled key are heavy, and do not count against those of other keys.
    int callCount = call.heavy ? countCallsAwaitingLoad() : coldKeys.getLightRequestCount();
    long nowNanos = scheduler.getEventNanos();
    boolean isFull =
        isMemoryFull
            || callCount >= maxColdCallCount
            || coldKeys.predictsTimeout(call.deadlineNanos - nowNanos, nowNanos);
    return (call.isResend() || !isFull) && tryQueueCall(call, coldKeys, call.isResend());
  }

  /**
   * Moves {@code call} from the queue of cold keys to the stalled calls, without recording its
   * delay. Returns false if it must be refused.
   */
  boolean tryMarkStalled(Call call) {
    if (call.queue != coldKeys) {
      return true;
    }
    coldKeys.removeRequests(1, call.heavy);
    stalledCalls.addRequests(1, call.heavy);
    call.queue = stalledCalls;
    return call.isResend() || countCallsAwaitingLoad() <= maxColdCallCount;
  }

  private int countCallsAwaitingLoad() {
    return coldKeys.getRequestCount() + stalledCalls.getRequestCount();
  }

  /**
   * Refuses new calls for cold keys until their backlog has drained, since they would wait behind
   * it only to be refused for lack of memory.
   */
  void onMemoryFull() {
    isMemoryFull = true;
  }

  /** A call that {@code isAdmitted} already is counted, and never refused. */
  boolean tryQueueForPeer(Call call, long logId, boolean usesLane, boolean isAdmitted) {
    if (!usesLane && !call.isResend() && !windows.admitsCall(logId)) {
      return false;
    }
    boolean isOvertaken = usesLane && call.heavy;
    Map<Long, QueueLimit> queuesByLogId = isOvertaken ? lanesByLogId : peersByLogId;
    QueueLimit peer = queuesByLogId.get(logId);
    if (peer == null) {
      peer =
          new QueueLimit(
              isOvertaken ? MAX_LOW_PRIORITY_DELAY_NANOS : MAX_DELAY_NANOS, scheduler.getNanos());
      queuesByLogId.put(logId, peer);
    }
    boolean isExempt =
        isAdmitted
            || call.isResend()
            || (!call.heavy
                && !peer.admitsRequest(/* isHeavy= */ false, scheduler.getEventNanos())
                && peer.admitsUntilBacklogIsConfirmed());
    if (!tryQueueCall(call, peer, isExempt)) {
      return false;
    }
    allPeers.addRequests(1, call.heavy);
    lastNewForwardNanos = isExempt ? lastNewForwardNanos : scheduler.getEventNanos();
    countChange();
    return true;
  }

  /** The refusal of a resent write would make its outcome unknown, and shed no new load. */
  private boolean tryQueueCall(Call call, QueueLimit queue, boolean isExempt) {
    removeCall(call);
    long nowNanos = scheduler.getEventNanos();
    if (call.isResend() && queue != coldKeys) {
      queue.addResend(call.heavy);
      call.queueSequence = 0;
    } else if (isExempt
        || queue.admitsRequest(call.heavy, nowNanos)
        || queue.admitsProbe(nowNanos)) {
      call.queueSequence = queue.addRequests(1, call.heavy);
    } else {
      return false;
    }
    call.queue = queue;
    return true;
  }

  /** Records the answer to a forward, which spent {@code serviceNanos} at the peer. */
  void recordAnswer(Call call, long serviceNanos, long nowNanos) {
    if (call.queue != null) {
      long delayNanos = Math.max(0, nowNanos - call.routedNanos - serviceNanos);
      call.queue.advanceSequence(call.queueSequence);
      call.queue.recordDepartures(1, delayNanos, serviceNanos, nowNanos);
      allPeers.recordDepartures(1, delayNanos, serviceNanos, nowNanos);
    }
  }

  /** Removes {@code call} from its queue, if it has one. */
  void removeCall(Call call) {
    QueueLimit queue = call.queue;
    if (queue == null) {
      return;
    }
    call.queue = null;
    queue.removeRequests(1, call.heavy);
    if (queue == coldKeys) {
      long nowNanos = scheduler.getEventNanos();
      queue.recordDepartures(1, nowNanos - call.arrivalNanos, 0, nowNanos);
      // A caller that waits for each batch before it sends the next causes no standing queue.
      if (queue.getRequestCount() == 0) {
        queue.endCongestion();
      }
    } else if (queue != stalledCalls) {
      allPeers.removeRequests(1, call.heavy);
      countChange();
    }
  }

  void onViewChanged(View view) {
    peersByLogId.keySet().removeIf(logId -> !view.isLive(logId));
    lanesByLogId.keySet().removeIf(logId -> !view.isLive(logId));
  }

  private void countChange() {
    if (++changeCount % (QueueLimit.MIN_LIMIT / 16) == 0
        || (peersOverloaded && allPeers.getRequestCount() == 0)) {
      updateOverload();
    }
  }

  /** A peer counts with at most twice its capacity, so the slow ones must be the majority. */
  void updateOverload() {
    long backlog = 0;
    long windowBacklog = 0;
    long nowNanos = scheduler.getEventNanos();
    if (allPeers.isCongested(nowNanos) && allPeers.getRequestCount() > 0) {
      windowBacklog = windows.countBacklog();
      // Only the answer to a new forward shows that the backlog has left the link, as cold keys do.
      if (nowNanos - lastNewForwardNanos < MAX_DELAY_NANOS) {
        for (QueueLimit peer : peersByLogId.values()) {
          backlog += Math.min(peer.getLightBacklog(), (long) (2 * peer.getCapacity()));
        }
      }
    }
    boolean isOverloaded =
        backlog > Math.max(QueueLimit.MIN_LIMIT, allPeers.getCapacity())
            || windowBacklog > allPeers.getCapacity() * MAX_WINDOW_DELAY_NANOS / MAX_DELAY_NANOS;
    if (peersOverloaded != isOverloaded) {
      peersOverloaded = isOverloaded;
    }
  }
}
