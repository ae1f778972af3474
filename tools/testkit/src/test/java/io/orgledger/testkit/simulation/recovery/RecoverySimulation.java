package io.orgledger.testkit.simulation.recovery;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.Application;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One seed of a ledger that passes through three regions. It gets events, invoices, transfers,
 * jobs, restores and erasures in each, and may accept a zonal loss. A lossless, lossy or incomplete
 * promotion leads to the next region.
 */
public final class RecoverySimulation {
  private static final int PROMOTION_COUNT = 2;

  private final Sampler sampler;
  private final PaymentProvider provider = new PaymentProvider();
  private final CreditModel credit = new CreditModel();
  private final FeedConsumer feed = new FeedConsumer();
  private final ErasedSender erasedSender = new ErasedSender(credit);
  private final Accounts accounts;
  private final Application application;
  private final List<Step> steps = new ArrayList<>();
  private SimulatedRegion region;
  private boolean mayLackRecords;

  /** What a run has covered. A zonal loss counts only if it has dropped an acknowledged event. */
  public enum Step {
    RESTORE,
    ERASURE,
    ZONAL_LOSS,
    LOSSLESS_PROMOTION,
    LOSSY_PROMOTION,
    REFUSED_PROMOTION,
    INCOMPLETE_PROMOTION,
    FEED_REWIND
  }

  private RecoverySimulation(long seed) {
    sampler = new Sampler(new SplittableRandom(seed));
    accounts = new Accounts(sampler, credit, provider);
    application =
        Application.newBuilder()
            .addAll(Ledger.newApplication(provider))
            .addAll(Transfers.newApplication())
            .build();
    var cluster = new Found(FeatureLevelStore.encodeRecord(RegionStandby.createRecord(1)), "");
    region =
        new SimulatedRegion(
            sampler,
            application,
            Map.of(ObjectNames.CLUSTER, cluster),
            SimulatedWorld.START_WALL_MILLIS);
  }

  /** Runs {@code seed}, and returns its steps in their order. Throws at a violation. */
  public static List<Step> run(long seed) {
    var simulation = new RecoverySimulation(seed);
    try {
      simulation.runRegions();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed %d: %s, after %s".formatted(seed, e, simulation.steps), e);
    }
    return simulation.steps;
  }

  private void runRegions() {
    Accounts.ORGS.forEach(org -> accounts.setUpAccount(region, org));
    erasedSender.setUpSender(region);
    for (int count = 0; count < PROMOTION_COUNT; count++) {
      runRegion(
          sampler.sampleElement(
              List.of(Step.LOSSLESS_PROMOTION, Step.LOSSY_PROMOTION, Step.INCOMPLETE_PROMOTION)));
    }
    runLoad();
    accounts.checkJobs(region);
    checkRegion(/* standby= */ null);
    check(provider.getChargeCount() > 0 && credit.getTransferCount() > 0, "the run had no load");
    if (feed.getRewindCount() > 0) {
      steps.add(Step.FEED_REWIND);
    }
  }

  private void runRegion(Step promotion) {
    Duration applyInterval = sampler.sampleMillis(500, 20_000);
    // Without a standby, a webhook does not wait for the cut, and can precede a loss.
    RegionStandby standby =
        sampler.sampleBoolean(0.5) ? new RegionStandby(region, applyInterval) : null;
    runLoad();
    if (sampler.sampleBoolean(0.6)) {
      acceptZonalLoss();
      runLoad();
    }
    if (standby == null) {
      standby = new RegionStandby(region, applyInterval);
    }
    standby.waitForCut();
    if (sampler.sampleBoolean(0.5)) {
      checkRegion(standby);
    }
    if (promotion == Step.LOSSLESS_PROMOTION) {
      promoteWithPrimary(standby);
    } else {
      promoteWithoutPrimary(standby, promotion == Step.INCOMPLETE_PROMOTION);
    }
  }

  private void runLoad() {
    for (int count = sampler.random().nextInt(15, 40); count > 0; count--) {
      switch (sampler.random().nextInt(24)) {
        case 0 -> region.replaceReplica();
        case 1 -> region.world.advanceWallClocks(Duration.ofSeconds(40));
        case 2 -> feed.readChanges(region);
        case 3 -> erasedSender.sendWrites(region);
        case 4 -> {
          erasedSender.eraseSender(region);
          steps.add(Step.ERASURE);
        }
        case 5, 6 -> {
          if (accounts.restoreAccount(region, mayLackRecords)) {
            steps.add(Step.RESTORE);
          }
        }
        case 7 -> accounts.addIdleJob(region);
        case 8, 9 -> region.world.runFor(sampler.sampleMillis(100, 5000));
        default -> accounts.sendRandomWrite(region);
      }
    }
  }

  private void sendLastWrites(Duration duration) {
    long endNanos = region.world.getNanos() + duration.toNanos();
    for (int count = 0; count < 60 && region.world.getNanos() < endNanos; count++) {
      accounts.sendRandomWrite(region);
      region.world.runFor(duration.dividedBy(30));
    }
  }

