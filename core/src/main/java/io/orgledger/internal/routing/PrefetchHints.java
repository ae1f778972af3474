package io.orgledger.internal.routing;

import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.Placement;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.routing.Call.Location;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Tells successors which keys have calls waiting at a suspect, so that they read ahead. */
final class PrefetchHints {
  /**
   * More pending calls indicate overload, where most suspicions are false and their reads halve the
   * goodput (journal/measurements/throughput.md). Below the backlog that the HTTP server of a 512
   * MB heap admits.
   */
  private static final int MAX_PENDING_CALL_COUNT = 3000;

  private final Membership membership;
  private final PendingCalls pending;
  private final PeerOutbox outbox;

  PrefetchHints(Membership membership, PendingCalls pending, PeerOutbox outbox) {
    this.membership = membership;
    this.pending = pending;
    this.outbox = outbox;
  }

  /** Sends one hint for each call that waits at a suspect among {@code unresponsiveLogIds}. */
  void sendHints(Set<Long> unresponsiveLogIds) {
    if (pending.getCount() > MAX_PENDING_CALL_COUNT) {
      return;
    }
    Set<Long> suspectLogIds = new HashSet<>(unresponsiveLogIds);
    suspectLogIds.removeIf(logId -> !membership.isSuspected(logId));
    if (suspectLogIds.isEmpty()) {
      return;
    }
    List<Call> calls =
        pending.selectCalls(
            call ->
                (call.hasTarget() || call.location == Location.DELAYED)
                    && !call.hinted
                    && suspectLogIds.contains(call.targetLogId));
    Placement placement = membership.getView().getPlacement();
    // Members that fail together, as in a split or the loss of a zone, are probably sealed
    // together.
    Predicate<Member> isSurvivor =
        member ->
            !unresponsiveLogIds.contains(member.logId()) && !membership.isSuspected(member.logId());
    for (Call call : calls) {
      call.hinted = true;
      Member successor = placement.findPreferredOwner(call.keyHash, isSurvivor);
      if (successor != null && !call.isNoTakeoverRead()) {
        outbox
            .getMessage(successor.logId(), call.getKey().length())
            .addPrefetchHints(
                PrefetchHint.newBuilder()
                    .setKey(call.getKey())
                    .setLogId(call.targetLogId)
                    .setIdHigh(call.request.getIdHigh())
                    .setIdLow(call.request.getIdLow()));
      }
    }
  }
}
