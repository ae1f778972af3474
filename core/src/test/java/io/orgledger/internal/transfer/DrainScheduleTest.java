package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DrainScheduleTest {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final List<Integer> startedMoves = new ArrayList<>();
  private long elapsedNanos;
  private long congestionEndNanos;

  @ParameterizedTest
  @CsvSource({
    "0, 1, 0, 0",
    "30, 2, 0, 2",
    "300, 5, 180, 5",
    "5000, 5, 2940, 5",
    "5000, 399, 2940, 27",
    "50000, 15, 2980, 15"
  })
  void startsEveryMoveOnceAndAddressesSuccessorsGradually(
      int moveCount, int successorCount, long expectedMillis, int expectedEarlySuccessorCount) {
    List<Integer> moves = IntStream.range(0, moveCount).boxed().toList();
    runSchedule(moves, successorCount, /* timerLagMillis= */ 0);

    assertThat(startedMoves.stream().sorted().toList()).isEqualTo(moves);
    assertThat(elapsedNanos).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    assertThat(startedMoves.stream().limit(340).map(move -> move % successorCount).distinct())
        .hasSize(expectedEarlySuccessorCount);
  }

  @ParameterizedTest
  @CsvSource({"10, 2940", "40, 2940", "100, 5880"})
  void catchesUpAfterLateStepsByAtMostFactorThree(long timerLagMillis, long expectedMillis) {
    runSchedule(IntStream.range(0, 5000).boxed().toList(), 15, timerLagMillis);

    assertThat(startedMoves).hasSize(5000);
    assertThat(elapsedNanos).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @Test
  void startsNoMoveWhileCongestedAndDoesNotCatchUpAfterwards() {
    congestionEndNanos = MILLISECONDS.toNanos(1000);

    runSchedule(IntStream.range(0, 5000).boxed().toList(), 399, /* timerLagMillis= */ 0);

    assertThat(startedMoves).hasSize(5000);
    assertThat(elapsedNanos).isEqualTo(MILLISECONDS.toNanos(3940));
  }

  private void runSchedule(List<Integer> moves, int successorCount, long timerLagMillis) {
    var schedule =
        new DrainSchedule<Integer>(
            () -> elapsedNanos,
            (delayNanos, task) -> {
              elapsedNanos += delayNanos + MILLISECONDS.toNanos(timerLagMillis);
              timers.add(task);
            },
            waitingCount -> elapsedNanos < congestionEndNanos,
            startedMoves::add);
    schedule.start(moves, move -> move % successorCount);
    while (!timers.isEmpty()) {
      timers.remove().run();
    }
  }
}
