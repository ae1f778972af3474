package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The store refuses bodies above a size that only merges of runs reach. */
class RefusedMergeScenarioTest {
  private static final int MAX_BODY_BYTES = 500_000;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<String> refusedNames = new ArrayList<>();

  @Test
  void splitsMergeAndCompletesErasure() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.store.setFaultSelector(
        request -> {
          if (request.body().size() <= MAX_BODY_BYTES) {
            return StoreFault.NONE;
          }
          refusedNames.add(request.name());
          return StoreFault.REFUSE_SIZE;
        });
    List<String> keys = IntStream.range(0, 40).mapToObj(index -> "org-" + index).toList();
    for (int index = 0; index < 8; index++) {
      for (String key : keys) {
        scenario.saveWrite(holder, cluster.createWrite(key, Action.Kind.PUT, index, 10_000, true));
      }
    }
    assertThat(refusedNames)
        .isNotEmpty()
        .allMatch(name -> ObjectNames.parseRunId(name).isPresent());
    long logId = holder.getLogId();

    scenario.saveWrite(holder, cluster.createWrite(keys.get(0), Action.Kind.ERASE, 0, 0, true));
    scenario.world.waitUntil(
        () -> cluster.getErasures().findPendingErasure(keys) == null, Duration.ofMinutes(2));

    assertThat(cluster.getErasures().listObjectsWithContent(keys.get(0), 9)).isEmpty();
    assertThat(refusedNames)
        .doesNotHaveDuplicates()
        .noneMatch(scenario.store.getObjects()::containsKey);
    assertThat(holder.getLogId()).isEqualTo(logId);
    SimulatedReplica successor = scenario.startReplica("b");
    holder.getProcess().crash();
    for (String key : keys.subList(1, keys.size())) {
      assertThat(
              scenario.saveWrite(successor, scenario.createWrite(key)).getResponse().getVersion())
          .isEqualTo(9);
    }
  }
}
