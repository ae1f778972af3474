package io.orgledger.testkit.simulation;

import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import java.util.random.RandomGenerator;

/**
 * The core on which a process runs.
 *
 * @param slowdown multiplies all costs; 1 is the median machine
 */
public record Machine(CpuCosts costs, double slowdown) {
  /** The slowest of 100 reference machines needed 3.4 times as long as the fastest. */
  private static final Lognormal REFERENCE_SLOWDOWN = new Lognormal(1, 1.8);

  /** Its work takes no time, but runs in turns, which may use several threads. */
  public static final Machine UNLIMITED = new Machine(CpuCosts.NONE, 1);

  public Machine {
    if (!(slowdown > 0)) {
      throw new IllegalArgumentException("slowdown must be positive, got " + slowdown);
    }
  }

  /** Draws one of the virtual machines of the reference scale. */
  public static Machine sampleReference(RandomGenerator random) {
    return new Machine(CpuCosts.REFERENCE, REFERENCE_SLOWDOWN.sampleMillis(random));
  }
}
