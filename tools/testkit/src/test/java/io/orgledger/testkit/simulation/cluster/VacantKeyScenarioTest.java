package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action.Kind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A holder gives up a key that has been idle for 2 s and has only rejected requests. */
class VacantKeyScenarioTest {
  @Test
  void releasesKeyWhoseRejectionsAreInPages() {
    Scenario scenario = new Scenario(ClusterSettings.TINY);
    SimulatedReplica holder = scenario.startReplica("a");
    for (int count = 0; count < 100; count++) {
      scenario.sendWrite(holder, scenario.cluster.createWrite(KEY, Kind.ADD, 0, -1, true));
    }
    assertThat(scenario.getHead().getSnapshot().getIdRunsList()).isNotEmpty();

    scenario.waitUntil(() -> scenario.getHead().getLogId() == 0);
  }

  @Test
  void firesTimerThatIsSetBetweenRequestOfReleaseAndItsCommit() {
    Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
    SimulatedCluster cluster = scenario.cluster;
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.sendWrite(holder, cluster.createWrite(KEY, Kind.ADD, 0, -1, true));
    long rejectedVersion = scenario.audit.getSavedVersion(KEY);
    scenario.world.runFor(Duration.ofMillis(1500));
    // The release then waits for the commit of another key.
    HeldRequest commit = scenario.store.holdNext(Scenario.matchCommits(holder));
    scenario.injectFault(Scenario.matchCommits(holder), Integer.MAX_VALUE, StoreFault.TIME_OUT);
    cluster.submitWrite(holder, scenario.createWrite("other"), TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(800));

    Call write =
        cluster.submitWrite(
            holder, cluster.createWrite(KEY, Kind.SET_TIMER, 0, 3000, true), TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(10));
    scenario.store.heal();
    commit.release();
    scenario.world.runFor(TIMEOUT);

    assertThat(write).matches(Call::isAcknowledged);
    assertThat(scenario.getHead().getRound()).isGreaterThan(1);
    assertThat(scenario.audit.getSavedVersion(KEY)).isEqualTo(rejectedVersion + 2);
  }
}
