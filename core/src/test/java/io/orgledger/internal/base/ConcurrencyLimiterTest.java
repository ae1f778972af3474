package io.orgledger.internal.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final List<String> startedTasks = new ArrayList<>();
  private final ConcurrencyLimiter<String> limiter =
      new ConcurrencyLimiter<>(new QueueScheduler(), 2, startedTasks::add);

  @Test
  void startsWaitingTasksOnceAndInOrder() {
    List.of("a", "b", "c", "d", "c", "e").forEach(limiter::submitTask);
    limiter.cancelTask("d");
    assertThat(startedTasks).containsExactly("a", "b");

    limiter.finishTask();
    limiter.submitTask("f");
    assertThat(startedTasks).as("before the next event").containsExactly("a", "b");
    limiter.finishTask();
    events.forEach(Runnable::run);

    assertThat(startedTasks).containsExactly("a", "b", "c", "e");
    assertThat(limiter.hasWaitingTasks()).isTrue();
  }

  @Test
  void startsUrgentTaskAheadOfQueueUpToItsOwnLimit() {
    List.of("a", "b", "c", "d").forEach(limiter::submitTask);

    limiter.submitUrgentTask("d", 3);
    limiter.submitUrgentTask("e", 3);
    limiter.finishTask();
    events.remove().run();
    assertThat(startedTasks).containsExactly("a", "b", "d");

    limiter.finishTask();
    events.remove().run();
    assertThat(startedTasks).containsExactly("a", "b", "d", "c");
  }

  private final class QueueScheduler implements Scheduler {
    @Override
    public void execute(Runnable task) {
      events.add(task);
    }

    @Override
    public long getNanos() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getWallMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
