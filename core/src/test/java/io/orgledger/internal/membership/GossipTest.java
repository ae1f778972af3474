package io.orgledger.internal.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GossipTest implements Network {
  private final List<String> destinationAddresses = new ArrayList<>();

  @Test
  void skipsOwnAddressWhileLogOpens() {
    var clock = new TickClock(MembershipSettings.of("a", "a:1"));
    var localMember = new LocalMember("a", "a:1");
    var table = new MemberTable(() -> 0);
    var metrics = new Metrics();
    var overlay = new Overlay(localMember, table);
    var links = new PeerLinks(clock, localMember, table, metrics, this, logId -> {}, logId -> {});
    var gossip =
        new Gossip(new ManualScheduler(), clock, localMember, table, metrics, overlay, links);

    table.merge(new Member(1, "a", 1, "a:1", Member.State.STANDBY), MemberTable.Source.PEER);
    table.merge(new Member(2, "b", 1, "b:1", Member.State.JOINED), MemberTable.Source.PEER);
    gossip.flushChanges();

    assertThat(destinationAddresses).containsOnly("b:1");
  }

  @Override
  public void setListener(Listener listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void send(String address, PeerMessage message) {
    destinationAddresses.add(address);
  }
}
