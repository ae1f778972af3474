package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A retry reaches a holder that does not know yet that its log is sealed. */
class StaleDuplicateScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  /** The seal keeps the pause short. After a second, the holder confirms its log first. */
  @Test
  void returnsNoResultThatSuccessorHasErased() {
    checkRetryAfterErasure(/* sendsSeal= */ true);
  }

  @Test
  void returnsNoErasedResultAfterLongPause() {
    checkRetryAfterErasure(/* sendsSeal= */ false);
  }

  private void checkRetryAfterErasure(boolean sendsSeal) {
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica successor = scenario.startReplica("b");
    ClientWrite write = scenario.createWrite(KEY);
    scenario.saveWrite(holder, write);
    holder.getProcess().pause();
    scenario.world.getNetwork().partition(List.of("a"), List.of("b"));
    if (sendsSeal) {
      scenario.cluster.sendSeal(holder.getLogId());
    }
    scenario.saveWrite(
        successor, scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, false));

    Call retry = scenario.cluster.submitWrite(holder, write, TIMEOUT);
    holder.getProcess().resume();
    scenario.healAll();

    Response response = scenario.waitForResponse(retry).getResponse();
    assertThat(response.getErrorCode()).isEqualTo(ErrorCodes.ERASED);
    assertThat(response.getResult()).isEmpty();
  }
}
