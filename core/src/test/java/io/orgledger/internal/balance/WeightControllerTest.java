package io.orgledger.internal.balance;

import static io.orgledger.internal.balance.Fleets.createMembers;
import static io.orgledger.internal.balance.Fleets.createRule;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.balance.WeightController.Decision;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LoadReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WeightControllerTest {
  private static final YieldRule IDLE_FLEET = createRule(100, 1, 30);

  private final WeightController controller = new WeightController();

  @BeforeEach
  void finishWarmUp() {
    assertThat(runPeriods(30, IDLE_FLEET, fraction -> 500)).isEmpty();
    runPeriods(1, IDLE_FLEET, fraction -> 1);
  }

  private boolean hasDominantKey;

  @Test
  void ignoresDelayOfTwoPeriods() {
    for (int count = 0; count < 10; count++) {
      runPeriods(2, IDLE_FLEET, fraction -> 900);
      runPeriods(2, IDLE_FLEET, fraction -> 1);
    }

    assertThat(controller.getFraction()).isEqualTo(1);
  }

  @Test
  void toleratesModerateDelayForNineteenPeriods() {
    for (int count = 0; count < 10; count++) {
      assertThat(runPeriods(19, IDLE_FLEET, fraction -> 40)).isEmpty();
      runPeriods(19, IDLE_FLEET, fraction -> 1);
    }

    assertThat(runPeriods(20, IDLE_FLEET, fraction -> 40)).containsExactly(19);
  }

  @Test
  void keepsLogOfFloodedReplicaWhoseCoreIsBusyWithPackets() {
    var flooded =
        new LoadSampler.Period(1, 600_000, 200_000, /* cpuPercent= */ 20, /* loadPercent= */ 100);

    for (int count = 0; count < 20; count++) {
      assertThat(controller.finishPeriod(flooded, IDLE_FLEET, /* hasDominantKey= */ true))
          .isNotEqualTo(Decision.REDUCE_AND_SEAL);
    }
    assertThat(controller.isWithdrawn()).isTrue();
  }

  @Test
  void keepsWeightUnlessPeersCanTakeTheKeys() {
    for (YieldRule fleet :
        List.of(
            createRule(100, 15, 30),
            createRule(100, 1, 85),
            createRule(100, 1, 30, createMembers(40, 1, LoadClass.NORMAL, /* weight= */ 0.5)),
            createRule(100, 1, 30, createMembers(1, Member.State.SEALED)),
            createRule(100, 1, 30, createMembers(25, 1, LoadClass.IMPAIRED, /* weight= */ 1)))) {
      assertThat(runPeriods(100, fleet, fraction -> 500)).as("%s", fleet).isEmpty();
    }
  }

  @Test
  void keepsWeightBesideOverloadedPeersWithoutClaims() {
    assertThat(runPeriods(100, createRuleWithoutClaims(2), fraction -> 500)).isEmpty();
    assertThat(runPeriods(3, createRuleWithoutClaims(1), fraction -> 500)).hasSize(1);
  }

  @Test
  void doublesTheIdleWaitAfterEachReturnThatOverloads() {
    for (int waitPeriodCount : new int[] {3, 6, 12}) {
      assertThat(runPeriods(6, IDLE_FLEET, fraction -> 500)).isNotEmpty();
      assertThat(controller.restoreIfIdle(waitPeriodCount - 1)).isEqualTo(Decision.KEEP);
      assertThat(controller.restoreIfIdle(waitPeriodCount)).isEqualTo(Decision.INCREASE);
      assertThat(controller.getFraction()).isEqualTo(1);
      assertThat(controller.isWithdrawn()).isFalse();
    }
  }

  @Test
  void settlesAtTheLoadThatTheReplicaCanCarry() {
    // A queue whose utilization is 1 at 0.3 of the keys.
    DoubleUnaryOperator delay = fraction -> fraction >= 0.3 ? 500 : 1 / (1 - fraction / 0.3);
    runPeriods(300, IDLE_FLEET, delay);

    assertThat(runPeriods(10_000, IDLE_FLEET, delay)).isEmpty();
    assertThat(controller.getFraction()).isBetween(0.15, 0.3);
  }

  @Test
  void doublesTheWaitAfterEachIncreaseThatOverloads() {
    List<Integer> changes = runPeriods(8000, IDLE_FLEET, fraction -> fraction > 0.9 ? 50 : 1);

    assertThat(changes.stream().filter(period -> period < 1000)).hasSizeGreaterThan(10);
    assertThat(changes.stream().filter(period -> period >= 4200)).hasSizeBetween(3, 6);
  }

  @Test
  void restoresWeightOnceThePeersAreAsSlow() {
    runPeriods(3, IDLE_FLEET, fraction -> 200);
    assertThat(controller.getFraction()).isEqualTo(0.25);

    runPeriods(70, createRule(100, 200, 100), fraction -> 200);

    assertThat(controller.getFraction()).isEqualTo(1);
  }

  @Test
  void sealsOnceWhenStarvedAndAsksForRequestsOnlyAtFullWeight() {
    var starved =
        new LoadSampler.Period(1, 600_000, 200_000, /* cpuPercent= */ 10, /* loadPercent= */ 100);
    List<Decision> decisions = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      decisions.add(controller.finishPeriod(starved, IDLE_FLEET, hasDominantKey));
    }
    assertThat(decisions).filteredOn(Decision.KEEP::equals).hasSize(19);
    assertThat(decisions.get(2)).isEqualTo(Decision.REDUCE_AND_SEAL);

    runPeriods(129, IDLE_FLEET, fraction -> 1);
    assertThat(controller.getFraction()).isBetween(0.5, 0.99);
    assertThat(controller.isWithdrawn()).isTrue();
    runPeriods(1, IDLE_FLEET, fraction -> 1);
    assertThat(controller.isWithdrawn()).isFalse();
  }

  @Test
  void keepsWeightIfOverloadEndsWithItsRelayedKeys() {
    runPeriods(40, IDLE_FLEET, fraction -> 1);
    controller.onBecameBusy();

    assertThat(runPeriods(5, IDLE_FLEET, fraction -> 200)).isEmpty();
    assertThat(runPeriods(20, IDLE_FLEET, fraction -> 1)).isEmpty();
  }

  @Test
  void withdrawsWithFirstReductionIfSaturatedByDominantKey() {
    runPeriods(40, IDLE_FLEET, fraction -> 1);
    controller.onBecameBusy();
    hasDominantKey = true;

    assertThat(runPeriods(3, IDLE_FLEET, fraction -> 200)).hasSize(1);
    assertThat(controller.isWithdrawn()).isTrue();
  }

  @Test
  void shedsOntoBusyPeersOnlyForDominantKeyInLargeFleet() {
    YieldRule largeFleet = createRule(400, 30, 90);
    YieldRule smallFleet = createRule(3, 30, 90);

    assertThat(runPeriods(60, largeFleet, fraction -> 500)).isEmpty();
    hasDominantKey = true;
    assertThat(runPeriods(60, smallFleet, fraction -> 500)).isEmpty();
    assertThat(runPeriods(3, largeFleet, fraction -> 500)).hasSize(1);
  }

  @Test
  void reducesWeightDuringWarmUpIfShortOfCpu() {
    var coldController = new WeightController();
    var period =
        new LoadSampler.Period(1, 120_000, 20_000, /* cpuPercent= */ 14, /* loadPercent= */ 70);

    for (int count = 0; count < 6; count++) {
      coldController.finishPeriod(period, IDLE_FLEET, /* hasDominantKey= */ false);
    }

    assertThat(coldController.isWithdrawn()).isTrue();
  }

  @Test
  void claimsTwoPeriodsBeforeReduction() {
    assertThat(runPeriods(17, IDLE_FLEET, fraction -> 40)).isEmpty();
    assertThat(controller.findClaim()).isNull();
    assertThat(runPeriods(1, IDLE_FLEET, fraction -> 40)).isEmpty();
    assertThat(controller.findClaim()).isEqualTo(LoadClass.IMPAIRED);
    assertThat(runPeriods(2, IDLE_FLEET, fraction -> 40)).containsExactly(1);
    assertThat(controller.findClaim()).isNull();
  }

  private static YieldRule createRuleWithoutClaims(int overloadedCount) {
    List<LoadReport> loads = new ArrayList<>(IDLE_FLEET.peerLoads().subList(overloadedCount, 8));
    loads.addAll(createRule(100, 100, 100).peerLoads().subList(0, overloadedCount));
    return new YieldRule(Fleets.OWN_LOG_ID, 1, IDLE_FLEET.others(), loads, /* hasClaims= */ false);
  }

  /** Returns the periods in which the fraction changed. The replica has a whole core. */
  private List<Integer> runPeriods(int count, YieldRule fleet, DoubleUnaryOperator delayMillis) {
    List<Integer> changes = new ArrayList<>();
    for (int period = 0; period < count; period++) {
      int micros = (int) (1000 * delayMillis.applyAsDouble(controller.getFraction()));
      if (controller.finishPeriod(
              new LoadSampler.Period(1, micros, micros, 100, 100), fleet, hasDominantKey)
          != Decision.KEEP) {
        changes.add(period);
      }
    }
    return changes;
  }
}