  private void acceptZonalLoss() {
    credit.checkBalances(region);
    var loss = new AcceptedZonalLoss(region, sampler);
    loss.attachReplicas();
    // These keys become idle at about the time of the loss.
    for (int count = 0; count < 10; count++) {
      accounts.addIdleJob(region);
      region.world.runFor(sampler.sampleMillis(100, 600));
    }
    region.world.runFor(Duration.ofSeconds(3));
    accounts.markJobsDurable();
    mayLackRecords = true;
    loss.loseWrites(() -> sendLastWrites(sampler.sampleMillis(500, 3000)));
    if (accounts.hasLostEvent(region)) {
      steps.add(Step.ZONAL_LOSS);
    }
    // Only a transfer of the last seconds can lose one side.
    continueAfterLoss(credit.getUnsettledAmount());
  }

  private void promoteWithPrimary(RegionStandby standby) {
    sendLastWrites(Duration.ofSeconds(1));
    int fault = sampler.random().nextInt(4);
    if (fault > 0) {
      standby.stopReplicator();
      region.world.runFor(Duration.ofSeconds(1));
    }
    if (fault == 1) {
      // The receiver has few writes, so the inbox may have no record that reveals its absence.
      standby.removeKey(
          sampler.sampleBoolean(0.7)
              ? ErasedSender.RECEIVER_ORG
              : sampler.sampleElement(Accounts.ORGS));
    }
    Promotion.Report report = fault > 1 ? promoteDamagedStandby(standby) : null;
    if (report == null) {
      report = standby.expectPromotion(/* hasPrimary= */ true, PromotionLosses.NONE);
    }
    check(!report.origin().getIsLossy(), "wrong report: %s", report);
    startNextRegion(standby, Step.LOSSLESS_PROMOTION);
    accounts.checkAccounts(region);
    credit.checkBalances(region);
  }

  /** Returns null if the promotion has refused the damage, which is then repaired. */
  private Promotion.@Nullable Report promoteDamagedStandby(RegionStandby standby) {
    Runnable repair = standby.damageHistory(sampler);
    RegionStandby.Outcome outcome =
        standby.runPromotion(/* hasPrimary= */ true, PromotionLosses.NONE);
    if (outcome.report() == null) {
      check(
          !region.getClusterRecord().hasSuccessor(),
          "a promotion has fenced the primary, and then fails: %s",
          outcome.failure());
      steps.add(Step.REFUSED_PROMOTION);
      repair.run();
    }
    return outcome.report();
  }

  private void promoteWithoutPrimary(RegionStandby standby, boolean isIncomplete) {
    String missingOrg = sampler.sampleElement(Accounts.WALLETS);
    if (isIncomplete) {
      // A promotion notices the missing key by its records in the inbox.
      standby.stopReplicator();
      standby.startReplicator(Duration.ofHours(1));
      standby.waitForCut();
    }
    accounts.addTransfer(region, missingOrg);
    standby.waitForCut();
    accounts.markJobsDurable();
    sendLastWrites(sampler.sampleMillis(1000, 8000));
    standby.stopReplicator();
    sendLastWrites(sampler.sampleMillis(100, 2000));
    region.world.runFor(sampler.sampleMillis(1000, 12_000));
    feed.readChanges(region);
    if (isIncomplete) {
      standby.removeKey(missingOrg);
    }
    var losses = new PromotionLosses(isIncomplete, /* discardsHistory= */ false);
    if (sampler.sampleBoolean(0.3)) {
      standby.interruptLossyPromotion(losses);
      check(
          standby.runPromotion(/* hasPrimary= */ true, PromotionLosses.NONE).report() == null,
          "a promotion with the primary has finished a lossy one");
    }
    Promotion.Report report = standby.expectPromotion(/* hasPrimary= */ false, losses);
    check(report.origin().getIsLossy(), "wrong report: %s", report);
    // The standby rebuilds a key whose records are all in its inbox.
    boolean lacksKey = report.incompleteKeys().contains(missingOrg);
    startNextRegion(standby, lacksKey ? Step.INCOMPLETE_PROMOTION : Step.LOSSY_PROMOTION);
    if (lacksKey) {
      accounts.setUpAccount(region, missingOrg);
    }
    continueAfterLoss(lacksKey ? Long.MAX_VALUE : 0);
  }

  private void startNextRegion(RegionStandby standby, Step promotion) {
    steps.add(promotion);
    region =
        new SimulatedRegion(
            sampler, application, standby.store.getObjects(), region.world.getWallMillis() + 1000);
  }

  /** {@code maxCreditChange} bounds the change that the loss may make to the sum of all credit. */
  private void continueAfterLoss(long maxCreditChange) {
    long creditChange = credit.adoptBalances(region, Accounts.WALLETS);
    check(
        Math.abs(creditChange) <= maxCreditChange,
        "credit: the loss changes the sum by %d, over %d",
        creditChange,
        maxCreditChange);
    erasedSender.setUpSender(region);
    accounts.resendWrites(region);
    accounts.checkAccounts(region);
    credit.checkBalances(region);
  }

  private void checkRegion(@Nullable RegionStandby standby) {
    credit.checkBalances(region);
    erasedSender.checkErasure(region, standby);
    feed.checkCopy(region, accounts, mayLackRecords);
    accounts.checkAccounts(region);
    region.checkBucket();
  }
}
