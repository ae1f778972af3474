package io.orgledger.internal.base;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/** A scheduler whose time and tasks advance only in {@link #runFor}. */
public final class ManualScheduler implements Scheduler {
  private record Task(long nanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::nanos).thenComparingLong(Task::sequence));
  private final RandomGenerator random = new SplittableRandom(1);
  private DoubleSupplier cpuLoad = () -> 0;
  private long nowNanos;
  private long nextSequence;

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.element().nanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.nanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  public void setCpuLoad(DoubleSupplier newCpuLoad) {
    cpuLoad = newCpuLoad;
  }

  @Override
  public double sampleCpuLoad() {
    return cpuLoad.getAsDouble();
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return Duration.ofNanos(nowNanos).toMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }
}
