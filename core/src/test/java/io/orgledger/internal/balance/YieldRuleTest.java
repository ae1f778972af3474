package io.orgledger.internal.balance;

import static io.orgledger.internal.balance.Fleets.OWN_LOG_ID;
import static io.orgledger.internal.balance.Fleets.createMembers;
import static io.orgledger.internal.balance.Fleets.createRule;
import static io.orgledger.internal.placement.LoadClass.IMPAIRED;
import static io.orgledger.internal.placement.LoadClass.STARVED;
import static io.orgledger.internal.placement.LoadClass.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LoadReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YieldRuleTest {
  @ParameterizedTest
  @CsvSource({
    "3, 1, 50, IMPAIRED, 1, true",
    "3, 1, 51, IMPAIRED, 1, false",
    "3, 1, 60, IMPAIRED, 0.5, true",
    "3, 1, 100, STARVED, 1, true",
    "3, 11, 10, STARVED, 1, false",
    "1, 0, 0, STARVED, 1, false"
  })
  void yieldsOnlyWhatThePeersCanTake(
      int memberCount,
      int delayMillis,
      int cpuPercent,
      LoadClass claim,
      double fraction,
      boolean isExpected) {
    assertThat(createRule(memberCount, delayMillis, cpuPercent).mayYield(claim, fraction))
        .isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 30, 1", "3, 2, 40, 0", "400, 200, 30, 80", "400, 40, 70, 25"})
  void admitsTheFirstOfSimultaneousClaims(
      int memberCount, int claimCount, int cpuPercent, int expectedCount) {
    List<Integer> admittedRanks =
        IntStream.range(0, claimCount)
            .filter(
                rank -> {
                  List<Member> claimants =
                      createMembers(claimCount, OWN_LOG_ID - rank, IMPAIRED, 1).stream()
                          .filter(member -> member.logId() != OWN_LOG_ID)
                          .toList();
                  return createRule(memberCount, 1, cpuPercent, claimants).mayYield(IMPAIRED, 1);
                })
            .boxed()
            .toList();

    assertThat(admittedRanks).isEqualTo(IntStream.range(0, expectedCount).boxed().toList());
  }

  @Test
  void ordersClaimsByUrgency() {
    YieldRule withdrawn = createRule(100, 1, 30, createMembers(20, 1, WITHDRAWN, 1));
    YieldRule impaired = createRule(100, 1, 30, createMembers(20, 1, IMPAIRED, 1));
    YieldRule starved = createRule(100, 1, 30, createMembers(20, OWN_LOG_ID + 1, STARVED, 1));

    assertThat(withdrawn.mayYield(WITHDRAWN, 1)).isFalse();
    assertThat(withdrawn.mayYield(IMPAIRED, 1)).isTrue();
    assertThat(impaired.mayYield(IMPAIRED, 1)).isFalse();
    assertThat(impaired.mayYield(STARVED, 1)).isTrue();
    assertThat(starved.mayYield(IMPAIRED, 1)).isFalse();
  }

  @Test
  void sealsNoStarvedSurvivorOfMassFailure() {
    YieldRule afterDrain = createRule(400, 1, 30, createMembers(1, Member.State.SEALED));
    YieldRule afterFailure = createRule(400, 1, 30, createMembers(133, Member.State.SEALED));

    assertThat(afterDrain.mayYield(STARVED, 1)).isTrue();
    assertThat(afterFailure.mayYield(STARVED, 1)).isFalse();
  }

  @Test
  void expectsNoGrowthOfOtherProcessesLoad() {
    LoadReport load = LoadReport.newBuilder().setCpuPercent(60).setForeignCpuPercent(50).build();
    YieldRule dedicated = createRule(2, 1, 60);
    YieldRule shared =
        new YieldRule(OWN_LOG_ID, 1, dedicated.others(), List.of(load), /* hasClaims= */ true);

    assertThat(dedicated.mayYield(IMPAIRED, 1)).isFalse();
    assertThat(shared.mayYield(IMPAIRED, 1)).isTrue();
  }

  @Test
  void countsClaimThatEarlierReleaseHasPassedOnAsWithdrawal() {
    Member copy = createMembers(1, 1, WITHDRAWN, 1).get(0);
    Member original = createMembers(1, 1, IMPAIRED, 1).get(0);

    for (Member merged : List.of(copy.merge(original), original.merge(copy))) {
      assertThat(createRule(3, 1, 10, List.of(merged)).mayYield(IMPAIRED, 1)).isFalse();
    }
  }

  @Test
  void countsTheLoadOfDrainingMembers() {
    assertThat(createRule(3, 1, 30, createMembers(1, Member.State.DRAINING)).mayYield(IMPAIRED, 1))
        .isFalse();
  }
}
