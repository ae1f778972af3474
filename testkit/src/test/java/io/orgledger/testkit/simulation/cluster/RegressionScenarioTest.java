package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.ownership.OwnershipSettings;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreLatency;
import io.orgledger.testkit.simulation.model.Action.Kind;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The bugs that random seeds have found, each as a script that does not depend on the seed. */
class RegressionScenarioTest {
  @Test
  void countsOneSealWhenSeveralMonitorsSendOne() {
    Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
    List<SimulatedReplica> monitors = Stream.of("a", "b", "c").map(scenario::startReplica).toList();
    SimulatedReplica crashed = scenario.startReplica("d");
    scenario.store.setLatency(StoreLatency.S3_STANDARD);

    crashed.getProcess().crash();
    scenario.world.runFor(Scenario.TIMEOUT);

    assertThat(monitors.stream().mapToLong(monitor -> monitor.getMetric("seals_total")).sum())
        .isEqualTo(1);
  }

  @Test
  void firesTimerOfKeyThatMemoryLimitKeepsUnloading() {
    Scenario scenario = new Scenario(createSettingsWithoutMemory());
    SimulatedReplica a = scenario.startReplica("a");
    scenario.saveWrite(a, scenario.cluster.createWrite(KEY, Kind.SET_TIMER, 0, 2000, true));

    scenario.world.runFor(Duration.ofSeconds(3));

    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
  }

  @Test
  void deletesMergeOutputsOfUnloadedState() {
    Scenario scenario = new Scenario(createSettingsWithoutMemory());
    SimulatedReplica a = scenario.startReplica("a");
    for (int count = 0; count < 40; count++) {
      scenario.saveWrites(a, 3);
      scenario.world.runFor(Duration.ofSeconds(1));
    }

    assertThat(new GarbageCheck(scenario.cluster).listUnreachablePages(KEY)).isEmpty();
  }

  @Test
  void holdsRequestBackUntilFirstLogIsOpen() {
    Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
    scenario.startReplica("a");
    SimulatedReplica crashed = scenario.startReplica("b");
    crashed.getProcess().powerOff();
    // The new process has listed the members, and waits for the root of its predecessor.
    String rootName = ObjectNames.getRootName(crashed.getLogId());
    scenario.injectFault(
        request -> request.clientAddress().equals("b") && request.isGet(rootName),
        1,
        StoreFault.TIME_OUT);
    SimulatedReplica b = scenario.cluster.startReplica("b", "b");
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              assertThat(message).matches(m -> !m.hasOwnership() || m.getSender().getLogId() != 0);
              return false;
            });

    Call write = scenario.waitForResponse(scenario.submitWrite(b));

    assertThat(write.getStatus()).isEqualTo(Status.STATUS_SAVED);
    scenario.world.runFor(TIMEOUT);
    assertThat(List.copyOf(scenario.store.getObjects().keySet()))
        .doesNotContain(ObjectNames.getRootName(0));
  }

  private static ClusterSettings createSettingsWithoutMemory() {
    EngineSettings tiny = ClusterSettings.TINY.engine();
    OwnershipSettings limits = tiny.ownership();
    OwnershipSettings ownership =
        new OwnershipSettings(
            limits.checkpointPeriodNanos(),
            limits.checkpointBytes(),
            limits.maxLogBytes(),
            /* maxMemoryBytes= */ 1,
            limits.maxPendingRequests(),
            limits.settleNanos(),
            limits.recoveryKeysPerSecond(),
            limits.maxOfferBytes(),
            limits.maxDirectlyReadLogs());
    return new ClusterSettings(
        new EngineSettings(tiny.log(), ownership, tiny.state()),
        ClusterSettings.TINY.listInterval(),
        Duration.ZERO);
  }
}
