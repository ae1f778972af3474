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
 * refusals elsewhere. A call for a loaded key waits in neither.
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
  private final ColdCalls coldCalls;
  private final QueueLimit allPeers;
  private final Map<Long, QueueLimit> peersByLogId = new HashMap<>();

  /** The heavy calls in {@link BulkLanes}, which the others overtake. */
  private final Map<Long, QueueLimit> lanesByLogId = new HashMap<>();

  private int changeCount;
  private long lastNewForwardNanos;
  private volatile boolean peersOverloaded;

  AdmissionController(Scheduler scheduler, ForwardWindows windows, ColdCalls coldCalls) {
    this.windows = windows;
    this.scheduler = scheduler;
    this.coldCalls = coldCalls;
    allPeers = new QueueLimit(MAX_DELAY_NANOS, scheduler.getNanos());
  }

  /** Returns whether most forwards would wait for longer than the maximum delay. Any thread. */
  boolean arePeersOverloaded() {
    return peersOverloaded;
  }

  boolean tryQueueForLoad(Call call) {
    removeCall(call);
    return coldCalls.tryAddCall(call);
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
    // The window's queue has admitted it, and knows the backlog that this limit only estimates.
    boolean hasWindow = !usesLane && windows.hasWindow(logId);
    boolean isExempt =
        isAdmitted
            || call.isResend()
            || (!call.heavy
                && !peer.admitsRequest(/* isHeavy= */ false, scheduler.getEventNanos())
                && peer.admitsUntilBacklogIsConfirmed());
    if (!tryQueueCall(call, peer, isExempt || hasWindow)) {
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
    if (call.isResend()) {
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
    coldCalls.removeCall(call);
    if (call.queue != null) {
      call.queue.removeRequests(1, call.heavy);
      call.queue = null;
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
