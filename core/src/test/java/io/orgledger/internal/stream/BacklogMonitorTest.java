package io.orgledger.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.Scheduler;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogMonitorTest {
  private final ManualScheduler clock = new ManualScheduler();
  private Duration timerLateness = Duration.ZERO;
  private boolean hasGroup = true;
  private final BacklogMonitor monitor = new BacklogMonitor(new LateScheduler(), () -> hasGroup);

  @Test
  void doublesBusyTimeWhileBacklogRecurs() {
    assertThat(IntStream.range(0, 7).map(index -> measureBusySecondsAfterBacklog()))
        .containsExactly(10, 20, 40, 80, 160, 300, 300);
  }

  @Test
  void resetsBusyTimeAfterFiveMinutesWithoutBacklog() {
    measureBusySecondsAfterBacklog();
    measureBusySecondsAfterBacklog();

    clock.runFor(Duration.ofMinutes(5));

    assertThat(measureBusySecondsAfterBacklog()).isEqualTo(10);
  }

  @Test
  void isBusyOnlyDuringBacklogWithoutGroup() {
    hasGroup = false;

    assertThat(measureBusySecondsAfterBacklog()).isZero();
  }

  /** Rounds down to 10 s, which omits the decay of the late samples. */
  private int measureBusySecondsAfterBacklog() {
    timerLateness = Duration.ofMillis(10);
    clock.runFor(Duration.ofSeconds(5));
    assertThat(monitor.isBusy()).isTrue();
    timerLateness = Duration.ZERO;
    int seconds = 0;
    for (; monitor.isBusy(); seconds++) {
      clock.runFor(Duration.ofSeconds(1));
    }
    return seconds / 10 * 10;
  }

  private final class LateScheduler implements Scheduler {
    @Override
    public long getNanos() {
      return clock.getNanos();
    }

    @Override
    public long getWallMillis() {
      return clock.getWallMillis();
    }

    @Override
    public RandomGenerator getRandom() {
      return clock.getRandom();
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      return clock.schedule(delayNanos + timerLateness.toNanos(), task);
    }
  }
}
