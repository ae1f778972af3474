package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.StandbyScenario.TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first copy of a key whose last write has a time that the cut reaches only much later. */
class FutureKeyCopyScenarioTest {
  private static final String FUTURE_KEY = "future";
  private static final Duration TIME_LEAD = Duration.ofMinutes(20);

  private final StandbyScenario scenario = new StandbyScenario();
  private final Scenario primary = scenario.primary;
  private final SimulatedWorld world = scenario.world;

  @BeforeEach
  void startReplicator() throws CorruptObjectException {
    // An imported key has no change records, so only a copy brings it to the standby.
    SimulatedProcess importer = world.startProcess("importer");
    var heads =
        new HeadStore(
            new StoreClient(importer.getStore(), importer, () -> true), importer.getRandom());
    importer.execute(
        () ->
            heads.importKey(
                EndedRound.ofAbsentHead(FUTURE_KEY),
                /* minRound= */ 1,
                Snapshot.getDefaultInstance(),
                /* wakeMillis= */ 0,
                imported -> {}));
    world.runFor(Duration.ofSeconds(1));
    String name = ObjectNames.getHeadName(FUTURE_KEY);
    Head.Builder head = Head.newBuilder().setKey(FUTURE_KEY).setRound(1);
    head.getSnapshotBuilder()
        .getBufferBuilder()
        .setLastVersion(1)
        .setChangeTime(MILLISECONDS.toMicros(world.getWallMillis() + TIME_LEAD.toMillis()));
    scenario.replacePrimaryObject(name, ObjectFormat.HEAD.encode(head.build()));
    scenario.startReplicator(Duration.ofSeconds(10));
  }

  @Test
  void followsOtherKeysAndCopiesKeyAtItsTime() {
    primary.saveWrites(scenario.holder, 2);

    world.waitUntil(() -> scenario.readStandbyVersion(KEY) == 3, TIMEOUT);

    assertThat(scenario.readStandbyVersion(FUTURE_KEY)).as("rule 54: ahead of the cut").isZero();
    world.waitUntil(() -> scenario.readStandbyVersion(FUTURE_KEY) == 1, TIME_LEAD.plus(TIMEOUT));
  }

  @Test
  void namesKeyInPromotionWithoutPrimary() {
    assertThat(scenario.expectFailure(/* hasPrimary= */ false, PromotionLosses.NONE))
        .contains(FUTURE_KEY, "--allow-incomplete");
  }
}
