package io.orgledger.internal.membership;

import io.orgledger.internal.health.LocalHealthSignals;
import io.orgledger.internal.membership.Phase.Fenced;
import io.orgledger.internal.membership.Phase.Inactive;
import io.orgledger.internal.membership.Phase.SelfSealing;
import io.orgledger.internal.membership.Phase.Serving;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import java.util.List;

/**
 * Decides whether the replica can neither commit nor forward, and keeps contact with its peers
 * while it has no open log, and so no {@link FailureDetector}.
 */
final class CutOffDetector {
  private final TickClock clock;
  private final Overlay overlay;
  private final PeerLinks links;
  private final LocalHealthSignals healthSignals;
  private final FormerMembers formerMembers;
  private boolean cutOff;

  CutOffDetector(
      TickClock clock,
      Overlay overlay,
      PeerLinks links,
      LocalHealthSignals healthSignals,
      FormerMembers formerMembers) {
    this.clock = clock;
    this.overlay = overlay;
    this.links = links;
    this.healthSignals = healthSignals;
    this.formerMembers = formerMembers;
  }

  /** Returns the result of the latest {@link #updateCutOff}. */
  boolean isCutOff() {
    return cutOff;
  }

  void updateCutOff(Phase phase) {
    cutOff =
        (isStoreLost(phase) && areMostPeersSilent())
            || (phase instanceof SelfSealing sealing && sealing.winnerLogId() != 0)
            || (phase instanceof Fenced fenced && fenced.policy().isCutOff());
  }

  /** Runs in each tick after the replica's first log has opened. */
  void pingPeers(Phase phase) {
    if (phase instanceof Serving) {
      return;
    }
    if (isStoreLost(phase)) {
      // Requests are still forwarded.
      for (Member peer : overlay.getPeers()) {
        links.monitor(links.getLink(peer), TickClock.PING_INTERVAL_TICKS, /* isNeighbor= */ false);
      }
    }
    if (!(phase instanceof Inactive) && (overlay.getPeers().isEmpty() || areMostPeersSilent())) {
      formerMembers.pingIfDue();
    }
  }

  private boolean isStoreLost(Phase phase) {
    return phase instanceof Serving
        ? healthSignals.isStoreLost()
        : healthSignals.hasSilentShard(clock.sealWaitTicks);
  }

  /** Links may stall for as long as a process, so a shorter silence does not count. */
  private boolean areMostPeersSilent() {
    long toleratedTicks = clock.suspicionTicks + clock.sealWaitTicks;
    List<Member> peers = overlay.getPeers();
    return 2
            * peers.stream()
                .map(links::getLink)
                .filter(
                    link -> link.refused || link.getSilentTicks(clock.getTick()) >= toleratedTicks)
                .count()
        > peers.size();
  }
}
