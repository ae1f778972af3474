package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.MemberUpdates;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No member of a large fleet gets membership messages from more than a few others. */
@Tag("slow")
class OverlayLoadTest {
  private static final int REPLICA_COUNT = 200;
  private static final int MAX_SENDER_COUNT = 40;

  private final Fleet fleet = Fleet.start(2, REPLICA_COUNT);

  @Test
  void spreadsPingsOverAllMembers() {
    Map<String, Set<String>> sourcesByTarget = new HashMap<>();
    fleet
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              if (message.hasPing()) {
                sourcesByTarget.computeIfAbsent(target, unused -> new HashSet<>()).add(source);
              }
              return false;
            });

    fleet.runForMillis(2000);

    assertThat(sourcesByTarget).hasSize(REPLICA_COUNT);
    assertThat(sourcesByTarget.values().stream().map(Set::size))
        .allMatch(count -> count < MAX_SENDER_COUNT);
  }

  @Test
  void sendsFewTablesToProbedMemberWithStaleView() {
    FakeReplica stale = fleet.get(0);
    Set<String> syncSources = new HashSet<>();
    fleet
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              boolean isDropped = target.equals(stale.getAddress()) && message.hasUpdates();
              if (isDropped && message.getUpdates().getKind() == MemberUpdates.Kind.SYNC_REQUEST) {
                syncSources.add(source);
              }
              return isDropped;
            });
    fleet.get(1).process.crash();
    fleet.runForMillis(1000);

    fleet
        .getRunningReplicas()
        .forEach(peer -> peer.membership.reportUnresponsive(stale.getLogId()));
    fleet.runForMillis(500);

    assertThat(syncSources).hasSizeBetween(1, MAX_SENDER_COUNT);
  }
}
