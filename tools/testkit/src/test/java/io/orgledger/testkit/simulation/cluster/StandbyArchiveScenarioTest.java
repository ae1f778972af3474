package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.StandbyScenario.TIMEOUT;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.StandbyScenario.Attempt;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A promotion with the primary reads the whole history of the standby before the fence. */
class StandbyArchiveScenarioTest {
  private static final String FILE_PATTERN = "history/./\\d+/.*";
  private static final String LARGE_RECORD_PATTERN = "history/./large/.*";

  private final StandbyScenario scenario = new StandbyScenario();
  private final Scenario primary = scenario.primary;
  private final SimulatedWorld world = scenario.world;

  StandbyArchiveScenarioTest() {
    SimulatedProcess replicator = scenario.startReplicator(Duration.ofSeconds(2)).process();
    primary.saveWrite(
        scenario.holder,
        primary.cluster.createWrite(KEY, Action.Kind.PUT, 0, 300_000, /* timestamped= */ true));
    world.runFor(Duration.ofSeconds(20));
    primary.saveWrites(scenario.holder, 3);
    world.runFor(Duration.ofSeconds(20));
    replicator.crash();
    world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void refusesChangedFile() {
    assertRefused(scenario.damageStandbyObject(name -> name.matches(FILE_PATTERN)));
  }

  @Test
  void refusesChangedLargeRecord() {
    assertRefused(scenario.damageStandbyObject(name -> name.matches(LARGE_RECORD_PATTERN)));
  }

  @Test
  void refusesDeletedLargeRecord() {
    String name = scenario.damageStandbyObject(other -> other.matches(LARGE_RECORD_PATTERN));
    scenario.standby.getObjects().remove(name);

    assertRefused(name);
  }

  @Test
  void acceptsArchiveThatIsErasedDuringScan() {
    var read =
        scenario.standby.holdNext(
            request ->
                request.name().matches(LARGE_RECORD_PATTERN) && !request.isPut(request.name()));
    Attempt attempt = scenario.startPromotion(/* hasPrimary= */ true, PromotionLosses.NONE);
    world.waitUntil(read::isCaptured, TIMEOUT);
    attempt.process().pause();
    scenario.startReplicator(Duration.ofSeconds(2));
    primary.saveWrite(
        scenario.holder,
        primary.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    world.waitUntil(
        () ->
            scenario.standby.getObjects().keySet().stream()
                .noneMatch(name -> name.matches(LARGE_RECORD_PATTERN)),
        TIMEOUT);

    read.release();
    attempt.process().resume();
    world.waitUntil(() -> !attempt.reports().isEmpty() || !attempt.failures().isEmpty(), TIMEOUT);

    assertThat(attempt.failures()).isEmpty();
  }

  @Test
  void fencesOnlyOnceEveryPartitionIsChecked() {
    Map<Boolean, List<Integer>> shares =
        ReplicationSettings.ALL_PARTITIONS.stream()
            .collect(partitioningBy(partition -> partition == HistoryNames.getPartition(KEY)));
    var intactObjects = Map.copyOf(scenario.standby.getObjects());
    String name = scenario.damageStandbyObject(other -> other.matches(FILE_PATTERN));

    Attempt intact = scenario.startPromotion(true, PromotionLosses.NONE, shares.get(false));
    world.runFor(Duration.ofMinutes(1));
    Attempt damaged = scenario.startPromotion(true, PromotionLosses.NONE, shares.get(true));
    world.runFor(Duration.ofMinutes(1));

    assertThat(scenario.getPrimaryRecord().hasSuccessor()).as("rule 56: the fence").isFalse();
    assertThat(damaged.failures()).singleElement().asString().contains(name);

    scenario.standby.getObjects().put(name, intactObjects.get(name));
    scenario.startPromotion(true, PromotionLosses.NONE, shares.get(true));
    world.waitUntil(() -> !intact.reports().isEmpty(), TIMEOUT);
    assertThat(intact.reports().get(0).origin().getIsLossy()).isFalse();
  }

  @Test
  void ignoresMarksOfInterruptedAttempt() {
    Map<Boolean, List<Integer>> shares =
        ReplicationSettings.ALL_PARTITIONS.stream()
            .collect(partitioningBy(partition -> partition == HistoryNames.getPartition(KEY)));
    Attempt interrupted = scenario.startPromotion(true, PromotionLosses.NONE, shares.get(true));
    world.runFor(Duration.ofMinutes(1));
    interrupted.process().crash();
    String name = scenario.damageStandbyObject(other -> other.matches(FILE_PATTERN));

    scenario.startPromotion(true, PromotionLosses.NONE, shares.get(false));
    world.runFor(Duration.ofMinutes(1));
    Attempt damaged = scenario.startPromotion(true, PromotionLosses.NONE, shares.get(true));
    world.runFor(Duration.ofMinutes(1));

    assertThat(scenario.getPrimaryRecord().hasSuccessor()).as("rule 56: the fence").isFalse();
    assertThat(damaged.failures()).singleElement().asString().contains(name);
  }

  private void assertRefused(String name) {
    assertThat(scenario.expectFailure(/* hasPrimary= */ true, PromotionLosses.NONE))
        .contains(name, "--discard-history", "The primary was not fenced");
    primary.saveWrites(scenario.holder, 1);
  }
}
