package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The round and the submission tag of an id record, in logs, heads and pages. */
class CompleteIdScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.TINY);
  private final Map<ClientWrite, Long> roundsByWrite = new LinkedHashMap<>();

  @Test
  void duplicatesKeepTheirRoundAfter200Handoffs() {
    SimulatedReplica holder = scenario.startReplica("a");
    for (int index = 0; index < 200; index++) {
      saveWrite(holder);
      holder = handOffKey(holder);
    }

    saveWrite(holder);
    scenario.waitForCheckpoint();

    assertDuplicatesHaveFirstRounds(holder);
    assertThat(scenario.getHead().getRound()).isGreaterThan(200);
    assertThat(scenario.getHead().getSnapshot().getIdRunsList()).isNotEmpty();
    assertThat(scenario.getHead().getPastRoundsList()).isEmpty();
  }

  @Test
  void duplicatesKeepTheirRoundAcrossRiseOfFeatureLevel() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    SimulatedReplica holder = scenario.startReplica("a");
    saveWrite(holder);
    holder = handOffKey(holder);
    saveWrite(holder);
    scenario.waitForCheckpoint();
    assertThat(scenario.getHead().getSnapshot().getBuffer().getIds().getCompleteRecords())
        .isEmpty();

    scenario.world.getFeatureLevels().raiseLevel(Duration.ZERO);
    for (int index = 0; index < 130; index++) {
      saveWrite(holder);
      holder = handOffKey(holder);
    }

    assertDuplicatesHaveFirstRounds(holder);
    assertThat(scenario.getHead().getPastRoundsList()).containsExactly(2L, 3L, 1L, 1L);
  }

  @Test
  void answersResendAsSavedOnceItsIdIsInPage() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 1);
    setAnswersDropped(true);
    Call first = scenario.submitWrite(b);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == 2);
    while (scenario.getHead().getSnapshot().getIdRunsCount() == 0) {
      scenario.saveWrites(a, 1);
    }
    assertThat(first.isDone()).isFalse();

    a.getProcess().crash();
    setAnswersDropped(false);

    Response response = scenario.waitForResponse(first).getResponse();
    assertThat(response.getStatus()).isEqualTo(Status.STATUS_SAVED);
    assertThat(response.getRound()).isEqualTo(1);
  }

  @Test
  void holderAnswersResendAsSavedAtLevel2() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 1);
    setAnswersDropped(true);
    Call first = scenario.submitWrite(b);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == 2);
    scenario.world.runFor(Duration.ofMillis(200));

    setAnswersDropped(false);

    assertThat(first.isDone()).isFalse();
    assertThat(scenario.waitForResponse(first).getStatus()).isEqualTo(Status.STATUS_SAVED);
  }

  @Test
  void holderAnswersResendAsSavedAfterFlushAtLevel2() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 1);
    setAnswersDropped(true);
    Call first = scenario.submitWrite(b);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == 2);
    for (int count = 0; count < 200; count++) {
      scenario.submitWrite(a);
    }
    scenario.waitUntil(() -> scenario.getHead().getSnapshot().getIdRunsCount() > 0);

    setAnswersDropped(false);

    assertThat(first.isDone()).isFalse();
    assertThat(scenario.waitForResponse(first).getStatus()).isEqualTo(Status.STATUS_SAVED);
  }

  @Test
  @ExpectedFailure(message = "status of the first submission")
  void successorAnswersResendAsSavedAtLevel2() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 1);
    setAnswersDropped(true);
    Call first = scenario.submitWrite(b);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == 2);

    a.drain(TIMEOUT);

    assertThat(scenario.waitForResponse(first).getStatus())
        .as("status of the first submission")
        .isEqualTo(Status.STATUS_SAVED);
  }

  private void setAnswersDropped(boolean isDropped) {
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> isDropped && message.getOwnership().getAnswersCount() > 0);
  }

  private void saveWrite(SimulatedReplica replica) {
    ClientWrite write = scenario.createWrite(KEY);
    roundsByWrite.put(write, scenario.saveWrite(replica, write).getResponse().getRound());
  }

  private SimulatedReplica handOffKey(SimulatedReplica holder) {
    SimulatedReplica successor = scenario.startReplica("successor-" + roundsByWrite.size());
    holder.drain(TIMEOUT);
    scenario.waitUntil(() -> successor.holdsKey(KEY));
    return successor;
  }

  private void assertDuplicatesHaveFirstRounds(SimulatedReplica holder) {
    roundsByWrite.forEach(
        (write, round) -> {
          Response response = scenario.sendWrite(holder, write).getResponse();
          assertThat(response.getStatus()).isEqualTo(Status.STATUS_DUPLICATE);
          assertThat(response.getRound()).isEqualTo(round);
        });
  }
}
