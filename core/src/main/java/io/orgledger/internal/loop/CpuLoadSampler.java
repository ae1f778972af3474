package io.orgledger.internal.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Measures how busy the scarcest CPU resource of a replica is. Confined to the protocol thread. */
final class CpuLoadSampler {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long sampleNanos = System.nanoTime();
  private long threadCpuNanos = threads.getCurrentThreadCpuTime();
  private long processCpuNanos = SYSTEM.getProcessCpuTime();

  /**
   * Returns the highest of three busy fractions since the previous call: of the protocol thread, of
   * the cores that this process may use, and of the machine or container. Only the last includes
   * the kernel's handling of packets.
   */
  double sampleLoad() {
    return Math.max(sampleProcessLoad(), readMachineLoad());
  }

  /** Returns the machine's busy fraction since the previous call in this process, or 0. */
  static double readMachineLoad() {
    double load = SYSTEM.getCpuLoad();
    // Math.max would pass on a NaN, which would stop all paced moves.
    return load > 0 ? load : 0;
  }

  /** Like {@link #sampleLoad}, without the machine. */
  double sampleProcessLoad() {
    long previousNanos = sampleNanos;
    long previousThreadNanos = threadCpuNanos;
    long previousProcessNanos = processCpuNanos;
    sampleNanos = System.nanoTime();
    threadCpuNanos = threads.getCurrentThreadCpuTime();
    processCpuNanos = SYSTEM.getProcessCpuTime();
    long busyNanos =
        Math.max(
            threadCpuNanos - previousThreadNanos,
            (processCpuNanos - previousProcessNanos) / SYSTEM.getAvailableProcessors());
    return (double) busyNanos / (sampleNanos - previousNanos + 1);
  }
}
