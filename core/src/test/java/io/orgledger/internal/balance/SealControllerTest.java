package io.orgledger.internal.balance;

import static io.orgledger.internal.balance.Fleets.createRule;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SealControllerTest {
  private static final YieldRule IDLE_FLEET = createRule(3, 1, 30);
  private static final YieldRule OVERLOADED_FLEET = createRule(3, 50, 100);

  private final SealController controller = new SealController();

  @Test
  void rejoinsOverloadedPeersAndWaitsLongerBeforeEachFurtherSeal() {
    assertThat(countPeriodsUntilChange(IDLE_FLEET)).isEqualTo(2);
    assertThat(countPeriodsUntilChange(OVERLOADED_FLEET)).isEqualTo(10);
    assertThat(countPeriodsUntilChange(IDLE_FLEET)).isEqualTo(61);
    assertThat(countPeriodsUntilChange(OVERLOADED_FLEET)).isEqualTo(10);
    assertThat(countPeriodsUntilChange(IDLE_FLEET)).isEqualTo(121);
  }

  private int countPeriodsUntilChange(YieldRule rule) {
    boolean wasYielding = controller.isYielding();
    int periodCount = 0;
    for (; controller.isYielding() == wasYielding && periodCount < 1000; periodCount++) {
      controller.finishPeriod(/* hasFault= */ true, /* weightFraction= */ 1, rule);
      controller.onTick(/* hasFault= */ true, /* hasLiveLog= */ !wasYielding);
    }
    return periodCount;
  }
}
