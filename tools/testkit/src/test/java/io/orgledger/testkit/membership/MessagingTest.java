package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.testkit.membership.Seeds.SeededTest;
import io.orgledger.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The delivery guarantees of {@link Membership#send}. */
class MessagingTest {
  private static final int NUMBER_FIELD = 1000;

  @SeededTest
  void deliversInOrderOnHealthyLink(long seed) {
    Fleet fleet = Fleet.start(seed, 3);

    List<OwnershipMessage> sent = sendNumberedMessages(fleet, 0, 3000);
    // Long enough for the sender to forget an idle link.
    fleet.runForMillis(70_000);
    sent.addAll(sendNumberedMessages(fleet, 3000, 3100));

    assertThat(fleet.get(1).receivedMessages).isEqualTo(sent);
    assertThat(fleet.get(0).lostLogIds).isEmpty();
  }

  @SeededTest
  void deliversAtMostOnceDespiteDuplicationDelayAndRelays(long seed) {
    Fleet fleet = Fleet.start(seed, 4);
    SimulatedNetwork network = fleet.world.getNetwork();
    network.setFaults(new SimulatedNetwork.Faults(0, 0.5, 0.1, Duration.ofSeconds(2)));
    sendNumberedMessages(fleet, 0, 2000);
    network.cutLink(fleet.get(0).getAddress(), fleet.get(1).getAddress());
    sendNumberedMessages(fleet, 2000, 6000);
    network.heal();
    sendNumberedMessages(fleet, 6000, 8000);
    fleet.runForMillis(5000);

    List<OwnershipMessage> received = fleet.get(1).receivedMessages;
    assertThat(new HashSet<>(received)).hasSameSizeAs(received).hasSizeGreaterThan(5000);
    assertThat(fleet.sumMetrics("peer_messages_relayed_total")).isGreaterThan(1000);
  }

  @SeededTest
  void reportsLossWhenTargetIsKilled(long seed) {
    Fleet fleet = Fleet.start(seed, 20);
    sendNumberedMessages(fleet, 0, 1);
    fleet.get(1).process.crash();
    fleet.runForMillis(20);

    assertThat(fleet.get(0).lostLogIds).containsExactly(fleet.get(1).getLogId());
  }

  @SeededTest
  void exchangesMessagesWithReplicaThatDoesNotKnowItIsSealed(long seed) {
    Fleet fleet = Fleet.start(2 * seed, 4);
    FakeReplica sealed = fleet.get(0);
    long sealedLogId = sealed.getLogId();
    fleet.world.getNetwork().partition(fleet.getAddresses(0, 1), fleet.getAddresses(1, 4));
    fleet.world.getStore().disconnectClient(sealed.getAddress());
    fleet.runForMillis(45_000);
    assertThat(fleet.get(1).findState(sealedLogId)).isNull();
    assertThat(sealed.findState(sealedLogId)).isEqualTo(Member.State.JOINED);
    fleet.world.getNetwork().heal();

    sendNumberedMessages(fleet, 0, 1);
    fleet.get(1).membership.send(sealedLogId, OwnershipMessage.getDefaultInstance());
    fleet.runForMillis(20);

    assertThat(fleet.get(1).senderLogIds).containsExactly(sealedLogId);
    assertThat(sealed.receivedMessages).hasSize(1);
    assertThat(sealed.findState(sealedLogId)).isEqualTo(Member.State.RETIRED);
  }

  @Test
  void dropsMessageForEarlierProcessAtSameAddress() {
    Fleet fleet = Fleet.start(0, 3);
    fleet.get(1).process.crash();
    FakeReplica successor = fleet.startReplica(fleet.get(1).name, fleet.get(1).getAddress());
    fleet.waitUntilConverged();

    sendNumberedMessages(fleet, 0, 10);

    assertThat(successor.receivedMessages).isEmpty();
  }

  /** Sends one distinct message per millisecond from replica 0 to replica 1. */
  private static List<OwnershipMessage> sendNumberedMessages(Fleet fleet, int first, int end) {
    List<OwnershipMessage> sent = new ArrayList<>();
    for (int number = first; number < end; number++) {
      UnknownFieldSet.Field field = UnknownFieldSet.Field.newBuilder().addVarint(number).build();
      OwnershipMessage message =
          OwnershipMessage.newBuilder()
              .setUnknownFields(UnknownFieldSet.newBuilder().addField(NUMBER_FIELD, field).build())
              .build();
      sent.add(message);
      fleet.get(0).membership.send(fleet.get(1).getLogId(), message);
      fleet.runForMillis(1);
    }
    fleet.runForMillis(20);
    return sent;
  }
}
