package io.orgledger.testkit.simulation.recovery;

import io.orgledger.api.Application;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Repeats the rare timings of {@link RecoverySimulation} around an accepted zonal loss. */
@Tag("slow")
class AcceptedLossRecoveryTest {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

  @Test
  void copiesNoDroppedWriteToStandby() {
    for (long seed = 1; seed <= 12; seed++) {
      var sampler = new Sampler(new SplittableRandom(seed));
      var accounts = new Accounts(sampler, new CreditModel(), new PaymentProvider());
      SimulatedRegion region = startRegion(sampler, Map.of());
      var loss = new AcceptedZonalLoss(region, sampler);
      loss.attachReplicas();
      var standby = new RegionStandby(region, Duration.ofSeconds(1));
      loss.loseWrites(
          () -> {
            while (!standby.isCopyingKeys()) {
              sendEvents(region, accounts);
            }
            for (int count = sampler.random().nextInt(5, 60); count > 0; count--) {
              sendEvents(region, accounts);
            }
          });
      sendEvents(region, accounts);
      Accounts.ORGS.forEach(org -> accounts.resendWrites(region, org));
      standby.waitForCut();
      standby.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE);

      SimulatedRegion promoted = startRegion(sampler, standby.store.getObjects());
      Accounts.ORGS.forEach(org -> accounts.resendWrites(promoted, org));
      accounts.checkAccounts(promoted);
    }
  }

  private static void sendEvents(SimulatedRegion region, Accounts accounts) {
    Accounts.ORGS.forEach(org -> accounts.addEvent(region, org));
    region.world.runFor(WRITE_INTERVAL);
  }

  @Test
  void completesTransferWhoseCompletionIsDropped() {
    for (long seed = 1; seed <= 4; seed++) {
      var sampler = new Sampler(new SplittableRandom(seed));
      var credit = new CreditModel();
      var accounts = new Accounts(sampler, credit, new PaymentProvider());
      SimulatedRegion region = startRegion(sampler, Map.of());
      Accounts.WALLETS.forEach(org -> credit.resetBalance(region, org, "credit"));
      var loss = new AcceptedZonalLoss(region, sampler);
      loss.attachReplicas();
      loss.loseWrites(
          () -> {
            for (int count = 0; count < 200; count++) {
              accounts.addTransfer(region, sampler.sampleElement(Accounts.WALLETS));
            }
          });

      credit.adoptBalances(region, Accounts.WALLETS);
    }
  }

  /**
   * Without {@code objects} the cluster is new. Otherwise it starts after its primary has ended.
   */
  private static SimulatedRegion startRegion(Sampler sampler, Map<String, Found> objects) {
    var cluster = new Found(FeatureLevelStore.encodeRecord(RegionStandby.createRecord(1)), "");
    return new SimulatedRegion(
        sampler,
        Application.newBuilder()
            .addAll(Ledger.newApplication(new PaymentProvider()))
            .addAll(Transfers.newApplication())
            .build(),
        objects.isEmpty() ? Map.of(ObjectNames.CLUSTER, cluster) : objects,
        SimulatedWorld.START_WALL_MILLIS + (objects.isEmpty() ? 0 : 600_000));
  }
}
