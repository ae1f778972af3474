package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.routing.PeerOutbox;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Asks the live members whether they support trimmed roots. Release 0ae465f does not answer. It
 * caches a sealed root, and can never retire one that has changed since.
 */
final class TrimSupport {
  private static final long REQUEST_INTERVAL_NANOS = SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final LocalPlacement placement;
  private final PeerOutbox outbox;
  private final Set<Long> confirmedLogIds = new HashSet<>();
  private boolean requestedRecently;

  TrimSupport(Scheduler scheduler, LocalPlacement placement, PeerOutbox outbox) {
    this.scheduler = scheduler;
    this.placement = placement;
    this.outbox = outbox;
  }

  /** Returns whether every live member has confirmed its support, and asks those that have not. */
  boolean pollMembers() {
    View view = placement.getView();
    confirmedLogIds.removeIf(logId -> !view.isLive(logId));
    List<Long> unconfirmedLogIds =
        view.getMembers().stream()
            .filter(Member::isLive)
            .map(Member::logId)
            .filter(logId -> logId != placement.getLogId() && !confirmedLogIds.contains(logId))
            .toList();
    if (!requestedRecently) {
      requestedRecently = true;
      scheduler.schedule(REQUEST_INTERVAL_NANOS, () -> requestedRecently = false);
      unconfirmedLogIds.forEach(logId -> outbox.getMessage(logId, 0).setTrimSupportRequested(true));
    }
    return unconfirmedLogIds.isEmpty();
  }

  void onMessage(long senderLogId, OwnershipMessage message) {
    if (message.getTrimSupportRequested()) {
      outbox.getMessage(senderLogId, 0).setTrimSupported(true);
    }
    if (message.getTrimSupported()) {
      confirmedLogIds.add(senderLogId);
    }
  }
}
