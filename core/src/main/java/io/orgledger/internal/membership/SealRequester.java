package io.orgledger.internal.membership;

import io.orgledger.internal.health.HealthCheck;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.SealRequest;
import java.util.List;

/** Asks peers to seal this replica's log, in case its own requests do not reach the store. */
final class SealRequester {
  private static final int SEAL_REQUEST_INTERVAL_TICKS = 3;

  private final LocalMember localMember;
  private final Overlay overlay;
  private final PeerLinks links;
  private final HealthCheck health;

  SealRequester(LocalMember localMember, Overlay overlay, PeerLinks links, HealthCheck health) {
    this.localMember = localMember;
    this.overlay = overlay;
    this.links = links;
    this.health = health;
  }

  /** Asks the peer that is known to reach the store first, and then the others in turn. */
  void requestSealIfDue(long elapsedTicks) {
    List<Member> peers = overlay.getPeers();
    if (peers.isEmpty() || elapsedTicks % SEAL_REQUEST_INTERVAL_TICKS != 0) {
      return;
    }
    Member peer =
        elapsedTicks == 0
            ? health.getReference()
            : peers.get((int) (elapsedTicks / SEAL_REQUEST_INTERVAL_TICKS % peers.size()));
    if (peer != null) {
      requestSeal(peer);
    }
  }

  /** Asks the nearest neighbor, without waiting for a tick. */
  void requestSealNow() {
    overlay.getPeers().stream().findFirst().ifPresent(this::requestSeal);
  }

  private void requestSeal(Member peer) {
    links.send(
        links.getLink(peer),
        PeerMessage.newBuilder()
            .setSealRequest(SealRequest.newBuilder().setLogId(localMember.getMember().logId())));
  }
}
