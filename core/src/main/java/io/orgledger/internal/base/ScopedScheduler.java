package io.orgledger.internal.base;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A scheduler whose tasks do not run once a {@link Lifetime} has been closed. */
public final class ScopedScheduler implements Scheduler {
  private final Scheduler delegate;
  private final Lifetime lifetime;

  public ScopedScheduler(Scheduler delegate, Lifetime lifetime) {
    this.delegate = delegate;
    this.lifetime = lifetime;
  }

  @Override
  public long getNanos() {
    return delegate.getNanos();
  }

  @Override
  public long getEventNanos() {
    return delegate.getEventNanos();
  }

  @Override
  public long getWallMillis() {
    return delegate.getWallMillis();
  }

  @Override
  public boolean hasSimulatedWallClock() {
    return delegate.hasSimulatedWallClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public DoubleSupplier createProcessLoadSampler() {
    return delegate.createProcessLoadSampler();
  }

  @Override
  public double getMachineLoad() {
    return delegate.getMachineLoad();
  }

  @Override
  public double sampleCpuLoad() {
    return delegate.sampleCpuLoad();
  }

  @Override
  public long getPausedNanos() {
    return delegate.getPausedNanos();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(lifetime.bindTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return delegate.schedule(delayNanos, lifetime.bindTask(task));
  }

  @Override
  public Cancellable scheduleUrgently(long delayNanos, Runnable task) {
    return delegate.scheduleUrgently(delayNanos, lifetime.bindTask(task));
  }

  @Override
  public <T> void computeAsync(Supplier<T> computation, Consumer<T> callback) {
    delegate.computeAsync(
        computation, result -> lifetime.bindTask(() -> callback.accept(result)).run());
  }

  @Override
  public void computeInSteps(BooleanSupplier step, Runnable onComplete) {
    delegate.computeInSteps(step, lifetime.bindTask(onComplete));
  }
}
