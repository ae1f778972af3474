package io.orgledger.internal.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<String> startedTasks = new ArrayList<>();
  private final ConcurrencyLimiter<String> limiter =
      new ConcurrencyLimiter<>(scheduler, 2, startedTasks::add);

  @Test
  void startsWaitingTasksOnceAndInOrder() {
    List.of("a", "b", "c", "d", "c", "e").forEach(limiter::submitTask);
    limiter.cancelTask("d");
    assertThat(startedTasks).containsExactly("a", "b");

    limiter.finishTask();
    limiter.submitTask("f");
    assertThat(startedTasks).as("before the next event").containsExactly("a", "b");
    limiter.finishTask();
    scheduler.runFor(Duration.ZERO);

    assertThat(startedTasks).containsExactly("a", "b", "c", "e");
    assertThat(limiter.hasWaitingTasks()).isTrue();
  }

  @Test
  void startsUrgentTaskAheadOfQueueUpToItsOwnLimit() {
    List.of("a", "b", "c", "d").forEach(limiter::submitTask);

    limiter.submitUrgentTask("d", 3);
    limiter.submitUrgentTask("e", 3);
    limiter.finishTask();
    scheduler.runFor(Duration.ZERO);
    assertThat(startedTasks).containsExactly("a", "b", "d");

    limiter.finishTask();
    scheduler.runFor(Duration.ZERO);
    assertThat(startedTasks).containsExactly("a", "b", "d", "c");
  }
}
