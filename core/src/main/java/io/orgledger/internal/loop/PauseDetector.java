package io.orgledger.internal.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Measures the time in which the whole process did not run, as under SIGSTOP, swapping, a frozen
 * virtual machine or full garbage collections. A thread of its own sleeps, and sees how late it
 * wakes. Neither a busy protocol thread nor a young collection counts, since load causes those.
 */
final class PauseDetector {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Exceeds the wait for a busy core, and the 100 ms period of a container's CPU quota. */
  private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(120);

  private static final Set<String> YOUNG_COLLECTOR_NAMES =
      Set.of("G1 Young Generation", "PS Scavenge", "Copy");

  private final AtomicLong pausedNanos = new AtomicLong();

  /** Starts the thread, which runs until {@code isStopped} is true. */
  void start(BooleanSupplier isStopped) {
    Thread thread = new Thread(() -> measurePauses(isStopped), "orgledger-pause-detector");
    thread.setDaemon(true);
    thread.start();
  }

  long getPausedNanos() {
    return pausedNanos.get();
  }

  private void measurePauses(BooleanSupplier isStopped) {
    List<GarbageCollectorMXBean> collectors =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> YOUNG_COLLECTOR_NAMES.contains(collector.getName()))
            .toList();
    long previousNanos = getNanosOutsideCollections(collectors);
    while (!isStopped.getAsBoolean()) {
      LockSupport.parkNanos(INTERVAL_NANOS);
      long nowNanos = getNanosOutsideCollections(collectors);
      long delayNanos = nowNanos - previousNanos - INTERVAL_NANOS;
      previousNanos = nowNanos;
      if (delayNanos >= MIN_PAUSE_NANOS) {
        pausedNanos.addAndGet(delayNanos);
      }
    }
  }

  private static long getNanosOutsideCollections(List<GarbageCollectorMXBean> collectors) {
    long collectionMillis = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      collectionMillis += collector.getCollectionTime();
    }
    return System.nanoTime() - MILLISECONDS.toNanos(collectionMillis);
  }
}
