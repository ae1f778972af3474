package io.orgledger.internal.balance;

import static io.orgledger.internal.balance.Fleets.createMembers;
import static io.orgledger.internal.balance.Fleets.createRule;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.placement.LoadClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WithdrawalControllerTest {
  private static final YieldRule CALM_FLEET = createRule(100, 1, 50);

  private final WithdrawalController controller = new WithdrawalController();

  @ParameterizedTest
  @CsvSource({
    "8, 10, 65, 0, 1, true",
    "8, 10, 66, 0, 1, false",
    "7, 1, 50, 0, 0, false",
    "100, 11, 50, 0, 0, false",
    "100, 1, 75, 0, 0, false",
    "100, 1, 50, 20, 0, false",
    "100, 1, 50, 0, 2, false"
  })
  void withdrawsOnlyIfPeersCanTakeTheRequests(
      int memberCount,
      int delayMillis,
      int cpuPercent,
      int withdrawnCount,
      int backloggedNeighborCount,
      boolean isExpected) {
    YieldRule rule =
        createRule(
            memberCount,
            delayMillis,
            cpuPercent,
            createMembers(withdrawnCount, 1, LoadClass.WITHDRAWN, 1));

    assertThat(controller.tryWithdraw(rule, backloggedNeighborCount, /* isSaturated= */ false))
        .isEqualTo(isExpected);
  }

  @Test
  void doublesTheDurationWhileTheBacklogRecurs() {
    List<Integer> durations = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      durations.add(measureWithdrawal());
    }
    for (int period = 0; period < 320; period++) {
      controller.finishPeriod(CALM_FLEET);
    }
    durations.add(measureWithdrawal());

    assertThat(durations).containsExactly(20, 40, 80, 160, 320, 320, 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 80, 19, true", "1, 50, 20, false", "11, 50, 0, false", "1, 81, 0, false"})
  void returnsEarlyIfTheFleetIsOverloaded(
      int delayMillis, int cpuPercent, int withdrawnCount, boolean isExpected) {
    assertThat(controller.tryWithdraw(CALM_FLEET, 0, /* isSaturated= */ false)).isTrue();

    controller.finishPeriod(
        createRule(
            100,
            delayMillis,
            cpuPercent,
            createMembers(withdrawnCount, 1, LoadClass.WITHDRAWN, 1)));

    assertThat(controller.isWithdrawn()).isEqualTo(isExpected);
  }

  @Test
  void ranksSaturatedReplicaBeforeThoseThatAreOnlyDelayed() {
    YieldRule busy = createRule(100, 1, 85, createMembers(20, 1, LoadClass.WITHDRAWN, 1));
    YieldRule starved = createRule(100, 1, 50, createMembers(20, 1, LoadClass.STARVED, 1));

    assertThat(controller.tryWithdraw(starved, 0, /* isSaturated= */ true)).isFalse();
    assertThat(controller.tryWithdraw(busy, 0, /* isSaturated= */ true)).isTrue();
    controller.finishPeriod(busy);
    assertThat(controller.isWithdrawn()).isTrue();
    controller.finishPeriod(createRule(100, 11, 85));
    assertThat(controller.isWithdrawn()).isFalse();
  }

  @Test
  void returnsAfterThreeIdlePeriods() {
    assertThat(controller.tryWithdraw(CALM_FLEET, 0, /* isSaturated= */ false)).isTrue();

    controller.returnIfIdle(2);
    assertThat(controller.isWithdrawn()).isTrue();
    controller.returnIfIdle(3);
    assertThat(controller.isWithdrawn()).isFalse();
  }

  private int measureWithdrawal() {
    assertThat(controller.tryWithdraw(CALM_FLEET, 0, /* isSaturated= */ false)).isTrue();
    int periodCount = 0;
    for (; controller.isWithdrawn(); periodCount++) {
      controller.finishPeriod(CALM_FLEET);
    }
    return periodCount;
  }
}
