package io.orgledger.internal.membership;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.balance.Advertiser;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.health.HealthCheck;
import io.orgledger.internal.health.StallPredictor;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.peer.DuplicateFilter;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Ack;
import io.orgledger.internal.proto.LoadReport;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PeerMessage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Dispatches the messages that arrive from peers. */
final class MessageReceiver implements Network.Listener {
  private static final int MAX_EARLY_MESSAGE_COUNT = 1024;
  private static final int MAX_OWN_LOG_COUNT = 1024;

  private final Lifetime lifetime;
  private final MemberTable table;
  private final PeerLinks links;
  private final Gossip gossip;
  private final ViewPublisher publisher;
  private final StallPredictor stalls;
  private final HealthCheck health;
  private final LogSealer sealer;
  private final Advertiser advertiser;
  private final ClockExchange clocks;
  private final Consumer<PeerMessage> onOwnershipMessage;
  private final DuplicateFilter duplicateFilter = new DuplicateFilter();
  private final Set<Long> ownLogIds = new LinkedHashSet<>();

  /** Peers that list the members can send to a log before it is open. */
  private final List<PeerMessage> earlyMessages = new ArrayList<>();

  private long openingLogId;
  private boolean isOpeningOverdue;

  MessageReceiver(
      Lifetime lifetime,
      MemberTable table,
      PeerLinks links,
      Gossip gossip,
      ViewPublisher publisher,
      StallPredictor stalls,
      HealthCheck health,
      LogSealer sealer,
      Advertiser advertiser,
      ClockExchange clocks,
      Consumer<PeerMessage> onOwnershipMessage) {
    this.lifetime = lifetime;
    this.table = table;
    this.links = links;
    this.gossip = gossip;
    this.publisher = publisher;
    this.stalls = stalls;
    this.health = health;
    this.sealer = sealer;
    this.advertiser = advertiser;
    this.clocks = clocks;
    this.onOwnershipMessage = onOwnershipMessage;
  }

  /** Returns whether this process writes, or wrote, the log. */
  boolean isOwnLog(long logId) {
    return ownLogIds.contains(LogIds.getPrimaryId(logId));
  }

  /**
   * Answers pings for {@code logId}, and queues its messages except answers until {@link
   * #onLogOpened}.
   */
  void addOwnLog(long logId) {
    ownLogIds.add(logId);
    if (ownLogIds.size() > MAX_OWN_LOG_COUNT) {
      ownLogIds.remove(ownLogIds.iterator().next());
    }
    openingLogId = logId;
    isOpeningOverdue = false;
    earlyMessages.clear();
  }

  /** Answers pings for the opening log as another process would, so that its monitors seal it. */
  void refusePingsUntilOpen() {
    isOpeningOverdue = true;
  }

  void onLogOpened(long logId) {
    if (logId == openingLogId) {
      openingLogId = 0;
      earlyMessages.forEach(onOwnershipMessage);
      earlyMessages.clear();
    }
  }

  @Override
  public void onConnectionFailure(String address, boolean refused) {
    if (lifetime.isActive()) {
      links.onConnectionFailure(address, refused);
    }
  }

  @Override
  public void onMessage(PeerMessage message) {
    if (!lifetime.isActive()) {
      return;
    }
    if (!message.getDestinationAddress().isEmpty()) {
      links.relay(message);
      return;
    }
    Member sender = mergeSender(MemberCodec.fromRecord(message.getSender()));
    switch (message.getBodyCase()) {
      case OWNERSHIP -> receiveOwnershipMessage(sender, message);
      case PING -> links.answerPing(message, sender, buildAck(message.getTargetLogId()));
      case ACK -> {
        Ack ack = message.getAck();
        links.onAck(ack, message.getRelayed());
        clocks.recordPeerClock(sender, ack);
        if (sender.isLive() && sender.logId() == ack.getLogId()) {
          gossip.compareDigest(sender, ack.getTableDigest());
        }
      }
      case UPDATES -> gossip.onUpdates(sender, message.getUpdates());
      case PROBE_REQUEST -> health.onProbeRequest(sender, message.getProbeRequest());
      case PROBE_RESULT -> health.onProbeResult(sender, message.getProbeResult());
      case SEAL_REQUEST -> sealer.sealOnRequest(message.getSealRequest().getLogId());
      // A later release may add bodies, which this one ignores.
      case BODY_NOT_SET -> {}
    }
  }

  /** Returns the sender in its latest known state, and tells it if it is sealed unknowingly. */
  private Member mergeSender(Member claimed) {
    if (claimed.logId() == 0) {
      return claimed;
    }
    table.merge(claimed, MemberTable.Source.PEER);
    Member known = requireNonNull(table.findMember(claimed.logId()));
    if (claimed.isLive() && !known.isLive()) {
      gossip.notifySealedMember(known);
    }
    return known;
  }

  private Ack.Builder buildAck(long targetLogId) {
    LoadReport load = advertiser.findLoad();
    return clocks
        .addOwnClock(load == null ? Ack.newBuilder() : Ack.newBuilder().setLoad(load))
        .setWrongProcess(
            !isOwnLog(targetLogId) || (isOpeningOverdue && targetLogId == openingLogId))
        .setStoreLost(health.expectsFault())
        .setPreciseClock(health.offersPreciseClock())
        .setSealWaitExtensionMillis(stalls.getSealWaitExtensionMillis())
        .setTableDigest(table.getDigest());
  }

  private void receiveOwnershipMessage(Member sender, PeerMessage message) {
    long targetLogId = message.getTargetLogId();
    // A sender without a log cannot be answered, and its sequence numbers are not its own.
    if (sender.logId() == 0
        || !isOwnLog(targetLogId)
        || !duplicateFilter.acceptMessage(sender.logId(), targetLogId, message.getSequence())) {
      return;
    }
    stalls.recordActivity();
    publisher.publishUnlessOnlyLoadClass(sender);
    if (targetLogId != openingLogId) {
      onOwnershipMessage.accept(message);
      return;
    }
    // A replica forwards requests without a log, and its log may take long to open.
    OwnershipMessage body = message.getOwnership();
    OwnershipMessage remainder = body.toBuilder().clearAnswers().build();
    if (remainder.getSerializedSize() > 0 && earlyMessages.size() < MAX_EARLY_MESSAGE_COUNT) {
      earlyMessages.add(message.toBuilder().setOwnership(remainder).build());
    }
    onOwnershipMessage.accept(
        message.toBuilder()
            .setOwnership(
                OwnershipMessage.newBuilder()
                    .setSenderEngineIndex(body.getSenderEngineIndex())
                    .setTargetEngineIndex(body.getTargetEngineIndex())
                    .addAllAnswers(body.getAnswersList()))
            .build());
  }
}
