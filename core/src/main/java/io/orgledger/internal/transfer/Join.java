package io.orgledger.internal.transfer;

import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.routing.PeerOutbox;
import java.util.Comparator;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Takes a log from {@code JOINING} to {@code JOINED}. It asks one member after another for its
 * proposals, so the joiner's load does not depend on the size of the fleet. Each request queues
 * behind the proposals that have arrived, which bounds their number.
 */
final class Join {
  /**
   * A join is complete this many ticks after its last request or proposal. An early end costs only
   * hops, since holders propose to a joined member without a request.
   */
  private static final int QUIET_TICK_COUNT = 20;

  private final TransferScheduler transfers;
  private final LocalPlacement placement;
  private final HandoffReceiver receiver;
  private final PeerOutbox outbox;

  /** The logs that have not been asked; null before the join. */
  private @Nullable Iterator<Long> remainingLogIds;

  private int quietTickCount;

  Join(
      TransferScheduler transfers,
      LocalPlacement placement,
      HandoffReceiver receiver,
      PeerOutbox outbox) {
    this.transfers = transfers;
    this.placement = placement;
    this.receiver = receiver;
    this.outbox = outbox;
  }

  /** Starts the join once this log is {@code JOINING}, and returns whether it is complete. */
  boolean runTick() {
    if (!placement.isJoining(placement.getLogId())) {
      return false;
    }
    if (remainingLogIds == null) {
      remainingLogIds = listOtherLogIds();
      submitRequest(remainingLogIds);
    }
    if (transfers.isRelieving()) {
      // Other members are likely to be overloaded too, and would wait for all keys of the first.
      sendRequest(remainingLogIds);
    }
    boolean isActive = receiver.pollActivity() || remainingLogIds.hasNext();
    quietTickCount = isActive ? 0 : quietTickCount + 1;
    return quietTickCount >= QUIET_TICK_COUNT;
  }

  /** Each joiner has its own order, so that simultaneous joiners ask different members. */
  private Iterator<Long> listOtherLogIds() {
    long ownLogId = placement.getLogId();
    return placement.getView().getMembers().stream()
        .filter(member -> member.isLive() && member.logId() != ownLogId)
        .filter(member -> LogIds.haveCommonKeys(member.logId(), ownLogId))
        .map(Member::logId)
        .sorted(Comparator.comparingLong(logId -> logId ^ ownLogId))
        .iterator();
  }

  private void sendRequest(Iterator<Long> logIds) {
    if (logIds.hasNext()) {
      outbox.getMessage(logIds.next(), 0).setProposalsRequested(true);
    }
  }

  private void submitRequest(Iterator<Long> logIds) {
    if (logIds.hasNext()) {
      transfers.submitInBackground(
          () -> {
            sendRequest(logIds);
            submitRequest(logIds);
            return 1;
          });
    }
  }
}
