package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.network.Linger;
import io.orgledger.internal.routing.Call.Location;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Expires the pending calls at their deadlines, resends overdue forwards and reports silent peers.
 */
final class CallSweeper {
  static final String CUT_OFF_COUNTER = "refused_requests_total{reason=\"cut_off\"}";
  static final long UNRESPONSIVE_NANOS = MILLISECONDS.toNanos(500);

  private static final long SWEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Later resends wait longer, since a slow peer is more likely than repeated loss. */
  private static final Backoff RESEND_NANOS =
      new Backoff(MILLISECONDS.toNanos(1500), MILLISECONDS.toNanos(3000));

  private final Scheduler scheduler;
  private final Membership membership;
  private final PendingCalls pending;
  private final CallResponder responder;
  private final PeerOutbox outbox;
  private final RelayTable relays;
  private final PrefetchHints hints;
  private final Consumer<Call> router;
  private final Metrics.Counter timeoutCount;
  private final Metrics.Counter cutOffCount;

  /** The peers that have answered since the last sweep, and so are slow at worst. */
  private final Set<Long> answeringLogIds = new HashSet<>();

  /** No pending call has a deadline or an overdue forward before this time. */
  private long nextScanNanos;

  private boolean sweepScheduled;

  CallSweeper(
      Scheduler scheduler,
      Membership membership,
      PendingCalls pending,
      CallResponder responder,
      PeerOutbox outbox,
      RelayTable relays,
      Consumer<Call> router,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.pending = pending;
    this.responder = responder;
    this.outbox = outbox;
    this.relays = relays;
    hints = new PrefetchHints(membership, pending, outbox);
    this.router = router;
    nextScanNanos = scheduler.getNanos();
    timeoutCount = metrics.getCounter("refused_requests_total{reason=\"timeout\"}");
    cutOffCount = metrics.getCounter(CUT_OFF_COUNTER);
  }

  /** Covers the expiry of a call that has just become pending, or started to wait for a key. */
  void watchDeadline(Call call) {
    scheduleSweep();
    scanNoLaterThan(call.getExpiryNanos());
  }

  /** Covers the forward that has just been sent for {@code call}. */
  void watchForward(Call call) {
    scanNoLaterThan(call.sentNanos + UNRESPONSIVE_NANOS);
  }

  /** A killed replica is sealed long before a forward to it is overdue. */
  void hintIfSuspected(long logId) {
    if (membership.isSuspected(logId)) {
      scheduler.execute(() -> hints.sendHints(Set.of(logId)));
    }
  }

  void recordAnswer(long senderLogId) {
    answeringLogIds.add(senderLogId);
  }

  private void scheduleSweep() {
    if (!sweepScheduled && pending.getCount() > 0) {
      sweepScheduled = true;
      scheduler.schedule(SWEEP_INTERVAL_NANOS, this::sweepCalls);
    }
  }

  /** Applies deadlines and resends; one periodic pass is cheaper than a timer for each call. */
  private void sweepCalls() {
    if (membership.isCutOff()) {
      for (Call call : pending.selectCalls(call -> !call.isAnswered())) {
        cutOffCount.increment();
        responder.expireCall(call, ErrorResponses.CUT_OFF, true);
      }
    }
    long nowNanos = scheduler.getNanos();
    Set<Long> unresponsiveLogIds = new LinkedHashSet<>();
    for (Call call : selectOverdueCalls(nowNanos)) {
      if (nowNanos - call.getExpiryNanos() >= 0) {
        timeoutCount.increment();
        responder.expireCall(call, ErrorResponses.TIMEOUT, false);
      } else {
        unresponsiveLogIds.add(call.targetLogId);
        if (nowNanos - call.sentNanos > computeResendNanos(call)) {
          router.accept(call);
        }
      }
    }
    long lingerNanos = Linger.computeNanos(membership.getView().getCandidateReplicas().size());
    unresponsiveLogIds.forEach(logId -> outbox.reportSlowPeer(logId, lingerNanos));
    unresponsiveLogIds.removeAll(answeringLogIds);
    answeringLogIds.clear();
    unresponsiveLogIds.forEach(membership::reportUnresponsive);
    hints.sendHints(unresponsiveLogIds);
    sweepScheduled = false;
    scheduleSweep();
  }

  /** Resends of a hot key with a backlog would multiply its load, and so sustain the backlog. */
  private long computeResendNanos(Call call) {
    return RESEND_NANOS.getDelay(call.attempt - 1) + 2 * relays.getRoundTripNanos(call.keyHash);
  }

  private void scanNoLaterThan(long nanos) {
    if (nanos - nextScanNanos < 0) {
      nextScanNanos = nanos;
    }
  }

  /** Visits the calls only if one may be overdue, since each visit misses the cache. */
  private List<Call> selectOverdueCalls(long nowNanos) {
    if (nowNanos - nextScanNanos < 0) {
      return List.of();
    }
    nextScanNanos = nowNanos + Long.MAX_VALUE / 2;
    return pending.selectCalls(
        call -> {
          if (call.isAnswered()) {
            return false;
          }
          long silenceNanos = call.sentNanos + UNRESPONSIVE_NANOS + 1;
          long dueNanos =
              call.location == Location.FORWARDED && silenceNanos - call.getExpiryNanos() < 0
                  ? silenceNanos
                  : call.getExpiryNanos();
          scanNoLaterThan(dueNanos);
          return nowNanos - dueNanos >= 0;
        });
  }
}
