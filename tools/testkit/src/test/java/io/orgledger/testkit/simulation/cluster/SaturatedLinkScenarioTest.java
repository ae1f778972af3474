package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two replicas get more writes than their link to the store carries. */
class SaturatedLinkScenarioTest {
  private static final int KEY_COUNT = 100;
  private static final int WRITES_PER_SECOND = 400;
  private static final int DURATION_SECONDS = 60;
  private static final long UPLOAD_BYTES_PER_SECOND = 120_000;

  private static final String UNKNOWN_WRITES = "writes with an unknown outcome";

  @Test
  @ExpectedFailure(message = UNKNOWN_WRITES)
  void refusesWritesThatWouldTimeOut() {
    List<Response> responses = overloadLink();

    assertThat(
            responses.stream()
                .filter(response -> response.getStatus() == Status.STATUS_UNKNOWN)
                .count())
        .as(UNKNOWN_WRITES)
        .isLessThan(responses.size() / 10);
  }

  private static List<Response> overloadLink() {
    var scenario = new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.startReplica("b");
    for (int index = 0; index < KEY_COUNT; index++) {
      scenario.saveWrite(replica, scenario.createWrite("key-" + index));
    }
    scenario.store.setRequestTimeout(Duration.ofSeconds(3));
    scenario.store.setLimits(new ServiceLimits(0, 0, 0, 0, UPLOAD_BYTES_PER_SECOND));

    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < DURATION_SECONDS * WRITES_PER_SECOND; index++) {
      calls.add(
          scenario.cluster.submitWrite(
              replica, scenario.createWrite("key-" + index % KEY_COUNT), Duration.ofSeconds(10)));
      scenario.world.runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
    }
    scenario.world.runFor(Duration.ofSeconds(11));

    return calls.stream().map(Call::getResponse).toList();
  }
}
