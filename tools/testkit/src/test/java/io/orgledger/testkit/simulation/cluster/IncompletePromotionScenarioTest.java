package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.standby.Promotion.Report;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.StandbyNames;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.ledger.StoreInspector;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The keys of a promotion with {@code --allow-incomplete} agree with its archive (rule 63). */
class IncompletePromotionScenarioTest {
  private final StandbyScenario scenario = new StandbyScenario();
  private final Scenario primary = scenario.primary;
  private final SimulatedWorld world = scenario.world;

  @Test
  void fencesCopyOfKeyWhoseRecordsItRemoves() {
    String key = "imported";
    String headName = ObjectNames.getHeadName(key);
    String replicatorAddress = "standby-process-0";
    scenario.startReplicator(Duration.ofSeconds(2));
    var headPut = scenario.standby.holdNext(request -> request.isPut(headName));
    Runnable allowHeadPuts =
        scenario.standby.addRule(
            request ->
                headPut.isCaptured()
                    && request.clientAddress().equals(replicatorAddress)
                    && request.isPut(headName),
            StoreFault.TIME_OUT,
            Duration.ZERO);
    SimulatedProcess importer = world.startProcess("importer");
    var imported =
        new DirectStoreWriter(StoreInspector.createWorkers(importer, importer.getStore()))
            .importKey(key, 1, transaction -> transaction.put("entry", new byte[1]));
    primary.waitUntil(imported::isDone);
    primary.saveWrite(scenario.holder, primary.createWrite(key));
    world.runFor(Duration.ofSeconds(20));
    assertThat(headPut.isCaptured()).isTrue();
    // The replicator does not learn of the promotion.
    scenario.standby.addRule(
        request ->
            request.clientAddress().equals(replicatorAddress)
                && request.name().startsWith(StandbyNames.PREFIX),
        StoreFault.TIME_OUT,
        Duration.ZERO);

    Report report =
        scenario.expectPromotion(
            /* hasPrimary= */ false,
            new PromotionLosses(/* allowsIncomplete= */ true, /* discardsHistory= */ false));
    headPut.release();
    allowHeadPuts.run();
    world.runFor(Duration.ofMinutes(2));

    assertThat(report.incompleteKeys()).containsExactly(key);
    assertThat(scenario.readStandbyVersion(key)).as("rule 63: the version").isZero();
    assertThat(scenario.listDamagedNames()).isEmpty();
  }
}
