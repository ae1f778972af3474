package io.orgledger.internal.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.membership.Member;
import io.orgledger.internal.membership.MembershipSettings;
import io.orgledger.internal.membership.View;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.OwnershipMessage.Heartbeat;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Member objects name the addresses, every replica sends heartbeats to all of them, and the view is
 * the set of recent senders. A wrong view costs takeovers and never a wrong answer.
 */
final class HeartbeatMembership {
  private static final long HEARTBEAT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private record Peer(Member member, long lastHeartbeatNanos) {}

  private final Scheduler scheduler;
  private final Network network;
  private final StoreClient store;
  private final MembershipSettings settings;
  private final Set<String> addresses = new TreeSet<>();
  private final Map<String, Peer> peersByAddress = new TreeMap<>();
  private Member self;
  private View view = View.EMPTY;

  HeartbeatMembership(
      Scheduler scheduler, Network network, StoreClient store, MembershipSettings settings) {
    this.scheduler = scheduler;
    this.network = network;
    this.store = store;
    this.settings = settings;
    long processId = scheduler.getRandom().nextLong();
    self = new Member(processId, settings.name(), 0, settings.address(), Member.State.JOINED);
  }

  /** Of two replicas that start together, at least one lists the other, and then greets it. */
  void start(Runnable onJoined) {
    store.put(
        getMemberObjectName(),
        ByteString.EMPTY,
        () ->
            store.listAll(
                ObjectNames.MEMBER_PREFIX,
                names -> {
                  names.forEach(name -> addresses.add(parseAddress(name)));
                  sendHeartbeats();
                  scheduler.schedule(2 * settings.pingIntervalNanos(), onJoined);
                }));
  }

  void startDrain(Runnable onRemoved) {
    self = self.withState(Member.State.DRAINING);
    updateView();
    store.deleteAll(List.of(getMemberObjectName()), onRemoved);
  }

  View getView() {
    return view;
  }

  void send(String address, OwnershipMessage.Builder message) {
    message.setSenderAddress(self.address());
    network.send(address, PeerMessage.newBuilder().setOwnership(message).build());
  }

  void onHeartbeat(String address, Heartbeat heartbeat) {
    Member.State state = heartbeat.getDraining() ? Member.State.DRAINING : Member.State.JOINED;
    Member member = new Member(heartbeat.getProcessId(), heartbeat.getName(), 0, address, state);
    addresses.add(address);
    Peer previous = peersByAddress.put(address, new Peer(member, scheduler.getNanos()));
    if (previous == null || !previous.member().equals(member)) {
      updateView();
    }
  }

  void onConnectionRefused(String address) {
    if (peersByAddress.remove(address) != null) {
      updateView();
    }
  }

  private void sendHeartbeats() {
    Heartbeat heartbeat =
        Heartbeat.newBuilder()
            .setName(self.name())
            .setProcessId(self.logId())
            .setDraining(self.state() == Member.State.DRAINING)
            .build();
    for (String address : addresses) {
      if (!address.equals(self.address())) {
        send(address, OwnershipMessage.newBuilder().setHeartbeat(heartbeat));
      }
    }
    long nowNanos = scheduler.getNanos();
    peersByAddress
        .values()
        .removeIf(peer -> nowNanos - peer.lastHeartbeatNanos() > HEARTBEAT_TIMEOUT_NANOS);
    updateView();
    scheduler.schedule(settings.pingIntervalNanos(), this::sendHeartbeats);
  }

  private void updateView() {
    List<Member> members = new ArrayList<>(List.of(self));
    peersByAddress.values().forEach(peer -> members.add(peer.member()));
    view = new View(members);
  }

  private String getMemberObjectName() {
    return ObjectNames.MEMBER_PREFIX
        + Base64.getUrlEncoder().withoutPadding().encodeToString(self.address().getBytes(UTF_8));
  }

  private static String parseAddress(String objectName) {
    String encoded = objectName.substring(ObjectNames.MEMBER_PREFIX.length());
    return new String(Base64.getUrlDecoder().decode(encoded), UTF_8);
  }
}
