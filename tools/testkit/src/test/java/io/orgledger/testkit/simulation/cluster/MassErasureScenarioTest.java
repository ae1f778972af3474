package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Erasures in one partition of hundreds of small files, whose reads take as long as large ones. */
@Tag("slow")
class MassErasureScenarioTest {
  private static final String PENDING_ERASURE = "pending erasure after 2 minutes";
  private static final List<String> KEYS =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "key-" + index)
          .filter(key -> HistoryNames.getPartition(key) == 0)
          .limit(200)
          .toList();

  @Test
  void completesOneErasure() {
    checkErasures(KEYS.subList(0, 1));
  }

  @Test
  @ExpectedFailure(message = PENDING_ERASURE)
  void completesErasuresOfEverySecondKey() {
    checkErasures(
        IntStream.range(0, KEYS.size() / 2).mapToObj(index -> KEYS.get(2 * index)).toList());
  }

  private static void checkErasures(List<String> erasedKeys) {
    var scenario =
        new Scenario(ClusterSettings.DEFAULT.withHistory(ArchiveScenarioTest.SMALL_FILES));
    SimulatedReplica holder = scenario.startReplica("a");
    for (int count = 0; count < 30; count++) {
      KEYS.stream()
          .map(
              key ->
                  scenario.cluster.submitWrite(holder, scenario.createWrite(key), Scenario.TIMEOUT))
          .toList()
          .forEach(scenario::waitForResponse);
    }
    scenario.world.runFor(Duration.ofMinutes(10));
    scenario.store.addRule(
        request -> request.isGet("") && request.name().matches("history/0/[0-9]+/.*"),
        StoreFault.NONE,
        Duration.ofSeconds(1));

    for (String key : erasedKeys) {
      scenario.cluster.submitWrite(
          holder,
          scenario.cluster.createWrite(key, Action.Kind.ERASE, 0, 0, /* timestamped= */ false),
          Scenario.TIMEOUT);
    }
    scenario.world.runFor(Duration.ofMinutes(2));

    assertThat(erasedKeys).allMatch(key -> scenario.audit.getSavedVersion(key) == 31);
    assertThat(scenario.cluster.getErasures().findPendingErasure(erasedKeys))
        .as(PENDING_ERASURE)
        .isNull();
  }
}
