package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.placement.Member;
import io.orgledger.testkit.simulation.CpuCosts;
import io.orgledger.testkit.simulation.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The production Java client on simulated connections. */
class JavaClientScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  @Test
  void sendsWritesStraightToHolder() {
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica other = scenario.startReplica("b");
    scenario.cluster.startJavaClient("b", 1);
    scenario.saveWrites(other, 1);
    long[] forwardCount = {0};
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              forwardCount[0] += message.getOwnership().getForwardsCount();
              return false;
            });

    scenario.saveWrites(other, 10);

    assertThat(holder.holdsKey(Scenario.KEY)).isTrue();
    assertThat(forwardCount[0]).isZero();
  }

  @Test
  void sendsWritesStraightToJoinerOnceTheirRouteHasCompletedItsHandoff() {
    Scenario deploy = new Scenario(ClusterSettings.DEFAULT.withDefaultStandby());
    SimulatedReplica route = deploy.startReplica("a");
    deploy.startReplica("b");
    deploy.cluster.startJavaClient("b", 1);
    String key = Scenario.findKeys("joiner", "a", "b").findFirst().orElseThrow();
    deploy.saveWrite(route, deploy.createWrite(key));
    SimulatedReplica joiner = deploy.startReplica("joiner");
    deploy.waitUntil(() -> joiner.holdsKey(key));
    deploy.world.runFor(Duration.ofMillis(200));
    // The response to this write reports the handoff and the new view.
    deploy.saveWrite(route, deploy.createWrite(key));
    deploy.world.runFor(Duration.ofMillis(100));
    assertThat(route.getMetric("forwards_total")).isEqualTo(1);

    deploy.saveWrite(route, deploy.createWrite(key));

    assertThat(route.getEngine().getView().findMember(joiner.getLogId()).state())
        .isEqualTo(Member.State.JOINING);
    assertThat(route.getMetric("forwards_total")).isEqualTo(1);
  }

  @Test
  void savesWriteOnceWhenItsConnectionStallsBeforeResponse() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.startReplica("b");
    scenario.cluster.startJavaClient("b", 1);
    scenario.saveWrites(holder, 1);

    Call write = scenario.submitWrite(holder);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(Scenario.KEY) == 2);
    scenario
        .world
        .getNetwork()
        .partition(List.of("a"), List.of(SimulatedCluster.JAVA_CLIENT_ADDRESS));

    assertThat(scenario.waitForResponse(write)).matches(Call::isAcknowledged);
    assertThat(write.getLatency()).isBetween(Duration.ofMillis(400), Duration.ofSeconds(1));
    assertThat(scenario.readStoredVersion(Scenario.KEY)).isEqualTo(2);
  }

  /** The transport has acknowledged the client's ping, so nothing closes the dead connection. */
  @Test
  void reconnectsWhenOverloadedReplicaLosesPowerAndRestarts() {
    scenario.cluster.setMachineSampler(() -> new Machine(CpuCosts.REFERENCE, 1));
    SimulatedReplica original = scenario.startReplica("a");
    scenario.cluster.startJavaClient("a", 1);
    scenario.saveWrites(original, 1);
    original.getProcess().chargeCpu(Duration.ofSeconds(5).toNanos());
    scenario.submitWrite(original);
    scenario.world.runFor(Duration.ofSeconds(2));

    original.getProcess().powerOff();
    SimulatedReplica restarted = scenario.startReplica("a");

    assertThat(scenario.waitForResponse(scenario.submitWrite(restarted)))
        .matches(Call::isAcknowledged, "is acknowledged after the restart");
  }
}
