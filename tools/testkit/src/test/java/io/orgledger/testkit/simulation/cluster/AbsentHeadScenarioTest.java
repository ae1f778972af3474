package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.testkit.simulation.HeldRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A read that finds no head says nothing about what is stored when its response arrives. */
class AbsentHeadScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.TINY);

  @Test
  void reportsNoCorruptionWhenOfferOvertakesResponseThatHeadIsAbsent() {
    SimulatedReplica b = scenario.startReplica("b");
    b.setViewFilter(member -> null);
    SimulatedReplica a = scenario.startReplica("a");
    // Until its join is old, a sends requests to the previous owner first.
    scenario.world.runFor(Duration.ofSeconds(30));
    HeldRequest headRead = scenario.store.holdNext(request -> request.name().equals(HEAD_NAME));
    Call delayedWrite = scenario.cluster.submitWrite(a, scenario.createWrite(KEY), TIMEOUT);
    scenario.waitUntil(headRead::isCaptured);
    assertThat(headRead.release(Duration.ofMillis(1500))).isInstanceOf(Absent.class);

    scenario.saveWrites(b, 1);
    b.getProcess().crash();

    assertThat(scenario.waitForResponse(delayedWrite).getStatus()).isEqualTo(Status.STATUS_SAVED);
    assertThat(delayedWrite.getResponse().getVersion()).isEqualTo(2);
    assertThat(a.getMetric("corrupt_objects_total")).isZero();
  }
}
