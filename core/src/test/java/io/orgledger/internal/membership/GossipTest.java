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
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.MemberUpdates;
import io.orgledger.internal.proto.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GossipTest implements Network {
  private final List<String> destinationAddresses = new ArrayList<>();
  private final List<MemberUpdates> sentUpdates = new ArrayList<>();

  @Test
  void skipsOwnAddressWhileLogOpens() {
    var table = new MemberTable(() -> 0);
    Gossip gossip = createGossip(table);

    table.merge(new Member(1, "a", 1, "a:1", Member.State.STANDBY), MemberTable.Source.PEER);
    table.merge(new Member(2, "b", 1, "b:1", Member.State.JOINED), MemberTable.Source.PEER);
    gossip.flushChanges();

    assertThat(destinationAddresses).containsOnly("b:1");
  }

  @Test
  void spreadsALoadClassWithoutTheIdentityOfItsMember() {
    Member member =
        new Member(2, "b", 1, "b:1", Member.State.JOINED)
            .withAdvertisement(new Advertisement(1, 1, 1, List.of(), List.of(), LoadClass.NORMAL));
    Member busy =
        member.withAdvertisement(new Advertisement(2, 1, 1, List.of(), List.of(), LoadClass.BUSY));
    var senderTable = new MemberTable(() -> 0);
    var receiverTable = new MemberTable(() -> 0);
    var emptyTable = new MemberTable(() -> 0);
    senderTable.merge(member, MemberTable.Source.PEER);
    receiverTable.merge(member, MemberTable.Source.PEER);
    Gossip sender = createGossip(senderTable);

    senderTable.merge(busy, MemberTable.Source.PEER);
    sender.flushChanges();
    MemberUpdates updates = sentUpdates.get(0);
    createGossip(receiverTable).onUpdates(member, updates);
    createGossip(emptyTable).onUpdates(member, updates);

    assertThat(updates.getMembersList()).isEmpty();
    assertThat(receiverTable.findMember(2)).isEqualTo(busy);
    assertThat(emptyTable.getMembers()).isEmpty();
  }

  private Gossip createGossip(MemberTable table) {
    var clock = new TickClock(MembershipSettings.of("a", "a:1"));
    var localMember = new LocalMember("a", "a:1");
    var metrics = new Metrics();
    var overlay = new Overlay(localMember, table);
    var links = new PeerLinks(clock, localMember, table, metrics, this, logId -> {}, logId -> {});
    return new Gossip(new ManualScheduler(), clock, localMember, table, metrics, overlay, links);
  }

  @Override
  public void setListener(Listener listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void send(String address, PeerMessage message) {
    destinationAddresses.add(address);
    sentUpdates.add(message.getUpdates());
  }
}
