package io.orgledger.internal.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.balance.RequestCounter.KeyRate;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.KeyAssignment;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyPinsTest {
  private static final long KEY_HASH = 7;
  private static final int PEER_RATE = 300;
  private static final List<Long> SUCCESSORS = List.of(21L, 22L);

  private final KeyPins pins = new KeyPins();

  @Test
  void pinsKeyFromTwiceThePeerRateUntilTenPeriodsAtThatRate() {
    runPeriods(20, 2 * PEER_RATE, /* isDelayed= */ false);
    assertThat(pins.getPinnedKeyHashes()).isEmpty();

    runPeriods(1, 2 * PEER_RATE + 1, /* isDelayed= */ false);
    runPeriods(20, PEER_RATE + 1, /* isDelayed= */ false);
    runPeriods(9, PEER_RATE, /* isDelayed= */ false);
    assertThat(pins.getPinnedKeyHashes()).containsExactly(KEY_HASH);

    runPeriods(1, PEER_RATE, /* isDelayed= */ false);
    assertThat(pins.getPinnedKeyHashes()).isEmpty();
  }

  @Test
  void assignsEachKeyToAnotherSuccessorAndKeepsTheRest() {
    pins.finishPeriod(
        List.of(new KeyRate(1, 3000), new KeyRate(2, 2000), new KeyRate(3, 1000)),
        PEER_RATE,
        /* isDelayed= */ false);

    assertThat(pins.assignAllKeys(SUCCESSORS))
        .containsExactly(new KeyAssignment(1, 21, 0), new KeyAssignment(2, 22, 0));
    assertThat(pins.getPinnedKeyHashes()).containsExactly(3L);
  }

  @Test
  void pinsAssignedKeyAgainOnlyIfItIsStillHeldAfterTheAssignment() {
    runPeriods(1, 9000, /* isDelayed= */ true);
    assertThat(pins.assignMovableKeys(SUCCESSORS, /* isDelayed= */ false)).hasSize(1);

    runPeriods(9, 9000, /* isDelayed= */ true);
    assertThat(pins.getPinnedKeyHashes()).isEmpty();

    runPeriods(1, 9000, /* isDelayed= */ true);
    assertThat(pins.getAssignments()).isEmpty();
    assertThat(pins.getPinnedKeyHashes()).containsExactly(KEY_HASH);
  }

  @Test
  void movesAdoptedKeyOnlyForDelay() {
    pins.adoptKey(new KeyAssignment(KEY_HASH, 1, 6));
    runPeriods(5, 9000, /* isDelayed= */ false);

    assertThat(pins.assignMovableKeys(SUCCESSORS, /* isDelayed= */ false)).isEmpty();
    assertThat(pins.assignMovableKeys(SUCCESSORS, /* isDelayed= */ true)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 5, 1", "1, 10, 2", "6, 320, 7", "7, 320, 7", "-1, 5, 1"})
  void doublesTheStayForEachHolderThatTheKeyHasAlwaysDelayed(
      int failureCount, int periodCount, int expectedFailureCount) {
    pins.adoptKey(new KeyAssignment(KEY_HASH, 1, failureCount));

    runPeriods(periodCount - 1, 90_000, /* isDelayed= */ true);
    assertThat(pins.assignMovableKeys(SUCCESSORS, /* isDelayed= */ true)).isEmpty();

    runPeriods(1, 90_000, /* isDelayed= */ true);
    assertThat(pins.assignMovableKeys(SUCCESSORS, /* isDelayed= */ true))
        .containsExactly(new KeyAssignment(KEY_HASH, 21, expectedFailureCount));
  }

  @Test
  void endsAssignmentOnceItsSuccessorHasPinnedTheKey() {
    runPeriods(1, 9000, /* isDelayed= */ true);
    assertThat(pins.assignAllKeys(SUCCESSORS)).hasSize(1);
    Member successor = new Member(21, "b", 1, "host:1", Member.State.JOINED);

    pins.closeAssignments(successor);
    assertThat(pins.getAssignments()).hasSize(1);

    pins.closeAssignments(
        successor.withAdvertisement(
            new Advertisement(1, 1, 1, List.of(KEY_HASH), List.of(), LoadClass.NORMAL)));
    runPeriods(1, 9000, /* isDelayed= */ true);
    assertThat(pins.getAssignments()).isEmpty();
    assertThat(pins.getPinnedKeyHashes()).isEmpty();
  }

  private void runPeriods(int count, int requestsPerSecond, boolean isDelayed) {
    for (int period = 0; period < count; period++) {
      pins.finishPeriod(List.of(new KeyRate(KEY_HASH, requestsPerSecond)), PEER_RATE, isDelayed);
    }
  }
}
