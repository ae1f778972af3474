package io.orgledger.internal.embedded;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Reads this JVM's stop-the-world collections of the whole heap. */
final class FullCollections {
  /** Of G1, the parallel and the serial collector. ZGC and Shenandoah have no such bean. */
  private static final Set<String> COLLECTOR_NAMES =
      Set.of("G1 Old Generation", "PS MarkSweep", "MarkSweepCompact");

  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> COLLECTOR_NAMES.contains(collector.getName()))
          .toList();

  private FullCollections() {}

  /** Returns their total duration since the JVM started. */
  static long getTotalMillis() {
    return COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
  }

  /** Returns the fraction of the maximum heap that the latest collection of each pool retained. */
  static double getLiveFraction() {
    long liveBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    return (double) liveBytes / Runtime.getRuntime().maxMemory();
  }
}
