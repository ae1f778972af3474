package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Scheduler;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class TakeoverSlotsTest {
  private long nowNanos;
  private int startedCount;
  private final TakeoverSlots slots = new TakeoverSlots(new ImmediateScheduler());

  @Test
  void lowersBoundWhileMostReadsAreSlowAndRaisesItAfterwards() {
    recordReads(100, 1000);
    requestSlots(200);
    assertThat(startedCount).isEqualTo(32);

    recordReads(100, 20);
    slots.releaseSlot();
    assertThat(startedCount).isEqualTo(129);
  }

  @Test
  void keepsBoundIfOneShardIsSlow() {
    for (int round = 0; round < 100; round++) {
      recordReads(1, 3000);
      recordReads(3, 20);
    }

    requestSlots(200);

    assertThat(startedCount).isEqualTo(128);
  }

  @Test
  void reportsWaitOfOldestQueuedTakeover() {
    requestSlots(128);
    nowNanos += SECONDS.toNanos(5);
    assertThat(slots.getWaitNanos()).isZero();

    requestSlots(1);
    nowNanos += SECONDS.toNanos(2);
    requestSlots(1);
    nowNanos += SECONDS.toNanos(1);
    assertThat(slots.getWaitNanos()).isEqualTo(SECONDS.toNanos(3));

    slots.releaseSlot();
    assertThat(slots.getWaitNanos()).isEqualTo(SECONDS.toNanos(1));
  }

  private void recordReads(int count, long durationMillis) {
    for (int index = 0; index < count; index++) {
      slots.recordHeadRead(MILLISECONDS.toNanos(durationMillis));
    }
  }

  private void requestSlots(int count) {
    for (int index = 0; index < count; index++) {
      slots.acquireSlot(() -> startedCount++);
    }
  }

  private final class ImmediateScheduler implements Scheduler {
    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public long getWallMillis() {
      return 0;
    }

    @Override
    public RandomGenerator getRandom() {
      return new Random(0);
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      task.run();
      return () -> {};
    }
  }
}
