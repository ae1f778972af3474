package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.StandbyScenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.StoreWriter.ImportStatus;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A promotion without the primary keeps each import from before its cut, or fails. */
class UncopiedImportScenarioTest {
  private static final PromotionLosses INCOMPLETE_KEYS =
      new PromotionLosses(/* allowsIncomplete= */ true, /* discardsHistory= */ false);
  private static final Duration SHIPPING_TIME = Duration.ofSeconds(20);
  private static final int LARGE_KEY_COUNT = 101;

  private final StandbyScenario scenario = new StandbyScenario();
  private final SimulatedWorld world = scenario.world;
  private final SimulatedProcess replicator =
      scenario.startReplicator(Duration.ofSeconds(2)).process();

  @Test
  void namesImportThatCutHasPassed() {
    importWithoutCopies(1);
    stopReplicator();

    assertThat(scenario.expectFailure(/* hasPrimary= */ false, PromotionLosses.NONE))
        .contains("[imported-0]", "--allow-incomplete");

    Report report = scenario.expectPromotion(/* hasPrimary= */ false, INCOMPLETE_KEYS);
    assertThat(report.incompleteKeys()).containsExactly("imported-0");
  }

  @Test
  void refusesLargeImportThatCutHasPassed() {
    importWithoutCopies(LARGE_KEY_COUNT);
    stopReplicator();

    assertThat(scenario.expectFailure(/* hasPrimary= */ false, PromotionLosses.NONE))
        .contains("over 100 keys", "--allow-incomplete");

    scenario.expectPromotion(/* hasPrimary= */ false, INCOMPLETE_KEYS);
  }

  @Test
  void acceptsImportThatIsCopiedAfterLastShipment() {
    assertCopiedImportAccepted(1);
  }

  @Test
  void acceptsLargeImportThatIsCopiedAfterLastShipment() {
    assertCopiedImportAccepted(LARGE_KEY_COUNT);
  }

  @Test
  void acceptsLargeImportOnceItsLastRequestIsDeleted() {
    importWithoutCopies(LARGE_KEY_COUNT);
    finishImport();
    stopReplicator();

    Report report = scenario.expectPromotion(/* hasPrimary= */ false, PromotionLosses.NONE);

    assertThat(report.incompleteKeys()).isEmpty();
  }

  @Test
  void acceptsLargeImportWhoseListingAnotherReplicatorSavesLate() {
    SimulatedProcess slow = scenario.startReplicator(Duration.ofSeconds(2)).process();
    importWithoutCopies(LARGE_KEY_COUNT);
    scenario.holder.getProcess().crash();
    world.runFor(SHIPPING_TIME);
    scenario.standby.addRule(
        request ->
            request.clientAddress().equals(slow.getAddress())
                && request.name().equals(StandbyNames.PROGRESS),
        StoreFault.FAIL,
        Duration.ZERO);
    world.runFor(SHIPPING_TIME);
    slow.pause();
    finishImport();
    stopReplicator();
    world.getStore().disconnectClient(slow.getAddress());
    slow.resume();
    world.runFor(SHIPPING_TIME);
    slow.crash();

    Report report = scenario.expectPromotion(/* hasPrimary= */ false, PromotionLosses.NONE);

    assertThat(report.incompleteKeys()).isEmpty();
  }

  /** Returns as soon as no copy request is left, which ends the wait of an importer. */
  private void finishImport() {
    String prefix =
        StandbyNames.getImportPrefix(
            scenario.getPrimaryRecord().getStandbys(0).getStandby().getClusterId());
    scenario.standby.heal();
    world.waitUntil(
        () ->
            world.getStore().getObjects().keySet().stream()
                .noneMatch(name -> name.startsWith(prefix)),
        TIMEOUT);
  }

  private void assertCopiedImportAccepted(int keyCount) {
    importWithoutCopies(keyCount);
    // The cut stands still without a replica.
    scenario.holder.getProcess().crash();
    world.runFor(SHIPPING_TIME);
    scenario.standby.heal();
    world.waitUntil(() -> scenario.readStandbyVersion("imported-0") == 1, TIMEOUT);
    world.runFor(SHIPPING_TIME);
    stopReplicator();

    Report report = scenario.expectPromotion(/* hasPrimary= */ false, PromotionLosses.NONE);

    assertThat(report.incompleteKeys()).isEmpty();
  }

  private void importWithoutCopies(int keyCount) {
    List<String> keys =
        IntStream.range(0, keyCount).mapToObj(index -> "imported-" + index).toList();
    List<String> headNames = keys.stream().map(ObjectNames::getHeadName).toList();
    scenario.standby.addRule(
        request -> headNames.contains(request.name()), StoreFault.FAIL, Duration.ZERO);
    SimulatedProcess importer = world.startProcess("importer");
    var writer = new DirectStoreWriter(StoreInspector.createWorkers(importer, importer.getStore()));
    List<CompletableFuture<ImportStatus>> statuses =
        keys.stream()
            .map(
                key ->
                    writer.importKey(key, 1, transaction -> transaction.put("entry", new byte[1])))
            .toList();
    world.waitUntil(() -> statuses.stream().allMatch(CompletableFuture::isDone), TIMEOUT);
    assertThat(statuses).allMatch(status -> status.join() == ImportStatus.CREATED);
    world.runFor(SHIPPING_TIME);
    assertThat(scenario.standby.getObjects().keySet()).doesNotContainAnyElementsOf(headNames);
  }

  private void stopReplicator() {
    replicator.crash();
    world.runFor(Duration.ofSeconds(1));
    scenario.standby.heal();
  }
}
