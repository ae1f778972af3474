package io.orgledger.testkit.simulation.deploy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.testkit.simulation.SimulatedWorld;
import java.util.function.LongSupplier;

/** The largest increase of a counter in any whole second since this object's creation. */
final class PeakRate {
  private final SimulatedWorld world;
  private final LongSupplier counter;
  private long peakPerSecond;
  private boolean stopped;

  PeakRate(SimulatedWorld world, LongSupplier counter) {
    this.world = world;
    this.counter = counter;
    sampleSecond();
  }

  /** Returns the peak, or 0 if no second has ended. */
  long stopSampling() {
    stopped = true;
    return peakPerSecond;
  }

  private void sampleSecond() {
    long startCount = counter.getAsLong();
    world.schedule(
        SECONDS.toNanos(1),
        () -> {
          if (!stopped) {
            peakPerSecond = Math.max(peakPerSecond, counter.getAsLong() - startCount);
            sampleSecond();
          }
        });
  }
}
