package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Known issues of a standby, each with a control that passes. */
class StandbyLimitScenarioTest {
  private static final String ERASED_FILES = "files of the standby after the last sweep";
  private static final String HISTORY_FILE_PATTERN = "history/./\\d+/.*";
  private static final Duration APPLY_INTERVAL = Duration.ofSeconds(2);

  @Test
  void catchesUpFromIntactHistoryFile() {
    assertStandbyCatchesUp(/* isFileDamaged= */ false);
  }

  @Test
  @ExpectedFailure(message = "cannot ship partition")
  void catchesUpPastDamagedHistoryFile() {
    assertStandbyCatchesUp(/* isFileDamaged= */ true);
  }

  @Test
  void sweepsDuplicatedFileAtLevel4() {
    assertDuplicatedFileIsSwept(FeatureLevel.LEVEL_4);
  }

  @Test
  @ExpectedFailure(message = ERASED_FILES)
  void sweepsDuplicatedFileAtLevel3() {
    assertDuplicatedFileIsSwept(FeatureLevel.LEVEL_3);
  }

  private static void assertStandbyCatchesUp(boolean isFileDamaged) {
    var scenario = new StandbyScenario();
    scenario.startReplicator(APPLY_INTERVAL).process().crash();
    scenario.primary.saveWrites(scenario.holder, 3);
    scenario.world.runFor(StandbyScenario.TIMEOUT);
    scenario.isDamaged = name -> isFileDamaged && name.matches(HISTORY_FILE_PATTERN);

    scenario.startReplicator(APPLY_INTERVAL);
    scenario.world.runFor(StandbyScenario.TIMEOUT);

    assertThat(scenario.readStandbyVersion(KEY)).isEqualTo(4);
  }

  private static void assertDuplicatedFileIsSwept(FeatureLevel level) {
    var scenario = new StandbyScenario(level);
    Scenario primary = scenario.primary;
    Map<String, Found> objects = scenario.standby.getObjects();
    scenario.startReplicator(APPLY_INTERVAL);
    primary.saveWrites(scenario.holder, 1);
    scenario.world.runFor(StandbyScenario.TIMEOUT);
    Map<String, Found> copies = new TreeMap<>(objects);
    copies.keySet().removeIf(name -> !name.matches(HISTORY_FILE_PATTERN));
    primary.saveWrite(
        scenario.holder,
        primary.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true));
    scenario.world.runFor(Duration.ofMinutes(2));
    assertThat(objects.keySet()).doesNotContainAnyElementsOf(copies.keySet());

    objects.putAll(copies);
    scenario.world.runFor(Duration.ofMinutes(32));

    assertThat(objects.keySet()).as(ERASED_FILES).doesNotContainAnyElementsOf(copies.keySet());
  }
}
