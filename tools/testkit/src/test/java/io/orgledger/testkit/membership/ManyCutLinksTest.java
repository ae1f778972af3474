package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.membership.Seeds.SeededTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A replica has more silent links than it probes at the full rate. */
@Tag("slow")
class ManyCutLinksTest {
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(5);

  @SeededTest
  void relaysBetweenTwoZonesThroughThird(long seed) {
    Fleet fleet = Fleet.start(seed, 99);
    fleet.world.getNetwork().partition(fleet.getAddresses(0, 33), fleet.getAddresses(33, 66));

    fleet.waitUntilAllPairsDeliver(fleet.replicas, RELAY_TIMEOUT);

    assertThat(fleet.getSealCount()).isZero();
  }

  @Test
  void replacesFailedRelayOfManyLinks() {
    Fleet fleet = Fleet.start(0, 120);
    fleet.world.getNetwork().partitionOneWay(fleet.getAddresses(0, 1), fleet.getAddresses(1, 81));
    List<String> relayAddresses = new ArrayList<>();
    fleet
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              if (message.hasOwnership() && !message.getDestinationAddress().isEmpty()) {
                relayAddresses.add(target);
              }
              return false;
            });
    fleet.waitUntilAllPairsDeliver(fleet.replicas, RELAY_TIMEOUT);

    fleet.get(fleet.getAddresses(0, 120).indexOf(relayAddresses.get(0))).process.powerOff();

    fleet.waitUntilAllPairsDeliver(fleet.getRunningReplicas(), RELAY_TIMEOUT);
  }

  @Test
  void limitsProbesThatFindNoRelay() {
    Fleet fleet = Fleet.start(0, 120);
    FakeReplica prober = fleet.get(0);
    List<Long> silentLogIds =
        new ArrayList<>(fleet.replicas.stream().skip(1).map(FakeReplica::getLogId).toList());
    // Its overlay peers keep answering, so that it loses no partition.
    fleet
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              if (source.equals(prober.getAddress()) && message.hasPing()) {
                silentLogIds.remove(Long.valueOf(message.getTargetLogId()));
              }
              return false;
            });
    fleet.runForMillis(2000);
    AtomicInteger pingCount = new AtomicInteger();
    fleet
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              boolean isProbe =
                  source.equals(prober.getAddress())
                      && message.hasPing()
                      && silentLogIds.contains(message.getTargetLogId());
              pingCount.addAndGet(isProbe ? 1 : 0);
              return isProbe;
            });

    silentLogIds.forEach(prober.membership::reportUnresponsive);
    fleet.runForMillis(1500);

    // 16 immediate pings, and 20 probes a second with a direct and a relayed ping each.
    assertThat(pingCount.get()).isBetween(30, 16 + 30 * 2);
  }
}
