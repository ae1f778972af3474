package io.orgledger.internal.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.balance.WeightController.Fleet;
import io.orgledger.internal.proto.LoadReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WithdrawalControllerTest {
  private static final Fleet CALM_FLEET = createFleet(100, 1, 50);

  private final WithdrawalController controller = new WithdrawalController();

  @ParameterizedTest
  @CsvSource({
    "8, 10, 70, 0, 1, true",
    "7, 1, 50, 0, 0, false",
    "100, 11, 50, 0, 0, false",
    "100, 1, 71, 0, 0, false",
    "100, 1, 50, 0.195, 0, false",
    "100, 1, 50, 0, 2, false"
  })
  void withdrawsOnlyIfPeersCanTakeTheRequests(
      int memberCount,
      int delayMillis,
      int cpuPercent,
      double withdrawnShare,
      int backloggedNeighborCount,
      boolean isExpected) {
    Fleet fleet = createFleet(memberCount, delayMillis, cpuPercent);

    assertThat(controller.tryWithdraw(fleet, withdrawnShare, backloggedNeighborCount))
        .isEqualTo(isExpected);
  }

  @Test
  void doublesTheDurationWhileTheBacklogRecurs() {
    List<Integer> durations = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      durations.add(measureWithdrawal());
    }
    for (int period = 0; period < 320; period++) {
      controller.finishPeriod(CALM_FLEET, 0);
    }
    durations.add(measureWithdrawal());

    assertThat(durations).containsExactly(20, 40, 80, 160, 320, 320, 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 75, 0.25, true", "1, 50, 0.26, false", "11, 50, 0, false", "1, 76, 0, false"})
  void returnsEarlyIfTheFleetIsOverloaded(
      int delayMillis, int cpuPercent, double withdrawnShare, boolean isExpected) {
    assertThat(controller.tryWithdraw(CALM_FLEET, 0, 0)).isTrue();

    controller.finishPeriod(createFleet(100, delayMillis, cpuPercent), withdrawnShare);

    assertThat(controller.isWithdrawn()).isEqualTo(isExpected);
  }

  private int measureWithdrawal() {
    assertThat(controller.tryWithdraw(CALM_FLEET, 0, 0)).isTrue();
    int periodCount = 0;
    for (; controller.isWithdrawn(); periodCount++) {
      controller.finishPeriod(CALM_FLEET, 0);
    }
    return periodCount;
  }

  private static Fleet createFleet(int memberCount, int delayMillis, int cpuPercent) {
    LoadReport load =
        LoadReport.newBuilder()
            .setQueueDelayMicros(1000 * delayMillis)
            .setCpuPercent(cpuPercent)
            .build();
    return new Fleet(Collections.nCopies(8, load), 1.0 / memberCount, 0, /* isRecovering= */ false);
  }
}
