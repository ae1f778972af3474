package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.routing.PeerOutbox;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks the live members whether they support trimmed roots. Release 0ae465f does not answer. It
 * caches a sealed root, and can never retire one that has changed since. Also records the logs
 * whose trim an erasure waits for.
 */
final class TrimSupport {
  private static final long REQUEST_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** A waiting erasure repeats its message every 6 s. */
  private static final long AWAITED_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private final Scheduler scheduler;
  private final LocalPlacement placement;
  private final PeerOutbox outbox;
  private final Set<Long> confirmedLogIds = new HashSet<>();
  private final Map<Long, Long> awaitedNanosByLogId = new HashMap<>();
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

  /** Returns whether an erasure waits for the trim or retirement of {@code logId}. */
  boolean isAwaited(long logId) {
    Long nanos = awaitedNanosByLogId.get(logId);
    return nanos != null && !isExpired(nanos);
  }

  private boolean isExpired(long awaitedNanos) {
    return scheduler.getNanos() - awaitedNanos > AWAITED_TIMEOUT_NANOS;
  }

  void onMessage(long senderLogId, OwnershipMessage message) {
    if (message.getAwaitedLogIdsCount() > 0) {
      awaitedNanosByLogId.values().removeIf(this::isExpired);
      message
          .getAwaitedLogIdsList()
          .forEach(logId -> awaitedNanosByLogId.put(logId, scheduler.getNanos()));
    }
    if (message.getTrimSupportRequested()) {
      outbox.getMessage(senderLogId, 0).setTrimSupported(true);
    }
    if (message.getTrimSupported()) {
      confirmedLogIds.add(senderLogId);
    }
  }
}
