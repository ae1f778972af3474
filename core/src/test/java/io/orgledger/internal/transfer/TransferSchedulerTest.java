package io.orgledger.internal.transfer;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferSchedulerTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final TransferScheduler transfers = new TransferScheduler(scheduler, new Metrics());
  private final List<String> startedTasks = new ArrayList<>();
  private int movedKeyCount;
  private int sampledKeyCount;
  private long sampleNanos;

  @Test
  void startsRequestsThenDeadlinesThenBackgroundOncePermitIsFree() {
    IntStream.range(0, TransferScheduler.PERMIT_COUNT).forEach(unused -> transfers.acquirePermit());
    transfers.submitInBackground(createTask("background"));
    transfers.submitWithDeadline(ofSeconds(9).toNanos(), createTask("late"));
    transfers.submitWithDeadline(0, createTask("due"));
    transfers.submitForRequest(scheduler.getNanos(), createTask("request"));
    scheduler.runFor(ofSeconds(1));
    assertThat(startedTasks).isEmpty();

    transfers.releasePermit();
    scheduler.runFor(ofSeconds(1));

    assertThat(startedTasks).containsExactly("request", "due", "late", "background");
  }

  @Test
  void startsRequestsAndDueTasksOnSaturatedCpu() {
    scheduler.setCpuLoad(() -> 1);
    for (int index = 0; index < 1000; index++) {
      transfers.submitWithDeadline(ofMillis(500).toNanos(), () -> moveKeys(1));
    }
    transfers.submitForRequest(scheduler.getNanos(), createTask("request"));
    scheduler.runFor(ofMillis(0));
    assertThat(startedTasks).containsExactly("request");

    scheduler.runFor(ofMillis(490));
    assertThat(movedKeyCount).isBetween(1, 50);
    scheduler.runFor(ofMillis(20));
    assertThat(movedKeyCount).isEqualTo(1000);
  }

  @Test
  void startsOnlyDueTasksWhileRequestsWaitForManyKeysOfASealedLog() {
    transfers.setRecovering(true);
    transfers.setAwaitedKeyCount(100);
    transfers.submitWithDeadline(ofSeconds(30).toNanos(), createTask("idle"));
    transfers.submitWithDeadline(ofMillis(500).toNanos(), createTask("due"));
    scheduler.runFor(ofSeconds(1));
    assertThat(startedTasks).containsExactly("due");

    transfers.setAwaitedKeyCount(10);
    scheduler.runFor(ofMillis(100));

    assertThat(startedTasks).containsExactly("due", "idle");
  }

  @Test
  void startsOnlyRequestsWhileGrantsReserveAllPermits() {
    IntStream.range(0, TransferScheduler.PERMIT_COUNT).forEach(unused -> transfers.reservePermit());
    transfers.submitWithDeadline(0, createTask("due"));
    transfers.submitForRequest(scheduler.getNanos(), createTask("request"));
    scheduler.runFor(ofSeconds(1));
    assertThat(startedTasks).containsExactly("request");

    transfers.cancelReservation();
    scheduler.runFor(ofMillis(0));

    assertThat(startedTasks).containsExactly("request", "due");
  }

  @Test
  void startsSuccessiveTasksAtDeadlinesBetweenTicks() {
    scheduler.setCpuLoad(() -> 1);
    submitSuccessiveTasks(ofMillis(4).toNanos());

    scheduler.runFor(ofSeconds(1));

    assertThat(movedKeyCount).isBetween(2000, 2016);
  }

  private void submitSuccessiveTasks(long intervalNanos) {
    transfers.submitWithDeadline(
        intervalNanos,
        () -> {
          submitSuccessiveTasks(intervalNanos);
          return moveKeys(8);
        });
  }

  @Test
  void runsOtherEventsBetweenStartsOfManyRequests() {
    for (int index = 0; index < 100; index++) {
      transfers.submitForRequest(scheduler.getNanos(), () -> moveKeys(1));
    }
    List<Integer> observedCounts = new ArrayList<>();
    scheduler.execute(() -> observedCounts.add(movedKeyCount));

    scheduler.runFor(ofMillis(0));

    assertThat(observedCounts).containsExactly(TransferScheduler.KEYS_PER_EVENT);
    assertThat(movedKeyCount).isEqualTo(100);
  }

  @Test
  void keepsRateWhileCpuLoadIsNaN() {
    scheduler.setCpuLoad(() -> Double.NaN);
    for (int index = 0; index < 1000; index++) {
      transfers.submitInBackground(() -> moveKeys(1));
    }

    scheduler.runFor(ofSeconds(2));

    assertThat(movedKeyCount).isBetween(190, 210);
  }

  /** A key costs 1 ms, so the free share below 50% allows the expected rate. */
  @ParameterizedTest
  @CsvSource({"0, 1, 500", "0.2, 1, 300", "0.2, 12, 300", "0.9, 12, 40"})
  void movesKeysWithCpuThatIsFree(double baseLoad, int batchSize, int expectedKeysPerSecond) {
    scheduler.setCpuLoad(
        () -> {
          double load =
              baseLoad
                  + 1e6
                      * (movedKeyCount - sampledKeyCount)
                      / (scheduler.getNanos() - sampleNanos + 1);
          sampledKeyCount = movedKeyCount;
          sampleNanos = scheduler.getNanos();
          return Math.min(1, load);
        });
    for (int index = 0; index < 20_000; index++) {
      transfers.submitInBackground(() -> moveKeys(batchSize));
    }
    scheduler.runFor(ofSeconds(5));
    int initialCount = movedKeyCount;

    scheduler.runFor(ofSeconds(10));

    assertThat((movedKeyCount - initialCount) / 10.0)
        .isBetween(0.85 * expectedKeysPerSecond, 1.15 * expectedKeysPerSecond);
  }

  private int moveKeys(int keyCount) {
    movedKeyCount += keyCount;
    return keyCount;
  }

  private TransferScheduler.Task createTask(String name) {
    return () -> {
      startedTasks.add(name);
      return 1;
    };
  }
}
